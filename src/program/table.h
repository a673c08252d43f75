#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "common/ids.h"
#include "program/compiled_expression.h"
#include "program/row_format.h"
#include "tessdb/schema.h"

namespace tessdb {

struct Table;

// A unique key is a hidden table. Its key is the encoded values of `columns`, and its only column
// is the encoded primary key of the base row.
struct UniqueKey {
  std::vector<std::uint16_t> columns;
  std::shared_ptr<const Table> index;
};

// A validated TableSchema with its names resolved. Immutable. A ColumnId is the column's index.
struct Table {
  [[nodiscard]] std::optional<std::uint16_t> find_column(std::string_view name) const;
  // Like find_column, with a kUnknownColumn error.
  [[nodiscard]] Result<std::uint16_t> resolve_column(std::string_view name) const;
  // Returns hash_partition_key of the partition key with which the encoded `key` starts.
  [[nodiscard]] std::uint64_t hash_key(ByteView key) const;
  // Returns true if several rows can have the same partition key.
  [[nodiscard]] bool is_ordered() const { return partition_key_length < key_types.size(); }

  TableId id;
  TableSchema schema;  // For a hidden table, schema.name is "TABLE.UNIQUE_KEY".
  std::map<std::string, std::uint16_t, std::less<>> column_indexes;  // By name.
  RowLayout layout;
  std::vector<std::uint16_t> key_columns;  // Empty for a hidden table.
  std::vector<ValueType> key_types;
  std::size_t partition_key_length = 0;  // 0 for a reference table.
  std::vector<UniqueKey> unique_keys;    // Parallel to schema.unique_keys.
  ExpressionPool expressions;
  std::vector<ExpressionId> checks;  // Parallel to schema.checks.
  std::optional<std::uint16_t> expiry_column;
};

// Validates `schema`. The hidden tables get the IDs that follow `id`.
Result<std::shared_ptr<const Table>> build_table(TableId id, TableSchema schema);

}  // namespace tessdb
