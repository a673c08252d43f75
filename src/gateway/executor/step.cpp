#include "gateway/executor/step.h"

#include <boost/container_hash/hash.hpp>
#include <numeric>

#include "engine/program/key_encoding.h"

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

void add_row_footprints(const TableOperation& plan, RowView row, Step& step) {
  const KeyKind key_kind = step.operation->operation.key.kind;
  const Footprint any_write = make_footprint(*plan.target.table, WriteScope::kAny);
  const Footprint unique_key_write = make_footprint(*plan.target.table, WriteScope::kByUniqueKey);
  if (key_kind == KeyKind::kRange) {  // Only reads use ranges.
    step.needed = {any_write};
    return;
  }
  if (key_kind == KeyKind::kUnique) {
    step.provided = {any_write, unique_key_write};
    step.needed = {any_write};
    step.lock_key = step.partition_key =
        get_unique_value_footprints(plan, plan.finders[0].unique_key_index, row)[0];
    return;
  }
  const Table& table = *plan.target.table->definition;
  const auto partition_key = encode_key(
      row, plan.target.offset, std::span(table.key_columns).first(table.partition_key_length));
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
  if (plan.kind == StatementKind::kDelete || plan.updates_unique_columns) {
    step.provided.insert(
        step.provided.end(),
        {any_change, make_footprint(*plan.target.table, WriteScope::kUnknownUniqueChange)});
    if (plan.updates_unique_columns) {
      step.needed.push_back(any_change);
    }
  } else if (plan.kind == StatementKind::kInsert) {
    step.provided.push_back(any_change);
    for (std::size_t index = 0; index < plan.target.table->get_schema().unique_keys.size();
         ++index) {
      const Footprints footprints = get_unique_value_footprints(plan, index, row);
      if (encode_key(row, plan.variable_offset,
                     plan.target.table->definition->unique_keys[index].columns)) {
        step.provided.push_back(footprints[0]);
        step.needed.insert(step.needed.end(), footprints.begin(), footprints.end());
      }
    }
  }
}

}  // namespace

Step::Step(const TableOperation& plan, TemplatePointer source, ExpressionEvaluator& evaluator,
           RowView row, bool is_tracked)
    : table(plan.target.table),
      operation(std::move(source)),
      values(operation->compute_arguments(evaluator, row)) {
  if (!is_tracked) {
    return;
  }
  add_row_footprints(plan, row, *this);
  if (operation->operation.kind == OperationKind::kRead) {
    provided.clear();
    return;
  }
  if (!table->get_schema().unique_keys.empty()) {
    add_unique_footprints(plan, row, *this);
  }
  adds_unique_entries = plan.adds_unique_entries;
  // ON CONFLICT DO UPDATE uses a plain insertion for a row that has no conflict on its target.
  updates_unique_columns =
      plan.updates_unique_columns && operation->operation.kind != OperationKind::kInsert;
  is_observation = plan.kind != StatementKind::kInsert || operation != plan.operation;
  if (plan.row_count_probe && operation == plan.operation) {
    probe = plan.row_count_probe;
  }
}

void Step::record_written_row(RowView result) {
  const RowView key = result.last(table->definition->key_columns.size());
  written_keys.emplace_back(key.begin(), key.end());
  if (updates_unique_columns) {
    const std::vector<std::uint16_t>& columns = table->unique_columns;
    const RowView unique_values = result.last(columns.size() + key.size());
    std::vector<Value>& row = updated_rows.emplace_back(table->columns.size());
    for (std::size_t position = 0; position < columns.size(); ++position) {
      row[columns[position]] = unique_values[position];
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
  return make_footprint(
      *plan.target.table, WriteScope::kByPrimaryKey,
      encode_key(row, plan.target.offset, plan.target.get_definition().key_columns));
}

Footprints list_row_dependencies(const SqlTable& table, const PrimaryKey& key) {
  const std::vector<ValueView> row(key.begin(), key.end());
  std::vector<std::uint16_t> columns(key.size());
  std::iota(columns.begin(), columns.end(), 0);
  const auto partition_columns = std::span(columns).first(table.definition->partition_key_length);
  return {make_footprint(table, WriteScope::kByUniqueKey),
          make_footprint(table, WriteScope::kByPrefix, encode_key(row, 0, partition_columns)),
          make_footprint(table, WriteScope::kByPrimaryKey, encode_key(row, 0, columns))};
}

Footprints get_unique_value_footprints(const TableOperation& plan, std::size_t unique_key_index,
                                       RowView row) {
  const UniqueKey& unique_key = plan.target.table->definition->unique_keys[unique_key_index];
  return {make_footprint(*plan.target.table, WriteScope::kUniqueValue,
                         encode_key(row, plan.variable_offset, unique_key.columns)),
          make_footprint(*plan.target.table, WriteScope::kUnknownUniqueChange)};
}

}  // namespace tessdb::gateway
