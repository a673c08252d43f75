#pragma once

#include <memory>
#include <vector>

#include "engine/records/write_set.h"
#include "engine/storage/expiry_index.h"
#include "engine/storage/hash_index.h"
#include "engine/storage/ordered_index.h"
#include "engine/storage/row_memory.h"
#include "engine/storage/stripe_table.h"
#include "engine/storage/table_indexes.h"

namespace tessdb {

// Returns what a row adds to RowStore::get_logical_bytes. The constant covers the allocator's
// header and padding, the Row header and an index entry at the lowest load after a split.
constexpr std::int64_t get_logical_row_size(std::size_t key_size, std::size_t body_size) {
  return static_cast<std::int64_t>(key_size + body_size) + 72;
}

// The same with the entry of the ExpiryIndex. That counts even for a null, so an update never adds
// it.
inline std::int64_t get_logical_row_size(const Table& table, std::size_t key_size,
                                         std::size_t body_size) {
  return get_logical_row_size(key_size, body_size) +
         (table.expiry_column ? ExpiryIndex::kEntryBytes : 0);
}

// The rows of one table in one partition. Destruction frees the index but not the rows.
//
// Absent rows and prefixes take their versions from a fixed number of stripes, selected by the hash
// of the partition key. A stripe has the version of its last erasure or, in an ordered table, of
// its last write. A collision can cause a needless conflict, but never hides one.
class TableStore final : private BlockOwner {
 public:
  using StripeVersions = std::vector<std::pair<std::uint16_t, RowVersion>>;

  TableStore(std::shared_ptr<const Table> table, RowMemory& memory, std::uint64_t hash_seed,
             std::uint64_t& index_bytes);

  [[nodiscard]] TableId get_id() const { return id_; }
  [[nodiscard]] const Table& get_table() const { return *table_; }
  [[nodiscard]] const RowIndex& get_index() const { return index_; }
  // A table has one of these two. A reference table is ordered but mostly read by key, so it has
  // both.
  [[nodiscard]] const std::optional<HashIndex>& get_hash_index() const { return hash_index_; }
  [[nodiscard]] const std::optional<OrderedIndex>& get_ordered_index() const {
    return ordered_index_;
  }
  // Returns null unless rows of the table can expire now.
  [[nodiscard]] const ExpiryIndex* find_expiry_index() const {
    return is_dropped_ || table_->schema.restore_id != 0 ? nullptr : expiry_index_.get();
  }
  [[nodiscard]] const TableIndexes& get_indexes() const { return indexes_; }
  TableIndexes& get_indexes() { return indexes_; }
  [[nodiscard]] std::uint64_t get_row_count() const { return row_count_; }
  [[nodiscard]] std::uint64_t get_logical_bytes() const { return logical_bytes_; }

  [[nodiscard]] bool is_dropped() const { return is_dropped_; }
  void set_dropped() { is_dropped_ = true; }
  // Ends the dropped state. Precondition: no row stores a column that `table` lacks, and `table`
  // has the same expiry column.
  void set_table(std::shared_ptr<const Table> table);

  [[nodiscard]] const Row* find_row(ByteView key) const { return lookup_index_.find_row(key); }
  // Returns false if `visit` ended the iteration. Unless the table is ordered, range.lower is a
  // whole key.
  bool visit_range(const KeyRange& range, RowVisitor visit) const;
  // Returns null for some stripes that have version 0.
  [[nodiscard]] const RowVersion* find_stripe(std::uint64_t key_hash) const {
    return stripes_.find_version(get_stripe_index(key_hash));
  }
  [[nodiscard]] RowVersion get_stripe_version(std::uint64_t key_hash) const {
    const RowVersion* stripe = find_stripe(key_hash);
    return stripe == nullptr ? 0 : *stripe;
  }
  // Returns at least the version of each write of which the indexes have no trace, because a
  // snapshot already had its effect.
  [[nodiscard]] RowVersion get_untracked_version() const { return untracked_version_; }
  [[nodiscard]] RowVersion get_last_write_version() const {
    return std::max(last_write_version_, untracked_version_);
  }

  // At least the schema version under which a row was last put or updated, or the table was
  // renamed. Replicas may differ, because a revocation does not lower it.
  [[nodiscard]] SchemaVersion get_write_schema_version() const { return write_schema_version_; }
  void set_write_schema_version(SchemaVersion version) { write_schema_version_ = version; }

  // Appends one undo entry to `undo` unless it is null. Returns false, without any effect, if
  // `write` is malformed.
  bool apply_write(const RowWrite& write, RowVersion version, Buffer* undo);
  // An undo entry is the payload and the key of the inverse write, followed by this.
  struct UndoTrailer {
    RowVersion row_version = 0;
    RowVersion stripe_version = 0;
    TableId table;
    std::uint32_t key_size = 0;
    std::uint32_t payload_size = 0;
    WriteKind kind = WriteKind::kErase;
    bool has_stripe_version = false;
  };
  void revert_write(const RowWrite& inverse, const UndoTrailer& trailer);

  // For snapshots. The functions that return bool reject malformed input.
  bool install_row(ByteView key, ByteView body, RowVersion version);
  [[nodiscard]] StripeVersions list_stripe_versions() const;
  bool install_stripe_versions(const StripeVersions& versions);

  // Frees about `row_limit` rows. Returns true if anything remains.
  // Precondition: the table receives no further writes.
  bool free_rows(std::size_t row_limit);

 private:
  static constexpr std::size_t kStripeCount = StripeTable::kStripeCount;

  struct RowChange {
    RowVersion previous_version = 0;
    WriteKind inverse_kind = WriteKind::kErase;
    bool is_malformed = false;  // Then nothing has changed.
  };

  static std::size_t get_stripe_index(std::uint64_t key_hash) {
    return key_hash / kSlotCount % kStripeCount;
  }
  void replace_block(const void* old_address, void* new_address) override;
  RowVersion& get_stripe(ByteView key);
  // As in RowIndex, for both indexes.
  Row* put_row(Row* row);
  Row* remove_row(ByteView key);
  Row* create_row(ByteView key, std::size_t body_size);
  void destroy_row(Row* row);
  // These append the payload of the inverse write to `undo` unless it is null.
  RowChange change_row(const RowWrite& write, RowVersion version, Buffer* undo);
  RowChange replace_row(const RowWrite& write, RowVersion version, Buffer* undo);
  RowChange update_row(const RowWrite& write, RowVersion version, Buffer* undo);
  // The general case of update_row. `row` is the stored one, or null.
  [[gnu::noinline]] RowChange update_columns(Row* row, const RowWrite& write, RowVersion version,
                                             Buffer* undo);
  [[gnu::noinline]] Row* resize_row(const Row& row, std::span<const ColumnWrite> columns);

  TableId id_;
  bool is_dropped_ = false;
  std::optional<HashIndex> hash_index_;
  std::optional<OrderedIndex> ordered_index_;
  RowIndex& index_;         // The ordered one, if any.
  RowIndex& lookup_index_;  // The hashed one, if any.
  std::shared_ptr<const Table> table_;
  std::unique_ptr<ExpiryIndex> expiry_index_;
  TableIndexes indexes_;
  RowVersion last_write_version_ = 0;
  RowVersion untracked_version_ = 0;
  SchemaVersion write_schema_version_;
  std::uint64_t row_count_ = 0;
  std::uint64_t logical_bytes_ = 0;
  StripeTable stripes_;
  TableCursor free_cursor_;
  std::vector<ValueView> values_;  // Reused by resize_row.
};

}  // namespace tessdb
