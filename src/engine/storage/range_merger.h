#pragma once

#include <vector>

#include "engine/storage/operation_runner.h"

namespace tessdb {

// Merges the rows of a range from all of its partitions, and the transaction's own writes, into the
// order of the range. It reads each partition in pages, whose size is that partition's probable
// share of the rows that are still needed. A planned execution reads only its own partition.
class RangeMerger {
 public:
  // `key_hash` is that of the only partition key in the range, if there is one.
  RangeMerger(const TableStore& table, const CompiledOperation& operation, KeyRange bounds,
              std::optional<std::uint64_t> key_hash, ExecutionState& state);

  // Visits the existing rows until `visit` returns false. A stored row has at least the operation's
  // range_columns. `visit` may write its row. Returns false if rows must be fetched first, or after
  // an error in state.evaluator.
  bool visit_rows(std::int64_t row_limit, absl::FunctionRef<bool(const RowState&)> visit);

 private:
  struct Source {
    PartitionId partition;
    RowVersion partition_version = 0;
    std::span<const Row* const> rows;  // Those of the last page that are not visited yet.
    const Row* last_row = nullptr;     // Of that page.
    bool is_truncated = true;
    ByteView entry;  // Of the first of `rows`.
    std::size_t opened_row_count = 0;
    std::size_t visited_row_count = 0;
  };
  struct WrittenRow {
    ByteView entry;
    RowState row;
  };

  [[nodiscard]] bool precedes(ByteView left, ByteView right) const {
    return bounds_.is_descending ? right < left : left < right;
  }
  // The order of `heap_`. An unordered range takes one row from each source in turn.
  [[nodiscard]] bool is_visited_later(const Source* left, const Source* right) const;
  ByteView compute_entry(const Row& row);
  // Sets `buffer_`. Returns false if `row` has no entry, or after an error.
  bool encode_entry(const RowImage& row, ByteView key);
  std::vector<WrittenRow> list_written_rows();
  bool merge_rows(absl::FunctionRef<bool(const RowState&)> visit);
  // Removes the source with the next row from `heap_`, and that row from the source.
  std::pair<Source*, const Row*> pop_next_row();
  // Adds `source` to `heap_` unless it is at its end. Returns false if its next page is missing.
  bool push_source(Source& source);

  // Returns how many more rows of `source` are enough with a high probability.
  [[nodiscard]] std::size_t estimate_needed_rows(const Source& source) const;
  // Names the other pages that would be missing soon, so that they are fetched in the same round.
  void request_further_pages();
  // Replaces the rows of `source`. A page that was fetched before may differ from `row_count`.
  bool open_next_page(Source& source, std::size_t row_count);
  RowAccess describe_next_page(const Source& source, std::size_t row_count);
  std::optional<RowSource> read_local_page(RowAccess access);

  const TableStore& table_;
  const CompiledOperation& operation_;
  const KeyRange bounds_;
  ExecutionState& state_;
  std::size_t row_limit_ = 0;
  std::size_t visited_row_count_ = 0;  // Of all sources.
  std::vector<Source> sources_;
  std::vector<Source*> heap_;
  std::vector<RowAccess> row_accesses_;  // Of the first rows of an unordered range.
  Buffer buffer_;
};

}  // namespace tessdb
