#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "tessdb/expression.h"
#include "tessdb/value.h"

namespace tessdb {

// The column that a table without a primary key gets as its key. Its default is random_id().
inline constexpr std::string_view kRowIdColumn = "$row_id";

// Every written value is checked, rounded or trimmed as `type` and `modifier` require. Text is
// UTF-8 without a zero byte.
struct ColumnSchema {
  [[nodiscard]] ColumnType get_type() const { return {type, modifier}; }

  std::string name;
  ValueType type = ValueType::kInt64;
  bool is_nullable = true;   // The catalog stores false for primary key columns.
  Value default_value{};     // For inserts that omit the column, and for rows older than it.
  std::string annotation{};  // Stored, but not interpreted.
  TypeModifier modifier{};
  // In place of `default_value`: an expression of literals, current_time(), next_value() and
  // random_id(), which is evaluated for each insert that omits the column.
  Expression computed_default{};
};

// No two rows have equal values in `columns`. Rows with a null in one of them are exempt.
struct UniqueKeySchema {
  std::string name;
  std::vector<std::string> columns;
  // Forbids nulls in `columns`. At most one key of a table whose primary key is kRowIdColumn has
  // it.
  bool is_primary = false;
  bool is_ready = true;      // False while the key is being built. It is ignored in an argument.
  std::string annotation{};  // Stored, but not interpreted.
};

// Orders the rows of a table by `columns`, with nulls last, and then by primary key.
struct IndexSchema {
  std::string name;
  std::vector<std::string> columns;
  // Of column() and literals. If it is given, the index holds only the rows for which it is true.
  Expression predicate{};
  bool is_ready = true;  // False while the index is being built. It is ignored in an argument.
};

// A write aborts with kCheckViolation if `condition` is false for the written row; null passes.
struct CheckSchema {
  std::string name;
  Expression condition;  // Of column() and literals.
};

struct TableSchema {
  std::string name;
  std::vector<ColumnSchema> columns;
  std::vector<std::string> primary_key;  // If it is empty, kRowIdColumn is added.
  // A prefix of `primary_key`; empty means all of it. Rows of any tables with equal partition key
  // values are in the same partition.
  std::vector<std::string> partition_key{};
  std::vector<UniqueKeySchema> unique_keys{};
  std::vector<CheckSchema> checks{};
  // A reference table is stored in every partition: reads are local to any transaction, and writes
  // involve all partitions. It has no partition key, unique key or expiry column.
  bool is_reference = false;
  // Empty, or a timestamp column. A row is deleted in the background after that time.
  std::string expiry_column{};
  std::string annotation{};  // Stored, but not interpreted.
  std::vector<IndexSchema> indexes{};
  // Identifies the backup that is being restored into the table, or is 0. Until finish_restore,
  // programs that name the table fail with kFailedPrecondition.
  std::uint64_t restore_id = 0;
};

// Gives `table` the rows of `source`, which must have the same definition and ceases to exist. The
// sequences of `table` continue. Without a `source`, drops `table`.
struct TableReplacement {
  std::string table;
  std::string source{};
  bool requires_empty_table = false;  // Fails with kConflict if `table` has a row.
};

// An object that only the SQL gateway interprets, such as a function. The catalog stores it.
struct SqlObject {
  friend bool operator==(const SqlObject&, const SqlObject&) = default;

  std::string name;
  std::string definition;
};

// An empty definition stands for an object that does not exist.
struct SqlObjectChange {
  std::string name;
  std::string expected_definition;  // The change fails with kConflict if the object has another.
  std::string definition;
};

}  // namespace tessdb
