#pragma once

// The changes of a catalog. They are stored in the log, so alternatives and fields may only be
// appended.

#include <string>
#include <variant>

#include "common/ids.h"
#include "engine/program/codecs.h"

namespace tessdb {

struct CreateTable {
  static constexpr bool kIsExtensible = true;
  TableSchema schema;
  std::uint64_t sequence_hash_seed = 0;  // As in TableIds.
  // As in AsyncClient::create_table_with_exclusive_names_async. Only the coordinator checks them.
  std::vector<std::string> exclusive_names{};
};

struct DropTable {
  static constexpr bool kIsExtensible = true;
  std::string table;
};

// Existing rows are not rewritten: they read as the column's default.
struct AddColumn {
  static constexpr bool kIsExtensible = true;
  std::string table;
  ColumnSchema column;
};

// The next two add an index or a key that writes maintain, but that is not ready. They succeed
// without an effect if the same one is being built already.
struct CreateIndex {
  static constexpr bool kIsExtensible = true;
  std::string table;
  IndexSchema index;
};

struct AddUniqueKey {
  static constexpr bool kIsExtensible = true;
  std::string table;
  UniqueKeySchema key;
};

// Makes an index or a unique key ready. `id` tells it from a later one with the same name.
struct FinishIndex {
  static constexpr bool kIsExtensible = true;
  std::string table;
  std::string name;
  TableId id;
};

// Drops an index or a unique key.
struct DropIndex {
  static constexpr bool kIsExtensible = true;
  std::string table;
  std::string name;
  // Set by a failed build. Fails with kNotFound unless the index has this ID and is not ready.
  std::optional<TableId> unfinished_id{};
};

// Replaces the table by an empty one with new IDs.
struct TruncateTable {
  static constexpr bool kIsExtensible = true;
  std::string table;
  bool restarts_sequences = false;
};

// Clears TableSchema::restore_id in every table that has this one.
struct FinishRestore {
  static constexpr bool kIsExtensible = true;
  std::uint64_t restore_id = 0;
  std::vector<std::string> trimmed_tables{};  // Those that get Table::has_trimmed_chars.
};

// Makes all replacements, or none.
struct ReplaceTables {
  static constexpr bool kIsExtensible = true;
  std::vector<TableReplacement> replacements;
  std::optional<SchemaVersion> unchanged_since{};  // As in AsyncClient::replace_tables_async.
};

// Sets Table::has_trimmed_chars. Fails with kNotFound unless the table has the ID `table_id`.
struct FinishCharMigration {
  static constexpr bool kIsExtensible = true;
  std::string table;
  TableId table_id;
  std::vector<std::string> varchar_columns;  // These keep trailing spaces, as varchar.
};

// Makes all changes, or none.
struct ChangeSqlObjects {
  static constexpr bool kIsExtensible = true;
  std::vector<SqlObjectChange> changes;
};

// Adds, replaces or removes a check, without reading the rows. It requires protocol version 6.
struct ChangeCheck {
  static constexpr bool kIsExtensible = true;
  std::string table;
  CheckSchema check;  // An empty condition removes it, if it exists.
};

using CatalogChange =
    std::variant<CreateTable, DropTable, AddColumn, CreateIndex, AddUniqueKey, FinishIndex,
                 DropIndex, TruncateTable, FinishRestore, ReplaceTables, FinishCharMigration,
                 ChangeSqlObjects, ChangeCheck>;

// Both ignore is_ready and annotations.
bool has_same_definition(const IndexSchema& left, const IndexSchema& right);
bool has_same_definition(const UniqueKeySchema& left, const UniqueKeySchema& right);

// Returns one line for the server's log, with names escaped and shortened.
std::string describe_change(const CatalogChange& change);

}  // namespace tessdb
