#pragma once

// The SQL objects that a table owns: its triggers, and the defaults and constraints that were added
// after its creation. Their names begin with their kind and the name of the table. Release 0.5.0
// left them in the catalog when it dropped a table or an index, so a catalog or a backup can have
// orphaned ones. Every list of objects is in name order.

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "engine/program/catalog.h"
#include "engine/program/change_request.h"

namespace tessdb {

// A default or a constraint that is not part of the table's TableSchema.
struct TableAddition {
  static constexpr bool kIsExtensible = true;
  // kIdentity is a default that INSERT cannot override, and kPartialKey a unique index with WHERE.
  enum class Kind : std::uint8_t { kDefault, kIdentity, kCheck, kForeignKey, kPartialKey };

  [[nodiscard]] bool is_default() const { return kind <= Kind::kIdentity; }

  std::string table;
  std::string name;  // Of the column of a default, or of the constraint.
  Kind kind = Kind::kDefault;
  std::vector<std::string> columns{};
  std::string text{};  // The default or the condition.
  ForeignKey foreign_key{};
};

std::string encode_addition(const TableAddition& addition);
// Returns std::nullopt for another kind of object.
std::optional<TableAddition> decode_addition(std::string_view name, std::string_view definition);

// These return the names of objects, or their common prefix.
std::string get_addition_prefix(std::string_view table);
std::string get_addition_name(const TableAddition& addition);
std::string get_trigger_name_prefix(std::string_view table);
std::string get_view_object_name(std::string_view name);
// This object exists until the older rows have been validated against the added constraint. Writes
// keep the constraint meanwhile. Its definition is a random number that identifies the validation.
std::string get_validation_name(std::string_view table, std::string_view constraint);

// Returns true for a trigger, an addition or a validation.
bool is_table_object_name(std::string_view name);
// Returns null if `objects` has no such object.
const SqlObject* find_sql_object(std::span<const SqlObject> objects, std::string_view name);
// Returns the objects that have the name of `table`, including orphaned ones.
std::vector<SqlObject> list_named_objects(std::string_view table,
                                          std::span<const SqlObject> objects);
// Likewise, without those of a dropped index or constraint.
std::vector<SqlObject> list_table_objects(const TableSchema& table,
                                          std::span<const SqlObject> objects);

// Returns the default of a column whose added identity has this sequence.
std::string make_identity_default(std::string_view sequence);
// The inverse. Returns std::nullopt unless `addition` is an identity.
std::optional<std::string> find_identity_sequence(const TableAddition& addition);
// Returns the names of the sequences of the identities that were added to `table`.
std::vector<std::string> list_identity_sequences(std::string_view table,
                                                 std::span<const SqlObject> objects);
bool is_sequence_table(const TableSchema& table);

// Returns the changes that commit together with `request.change`: those of its options, the removal
// of what a dropped table, index or constraint owns or a new one would inherit, and the restart of
// identities.
std::vector<CatalogChange> list_dependent_changes(const Catalog& catalog,
                                                  const ChangeRequest& request);

}  // namespace tessdb
