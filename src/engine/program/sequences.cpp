#include "engine/program/sequences.h"

#include "common/errors.h"

namespace tessdb {
namespace {

Expression get_last_value() { return coalesce(column(kSequenceValueColumn), 0); }

// A promotion or a declaration adds this many generations.
constexpr std::int64_t kGenerationLeap = 100;

// Each leap may have lost the skip of the one before it, and the last one that of a recovery too.
Expression count_skipped_margins(const Expression& generation_count) {
  return if_else(generation_count >= kGenerationLeap,
                 (generation_count + (kGenerationLeap - 1)) / kGenerationLeap + 1,
                 if_else(generation_count > 0, 1, 0));
}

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

std::uint32_t estimate_creation_generation(TableId sequence) {
  return sequence.value / kCatalogRecoveryMargin + 1;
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
                                   std::int64_t margin, ReservationVersion version) {
  const Expression count = parameter(0);
  const Expression generation = parameter(1);
  const Expression stored_generation = tessdb::column(kSequenceGenerationColumn);
  // A row of a later generation may belong to another table of the same name.
  Expression is_durable = stored_generation <= generation;
  Expression skip = if_else(stored_generation < generation, margin, 0);
  if (version == ReservationVersion::kProtocol6) {
    is_durable = is_durable && parameter(2) <= get_last_value();
    // The first reservation is durable before its values are used, so only a leap can lose it.
    const Expression age = generation - maximum(parameter(3), 1);
    const Expression generation_count = coalesce(
        generation - stored_generation,
        if_else(!row_exists() && age > kGenerationLeap / 2, maximum(age, kGenerationLeap), 0));
    skip = count_skipped_margins(generation_count) * margin;
  }
  const Expression durable_value = if_else(is_durable, parameter(2), std::nullopt);
  Program program;
  add_sequence_update(program, table, column, get_last_value() + skip + count)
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

Program build_sequence_assignment(const std::string& table, const std::string& column) {
  Program program;
  add_sequence_update(program, table, column, parameter(0))
      .set(std::string(kSequenceDurableValueColumn),
           if_else(parameter(0) < get_last_value(), std::nullopt,
                   tessdb::column(kSequenceDurableValueColumn)));
  return program;
}

}  // namespace tessdb
