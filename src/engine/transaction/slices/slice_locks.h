#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "engine/storage/row_store.h"
#include "engine/transaction/slices/slice_contents.h"

namespace tessdb {

inline constexpr std::uint32_t kNoSliceIndex = UINT32_MAX;

struct RowLock {
  // Returns true if other transactions cannot write the row.
  [[nodiscard]] bool blocks_writers() const { return first_blocking_index != kNoSliceIndex; }

  // The last encoded RowWrite, or empty. It turns the stored row into the one that the owner sees.
  ByteView write;
  std::uint32_t first_index = 0;  // Of slices.
  std::uint32_t first_blocking_index = kNoSliceIndex;
  std::uint32_t last_index = 0;  // The lock ends with this slice.
};

// The locks of one sliced transaction on one table in one partition. Unlike those of prepares, they
// are exact, so they delay no other row. The keys point into the slices.
class TableLocks {
 public:
  // Returns false to end the iteration.
  using Visitor = absl::FunctionRef<bool(ByteView key, const RowLock& lock)>;

  void add_lock(const SliceRead& read, ByteView write, std::uint32_t slice_index);
  // Does nothing if a later slice has locked `key` too.
  void remove_lock(ByteView key, std::uint32_t slice_index);

  // The results of these two are valid until the next change.
  [[nodiscard]] const RowLock* find_lock(ByteView key) const;
  // Returns a lock that overlaps the row or prefix `key` of `table`, and that excludes a writer or
  // else has a write.
  [[nodiscard]] const RowLock* find_conflict(const Table& table, ByteView key, bool is_write) const;
  // Visits the locks from `lower` on, in key order.
  void visit_locks(ByteView lower, Visitor visit) const;

  [[nodiscard]] bool has_writes() const { return write_count_ > 0; }

  SliceTableUse use;
  // A write of a row without a blocking lock can invalidate a read of the transaction.
  bool is_watched = false;
  bool is_frozen = false;  // As in SliceFlags.

 private:
  struct Key {
    explicit Key(ByteView encoded);
    friend bool operator<(const Key& left, const Key& right) {
      return left.head != right.head ? left.head < right.head : left.bytes < right.bytes;
    }

    std::uint64_t head = 0;  // Decides most comparisons without a cache miss.
    ByteView bytes;
  };

  absl::btree_map<Key, RowLock> locks_;
  std::size_t write_count_ = 0;
  bool has_prefix_ = false;
};

// The locks of one sliced transaction in one partition.
class SliceLocks {
 public:
  // Registers the tables of a slice, without its rows.
  void add_tables(const SliceContents& contents);
  // `contents` must stay valid until remove_rows. Slices are added and removed in index order.
  void add_rows(const SliceContents& contents, std::uint32_t slice_index);
  void remove_rows(const SliceContents& contents, std::uint32_t slice_index);

  [[nodiscard]] const TableLocks* find_table(TableId id) const;
  [[nodiscard]] const RowLock* find_lock(TableId table, ByteView key) const;
  TableLocks& get_table(TableId id) { return tables_[id]; }
  [[nodiscard]] const std::map<TableId, TableLocks>& get_tables() const { return tables_; }

 private:
  std::map<TableId, TableLocks> tables_;
};

// Returns true if applying the writes of `locks` may change the range that `read` has read.
bool is_range_changed(const TableLocks& locks, const TableStore& rows, const RowRead& read);

}  // namespace tessdb
