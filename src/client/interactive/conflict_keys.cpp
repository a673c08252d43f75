#include "client/interactive/conflict_keys.h"

#include <boost/container_hash/hash.hpp>

#include "engine/program/conversion.h"
#include "engine/program/index_key.h"

namespace tessdb {
namespace {

// The plain key of a prefix stands for all writes within it. These derive other sets from a key.
enum class WriteSubset : std::uint8_t {
  kExactPrefix,  // The writes of which nothing more than the prefix is known.
  kAnyUniqueChange,
  kUnknownUniqueChange,
  kUniqueValue,
  kSelection,  // Those that select their row by a unique key or its value, and change no such key.
  kOtherSelection,  // All others of a table with a unique key.
};

ConflictKey derive_key(ConflictKey key, WriteSubset subset) {
  boost::hash_combine(key, static_cast<std::size_t>(subset));
  return key;
}

ConflictKey extend_key(ConflictKey key, ValueView value, const ColumnSchema& column) {
  Value stored;
  if (value.get_type() != column.type || can_change_values(column.get_type())) {
    if (Result<Value> assigned = assign_value(value, column.get_type()); assigned.is_ok()) {
      value = stored = *std::move(assigned);
    }
  }
  Buffer encoded;
  if (value.get_type() == column.type) {
    append_key_value(encoded, value);
  }
  boost::hash_combine(key, std::hash<ByteView>()(encoded.get_view()));
  return key;
}

ConflictKey hash_unique_key(const Table& table, const UniqueKey& key) {
  ConflictKey hash = derive_key(get_table_conflict_key(table), WriteSubset::kUniqueValue);
  boost::hash_range(hash, key.columns.begin(), key.columns.end());
  return hash;
}

// Calls get_value(position, column_index) for each column of `key`.
ConflictKey hash_unique_value(const Table& table, const UniqueKey& key, const auto& get_value) {
  ConflictKey hash = hash_unique_key(table, key);
  for (std::size_t position = 0; const std::uint16_t column_index : key.columns) {
    hash =
        extend_key(hash, get_value(position++, column_index), table.schema.columns[column_index]);
  }
  return hash;
}

}  // namespace

std::optional<ValueView> BoundOperation::find_constant(const Expression& expression) const {
  const std::vector<ExpressionNode>& nodes = expression.get_nodes();
  if (nodes.size() == 1 && nodes[0].opcode == Opcode::kParameter) {
    return parameters_[nodes[0].index].get_view();
  }
  return nodes.size() == 1 && nodes[0].opcode == Opcode::kLiteral
             ? std::optional(nodes[0].value.get_view())
             : std::nullopt;
}

bool BoundOperation::can_change_unique_keys() const {
  return operation_.kind == OperationKind::kUpdate
             ? assigns_unique_column(operation_.assignments)
             : operation_.kind != OperationKind::kRead && !table_.unique_keys.empty();
}

// Two accesses can meet if the known prefix of one begins with that of the other.
void BoundOperation::add_conflict_keys(StepKeys& keys, bool checks_unique_keys) const {
  const ConflictKeys prefixes = list_prefix_keys();
  const UniqueKey* selecting_key = find_selecting_key();
  const ConflictKey other_writes = derive_key(prefixes.front(), WriteSubset::kOtherSelection);
  for (std::size_t length = 0; length + 1 < prefixes.size(); ++length) {
    keys.needed.push_back(derive_key(prefixes[length], WriteSubset::kExactPrefix));
  }
  keys.needed.push_back(selecting_key == nullptr ? prefixes.back() : other_writes);
  // Two values of one unique key select different rows, as long as no write changes that key.
  for (std::size_t index = 0; selecting_key != nullptr && index < table_.unique_keys.size();
       ++index) {
    const UniqueKey& key = table_.unique_keys[index];
    keys.needed.push_back(
        derive_key(&key == selecting_key ? hash_selecting_value(key) : hash_unique_key(table_, key),
                   WriteSubset::kSelection));
  }
  if (operation_.kind == OperationKind::kRead) {
    return;
  }
  if (selecting_key != nullptr && !can_change_unique_keys()) {
    for (const ConflictKey key :
         {hash_selecting_value(*selecting_key), hash_unique_key(table_, *selecting_key)}) {
      keys.provided.push_back(derive_key(key, WriteSubset::kSelection));
    }
  } else if (!table_.unique_keys.empty()) {
    keys.provided.push_back(other_writes);
  }
  keys.provided.insert(keys.provided.end(), prefixes.begin(), prefixes.end());
  if (prefixes.size() <= table_.key_columns.size()) {
    keys.provided.push_back(derive_key(prefixes.back(), WriteSubset::kExactPrefix));
  }
  if (can_change_unique_keys()) {
    add_unique_conflict_keys(keys, checks_unique_keys);
  }
}

ConflictKey BoundOperation::get_partition_conflict_key() const {
  return operation_.key.kind == KeyKind::kPrimary || operation_.key.kind == KeyKind::kPrefix
             ? list_prefix_keys().at(table_.partition_key_length)
             : get_lock_key();
}

ConflictKey BoundOperation::get_lock_key() const {
  const KeySelector& key = operation_.key;
  if (key.kind == KeyKind::kPrimary) {
    return list_prefix_keys().back();
  }
  if (key.kind == KeyKind::kPrefix) {
    return derive_key(get_partition_conflict_key(), WriteSubset::kExactPrefix);
  }
  for (std::size_t index = 0; key.kind == KeyKind::kUnique; ++index) {
    if (const std::string& name = table_.schema.unique_keys.at(index).name;
        key.unique_key == name || key.unique_key == name + kUnfinishedKeySuffix) {
      return hash_selecting_value(table_.unique_keys[index]);
    }
  }
  return 0;
}

const UniqueKey* BoundOperation::find_selecting_key() const {
  const KeySelector& key = operation_.key;
  for (std::size_t index = 0; key.kind == KeyKind::kUnique && index < table_.unique_keys.size();
       ++index) {
    const UniqueKey& candidate = table_.unique_keys[index];
    if (key.unique_key == table_.schema.unique_keys[index].name && candidate.is_ready &&
        key.values.size() == candidate.columns.size() &&
        std::ranges::all_of(key.values, [&](const Expression& value) {
          return find_constant(value).has_value();
        })) {
      return &candidate;
    }
  }
  return nullptr;
}

ConflictKey BoundOperation::hash_selecting_value(const UniqueKey& key) const {
  return hash_unique_value(table_, key, [&](std::size_t position, auto) {
    return find_constant(operation_.key.values[position]).value();
  });
}

bool BoundOperation::assigns_unique_column(const std::vector<Assignment>& assignments) const {
  return std::ranges::any_of(table_.schema.unique_keys, [&](const UniqueKeySchema& key) {
    return std::ranges::find_first_of(assignments, key.columns, {}, &Assignment::column) !=
           assignments.end();
  });
}

std::optional<ValueView> BoundOperation::find_column_value(std::uint16_t column_index) const {
  const std::size_t position =
      std::ranges::find(table_.key_columns, column_index) - table_.key_columns.begin();
  if (position < std::min(table_.key_columns.size(), operation_.key.values.size())) {
    return find_constant(operation_.key.values[position]);
  }
  if (operation_.kind != OperationKind::kInsert && operation_.kind != OperationKind::kUpsert) {
    return std::nullopt;
  }
  const ColumnSchema& column = table_.schema.columns[column_index];
  const auto assignment =
      std::ranges::find(operation_.assignments, column.name, &Assignment::column);
  if (assignment != operation_.assignments.end()) {
    return find_constant(assignment->value);
  }
  return column.computed_default.is_empty() ? std::optional(column.default_value.get_view())
                                            : std::nullopt;
}

ConflictKeys BoundOperation::list_prefix_keys() const {
  ConflictKeys prefixes = {get_table_conflict_key(table_)};
  if (operation_.key.kind != KeyKind::kPrimary && operation_.key.kind != KeyKind::kPrefix) {
    return prefixes;
  }
  for (const std::uint16_t column_index : table_.key_columns) {
    const std::optional<ValueView> value = find_column_value(column_index);
    if (!value) {
      break;
    }
    prefixes.push_back(extend_key(prefixes.back(), *value, table_.schema.columns[column_index]));
  }
  return prefixes;
}

// A write that adds an entry to a unique key depends on the other changes of that entry.
void BoundOperation::add_unique_conflict_keys(StepKeys& keys, bool checks_unique_keys) const {
  const ConflictKey any_change =
      derive_key(get_table_conflict_key(table_), WriteSubset::kAnyUniqueChange);
  const ConflictKey unknown_change = get_unknown_change_key(table_);
  const OperationKind kind = operation_.kind;
  bool adds_unknown_entry = kind != OperationKind::kInsert &&
                            assigns_unique_column(operation_.conflict_assignments.empty()
                                                      ? operation_.assignments
                                                      : operation_.conflict_assignments);
  for (const UniqueKey& key : table_.unique_keys) {
    if (kind != OperationKind::kInsert && kind != OperationKind::kUpsert) {
      break;
    }
    bool has_null = false;
    bool is_known = true;
    const ConflictKey value_key = hash_unique_value(table_, key, [&](auto, std::uint16_t index) {
      const std::optional<ValueView> value = find_column_value(index);
      has_null |= value && value->is_null();
      is_known &= value.has_value();
      return value.value_or(ValueView());
    });
    adds_unknown_entry |= !is_known && !has_null;
    if (is_known && !has_null) {
      keys.provided.push_back(value_key);
      if (checks_unique_keys) {
        keys.needed.insert(keys.needed.end(), {value_key, unknown_change});
      }
    }
  }
  keys.provided.push_back(any_change);
  if (adds_unknown_entry || kind == OperationKind::kErase) {
    keys.provided.push_back(unknown_change);
  }
  if (adds_unknown_entry && checks_unique_keys) {
    keys.needed.push_back(any_change);
  }
}

// A table of the gateway has no ID, and a hidden one has no encoding.
ConflictKey get_table_conflict_key(const Table& table) {
  return table.encoding_hash + table.id.value;
}

ConflictKey get_row_conflict_key(const Table& table, std::span<const ValueView> row) {
  ConflictKey key = get_table_conflict_key(table);
  for (const std::uint16_t column_index : table.key_columns) {
    key = extend_key(key, row[column_index], table.schema.columns[column_index]);
  }
  return key;
}

ConflictKey get_unique_conflict_key(const Table& table, const UniqueKey& key,
                                    std::span<const ValueView> row) {
  return hash_unique_value(table, key, [&](auto, std::uint16_t index) { return row[index]; });
}

ConflictKey get_unknown_change_key(const Table& table) {
  return derive_key(get_table_conflict_key(table), WriteSubset::kUnknownUniqueChange);
}

}  // namespace tessdb
