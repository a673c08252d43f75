#pragma once

#include <optional>

#include "engine/program/index_key.h"
#include "engine/storage/table_store.h"

namespace tessdb {

// The rows of one RangeRead in one partition. It is valid until the store changes.
class TableRange {
 public:
  // `encoded_range` is untrusted, and outlives this object.
  TableRange(const TableStore& table, ByteView encoded_range);

  // Fails if the range is malformed, its index is missing or incomplete, or it has no index and the
  // table is too large. Such a range has no rows, and any write may change it.
  Status check_range() const;

  // Visits the rows in the order of the range. Returns get_version().
  RowVersion visit_rows(absl::FunctionRef<void(const Row&)> visit) const;

  // Returns how many rows visit_rows examines in order to visit `visited_count`.
  [[nodiscard]] std::size_t count_examined_rows(std::size_t visited_count) const {
    return entries_ != nullptr || table_.get_table().is_ordered() ? visited_count
                                                                  : table_.get_row_count();
  }

  // Returns a version that rises with each write that changes the rows or one of their values.
  [[nodiscard]] RowVersion get_version() const;

  // Both take a write to this table that is not applied yet.
  [[nodiscard]] bool is_changed_by(const RowWrite& write) const;
  [[nodiscard]] bool can_be_changed_by(const OpenWrite& write) const;

 private:
  // The version of a range that no index tracks.
  [[nodiscard]] RowVersion get_table_version() const;
  void visit_unindexed_rows(absl::FunctionRef<void(const Row&)> visit) const;
  // Returns the bounds without the entries that follow the last row within the limit.
  [[nodiscard]] const KeyRange& get_limited_bounds() const;
  [[nodiscard]] bool contains_entry(ByteView entry) const;
  [[nodiscard]] bool contains_row(const RowImage& row, ByteView key) const;
  [[nodiscard]] RowImage find_stored_image(ByteView key) const;

  const TableStore& table_;
  bool is_valid_ = false;
  const Index* index_ = nullptr;
  const SecondaryIndex* entries_ = nullptr;  // Of `index_`.
  KeyRange bounds_;
  std::uint32_t row_limit_ = 0;
  mutable std::optional<KeyRange> limited_bounds_;
};

}  // namespace tessdb
