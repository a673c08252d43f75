#pragma once

#include "gateway/executor/row_grouper.h"

namespace tessdb::gateway {

// Applies an OutputPlan to the rows of one execution. Without sorting, grouping and DISTINCT, rows
// pass through without being stored. Errors throw SqlError.
class RowPipeline {
 public:
  RowPipeline(const Query& query, ExpressionEvaluator& evaluator, RowSink sink);

  void add_row(RowView row);
  // Returns true if further rows cannot change the output.
  [[nodiscard]] bool is_complete() const { return row_count_ >= limit_; }
  // Returns LIMIT plus OFFSET. Precondition: no row has been added.
  [[nodiscard]] std::uint64_t get_needed_row_count() const { return limit_ + offset_; }
  // Returns the number of output rows.
  std::uint64_t finish_rows();

 private:
  std::optional<std::uint64_t> compute_count(const ExpressionPointer& count,
                                             std::string_view error_code);
  void add_grouped_row(RowView row);
  void project_row(RowView row);
  bool is_duplicate(const std::vector<std::size_t>& value_indexes);
  void sort_rows();
  void emit_row();

  const Query& query_;
  const OutputPlan& plan_;
  ExpressionEvaluator& evaluator_;
  RowSink sink_;
  std::uint64_t offset_;  // The rows that remain to be skipped.
  std::uint64_t limit_;
  std::uint64_t row_count_ = 0;
  std::optional<RowGrouper> grouper_;
  std::optional<RowBuffer> window_rows_;
  std::vector<std::size_t> distinct_columns_;
  boost::unordered_flat_set<std::string> distinct_rows_;
  std::vector<std::vector<Value>> sorted_rows_;
  std::size_t byte_count_ = 0;
  std::vector<ValueView> values_;  // The current output row.
  std::vector<Value> computed_values_;
};

}  // namespace tessdb::gateway
