#pragma once

#include <vector>

#include "engine/storage/operation_runner.h"

namespace tessdb {

// Merges the rows of a range from all of its partitions, and the transaction's own writes, into the
// order of the range. It needs a dependent execution. It fetches a limited number of rows from each
// partition, and more only if those do not suffice.
class RangeMerger {
 public:
  // `key_hash` is that of the only partition key in the range, if there is one.
  RangeMerger(const TableStore& table, const CompiledOperation& operation, KeyRange bounds,
              std::optional<std::uint64_t> key_hash, ExecutionState& state);

  // Visits the existing rows until `visit` returns false. A stored row has at least the operation's
  // range_columns. `visit` may write its row. Returns false if rows must be fetched first, or after
  // an error in state.evaluator.
  bool visit_rows(std::int64_t expected_row_count, absl::FunctionRef<bool(const RowState&)> visit);

 private:
  struct Source {
    PartitionId partition;
    std::span<const Row* const> rows;  // Those that are not visited yet.
    bool is_truncated = true;
    ByteView entry;  // Of the first row.
  };
  struct WrittenRow {
    ByteView entry;
    RowState row;
  };

  [[nodiscard]] bool precedes(ByteView left, ByteView right) const {
    return bounds_.is_descending ? right < left : left < right;
  }
  ByteView compute_entry(const Row& row);
  std::vector<WrittenRow> list_written_rows();
  // Replaces the rows of each truncated source with those of a longer read.
  bool open_sources(std::size_t row_limit);
  std::optional<std::span<const Row* const>> open_rows(PartitionId partition, const RowRead& read,
                                                       std::uint32_t row_limit);
  void remove_first_row(Source& source);
  // Returns the source with the first entry, a truncated one without rows, or null at the end.
  Source* find_next_source();

  const TableStore& table_;
  const CompiledOperation& operation_;
  const KeyRange bounds_;
  ExecutionState& state_;
  std::vector<Source> sources_;
  std::optional<ByteView> last_entry_;  // Of the last stored row that was passed.
  Buffer entry_;
};

}  // namespace tessdb
