#include "gateway/executor/covering_reads.h"

#include "gateway/expression/stored_expression.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

// Returns a read that takes `key_length` values for `key`.
TemplatePointer build_keyed_read(const SqlTable& table, KeySelector key, std::size_t key_length,
                                 const std::vector<std::string>& returned_columns) {
  TemplateBuilder builder(0, OperationKind::kRead, table.get_name());
  for (std::uint32_t index = 0; index < key_length; ++index) {
    key.values.push_back(builder.add_argument(make_parameter(index, {})));
  }
  builder.get_operation().key = std::move(key);
  for (const std::string& name : returned_columns) {
    builder.get_operation().returned_values.push_back(column(name));
  }
  return builder.build_template();
}

// Returns `row` after `assignments`, which belong to the operation of `step`.
std::vector<Value> apply_assignments(const Step& step, const std::vector<Assignment>& assignments,
                                     const std::vector<Value>& row) {
  const Table& table = *step.table->definition;
  const auto import_leaf = [&](const ExpressionNode& node) {
    return make_literal(node.opcode == Opcode::kParameter
                            ? step.values[node.index]
                            : row[table.find_column(node.value.get_string()).value()],
                        {});
  };
  SessionContext session;
  ExpressionEvaluator evaluator(session, {});
  std::vector<Value> result = row;
  for (const Assignment& assignment : assignments) {
    try {
      result[table.find_column(assignment.column).value()] =
          evaluator.evaluate_expression(*import_expression(assignment.value, import_leaf));
    } catch (const SqlError&) {
      return row;  // The cluster cannot write this row either.
    }
  }
  return result;
}

std::vector<Value> compute_proposed_row(const Step& insertion) {
  const Table& table = *insertion.table->definition;
  const Operation& operation = insertion.operation->operation;
  std::vector<Assignment> assignments = operation.assignments;
  for (std::size_t index = 0; index < operation.key.values.size(); ++index) {
    assignments.push_back({table.schema.primary_key[index], operation.key.values[index]});
  }
  return apply_assignments(insertion, assignments, std::vector<Value>(table.schema.columns.size()));
}

}  // namespace

std::vector<Step> CoveringReadFactory::make_row_reads(const std::vector<Step>& steps,
                                                      RowSizeCheck size_check) {
  std::map<const SqlTable*, TableUsage> usages;
  for (const Step& step : steps) {
    usages.try_emplace(step.table.get(), *step.table->definition).first->second.add_step(step);
  }
  std::map<const OperationTemplate*, TemplatePointer> templates;
  std::vector<Step> reads;
  reads.reserve(steps.size());
  for (const Step& step : steps) {
    const auto copy_values = [&](std::ptrdiff_t count) {
      return std::vector<Value>(step.values.begin(), step.values.begin() + count);
    };
    if (!step.is_observation) {
      reads.push_back(make_existence_read(
          step.table, copy_values(std::ssize(step.table->definition->key_columns))));
      continue;
    }
    TemplatePointer& source = templates[step.operation.get()];
    if (!source) {
      source = usages.at(step.table.get()).make_covering_read(*step.operation, size_check);
    }
    reads.emplace_back(step.table, source, copy_values(std::ssize(source->arguments))).needed =
        step.needed;
  }
  return reads;
}

Step CoveringReadFactory::make_existence_read(const SqlTablePointer& table, PrimaryKey key) {
  TemplatePointer& source = existence_reads_[table.get()];
  if (!source) {
    source = build_keyed_read(*table, {}, key.size(), {});
  }
  return {table, source, std::move(key)};
}

// The row of a reference table has another version in each partition.
Step CoveringReadFactory::make_version_read(const SqlTablePointer& table, PrimaryKey key) {
  TemplatePointer& source = version_reads_[table.get()];
  if (!source) {
    source = build_keyed_read(*table, {}, key.size(), {});
    source = table->get_schema().is_reference ? source->make_covering_read()
                                              : source->insert_returned_values({row_version()}, 0);
  }
  return {table, source, std::move(key)};
}

void CoveringReadFactory::add_unique_lookups(const Step& step, const ValueRows& rows,
                                             std::vector<Step>& lookups) {
  if (!step.adds_unique_entries) {
    return;
  }
  const Operation& operation = step.operation->operation;
  const bool has_failed = step.fingerprint.empty();
  if (operation.kind != OperationKind::kUpdate && (!has_failed || rows.empty())) {
    add_row_lookups(step.table, compute_proposed_row(step), lookups);
  }
  for (const std::vector<Value>& updated_row : step.updated_rows) {
    add_row_lookups(step.table, updated_row, lookups);
  }
  if (has_failed && step.updates_unique_columns) {
    const std::vector<Assignment>& assignments = operation.kind == OperationKind::kUpdate
                                                     ? operation.assignments
                                                     : operation.conflict_assignments;
    for (const std::vector<Value>& row : rows) {
      add_row_lookups(step.table, apply_assignments(step, assignments, row), lookups);
    }
  }
}

void CoveringReadFactory::add_row_lookups(const SqlTablePointer& table,
                                          const std::vector<Value>& row,
                                          std::vector<Step>& lookups) {
  const TableSchema& schema = table->get_schema();
  for (std::size_t index = 0; index < schema.unique_keys.size(); ++index) {
    const UniqueKey& key = table->definition->unique_keys[index];
    if (std::ranges::any_of(
            key.columns, [&](std::uint16_t column_index) { return row[column_index].is_null(); })) {
      continue;
    }
    if (!key.is_ready) {
      throw SqlError(
          sqlstate::kSerializationFailure,
          "a rolled-back write cannot be validated while unique key \"{}\" is being built",
          schema.unique_keys[index].name);
    }
    lookups.push_back(make_unique_lookup(table, index, row));
  }
}

Step CoveringReadFactory::make_unique_lookup(const SqlTablePointer& table,
                                             std::size_t unique_key_index,
                                             const std::vector<Value>& row) {
  const TableSchema& schema = table->get_schema();
  const UniqueKey& key = table->definition->unique_keys[unique_key_index];
  std::vector<Value> values;
  values.reserve(key.columns.size());
  for (const std::uint16_t column_index : key.columns) {
    values.push_back(row[column_index]);
  }
  TemplatePointer& source = lookups_[&key];
  if (!source) {
    source = build_keyed_read(*table, by_unique_key(schema.unique_keys[unique_key_index].name, {}),
                              values.size(), schema.primary_key);
  }
  Step lookup(table, source, std::move(values));
  lookup.precedes_writes = true;
  lookup.needed.clear();
  return lookup;
}

}  // namespace tessdb::gateway
