#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "engine/program/catalog_change.h"
#include "engine/program/table.h"
#include "engine/program/table_constraints.h"

namespace tessdb {

// A program names the hidden table of a table's sequences "TABLE.$sequences", and a table that is
// being restored "TABLE.$restoring". The char migration uses that name for a closed table.
inline constexpr std::string_view kSequencesSuffix = ".$sequences";
inline constexpr std::string_view kRestoringSuffix = ".$restoring";

// The encoding of a Catalog.
template <typename TableEntry>
struct BasicStoredCatalog {
  static constexpr bool kIsExtensible = true;
  SchemaVersion version;
  TableId next_table_id;
  std::vector<TableEntry> tables;
  std::uint32_t generation = 1;  // Of the last change. Release 0.3.0 wrote none.
  bool has_restored_data = false;
  std::vector<SqlObject> sql_objects{};  // Release 0.4.0 wrote none, and skips them.
};
using StoredCatalog = BasicStoredCatalog<std::pair<TableIds, TableSchema>>;

// A cluster recovery undoes the changes that are not durable, but clients may have seen them. So a
// change skips this many schema versions and table IDs for each recovery since the previous change,
// and fewer are ever issued ahead of a durable catalog.
inline constexpr std::uint32_t kCatalogRecoveryMargin = 4096;

// Returns the form of an encoded CatalogChange in the log, if it is made in `generation`.
// `dependents` require protocol version 6. With them, even if they are empty, row versions continue
// across a truncation.
std::string encode_logged_change(ByteView encoded_change, std::uint32_t generation,
                                 const std::optional<std::vector<CatalogChange>>& dependents = {});

// Returns the version of an encoded Catalog, without decoding its tables.
SchemaVersion peek_catalog_version(ByteView encoded);

Status make_unknown_table_error(std::string_view name);

// The tables at one schema version. Immutable, thread-safe and cheap to copy.
// The default value is the empty catalog, at version 0.
class Catalog {
 public:
  using TableMap = std::map<std::string, std::shared_ptr<const Table>, std::less<>>;

  [[nodiscard]] SchemaVersion get_version() const { return version_; }
  // Distinguishes catalogs of the same version, which arise when a change is undone.
  [[nodiscard]] std::uint64_t get_fingerprint() const { return fingerprint_; }
  // Returns true only if `version` had the same tables, indexes and SQL objects, apart from staged
  // and hidden tables and from the IDs that a truncation changes. It may return false although it
  // had, unless `version` is the current one.
  [[nodiscard]] bool has_definitions_of(SchemaVersion version) const {
    return version >= definition_version_ && version <= version_;
  }
  // All IDs below this one are or were in use.
  [[nodiscard]] TableId get_next_table_id() const { return next_table_id_; }
  // Returns true if a backup, which has the writes of another cluster, was ever restored.
  [[nodiscard]] bool has_restored_data() const { return has_restored_data_; }
  // Returns true if Table::needs_char_migration holds for any table.
  [[nodiscard]] bool needs_char_migration() const { return needs_char_migration_; }
  // Excludes the hidden tables.
  [[nodiscard]] const TableMap& get_tables() const;
  // In name order.
  [[nodiscard]] const std::vector<SqlObject>& get_sql_objects() const;
  // Returns null if `table` has none.
  [[nodiscard]] const TableConstraints* find_constraints(TableId table) const;
  // Returns the foreign keys that refer to `table`.
  [[nodiscard]] std::span<const TableLink> list_child_links(TableId table) const;
  // Fails with kUnknownTable. The table lives as long as any copy of this catalog.
  [[nodiscard]] Result<const Table*> find_table(std::string_view name) const;
  // Like find_table, for the name in an operation.
  [[nodiscard]] Result<const Table*> resolve_table(std::string_view name) const;

  // Returns the catalog of the next version, or the reason why `change` is invalid. `generation` is
  // that of the current epoch. `dependents` follow `change` in the same version. Deterministic.
  [[nodiscard]] Result<Catalog> apply_change(const CatalogChange& change,
                                             std::uint32_t generation = 1,
                                             std::span<const CatalogChange> dependents = {}) const;
  // Like apply_change, for a committed change. It omits the checks that an earlier version lacked.
  [[nodiscard]] Result<Catalog> replay_change(const CatalogChange& change,
                                              std::uint32_t generation = 1,
                                              std::span<const CatalogChange> dependents = {}) const;
  // Like replay_change, for the output of encode_logged_change. While the result is in use, an
  // equal call on this thread returns it again, so a worker builds one catalog for all its
  // partitions.
  [[nodiscard]] Result<Catalog> replay_logged_change(ByteView logged_change) const;
  // Returns true if this catalog must be durable before the change to `next` commits.
  [[nodiscard]] bool must_be_durable_before(const Catalog& next) const;

 private:
  friend struct Codec<Catalog>;

  Status edit_contents(const CatalogChange& change, std::uint32_t generation);
  void update_derived_fields();

  SchemaVersion version_;
  SchemaVersion definition_version_;  // Not stored. No later change has altered a definition.
  std::uint64_t fingerprint_ = 0;
  TableId next_table_id_{1};
  std::uint32_t generation_ = 1;
  bool has_restored_data_ = false;
  bool needs_char_migration_ = false;
  std::shared_ptr<const TableMap> tables_;
  std::shared_ptr<const std::vector<SqlObject>> sql_objects_;  // Null if there never was one.
  std::shared_ptr<const ConstraintMap> constraints_;           // Null if it would be empty.
};

template <>
struct Codec<Catalog> {
  static void write(Buffer& output, const Catalog& catalog);
  static void read(Decoder& input, Catalog& catalog);
};

}  // namespace tessdb
