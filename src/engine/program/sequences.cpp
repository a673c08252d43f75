#include "engine/program/sequences.h"

#include "common/errors.h"

namespace tessdb {
namespace {

Expression get_last_value() { return coalesce(column(kSequenceValueColumn), 0); }

OperationBuilder add_sequence_update(Program& program, const std::string& table,
                                     const std::string& column, Expression last_value) {
  return program.upsert(table + std::string(kSequencesSuffix), {column})
      .set(std::string(kSequenceValueColumn), std::move(last_value))
      .returning({new_column(kSequenceValueColumn), new_column(kSequenceDurableValueColumn)});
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
  program.read(table + std::string(kSequencesSuffix), {column})
      .returning({get_last_value(), tessdb::column(kSequenceGenerationColumn)});
  return program;
}

std::int64_t get_sequence_margin(const ColumnSchema& column) {
  return kSequenceMargins[column.modifier.variant == TypeVariant::kInt16 ? 0 : 1];
}

std::int64_t get_sequence_margin(const Catalog& catalog, std::string_view table,
                                 std::string_view column) {
  const Table& definition = **catalog.find_table(table);
  return get_sequence_margin(definition.schema.columns[definition.find_column(column).value()]);
}

Program build_sequence_reservation(const std::string& table, const std::string& column,
                                   std::int64_t margin) {
  const Expression count = parameter(0);
  const Expression generation = parameter(1);
  const Expression stored_generation = tessdb::column(kSequenceGenerationColumn);
  // A row of a later generation may belong to another table of the same name.
  const Expression durable_value =
      if_else(stored_generation <= generation, parameter(2), std::nullopt);
  Program program;
  add_sequence_update(program, table, column,
                      get_last_value() + if_else(stored_generation < generation, margin, 0) + count)
      .set(std::string(kSequenceGenerationColumn), maximum(stored_generation, generation))
      .set(std::string(kSequenceDurableValueColumn),
           maximum(tessdb::column(kSequenceDurableValueColumn), durable_value));
  return program;
}

Program build_sequence_advance(const std::string& table, const std::string& column) {
  Program program;
  add_sequence_update(program, table, column, maximum(get_last_value(), parameter(0)));
  return program;
}

}  // namespace tessdb
