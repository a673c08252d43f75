#include "gateway/executor/step.h"

#include <boost/container_hash/hash.hpp>
#include <numeric>

#include "engine/program/conversion.h"
#include "engine/program/key_encoding.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {
namespace {

// The kinds of writes to a table.
enum class WriteScope : std::uint8_t {
  kAny,
  kByUniqueKey,
  kInPartitionKey,
  kByPrefix,
  kByPrimaryKey,
  kAnyUniqueChange,
  kUnknownUniqueChange,
  kUniqueValue,
};

Footprint make_footprint(const SqlTable& table, WriteScope scope,
                         const std::optional<std::string>& key = {}) {
  std::size_t hash = static_cast<std::size_t>(scope);
  boost::hash_combine(hash, table.name_hash);
  boost::hash_combine(hash, std::hash<std::optional<std::string>>()(key));
  return hash;
}

Footprint make_value_footprint(const SqlTable& table, const UniqueKey& key,
                               const std::optional<std::string>& value) {
  std::size_t hash = make_footprint(table, WriteScope::kUniqueValue, value);
  boost::hash_range(hash, key.columns.begin(), key.columns.end());
  return hash;
}

// A step can reach a row under any padding of its key, so all of them have the same footprints.
// `columns` are the indexes in `row` of the first primary key columns.
std::optional<std::string> encode_trimmed_key(const SqlTable& table, RowView row,
                                              std::size_t offset,
                                              std::span<const std::uint16_t> columns) {
  if (!table.char_padding) {
    return encode_key(row, offset, columns);
  }
  std::vector<ValueView> trimmed(row.begin(), row.end());
  for (std::size_t position = 0; position < columns.size(); ++position) {
    if (ValueView& value = trimmed[offset + columns[position]];
        !value.is_null() && table.may_have_padding(table.definition->key_columns[position])) {
      value = trim_spaces(value.get_string());
    }
  }
  return encode_key(trimmed, offset, columns);
}

void add_row_footprints(const TableOperation& plan, RowView row, Step& step) {
  const KeyKind key_kind = step.operation->operation.key.kind;
  const Footprint any_write = make_footprint(*plan.target.table, WriteScope::kAny);
  const Footprint unique_key_write = make_footprint(*plan.target.table, WriteScope::kByUniqueKey);
  if (key_kind == KeyKind::kRange) {
    step.provided = {any_write, unique_key_write};  // Like that, it may write any row.
    step.needed = {any_write};
    return;
  }
  if (key_kind == KeyKind::kUnique) {
    step.provided = {any_write, unique_key_write};
    step.needed = {any_write};
    step.lock_key = step.partition_key =
        get_unique_value_footprint(plan, plan.finders[0].unique_key_index, row);
    return;
  }
  const Table& table = *plan.target.table->definition;
  const auto partition_key =
      encode_trimmed_key(*plan.target.table, row, plan.target.offset,
                         std::span(table.key_columns).first(table.partition_key_length));
  const Footprint prefix_write =
      make_footprint(*plan.target.table, WriteScope::kByPrefix, partition_key);
  step.partition_key =
      make_footprint(*plan.target.table, WriteScope::kInPartitionKey, partition_key);
  if (key_kind == KeyKind::kPrefix) {
    step.provided = {any_write, step.partition_key, prefix_write};
    step.needed = {unique_key_write, step.partition_key};
    step.lock_key = step.partition_key;
    return;
  }
  const Footprint row_write = step.lock_key = get_row_footprint(plan, row);
  step.provided = {any_write, step.partition_key, row_write};
  step.needed = {unique_key_write, prefix_write, row_write};
}

// A write that adds an entry to a unique key depends on the other changes of that entry.
void add_unique_footprints(const TableOperation& plan, RowView row, Step& step) {
  const Footprint any_change = make_footprint(*plan.target.table, WriteScope::kAnyUniqueChange);
  const Footprint unknown_change = get_unknown_change_footprint(*step.table);
  if (step.adds_unique_entries || !step.changed_unique_columns.empty()) {
    step.provided.push_back(any_change);
  }
  if (!step.changed_unique_columns.empty()) {
    step.provided.push_back(unknown_change);
  }
  if (step.updates_unique_columns) {
    step.needed.push_back(any_change);
  }
  const std::vector<UniqueKey>& keys = step.table->definition->unique_keys;
  for (std::size_t index = 0; index < keys.size() && plan.kind == StatementKind::kInsert; ++index) {
    if (encode_key(row, plan.variable_offset, keys[index].columns)) {
      step.provided.push_back(get_unique_value_footprint(plan, index, row));
      step.needed.insert(step.needed.end(), {step.provided.back(), unknown_change});
    }
  }
}

}  // namespace

Step::Step(const TableOperation& plan, TemplatePointer source, ExpressionEvaluator& evaluator,
           RowView row, bool is_tracked)
    : table(plan.target.table),
      operation(std::move(source)),
      values(operation->compute_arguments(evaluator, row, deferred_error)) {
  if (deferred_error) {
    operation = operation->make_failing_copy(*deferred_error);
  }
  if (!is_tracked) {
    return;
  }
  add_row_footprints(plan, row, *this);
  if (operation->operation.kind == OperationKind::kRead) {
    provided.clear();
    return;
  }
  adds_unique_entries = plan.adds_unique_entries;
  // ON CONFLICT DO UPDATE uses a plain insertion for a row that has no conflict on its target.
  if (operation->operation.kind != OperationKind::kInsert) {
    updates_unique_columns = !plan.updated_unique_columns.empty();
    changed_unique_columns =
        plan.kind == StatementKind::kDelete ? table->unique_columns : plan.updated_unique_columns;
  }
  if (!table->get_schema().unique_keys.empty()) {
    add_unique_footprints(plan, row, *this);
  }
  is_observation = plan.kind != StatementKind::kInsert || operation != plan.operation;
  // All partitions share the limits of a range read, whereas each has its own for a range write.
  if (plan.row_count_probe && operation == plan.operation && !is_range()) {
    probe = plan.row_count_probe;
  }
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

Footprint get_row_footprint(const TableOperation& plan, RowView row) {
  return make_footprint(*plan.target.table, WriteScope::kByPrimaryKey,
                        encode_trimmed_key(*plan.target.table, row, plan.target.offset,
                                           plan.target.get_definition().key_columns));
}

Footprints list_row_dependencies(const SqlTable& table, const PrimaryKey& key) {
  const std::vector<ValueView> row(key.begin(), key.end());
  std::vector<std::uint16_t> columns(key.size());
  std::iota(columns.begin(), columns.end(), 0);
  const auto partition_columns = std::span(columns).first(table.definition->partition_key_length);
  return {
      make_footprint(table, WriteScope::kByUniqueKey),
      make_footprint(table, WriteScope::kByPrefix,
                     encode_trimmed_key(table, row, 0, partition_columns)),
      make_footprint(table, WriteScope::kByPrimaryKey, encode_trimmed_key(table, row, 0, columns))};
}

Footprint get_unique_value_footprint(const TableOperation& plan, std::size_t unique_key_index,
                                     RowView row) {
  const UniqueKey& key = plan.target.get_definition().unique_keys[unique_key_index];
  return make_value_footprint(*plan.target.table, key,
                              encode_key(row, plan.variable_offset, key.columns));
}

std::optional<Footprint> find_unique_value_footprint(const SqlTable& table, const UniqueKey& key,
                                                     const std::vector<Value>& row) {
  const auto value = encode_key(std::vector<ValueView>(row.begin(), row.end()), 0, key.columns);
  return value ? std::optional(make_value_footprint(table, key, value)) : std::nullopt;
}

Footprint get_table_footprint(const SqlTable& table) {
  return make_footprint(table, WriteScope::kAny);
}

Footprint get_unknown_change_footprint(const SqlTable& table) {
  return make_footprint(table, WriteScope::kUnknownUniqueChange);
}

}  // namespace tessdb::gateway
