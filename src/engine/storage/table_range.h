#pragma once

#include "engine/program/index_key.h"
#include "engine/storage/table_store.h"

namespace tessdb {

// The rows of one RangeRead in one partition. It is valid until the store changes.
class TableRange {
 public:
  // `encoded_range` is untrusted.
  TableRange(const TableStore& table, ByteView encoded_range);

  // Fails if the range is malformed, its index is missing or incomplete, or it has no index and the
  // table is too large. Such a range has no rows, and any write may change it.
  Status check_range() const;

  // Visits the rows in the order of the range until `visit` returns false. Returns the version that
  // the range has if its row limit is the number of visited rows.
  RowVersion visit_rows(RowVisitor visit) const;

  [[nodiscard]] std::uint32_t get_row_limit() const { return row_limit_; }
  // Returns the evaluation steps that visit_rows takes before it visits the first row.
  [[nodiscard]] std::size_t count_search_steps() const;

  // Returns a version that rises with each write that changes the rows or one of their values.
  // Subtracts the rows that it reads from `row_budget`, and gives up once that is negative.
  [[nodiscard]] RowVersion compute_version(std::int64_t& row_budget) const;

  // Returns true if the row limit ends the range before `entry`, which is within its bounds.
  [[nodiscard]] bool ends_before(ByteView entry) const;

 private:
  [[nodiscard]] bool needs_sorting() const {
    return entries_ == nullptr && !is_unordered_ && !table_.get_table().is_ordered();
  }
  // The version of a range that no index tracks.
  [[nodiscard]] RowVersion get_table_version() const;
  void visit_sorted_rows(RowVisitor visit) const;

  const TableStore& table_;
  bool is_valid_ = false;
  bool is_unordered_ = false;
  const Index* index_ = nullptr;
  const SecondaryIndex* entries_ = nullptr;  // Of `index_`.
  KeyRange bounds_;
  std::uint32_t row_limit_ = 0;
};

}  // namespace tessdb
