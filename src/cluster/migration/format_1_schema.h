#pragma once

// The table schemas of release 0.1.0, in its catalogs and backups.

#include <string>
#include <vector>

#include "engine/program/codecs.h"

namespace tessdb::format_1 {

struct ColumnSchema {
  std::string name;
  ValueType type{};
  bool is_nullable = true;
  Value default_value;
  // From the gateway: the SQL type, and optionally ";" and a default in hexadecimal. That is an
  // encoded expression in which parameter(0) is the current time.
  std::string annotation;
};

struct UniqueKeySchema {
  std::string name;
  std::vector<std::string> columns;
};

struct CheckSchema {
  std::string name;
  Expression condition;
};

struct TableSchema {
  std::string name;
  std::vector<ColumnSchema> columns;
  std::vector<std::string> primary_key;
  std::vector<std::string> partition_key;
  std::vector<UniqueKeySchema> unique_keys;
  std::vector<CheckSchema> checks;
  bool is_reference = false;
  std::string expiry_column;
  std::string annotation;
};

// An annotation that is not the gateway's stays as it is.
tessdb::ColumnSchema upgrade_column(const ColumnSchema& column);
tessdb::TableSchema upgrade_table(const TableSchema& table);

}  // namespace tessdb::format_1
