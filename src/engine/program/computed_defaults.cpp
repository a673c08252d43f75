#include "engine/program/computed_defaults.h"

#include <algorithm>

#include "engine/program/conversion.h"
#include "engine/program/evaluator.h"
#include "engine/program/expression_rewriting.h"
#include "engine/program/program_errors.h"

namespace tessdb {
namespace {

bool is_key_column(const Table& table, std::uint16_t column_index) {
  return std::ranges::count(table.key_columns, column_index) > 0;
}

bool is_omitted(const Operation& operation, const Table& table, std::uint16_t column_index) {
  const bool can_insert =
      operation.kind == OperationKind::kInsert || operation.kind == OperationKind::kUpsert;
  return can_insert && (operation.key.values.empty() || !is_key_column(table, column_index)) &&
         std::ranges::count(operation.assignments, table.schema.columns[column_index].name,
                            &Assignment::column) == 0;
}

// Replaces the generated leaves of `column`'s default by parameters, and appends their sources.
Expression parameterize_default(const ColumnSchema& column, const std::string& table,
                                std::uint32_t first_parameter,
                                std::vector<GeneratedValue>& generated) {
  Expression value = column.computed_default;
  rewrite_nodes(value, [&](ExpressionNode& node) {
    if (get_opcode_info(node.opcode).input == OpcodeInput::kGenerated) {
      generated.push_back({node.opcode, table, column.name});
      node = {Opcode::kParameter,
              static_cast<std::uint32_t>(first_parameter + generated.size() - 1)};
    }
  });
  return value;
}

// Evaluates the default once with typical values, which reveals a wrong type.
Status check_computed_default(const ColumnSchema& column) {
  std::vector<GeneratedValue> generated;
  ExpressionPool expressions;
  TESSDB_ASSIGN_OR_RETURN(
      root, expressions.add_expression(parameterize_default(column, {}, 0, generated), {},
                                       ExpressionScope::kParameters));
  std::vector<ValueView> samples;
  samples.reserve(generated.size());
  for (const GeneratedValue& source : generated) {
    samples.push_back(source.opcode == Opcode::kCurrentTime ? ValueView(Timestamp())
                      : source.opcode == Opcode::kNextValue ? ValueView(1)
                                                            : ValueView(Bytes{}));
  }
  Evaluator evaluator;
  evaluator.reset(&expressions, samples);
  evaluator.evaluate_as_type(root, column.type, "the value");
  return evaluator.get_error().get_code() == ErrorCode::kTypeMismatch ? evaluator.get_error()
                                                                      : Status();
}

}  // namespace

Status check_default(const ColumnSchema& column) {
  const Status status = column.computed_default.is_empty()
                            ? assign_value(column.default_value, column.get_type()).get_status()
                            : check_computed_default(column);
  return status.is_ok() ? status
                        : make_error(status.get_code(), "default of column '{}': {}", column.name,
                                     status.get_message());
}

bool omits_computed_default(const Operation& operation, const Table& table) {
  return std::ranges::any_of(table.computed_columns, [&](std::uint16_t column_index) {
    return is_omitted(operation, table, column_index);
  });
}

std::vector<GeneratedValue> assign_computed_defaults(Program& program,
                                                     std::uint32_t parameter_count,
                                                     const Catalog& catalog) {
  std::vector<GeneratedValue> generated;
  for (Operation& operation : program.operations) {
    const Result<const Table*> found = catalog.resolve_table(operation.table);
    if (!found.is_ok()) {
      continue;
    }
    const Table& table = **found;
    // Such an upsert applies its assignments to an existing row too.
    const bool can_update =
        operation.kind == OperationKind::kUpsert && operation.conflict_assignments.empty();
    for (const std::uint16_t column_index : table.computed_columns) {
      if (!is_omitted(operation, table, column_index)) {
        continue;
      }
      const ColumnSchema& schema = table.schema.columns[column_index];
      Expression value =
          parameterize_default(schema, table.schema.name, parameter_count, generated);
      if (can_update && !is_key_column(table, column_index)) {
        value = if_else(row_exists(), column(schema.name), value);
      }
      operation.assignments.push_back({schema.name, std::move(value)});
    }
  }
  return generated;
}

}  // namespace tessdb
