#pragma once

#include <absl/container/btree_set.h>

#include <optional>

#include "engine/program/table.h"
#include "engine/storage/row_allocator.h"
#include "engine/storage/row_index.h"

namespace tessdb {

// The rows of one table in one partition, in the order of their expiry times, which it rounds up to
// 16 ms. It is derived from the rows, and has none whose time is null. See journal/row_expiry.md.
class ExpiryIndex {
 public:
  // An entry of 16 bytes in a B-tree node that is at least three quarters full on average.
  static constexpr std::int64_t kEntryBytes = 24;

  // `table` outlives this object or the next set_table.
  ExpiryIndex(const Table& table, RowAllocator& allocator)
      : table_(&table), entries_(Allocator(allocator)) {}

  // Precondition: `table` has the same expiry column.
  void set_table(const Table& table) { table_ = &table; }

  // Either may be null. The expiry time of `old_row` must not have changed since it was added.
  void replace_row(const Row* old_row, const Row* row);

  // Returns the rounded time of the first row, if that is at most `now`.
  [[nodiscard]] std::optional<Timestamp> find_oldest_due_time(Timestamp now) const;
  // Visits the rows that are due at `now` from `position` on, which starts at 0, until `visit`
  // returns false. Returns the position of the remaining ones, which may skip a few, or
  // std::nullopt.
  [[nodiscard]] std::optional<std::uint64_t> visit_due_rows(Timestamp now, std::uint64_t position,
                                                            RowVisitor visit) const;

 private:
  struct Entry {
    // The time, and then a hash of the key, so that a comparison rarely reads the rows.
    std::uint64_t position = 0;
    mutable const Row* row = nullptr;
  };

  // It does not depend on addresses, so that a simulation is reproducible.
  struct EntryOrder {
    bool operator()(const Entry& left, const Entry& right) const {
      if (left.position != right.position) [[likely]] {
        return left.position < right.position;
      }
      return right.row != nullptr &&
             (left.row == nullptr || left.row->get_key() < right.row->get_key());
    }
  };

  using Allocator = ContainerAllocator<Entry>;

  [[nodiscard]] std::optional<Entry> make_entry(const Row* row) const;

  const Table* table_;
  absl::btree_set<Entry, EntryOrder, Allocator> entries_;
};

}  // namespace tessdb
