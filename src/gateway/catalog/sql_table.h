#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>

#include "engine/program/staged_table_name.h"
#include "engine/program/table.h"
#include "engine/program/table_objects.h"
#include "gateway/parser/parse_tree.h"
#include "gateway/types/sql_type.h"
#include "tessdb/async_client.h"

namespace tessdb::gateway {

inline constexpr std::size_t kMaxIdentifierSize = 63;

// Returns the whole characters within the first `max_size` bytes of `name`.
std::string_view truncate_identifier(std::string_view name,
                                     std::size_t max_size = kMaxIdentifierSize);

struct SqlColumn {
  std::string name;
  SqlType type;
  // The expressions that only the gateway computes. They are empty if the column has none.
  std::string default_text{};
  std::string generation_text{};
};

// A CHECK that only the gateway can evaluate. It is an annotation of the first column.
struct StoredCheck {
  static constexpr bool kIsExtensible = true;
  std::string name;
  std::string text;
  std::string value_column{};  // For the CHECK of a domain, the column that VALUE stands for.
};

// A table as SQL sees it. Immutable.
struct SqlTable {
  explicit SqlTable(const TableSchema& schema, std::uint64_t sequence_id = 0,
                    std::vector<TableAddition> additions = {});

  [[nodiscard]] const TableSchema& get_schema() const { return definition->schema; }
  [[nodiscard]] const std::string& get_name() const { return definition->schema.name; }
  // For a staged table, returns the name of the one that it will replace.
  [[nodiscard]] std::string get_real_name() const {
    return std::string(get_real_table_name(get_name()));
  }
  [[nodiscard]] bool is_staged() const { return is_staged_table_name(get_name()); }
  // Returns the name of an index or a unique key. The parser truncates a longer one to `name`.
  [[nodiscard]] std::optional<std::string> find_index_name(std::string_view name) const;
  [[nodiscard]] bool has_ready_index(std::string_view name) const;
  // Returns true if the table may have TableConstraints.
  [[nodiscard]] bool has_sql_constraints() const;
  [[nodiscard]] bool has_hidden_key() const { return visible_columns.size() < columns.size(); }
  // The table's annotation is the name of its primary key constraint, if it has one.
  [[nodiscard]] std::string get_primary_key_name() const {
    return get_schema().annotation.empty() ? get_real_name() + "_pkey" : get_schema().annotation;
  }
  // Returns the columns that SQL knows as the primary key, or else the hidden key.
  [[nodiscard]] const std::vector<std::uint16_t>& get_primary_key_columns() const;
  // Returns true for GENERATED ALWAYS.
  [[nodiscard]] bool is_always_generated(std::uint16_t column_index) const;
  // Returns the columns of COPY for its list of `names`, which by default omits generated ones.
  [[nodiscard]] std::vector<std::uint16_t> resolve_copied_columns(
      const std::vector<std::string>& names) const;
  // Both throw SqlError. The second rejects duplicates, and returns all columns for no names.
  [[nodiscard]] std::uint16_t resolve_column(std::string_view name) const;
  [[nodiscard]] std::vector<std::uint16_t> resolve_columns(
      const std::vector<std::string>& names) const;

  std::shared_ptr<const Table> definition;
  std::uint64_t sequence_id;  // As in SchemaSnapshot.
  std::size_t name_hash = std::hash<std::string>()(get_name());
  std::vector<SqlColumn> columns;
  std::vector<std::uint16_t> visible_columns;
  std::vector<std::uint16_t> unique_columns;  // Those of all unique keys, in ascending order.
  bool is_untrimmed = false;                  // As in SchemaSnapshot::untrimmed_tables.
  std::vector<TableAddition> additions;       // The other members include their effects.
  std::vector<ForeignKey> foreign_keys;
  std::vector<StoredCheck> stored_checks;
  std::vector<std::string> triggers;   // Their definitions, in the order of their names.
  std::set<std::string> child_tables;  // Those with a foreign key to this one.
  std::string encoded_child_keys;      // Those keys, on which the plans of its writes depend.
};

using SqlTablePointer = std::shared_ptr<const SqlTable>;

struct Routine;
using RoutinePointer = std::shared_ptr<const Routine>;

// One thread's copy of the cluster's schema. Every request names its version, so the cluster
// rejects those that were planned with an outdated copy.
class SchemaCache {
 public:
  using TableMap = std::map<std::string, SqlTablePointer, std::less<>>;
  using ObjectMap = std::map<std::string, std::string, std::less<>>;

  SchemaCache();

  // Keeps the SqlTable objects of unchanged tables, so their plans stay current. A restart of its
  // sequences changes a table, so that no transaction commits a value from before it.
  void update_tables(const SchemaSnapshot& snapshot);
  // Makes `name` denote the table `target`. Throws 40001 if that does not exist.
  void redirect_table(const std::string& name, const std::string& target);
  // After a change by this gateway, the cache is refreshed before a statement is described.
  void mark_outdated() { is_outdated_ = true; }
  [[nodiscard]] bool is_outdated() const { return is_outdated_; }

  [[nodiscard]] SchemaVersion get_version() const { return version_; }
  [[nodiscard]] const TableMap& get_tables() const { return tables_; }
  [[nodiscard]] bool is_current(const SqlTable& table) const;
  [[nodiscard]] bool are_current(std::span<const SqlTablePointer> tables) const;
  // Throws 40001 unless is_current(table).
  void check_current(const SqlTable& table) const;
  // Returns the real table that has an index or a unique key with this name, or null.
  [[nodiscard]] SqlTablePointer find_index_owner(std::string_view name) const;
  // Returns true if a table other than `table_name` has this name, or a primary key with it.
  [[nodiscard]] bool is_table_or_key_name(std::string_view name, std::string_view table_name) const;
  // `relation` is a RangeVar. Only redirect_table leads to a staged table. Throws SqlError.
  [[nodiscard]] SqlTablePointer resolve_table(const ParseNode& relation) const;

  // Returns the definitions of the functions and types by their names in the catalog.
  [[nodiscard]] const ObjectMap& get_objects() const { return objects_; }
  // Returns the CREATE VIEW statement, or null if there is no such view.
  [[nodiscard]] const std::string* find_view(std::string_view name) const;
  // Returns a table that stands for all objects, and is current until one of them changes. Whatever
  // uses an object lists it among its tables.
  [[nodiscard]] const SqlTablePointer& get_object_table() const { return object_table_; }
  // Likewise for the whole schema.
  [[nodiscard]] const SqlTablePointer& get_catalog_table() const { return catalog_table_; }
  // Returns the functions and procedures with this name. It is defined in routine.cpp.
  [[nodiscard]] std::vector<RoutinePointer> find_routines(std::string_view name) const;
  // Returns the trigger function `name` with the row type of `table`. It is defined in
  // triggers.cpp.
  [[nodiscard]] RoutinePointer get_trigger_routine(const std::string& name,
                                                   const SqlTablePointer& table) const;
  // Like find_routines, for a function that the gateway has written itself.
  [[nodiscard]] RoutinePointer get_internal_routine(const std::string& definition) const;

 private:
  SchemaVersion version_;
  TableMap tables_;
  ObjectMap objects_;
  SqlTablePointer object_table_;
  SqlTablePointer catalog_table_;
  mutable std::map<std::string, RoutinePointer> parsed_routines_;
  bool is_outdated_ = false;
};

// Returns the table name of a RangeVar. Throws SqlError for a schema other than public.
std::string get_relation_name(const ParseNode& relation);
// `type_name` is a TypeName node. Throws SqlError.
SqlType resolve_type(const ParseNode& type_name);

}  // namespace tessdb::gateway
