#pragma once

#include "gateway/executor/row_grouper.h"
#include "gateway/executor/staged_row.h"

namespace tessdb::gateway {

// Applies an OutputPlan to the rows of one execution. Without sorting, grouping and DISTINCT, rows
// pass through without being stored. Errors throw SqlError.
class RowPipeline {
 public:
  // Passes the rows of the postponed source for a row to a consumer, until that returns false.
  using RowExpander = std::function<void(RowView, absl::FunctionRef<bool(RowView)>)>;

  // With Query::locks_rows, `sink` receives all of OutputPlan::values.
  RowPipeline(const Query& query, ExpressionEvaluator& evaluator, RowSink sink);

  // Acts as a further LIMIT. Precondition: no row has been added.
  void restrict_row_count(std::uint64_t row_limit) { limit_ = std::min(limit_, row_limit); }
  // For OutputPlan::postpones_last_source.
  void set_row_expander(RowExpander expander) { expander_ = std::move(expander); }

  void add_row(RowView row);
  // Returns true if further rows are not needed. As in PostgreSQL, DISTINCT computes all rows,
  // which matters only for their effects.
  [[nodiscard]] bool is_complete() const {
    return row_count_ >= limit_ && (limit_ == 0 || !plan_.is_distinct || !query_.has_effect);
  }
  [[nodiscard]] bool has_row_limit() const { return limit_ < INT64_MAX; }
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
  void compute_value(std::size_t index, RowView row);
  void emit_sorted_row(const std::vector<Value>& sorted_row);
  // Returns false if DISTINCT ON skips the current output row.
  bool is_first_of_key();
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
  RowExpander expander_;
  StagedRow group_row_;
  StagedRow window_row_;
  StagedRow sort_row_;
  std::vector<bool> is_postponed_;  // For each value, unless none is.
  // Each has the values and then, if one is postponed, the input row.
  std::vector<std::vector<Value>> sorted_rows_;
  std::size_t byte_count_ = 0;
  std::vector<ValueView> values_;  // The current output row.
  std::vector<Value> computed_values_;
  std::size_t value_bytes_ = 0;  // Of `values_`.
};

}  // namespace tessdb::gateway
