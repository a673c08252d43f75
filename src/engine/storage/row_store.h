#pragma once

#include <array>
#include <map>
#include <memory>
#include <vector>

#include "engine/program/bound_program.h"
#include "engine/records/write_set.h"
#include "engine/storage/row_index.h"

namespace tessdb {

class RowMemory;
class TableStore;

// The catalog and the rows of one partition replica. Construction is cheap. Not thread-safe.
class RowStore {
 public:
  // `hash_seed` keeps clients from choosing colliding keys. It affects only the order of cursors,
  // so replicas may have different seeds.
  // Without `memory`, the store has its own.
  explicit RowStore(std::uint64_t hash_seed = 0, std::shared_ptr<RowMemory> memory = nullptr);
  ~RowStore();

  // It affects only the versions that programs see.
  void set_cluster_id(ClusterId cluster_id) { cluster_id_ = cluster_id; }
  [[nodiscard]] ClusterId get_cluster_id() const { return cluster_id_; }

  [[nodiscard]] const Catalog& get_catalog() const { return catalog_; }
  // Takes time linear in the number of tables. Dropped tables keep their rows, so that setting the
  // previous catalog undoes the call, once all later writes are undone.
  void set_catalog(Catalog catalog);
  // Hands dropped tables to free_garbage, which waits for the end of their pins. Call it when no
  // set_catalog can be undone any more.
  void release_dropped_tables();

  // The only mutation of rows. Idempotent under replay; writes to unknown tables are skipped.
  // Appends to `undo`, unless it is null, what `revert` needs. Returns false if a write is
  // malformed; that write has no effect.
  bool apply(ByteView write_set, RowVersion version, Buffer* undo);
  // Undoes one or several consecutive calls of `apply`, given their concatenated undo bytes.
  void revert(ByteView undo);

  // Returns to the empty catalog at once and hands all rows to free_garbage.
  void clear();
  // Frees up to `row_limit` discarded rows and returns true if more remain. Call it in each poll.
  bool free_garbage(std::size_t row_limit = 1024);
  // Frees about `row_limit` entries of a dropped index or, if `has_memory`, adds as many rows to a
  // new one. Returns false if it had nothing that it could do.
  bool update_indexes(std::size_t row_limit, bool has_memory);
  [[nodiscard]] RowMemory& get_memory() const { return *memory_; }

  // The result is valid until the next mutation.
  [[nodiscard]] UniqueKeyHint find_hint(const IndexKey& index_key) const;
  // Returns the version that `read` would have now. If it equals read.version, nothing that `read`
  // covers was written since. `read` is untrusted; std::nullopt means that its table is unknown.
  // `row_budget` is that of TableRange::compute_version.
  [[nodiscard]] std::optional<RowVersion> get_current_version(const RowRead& read,
                                                              std::int64_t& row_budget) const;

  // Returns the size of the catalog's rows with their index entries. Equal on all replicas.
  [[nodiscard]] std::uint64_t get_logical_bytes() const { return logical_bytes_; }
  // Returns the logical size plus the size of the indexes.
  [[nodiscard]] std::uint64_t get_used_bytes() const { return logical_bytes_ + index_bytes_; }
  // Returns the logical size of the rows that free_garbage can free.
  [[nodiscard]] std::uint64_t get_garbage_bytes() const;
  // Returns the logical size of the dropped tables that are pinned.
  [[nodiscard]] std::uint64_t get_pinned_bytes() const;
  // Includes the rows of hidden tables.
  [[nodiscard]] std::uint64_t get_row_count() const;

  // For the cursors and the executor of this component. Null if the catalog has no such table.
  [[nodiscard]] const TableStore* find_table(TableId id) const { return find_mutable_table(id); }
  // The rows outlast a drop of the table for as long as the result exists, but not an undone
  // creation or `clear`. Precondition: the catalog has the table, and the store outlives the
  // result.
  [[nodiscard]] std::shared_ptr<const TableStore> pin_table(TableId id) const;
  // Returns the table with the lowest ID >= `id`, be it dropped but not released, or null.
  [[nodiscard]] const TableStore* find_next_table(TableId id) const;

  // Returns the tables that have rows which are due at `now`, with the time of the oldest.
  [[nodiscard]] std::vector<std::pair<TableId, Timestamp>> list_due_tables(Timestamp now) const;

  // TableStore::get_write_schema_version for each table. One that is missing counts as written now.
  using WriteSchemaVersions = std::map<TableId, SchemaVersion>;
  [[nodiscard]] WriteSchemaVersions list_write_schema_versions() const;
  void install_write_schema_versions(const WriteSchemaVersions& versions);

  // Installs a piece from RowSnapshotCursor. Rows of unknown tables and values of unknown columns
  // are skipped: the log that follows the snapshot's start recreates them.
  Status install_piece(ByteView piece);
  // Returns an error unless `piece` is a well-formed piece of one of this store's tables.
  Status verify_piece(ByteView piece) const;

 private:
  [[nodiscard]] std::size_t find_table_index(TableId id) const;
  [[nodiscard]] TableStore* find_mutable_table(TableId id) const {
    const auto& [cached_id, table] = table_cache_[id.value % table_cache_.size()];
    return cached_id == id ? table : search_table(id);
  }
  [[nodiscard, gnu::noinline]] TableStore* search_table(TableId id) const;
  void attach_table(const std::shared_ptr<const Table>& table);
  // Returns the freed logical bytes. Precondition: there is garbage.
  std::uint64_t free_garbage_rows(std::size_t row_limit);
  void compensate_growth(std::uint64_t initial_bytes);

  std::uint64_t hash_seed_;
  ClusterId cluster_id_;
  Catalog catalog_;
  std::uint64_t logical_bytes_ = 0;
  std::uint64_t index_bytes_ = 0;
  std::vector<TableId> changed_tables_;  // Those that may have work for update_indexes.
  std::shared_ptr<RowMemory> memory_;
  std::vector<std::shared_ptr<TableStore>> tables_;  // Ordered by ID.
  std::vector<std::shared_ptr<TableStore>> garbage_;
  std::vector<std::shared_ptr<TableStore>> pinned_garbage_;
  // Tables of the catalog, indexed by the low bits of their IDs. No table has the ID 0.
  std::array<std::pair<TableId, TableStore*>, 32> table_cache_{};
};

}  // namespace tessdb
