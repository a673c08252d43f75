#pragma once

// The annotations of columns that hold SQL's types and sequences.

#include "engine/program/annotations.h"
#include "gateway/sql_error.h"
#include "gateway/types/sql_type.h"

namespace tessdb::gateway {

inline SqlType get_sql_type(const ColumnSchema& column) {
  if (const std::vector<EnumType> types = list_encoded_annotations<EnumType>(column, "enum");
      !types.empty() && SqlType(column.get_type()) == SqlTypeId::kText) {
    return make_enum_type(types[0]);
  }
  for (const std::string& name : list_annotations(column, "type")) {
    const bool is_array = name.ends_with("[]");
    SqlType type(
        find_type_by_name(name.substr(0, name.size() - (is_array ? 2 : 0))).value_or(SqlType()).id,
        is_array);
    if (type.id != SqlTypeId::kUnknown && type.is_column_type() &&
        type.get_column_type() == column.get_type()) {
      return type;
    }
  }
  return SqlType(column.get_type());
}

// A sequence is an empty table with one serial column, which has this annotation.
struct SequenceOptions {
  static constexpr bool kIsExtensible = true;
  std::int64_t start = 1;
  std::int64_t increment = 1;
  std::int64_t minimum = INT64_MIN;  // Release 0.5.0 stored neither bound.
  std::int64_t maximum = INT64_MAX;
};

inline bool is_sequence(const TableSchema& table) {
  return !list_annotations(table.columns[0], "sequence").empty();
}

// Throws 42809 if `table` is not a sequence.
inline SequenceOptions get_sequence_options(const TableSchema& table) {
  const auto options = list_encoded_annotations<SequenceOptions>(table.columns[0], "sequence");
  if (options.empty()) {
    throw SqlError(sqlstate::kWrongObjectType, "\"{}\" is not a sequence", table.name);
  }
  return options[0];
}

}  // namespace tessdb::gateway
