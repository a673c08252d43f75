#pragma once

#include <span>

#include "engine/storage/row_access.h"
#include "engine/storage/table_range.h"
#include "engine/storage/table_store.h"

namespace tessdb {

// The stored rows of one access: a table of this partition, or rows fetched from another.
class RowSource {
 public:
  // Looks up `read`, which is not a range, in a table of this partition.
  [[gnu::always_inline]] RowSource(const TableStore& table, const RowRead& read)
      : table_(&table),
        row_(read.is_prefix ? nullptr : table.find_row(read.key)),
        version_(row_ != nullptr ? row_->version : table.get_stripe_version(read.key_hash)) {}
  RowSource(const FetchedRows& fetched, std::span<const Row* const> rows)
      : row_(rows.empty() || fetched.access.read.is_prefix ? nullptr : rows.front()),
        version_(fetched.access.read.version),
        fetched_rows_(rows),
        is_truncated_(fetched.is_truncated) {}

  // Returns the row with the whole key of the access, or nullptr.
  [[nodiscard]] const Row* get_row() const { return row_; }
  [[nodiscard]] RowVersion get_version() const { return version_; }
  // Returns false if `visit` ended the iteration or the rows are truncated.
  // Precondition: `range` is the range of the access.
  bool visit_range(const KeyRange& range, RowVisitor visit) const;
  [[nodiscard]] std::span<const Row* const> get_fetched_rows() const { return fetched_rows_; }
  [[nodiscard]] bool is_truncated() const { return is_truncated_; }

 private:
  const TableStore* table_ = nullptr;  // Null for fetched rows.
  const Row* row_;
  RowVersion version_;
  std::span<const Row* const> fetched_rows_;
  bool is_truncated_ = false;
};

// What an access that may write reserves before the size of the write is known.
inline constexpr std::uint32_t kDefaultReservedBytes = 1024;

// Finds the rows of a dependent execution in the local store or among the fetched rows, and records
// each access. Its views are valid until the arena is cleared.
class RowLocator {
 public:
  struct Inputs {
    const RowStore* store = nullptr;
    const Topology* topology = nullptr;
    PartitionId partition;
    RowVersion partition_version = 0;
    ByteView fetched_rows;  // Encoded FetchedRows.
  };

  struct Reservation {
    std::uint64_t byte_count = 0;
    bool is_memory_exhausted = false;
  };

  // Returns false if the fetched rows are malformed.
  bool reset(const Inputs& inputs, ScratchArena& arena);

  // Selects the copy of the reference tables. After `reset`, it is the local one.
  void set_reference_partition(PartitionId partition) { reference_partition_ = partition; }

  [[nodiscard]] const Inputs& get_inputs() const { return inputs_; }
  [[nodiscard]] PartitionId get_partition(const Table& table, std::uint64_t key_hash) const {
    return table.schema.is_reference ? reference_partition_
                                     : inputs_.topology->get_partition(key_hash);
  }
  // Records `access` with its versions. Returns std::nullopt if its rows must be fetched, which
  // includes truncated rows that are fewer than `min_row_count`.
  // Precondition: `access` is not a range of this partition.
  std::optional<RowSource> open_rows(const TableStore& table, const RowAccess& access,
                                     std::size_t min_row_count = 1) {
    return open_recorded_rows(table, accesses_.emplace_back(access), min_row_count);
  }
  // Likewise in two steps, which spares a copy: the caller fills in the result of record_access.
  RowAccess& record_access() { return accesses_.emplace_back(); }
  [[gnu::always_inline]] std::optional<RowSource> open_recorded_rows(
      const TableStore& table, RowAccess& access, std::size_t min_row_count = 1) {
    if (access.partition == inputs_.partition) {
      const RowSource source(table, access.read);
      access.partition_version = inputs_.partition_version;
      access.read.version = source.get_version();
      return source;
    }
    if (const Entry* entry = open_entry(access, min_row_count)) {
      return RowSource(entry->fetched, entry->rows);
    }
    return std::nullopt;
  }
  // Likewise for an access of kLockOnlyTableId.
  void require_lock(const RowAccess& access);
  // Records an access that has its versions.
  void add_access(const RowAccess& access) { accesses_.push_back(access); }
  // Forgets all but the first `access_count` accesses.
  void truncate_accesses(std::size_t access_count) { accesses_.resize(access_count); }
  void add_missing_access(const RowAccess& access) { missing_accesses_.push_back(access); }

  // Returns the memory that `partition` has granted for all fetched accesses.
  [[nodiscard]] Reservation get_reservation(PartitionId partition) const;
  [[nodiscard]] std::span<const RowAccess> get_accesses() const { return accesses_; }
  [[nodiscard]] std::span<const RowAccess> get_missing_accesses() const {
    return missing_accesses_;
  }

 private:
  struct Entry {
    FetchedRows fetched;
    std::span<const Row*> rows;
  };

  // Sets entry.rows. Returns false if they are malformed.
  bool decode_rows(Entry& entry, ScratchArena& arena) const;
  // Completes `access` from its entry, or else records it as missing and returns nullptr.
  const Entry* open_entry(RowAccess& access, std::size_t min_row_count);
  // Returns the most complete entry that covers `access`, or nullptr.
  [[nodiscard]] const Entry* find_entry(const RowAccess& access) const;

  Inputs inputs_;
  PartitionId reference_partition_;
  std::vector<Entry> entries_;  // Ordered by get_access_key.
  std::vector<RowAccess> accesses_;
  std::vector<RowAccess> missing_accesses_;
};

}  // namespace tessdb
