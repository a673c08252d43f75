#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "tessdb/expression.h"
#include "tessdb/value.h"

namespace tessdb {

struct ColumnSchema {
  std::string name;
  ValueType type = ValueType::kInt64;
  bool is_nullable = true;   // The catalog stores false for primary key columns.
  Value default_value{};     // For inserts that omit the column, and for rows older than it.
  std::string annotation{};  // Stored, but not interpreted.
};

// No two rows have equal values in `columns`. Rows with a null in one of them are exempt.
struct UniqueKeySchema {
  std::string name;
  std::vector<std::string> columns;
};

// A write aborts with kCheckViolation if `condition` is false for the written row; null passes.
struct CheckSchema {
  std::string name;
  Expression condition;  // Of column() and literals.
};

struct TableSchema {
  std::string name;
  std::vector<ColumnSchema> columns;
  std::vector<std::string> primary_key;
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
};

}  // namespace tessdb
