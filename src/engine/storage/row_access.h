#pragma once

// What a dependent transaction needs from the partitions of its rows, and what they return.

#include <optional>
#include <vector>

#include "engine/storage/row_store.h"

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
  bool is_truncated = false;         // The range has further rows.
  ByteView rows;                     // Encoded FetchedRow elements, in the order of the range.
};

// The columns that the access does not read are null in `body`.
struct FetchedRow {
  RowVersion version = 0;
  ByteView key;
  ByteView body;
};

// Returns what two accesses have in common if they concern the same rows.
inline auto get_access_key(const RowAccess& access) {
  const RangeAccess range = access.range.value_or(RangeAccess());
  return std::tuple(access.partition, access.read.key_hash, access.read.table, access.read.key,
                    access.read.is_prefix, access.range.has_value(), range.lower, range.upper,
                    range.is_descending);
}

// Sorts `accesses` by partition, and replaces those of the same rows with one that covers them.
void merge_accesses(std::vector<RowAccess>& accesses);

// Copies rows out of a store. It reuses its buffers.
class RowFetcher {
 public:
  // Completes the untrusted `fetched` and appends it to `output`. It stops early once `output`
  // exceeds `size_limit`. Returns the version that the access has read.
  RowVersion fetch_rows(const RowStore& store, FetchedRows fetched, std::size_t size_limit,
                        Buffer& output);

  // Returns and clears the error of a range.
  Status take_error() {
    examined_row_count_ = 0;
    return std::exchange(error_, {});
  }

 private:
  // Returns the version of the range.
  RowVersion append_range(const TableStore& table, const RowRead& read, std::size_t size_limit);
  void append_row(const Table& table, const Row& row, ColumnMask columns);

  Status error_;
  std::size_t examined_row_count_ = 0;  // By ranges, since take_error.
  Buffer rows_;
  std::vector<ValueView> values_;
};

}  // namespace tessdb
