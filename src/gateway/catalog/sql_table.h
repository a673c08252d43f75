#pragma once

#include <map>
#include <memory>

#include "gateway/parser/parse_tree.h"
#include "gateway/types/sql_type.h"
#include "program/table.h"

namespace tessdb::gateway {

struct SqlColumn {
  std::string name;
  SqlType type;
};

// A table as SQL sees it. Immutable.
struct SqlTable {
  explicit SqlTable(const TableSchema& schema);

  [[nodiscard]] const TableSchema& get_schema() const { return definition->schema; }
  [[nodiscard]] const std::string& get_name() const { return definition->schema.name; }
  [[nodiscard]] bool has_hidden_key() const { return visible_columns.size() < columns.size(); }
  // The table's annotation is the name of its primary key constraint, if it has one.
  [[nodiscard]] std::string get_primary_key_name() const {
    return get_schema().annotation.empty() ? get_name() + "_pkey" : get_schema().annotation;
  }
  // Returns the columns that SQL knows as the primary key, or else the hidden key.
  [[nodiscard]] const std::vector<std::uint16_t>& get_primary_key_columns() const;
  // Both throw SqlError. The second rejects duplicates, and returns all columns for no names.
  [[nodiscard]] std::uint16_t resolve_column(std::string_view name) const;
  [[nodiscard]] std::vector<std::uint16_t> resolve_columns(
      const std::vector<std::string>& names) const;

  std::shared_ptr<const Table> definition;
  std::vector<SqlColumn> columns;
  std::vector<std::uint16_t> visible_columns;
};

using SqlTablePointer = std::shared_ptr<const SqlTable>;

// One thread's copy of the cluster's schema. Every request names its version, so the cluster
// rejects those that were planned with an outdated copy.
class SchemaCache {
 public:
  using TableMap = std::map<std::string, SqlTablePointer, std::less<>>;

  // Keeps the SqlTable objects of unchanged tables, so their plans stay current.
  void update_tables(SchemaVersion version, const std::vector<TableSchema>& schemas);
  void remove_table(const std::string& name) { tables_.erase(name); }

  [[nodiscard]] SchemaVersion get_version() const { return version_; }
  [[nodiscard]] const TableMap& get_tables() const { return tables_; }
  [[nodiscard]] bool is_current(const SqlTable& table) const;
  // Throws 40001 unless is_current(table).
  void check_current(const SqlTable& table) const;
  // `relation` is a RangeVar. Throws SqlError.
  [[nodiscard]] SqlTablePointer resolve_table(const ParseNode& relation) const;

 private:
  SchemaVersion version_;
  TableMap tables_;
};

// Returns the table name of a RangeVar. Throws SqlError for a schema other than public.
std::string get_relation_name(const ParseNode& relation);
// `type_name` is a TypeName node. Throws SqlError.
SqlType resolve_type(const ParseNode& type_name);

}  // namespace tessdb::gateway
