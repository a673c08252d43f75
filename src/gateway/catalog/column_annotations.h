#pragma once

// What SQL knows about a column and the cluster does not. Each line of ColumnSchema::annotation is
// "sql_NAME:VALUE". The cluster does not validate them.

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "engine/program/codecs.h"
#include "gateway/sql_error.h"
#include "gateway/types/sql_type.h"

namespace tessdb::gateway {

inline void add_annotation(ColumnSchema& column, std::string_view name, std::string_view value) {
  column.annotation.append(column.annotation.empty() ? "sql_" : "\nsql_")
      .append(name)
      .append(":")
      .append(value);
}

inline std::vector<std::string> list_annotations(const ColumnSchema& column,
                                                 std::string_view name) {
  const std::string prefix = "sql_" + std::string(name) + ":";
  std::vector<std::string> values;
  for (const absl::string_view line : absl::StrSplit(column.annotation, '\n')) {
    if (line.substr(0, prefix.size()) == prefix) {
      values.emplace_back(line.substr(prefix.size()));
    }
  }
  return values;
}

inline void remove_annotations(ColumnSchema& column, std::string_view name) {
  std::vector<std::string> lines = absl::StrSplit(column.annotation, '\n');
  std::erase_if(lines, [prefix = "sql_" + std::string(name) + ":"](const std::string& line) {
    return line.starts_with(prefix);
  });
  column.annotation = absl::StrJoin(lines, "\n");
}

template <typename T>
void add_encoded_annotation(ColumnSchema& column, std::string_view name, const T& value) {
  add_annotation(column, name, absl::Base64Escape(encode_to_string(value)));
}

template <typename T>
std::vector<T> list_encoded_annotations(const ColumnSchema& column, std::string_view name) {
  std::vector<T> values;
  for (const std::string& text : list_annotations(column, name)) {
    std::string encoded;
    if (std::optional<T> value =
            absl::Base64Unescape(text, &encoded) ? decode<T>(encoded) : std::nullopt) {
      values.push_back(*std::move(value));
    }
  }
  return values;
}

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
