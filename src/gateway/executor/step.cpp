#include "gateway/executor/step.h"

#include "engine/program/key_encoding.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {
namespace {

bool has_filter(const Operation& operation) {
  return std::ranges::any_of(operation.conditions, [](const Condition& condition) {
    return condition.predicate.get_nodes().size() > 1;
  });
}

}  // namespace

Step::Step(const TableOperation& plan, TemplatePointer source, ExpressionEvaluator& evaluator,
           RowView row, bool is_tracked)
    : table(plan.target.table),
      operation(std::move(source)),
      values(operation->compute_arguments(evaluator, row, deferred_error)) {
  describe_accesses(plan, is_tracked);
}

Step::Step(const TableOperation& plan, TemplatePointer source, std::vector<Value> source_values)
    : table(plan.target.table), operation(std::move(source)), values(std::move(source_values)) {
  describe_accesses(plan, true);
}

void Step::describe_accesses(const TableOperation& plan, bool is_tracked) {
  if (is_tracked) {
    const BoundOperation bound(*table->definition, operation->operation, values);
    bound.add_conflict_keys(*this, true);
    lock_key = bound.get_lock_key();
    partition_key = is_write() ? bound.get_partition_conflict_key() : 0;
  }
  if (deferred_error) {
    operation = operation->make_failing_copy(*deferred_error);
  }
  if (!is_write()) {
    return;
  }
  adds_unique_entries = plan.adds_unique_entries;
  // ON CONFLICT DO UPDATE uses a plain insertion for a row that has no conflict on its target.
  if (operation->operation.kind != OperationKind::kInsert) {
    updates_unique_columns = !plan.updated_unique_columns.empty();
    changed_unique_columns =
        plan.kind == StatementKind::kDelete ? table->unique_columns : plan.updated_unique_columns;
  }
  is_observation = plan.kind != StatementKind::kInsert || operation != plan.operation;
  needs_lock = is_observation && (plan.kind == StatementKind::kDelete ||
                                  !plan.result_indexes.empty() || has_filter(operation->operation));
  // All partitions share the limits of a range read, whereas each has its own for a range write.
  if (plan.row_count_probe && operation == plan.operation && !is_range()) {
    probe = plan.row_count_probe;
  }
}

Step::Step(SqlTablePointer source_table, TemplatePointer source, std::vector<Value> source_values)
    : table(std::move(source_table)),
      operation(std::move(source)),
      values(std::move(source_values)),
      is_validation(true) {
  BoundOperation(*table->definition, operation->operation, values).add_conflict_keys(*this, true);
}

TemplatePointer Step::make_releasing_template() const {
  std::vector<Expression> previous_values;
  previous_values.reserve(changed_unique_columns.size());
  for (const std::uint16_t column_index : changed_unique_columns) {
    previous_values.push_back(column(table->columns[column_index].name));
  }
  return operation->insert_returned_values(
      previous_values, updates_unique_columns
                           ? changed_unique_columns.size() + table->definition->key_columns.size()
                           : 0);
}

void Step::record_written_row(RowView result) {
  const auto take_last_values = [&](std::size_t count) {
    return std::exchange(result, result.first(result.size() - count)).last(count);
  };
  const auto append_row = [&](RowView unique_values, ValueRows& rows) {
    std::vector<Value>& row = rows.emplace_back(table->columns.size());
    for (std::size_t position = 0; position < unique_values.size(); ++position) {
      row[changed_unique_columns[position]] = unique_values[position];
    }
  };
  if (adds_unique_entries) {
    const RowView key = take_last_values(table->definition->key_columns.size());
    written_keys.emplace_back(key.begin(), key.end());
  }
  RowView new_values;
  if (updates_unique_columns) {
    new_values = take_last_values(changed_unique_columns.size());
    append_row(new_values, updated_rows);
  }
  if (returns_released_values) {
    const RowView previous_values = take_last_values(changed_unique_columns.size());
    if (!std::ranges::equal(previous_values, new_values)) {
      append_row(previous_values, released_rows);
    }
  }
}

std::size_t Step::get_byte_count() const {
  std::size_t byte_count = fingerprint.size();
  for (const Value& value : values) {
    byte_count += std::max(sizeof(std::int64_t), value.get_view().get_string_size());
  }
  return byte_count;
}

std::size_t Step::compute_max_result_size() const {
  const Operation& source = operation->operation;
  const std::size_t key_value_count =
      (adds_unique_entries ? table->definition->key_columns.size() : 0) +
      (updates_unique_columns ? changed_unique_columns.size() : 0);
  if (!fingerprint.empty() ||
      (!source.returns_all_columns && source.returned_values.size() <= key_value_count)) {
    return fingerprint.size();
  }
  return is_range() || source.key.kind == KeyKind::kPrefix ? kMaxResultsSize : kMaxRowSize;
}

std::optional<std::string> encode_key(RowView row, std::size_t offset,
                                      std::span<const std::uint16_t> columns) {
  Buffer key;
  for (const std::uint16_t column_index : columns) {
    const ValueView value = row[offset + column_index];
    if (value.is_null()) {
      return std::nullopt;
    }
    append_key_value(key, value);
  }
  return std::string(key.get_view());
}

ConflictKey get_target_row_key(const TableOperation& plan, RowView row) {
  return get_row_conflict_key(plan.target.get_definition(), row.subspan(plan.target.offset));
}

ConflictKey get_variable_unique_key(const TableOperation& plan, std::size_t unique_key_index,
                                    RowView row) {
  const Table& table = plan.target.get_definition();
  return get_unique_conflict_key(table, table.unique_keys[unique_key_index],
                                 row.subspan(plan.variable_offset));
}

std::optional<ConflictKey> find_unique_value_key(const SqlTable& table, const UniqueKey& key,
                                                 const std::vector<Value>& row) {
  if (std::ranges::any_of(key.columns, [&](std::uint16_t index) { return row[index].is_null(); })) {
    return std::nullopt;
  }
  return get_unique_conflict_key(*table.definition, key,
                                 std::vector<ValueView>(row.begin(), row.end()));
}

}  // namespace tessdb::gateway
