#include "engine/program/sequences.h"

#include "common/errors.h"

namespace tessdb {
namespace {

Expression get_last_value() { return coalesce(column(kSequenceValueColumn), 0); }

Program build_sequence_update(const std::string& table, const std::string& column,
                              Expression last_value) {
  Program program;
  program.upsert(table + std::string(kSequencesSuffix), {column})
      .set(std::string(kSequenceValueColumn), std::move(last_value))
      .returning({new_column(kSequenceValueColumn)});
  return program;
}

}  // namespace

Result<TableId> find_sequence(const Catalog& catalog, std::string_view table,
                              std::string_view column) {
  TESSDB_ASSIGN_OR_RETURN(definition, catalog.find_table(table));
  TESSDB_ASSIGN_OR_RETURN(column_index, definition->resolve_column(column));
  if (!has_sequence(definition->schema.columns[column_index])) {
    return make_error(ErrorCode::kNotFound, "column '{}' of table '{}' has no sequence", column,
                      table);
  }
  return definition->sequences->id;
}

Program build_sequence_read(const std::string& table, const std::string& column) {
  Program program;
  program.read(table + std::string(kSequencesSuffix), {column}).returning({get_last_value()});
  return program;
}

Program build_sequence_reservation(const std::string& table, const std::string& column) {
  return build_sequence_update(table, column, get_last_value() + parameter(0));
}

Program build_sequence_advance(const std::string& table, const std::string& column) {
  return build_sequence_update(table, column, maximum(get_last_value(), parameter(0)));
}

}  // namespace tessdb
