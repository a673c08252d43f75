#include "engine/program/table.h"

#include <set>

#include "common/errors.h"
#include "engine/program/catalog.h"
#include "engine/program/codecs.h"
#include "engine/program/column_type.h"
#include "engine/program/conversion.h"
#include "engine/program/program_errors.h"
#include "engine/program/weak_cache.h"
#include "tessdb/limits.h"

namespace tessdb {
namespace {

Status check_name(std::string_view kind, std::string_view name) {
  if (name.empty() || name.size() > kMaxNameSize) {
    return make_error(name.empty() ? ErrorCode::kInvalidArgument : ErrorCode::kLimitExceeded,
                      "{} name has {} bytes; expected 1 to {}", kind, name.size(), kMaxNameSize);
  }
  if (std::any_of(name.begin(), name.end(), [](std::uint8_t byte) { return byte < ' '; })) {
    return make_error(ErrorCode::kInvalidArgument, "{} name contains a control character", kind);
  }
  return {};
}

template <typename Element>
Status check_names(std::string_view kind, const std::vector<Element>& elements,
                   std::size_t max_count) {
  if (elements.size() > max_count) {
    return make_error(ErrorCode::kLimitExceeded, "{} count is {}; expected at most {}", kind,
                      elements.size(), max_count);
  }
  std::set<std::string_view> names;
  for (const Element& element : elements) {
    TESSDB_RETURN_IF_ERROR(check_name(kind, element.name));
    if (!names.insert(element.name).second) {
      return make_error(ErrorCode::kAlreadyExists, "{} '{}' already exists", kind, element.name);
    }
  }
  return {};
}

Result<std::vector<std::uint16_t>> resolve_key(const Table& table, std::string_view kind,
                                               const std::vector<std::string>& names) {
  if (names.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{} of table '{}' has no column", kind,
                      table.schema.name);
  }
  std::vector<std::uint16_t> columns;
  for (const std::string& name : names) {
    TESSDB_ASSIGN_OR_RETURN(column_index, table.resolve_column(name));
    if (std::find(columns.begin(), columns.end(), column_index) != columns.end()) {
      return make_error(ErrorCode::kInvalidArgument, "{} lists column '{}' twice", kind, name);
    }
    columns.push_back(column_index);
  }
  return columns;
}

// A default that does not fit its column stays, because an earlier version may have stored it.
Status build_default(ColumnSchema& column) {
  if (!is_assignable(column.default_value.get_type(), column.type)) {
    return make_type_error("the default", column.default_value, column.type);
  }
  Result<Value> fitted = assign_value(column.default_value, column.get_type());
  if (fitted.is_ok() || column.default_value.get_type() != column.type) {
    TESSDB_RETURN_IF_ERROR(fitted.get_status());
    column.default_value = *std::move(fitted);
  }
  if (column.computed_default.is_empty()) {
    return {};
  }
  if (!column.default_value.is_null()) {
    return {ErrorCode::kInvalidArgument, "default_value and computed_default are both set"};
  }
  return ExpressionPool()
      .add_expression(column.computed_default, {}, ExpressionScope::kDefault)
      .get_status();
}

Status build_layout(Table& table) {
  for (ColumnSchema& column : table.schema.columns) {
    Status status = check_column_type(column.get_type());
    if (status = status.is_ok() ? build_default(column) : status; !status.is_ok()) {
      return add_column_context(status, column);
    }
    const std::uint16_t column_index = table.layout.get_column_count();
    if (!column.computed_default.is_empty()) {
      table.computed_columns.push_back(column_index);
    }
    table.fitted_columns[column_index] =
        has_value_rules(column.get_type()) && table.schema.restore_id == 0;
    table.column_indexes.emplace(column.name, column_index);
    table.layout.add_column(column.type, column.default_value);
  }
  return {};
}

Status build_primary_key(Table& table) {
  TableSchema& schema = table.schema;
  TESSDB_ASSIGN_OR_RETURN(columns, resolve_key(table, "primary key", schema.primary_key));
  table.key_columns = columns;
  for (const std::uint16_t column_index : columns) {
    schema.columns[column_index].is_nullable = false;
    table.key_types.push_back(schema.columns[column_index].type);
  }
  if (schema.partition_key.size() > columns.size() ||
      !std::equal(schema.partition_key.begin(), schema.partition_key.end(),
                  schema.primary_key.begin())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "partition key is ({}); expected a prefix of the primary key ({})",
                      fmt::join(schema.partition_key, ", "), fmt::join(schema.primary_key, ", "));
  }
  if (!schema.is_reference) {
    table.partition_key_length =
        schema.partition_key.empty() ? columns.size() : schema.partition_key.size();
  } else if (!schema.partition_key.empty() || !schema.unique_keys.empty() ||
             !schema.expiry_column.empty()) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "reference table '{}' cannot have a partition key, unique key or expiry column",
        schema.name);
  }
  return {};
}

Status build_unique_keys(Table& table, const TableIds& ids) {
  for (const UniqueKeySchema& key : table.schema.unique_keys) {
    TESSDB_ASSIGN_OR_RETURN(columns, resolve_key(table, "unique key", key.columns));
    auto index = std::make_shared<Table>();
    index->id = ids.unique_keys[table.unique_keys.size()];
    index->schema.name = table.schema.name + "." + key.name;
    index->schema.columns = {{"primary_key", ValueType::kBytes, false}};
    TESSDB_RETURN_IF_ERROR(build_layout(*index));
    for (const std::uint16_t column_index : columns) {
      index->key_types.push_back(table.layout.get_type(column_index));
    }
    index->partition_key_length = columns.size();
    table.unique_keys.push_back({columns, std::move(index), key.is_ready});
  }
  return {};
}

// The columns of a declared primary key become not nullable once all rows are known to comply.
Status build_required_columns(Table& table) {
  TableSchema& schema = table.schema;
  bool has_primary_key = schema.primary_key != std::vector{std::string(kRowIdColumn)};
  std::set<std::uint16_t> required_columns;
  for (std::size_t index = 0; index < schema.unique_keys.size(); ++index) {
    if (!schema.unique_keys[index].is_primary) {
      continue;
    }
    if (std::exchange(has_primary_key, true)) {
      return make_error(ErrorCode::kAlreadyExists, "table '{}' already has a primary key",
                        schema.name);
    }
    for (const std::uint16_t column_index : table.unique_keys[index].columns) {
      required_columns.insert(column_index);
      schema.columns[column_index].is_nullable &= !schema.unique_keys[index].is_ready;
    }
  }
  for (std::size_t index = 0; index < schema.columns.size(); ++index) {
    if (!schema.columns[index].is_nullable || required_columns.contains(index)) {
      table.required_columns.push_back(index);
      table.layout.set_required(index);
    }
  }
  return {};
}

Status build_indexes(Table& table, const TableIds& ids) {
  for (const IndexSchema& schema : table.schema.indexes) {
    if (std::ranges::count(table.schema.unique_keys, schema.name, &UniqueKeySchema::name) > 0) {
      return make_error(ErrorCode::kAlreadyExists, "an index and a unique key are both named '{}'",
                        schema.name);
    }
    TESSDB_ASSIGN_OR_RETURN(columns, resolve_key(table, "index", schema.columns));
    Index index{.id = ids.indexes[table.indexes.size()],
                .columns = columns,
                .is_key_order = columns == table.key_columns && schema.predicate.is_empty(),
                .is_ready = schema.is_ready};
    for (const std::uint16_t column_index : columns) {
      index.types.push_back(table.layout.get_type(column_index));
      index.used_columns.set(column_index);
    }
    if (!schema.predicate.is_empty()) {
      const std::size_t first_node = table.expressions.get_nodes().size();
      TESSDB_ASSIGN_OR_RETURN(
          root, table.expressions.add_expression(schema.predicate, table, ExpressionScope::kCheck));
      index.predicate = root;
      for (const CompiledNode& node :
           std::span(table.expressions.get_nodes()).subspan(first_node)) {
        if (node.opcode == Opcode::kColumn) {
          index.used_columns.set(node.operands[0]);
        }
      }
    }
    table.indexes.push_back(std::move(index));
  }
  return {};
}

Status build_sequences(Table& table, const TableIds& ids) {
  if (std::ranges::none_of(table.schema.columns, has_sequence)) {
    return {};
  }
  auto sequences = std::make_shared<Table>();
  sequences->id = ids.sequences;
  sequences->hash_seed = ids.sequence_hash_seed;
  sequences->schema = {.name = table.schema.name + std::string(kSequencesSuffix),
                       .columns = {{std::string(kSequenceNameColumn), ValueType::kText},
                                   {std::string(kSequenceValueColumn)},
                                   {std::string(kSequenceDurableValueColumn)},
                                   {std::string(kSequenceGenerationColumn)}},
                       .primary_key = {std::string(kSequenceNameColumn)}};
  TESSDB_RETURN_IF_ERROR(build_layout(*sequences));
  TESSDB_RETURN_IF_ERROR(build_primary_key(*sequences));
  table.sequences = std::move(sequences);
  return {};
}

Status build_checks(Table& table) {
  for (const CheckSchema& check : table.schema.checks) {
    TESSDB_ASSIGN_OR_RETURN(
        root, table.expressions.add_expression(check.condition, table, ExpressionScope::kCheck));
    table.checks.push_back(root);
  }
  return {};
}

Status build_expiry(Table& table) {
  const TableSchema& schema = table.schema;
  if (schema.expiry_column.empty()) {
    return {};
  }
  TESSDB_ASSIGN_OR_RETURN(column_index, table.resolve_column(schema.expiry_column));
  if (table.layout.get_type(column_index) != ValueType::kTimestamp) {
    return make_error(ErrorCode::kTypeMismatch,
                      "expiry column '{}' has type {}; expected timestamp", schema.expiry_column,
                      to_string(table.layout.get_type(column_index)));
  }
  table.expiry_column = column_index;
  return {};
}

WeakCache<Table>& get_table_cache() {
  thread_local WeakCache<Table> tables;
  return tables;
}

}  // namespace

std::optional<std::uint16_t> Table::find_column(std::string_view name) const {
  const auto entry = column_indexes.find(name);
  return entry == column_indexes.end() ? std::nullopt : std::optional(entry->second);
}

Result<std::uint16_t> Table::resolve_column(std::string_view name) const {
  if (const auto column_index = find_column(name)) {
    return *column_index;
  }
  return make_error(ErrorCode::kUnknownColumn, "table '{}' has no column '{}'", schema.name,
                    name.substr(0, kMaxNameSize));
}

const Index* Table::find_index(TableId index_id) const {
  const auto index = std::ranges::find(indexes, index_id, &Index::id);
  return index == indexes.end() ? nullptr : &*index;
}

TableIds Table::list_ids() const {
  TableIds ids{.table = id, .has_trimmed_chars = has_trimmed_chars, .origin = {origin}};
  if (sequences != nullptr) {
    ids.sequences = sequences->id;
    ids.sequence_hash_seed = sequences->hash_seed;
  }
  for (const UniqueKey& key : unique_keys) {
    ids.unique_keys.push_back(key.index->id);
  }
  std::ranges::transform(indexes, std::back_inserter(ids.indexes), &Index::id);
  return ids;
}

// A table without an ID is in no catalog, and so has no rows.
bool Table::needs_char_migration() const {
  return !has_trimmed_chars && id != TableId() && schema.restore_id == 0 &&
         !list_char_columns(schema).empty();
}

std::vector<std::size_t> list_char_columns(const TableSchema& schema) {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < schema.columns.size(); ++index) {
    if (schema.columns[index].modifier.variant == TypeVariant::kChar) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

bool has_char_key(const Table& table) {
  return std::ranges::any_of(list_char_columns(table.schema), [&](std::size_t column_index) {
    const auto is_member = [&](const std::vector<std::uint16_t>& columns) {
      return std::ranges::count(columns, column_index) > 0;
    };
    return is_member(table.key_columns) ||
           std::ranges::any_of(table.unique_keys, is_member, &UniqueKey::columns) ||
           std::ranges::any_of(
               table.indexes, [&](const Index& index) { return index.used_columns[column_index]; });
  });
}

Status make_migration_error(const Table& table) {
  return make_error(ErrorCode::kUnavailable,
                    "table '{}' is from an earlier release, and waits for the removal of trailing "
                    "spaces from its char columns, which needs all groups",
                    table.schema.name);
}

bool has_sequence(const ColumnSchema& column) {
  return std::ranges::count(column.computed_default.get_nodes(), Opcode::kNextValue,
                            &ExpressionNode::opcode) > 0;
}

Result<std::shared_ptr<const Table>> build_table(TableIds ids, TableSchema schema) {
  if (schema.primary_key.empty()) {
    schema.primary_key.emplace_back(kRowIdColumn);
    schema.columns.push_back({.name = std::string(kRowIdColumn),
                              .type = ValueType::kBytes,
                              .computed_default = random_id()});
  }
  TESSDB_RETURN_IF_ERROR(check_name("table", schema.name));
  if (schema.name.find('.') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "table name '{}' contains a period",
                      schema.name);
  }
  TESSDB_RETURN_IF_ERROR(check_names("column", schema.columns, kMaxColumnCount));
  TESSDB_RETURN_IF_ERROR(check_names("unique key", schema.unique_keys, kMaxUniqueKeyCount));
  TESSDB_RETURN_IF_ERROR(check_names("check", schema.checks, kMaxColumnCount));
  TESSDB_RETURN_IF_ERROR(check_names("index", schema.indexes, kMaxIndexCount));
  ids.unique_keys.resize(schema.unique_keys.size());
  ids.indexes.resize(schema.indexes.size());
  auto table = std::make_shared<Table>();
  table->id = ids.table;
  table->origin = ids.origin.id;
  table->has_trimmed_chars = ids.has_trimmed_chars;
  table->schema = std::move(schema);
  TESSDB_RETURN_IF_ERROR(build_layout(*table));
  TESSDB_RETURN_IF_ERROR(build_primary_key(*table));
  TESSDB_RETURN_IF_ERROR(build_unique_keys(*table, ids));
  TESSDB_RETURN_IF_ERROR(build_required_columns(*table));
  TESSDB_RETURN_IF_ERROR(build_indexes(*table, ids));
  TESSDB_RETURN_IF_ERROR(build_sequences(*table, ids));
  TESSDB_RETURN_IF_ERROR(build_checks(*table));
  TESSDB_RETURN_IF_ERROR(build_expiry(*table));
  if (table->needs_char_migration() && has_char_key(*table)) {
    table->is_closed_for_migration = true;
    table->fitted_columns.reset();
  }
  table->encoding = encode_to_string(table->list_ids(), table->schema);
  table->encoding_hash = std::hash<std::string>()(table->encoding);
  return std::shared_ptr<const Table>(std::move(table));
}

Result<std::shared_ptr<const Table>> intern_table(TableIds ids, TableSchema schema) {
  return get_table_cache().find_or_build(encode_to_string(ids, schema), [&] {
    return build_table(std::move(ids), std::move(schema));
  });
}

Result<std::shared_ptr<const Table>> intern_encoded_table(ByteView encoding) {
  return get_table_cache().find_or_build(encoding, [&]() -> Result<std::shared_ptr<const Table>> {
    auto decoded = decode<std::pair<TableIds, TableSchema>>(encoding);
    if (!decoded) {
      return Status(ErrorCode::kCorruption, "the encoded table is malformed");
    }
    return build_table(std::move(decoded->first), std::move(decoded->second));
  });
}

}  // namespace tessdb
