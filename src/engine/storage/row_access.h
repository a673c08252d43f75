#pragma once

// What a dependent transaction needs from the partitions of its rows, and what they return.

#include <optional>
#include <vector>

#include "engine/program/index_key.h"
#include "engine/storage/row_store.h"
#include "engine/storage/work_amount.h"

namespace tessdb {

// The first `row_limit` rows of a KeyRange.
struct RangeAccess {
  ByteView lower;
  ByteView upper;
  bool is_descending = false;
  std::uint32_t row_limit = 0;
};

// A row, a prefix or a range that an execution reads or writes. An access whose table is
// kLockOnlyTableId has no row: it only locks read.key_hash and reserves memory.
struct RowAccess {
  // A write also depends on the sizes of the columns that it does not fetch.
  [[nodiscard]] RowRead get_dependency() const {
    RowRead dependency = read;
    dependency.columns |= is_exclusive ? ~ColumnMask{0} : 0;
    return dependency;
  }

  PartitionId partition;
  bool is_exclusive = false;
  bool is_reference = false;         // Each partition has a copy of the row.
  std::uint32_t reserved_bytes = 0;  // For the growth that a write may cause.
  std::uint32_t moved_indexes = 0;   // As in OpenWrite.
  RowVersion partition_version = 0;  // As in ReadSetEntry. Set by the partition, like read.version.
  RowRead read;
  std::optional<RangeAccess>
      range;  // If read.is_range, it has no bounds: it only requests the rows.
};

inline constexpr TableId kLockOnlyTableId{0};

// The answer to a RowAccess.
struct FetchedRows {
  RowAccess access;                  // reserved_bytes is the amount that was granted.
  bool is_memory_exhausted = false;  // Less was granted than requested.
  bool is_truncated = false;         // The range may have further rows.
  ByteView rows;                     // Encoded FetchedRow elements, in the order of the range.
};

// For a read, the columns that the access does not name are null in `body`. For a write, `body` is
// the stored one without its last `omitted_size` bytes, which only such columns occupy.
struct FetchedRow {
  RowVersion version = 0;
  std::uint32_t omitted_size = 0;
  ByteView key;
  ByteView body;
};

// Returns the size of the strings after the last one of `columns` in `body`.
std::uint32_t count_omitted_bytes(const RowLayout& layout, const char* body, ColumnMask columns);

// The part of compare_accesses for two accesses of one partition key in one table.
std::strong_ordering compare_access_keys(const RowAccess& left, const RowAccess& right);

// Orders accesses by partition first. They are equal if they concern the same rows.
inline std::strong_ordering compare_accesses(const RowAccess& left, const RowAccess& right) {
  if (left.partition != right.partition) {
    return left.partition <=> right.partition;
  }
  if (left.read.key_hash != right.read.key_hash) {
    return left.read.key_hash <=> right.read.key_hash;
  }
  return left.read.table != right.read.table ? left.read.table <=> right.read.table
                                             : compare_access_keys(left, right);
}

// Sorts `accesses` by partition, and replaces those of the same rows with one that covers them.
void merge_accesses(std::vector<RowAccess>& accesses);

// Copies rows out of a store, within a budget. It reuses its buffers.
class RowFetcher {
 public:
  // Starts a fetch that appends FetchedRows to the empty `output`.
  void reset(const WorkAmount& budget, Buffer& output);

  // Completes the untrusted `fetched` and appends it. Returns the version that it has read. At the
  // end of the budget it truncates the rows, after at least one, or appends nothing and returns
  // std::nullopt. It does the same after an error.
  std::optional<RowVersion> fetch_rows(const RowStore& store, FetchedRows& fetched);

  [[nodiscard]] const Status& get_error() const { return error_; }
  [[nodiscard]] const WorkAmount& get_used_work() const { return used_work_; }
  // Returns true if the budget has caused rows or accesses to be omitted.
  [[nodiscard]] bool exceeds_budget() const { return exceeds_budget_; }

 private:
  // Returns false, and sets exceeds_budget, if nothing of the budget remains.
  bool check_budget();
  // Both return false if the access must be omitted.
  bool fetch_range_version(const TableStore& table, RowRead& read);
  bool fetch_range(const TableStore& table, FetchedRows& fetched);
  void fetch_key(const TableStore& table, FetchedRows& fetched);
  void append_row(const Table& table, const Row& row, const RowAccess& access);

  WorkAmount budget_;
  WorkAmount used_work_;
  bool exceeds_budget_ = false;
  Status error_;
  Buffer* output_ = nullptr;
  Buffer rows_;
  Buffer truncated_range_;
  std::vector<ValueView> values_;
};

}  // namespace tessdb
