#include "program/table.h"

#include <set>

#include "common/errors.h"
#include "common/topology.h"
#include "program/key_encoding.h"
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
    return make_error(ErrorCode::kLimitExceeded, "table has {} {}s; expected at most {}",
                      elements.size(), kind, max_count);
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

Status build_layout(Table& table) {
  for (ColumnSchema& column : table.schema.columns) {
    if (column.type == ValueType::kNull || column.type > ValueType::kBytes) {
      return make_error(ErrorCode::kInvalidArgument, "column '{}' cannot have the type {}",
                        column.name, to_string(column.type));
    }
    ValueView default_value = column.default_value;
    if (!coerce_value(default_value, column.type)) {
      return make_error(ErrorCode::kTypeMismatch, "default of column '{}' has type {}; expected {}",
                        column.name, to_string(default_value.get_type()), to_string(column.type));
    }
    column.default_value = default_value;
    table.column_indexes.emplace(column.name, table.layout.get_column_count());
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

Status build_unique_keys(Table& table) {
  for (const UniqueKeySchema& key : table.schema.unique_keys) {
    TESSDB_ASSIGN_OR_RETURN(columns, resolve_key(table, "unique key", key.columns));
    auto index = std::make_shared<Table>();
    index->id.value = table.id.value + 1 + table.unique_keys.size();
    index->schema.name = table.schema.name + "." + key.name;
    index->schema.columns = {{"primary_key", ValueType::kBytes, false}};
    TESSDB_RETURN_IF_ERROR(build_layout(*index));
    for (const std::uint16_t column_index : columns) {
      index->key_types.push_back(table.layout.get_type(column_index));
    }
    index->partition_key_length = columns.size();
    table.unique_keys.push_back({columns, std::move(index)});
  }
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

std::uint64_t Table::hash_key(ByteView key) const {
  return hash_partition_key(
      is_ordered() ? get_key_prefix(key, std::span(key_types).first(partition_key_length)) : key);
}

Result<std::shared_ptr<const Table>> build_table(TableId id, TableSchema schema) {
  TESSDB_RETURN_IF_ERROR(check_name("table", schema.name));
  if (schema.name.find('.') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "table name '{}' contains a period",
                      schema.name);
  }
  TESSDB_RETURN_IF_ERROR(check_names("column", schema.columns, kMaxColumnCount));
  TESSDB_RETURN_IF_ERROR(check_names("unique key", schema.unique_keys, kMaxUniqueKeyCount));
  TESSDB_RETURN_IF_ERROR(check_names("check", schema.checks, kMaxColumnCount));
  auto table = std::make_shared<Table>();
  table->id = id;
  table->schema = std::move(schema);
  for (const auto build_part :
       {build_layout, build_primary_key, build_unique_keys, build_checks, build_expiry}) {
    TESSDB_RETURN_IF_ERROR(build_part(*table));
  }
  return std::shared_ptr<const Table>(std::move(table));
}

}  // namespace tessdb
