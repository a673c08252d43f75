#pragma once

#include "gateway/expression/expression_evaluator.h"
#include "gateway/planner/row_stages.h"

namespace tessdb::gateway {

// A copy of a row that owns the entries that are set in it.
class StagedRow {
 public:
  // The values of `row` must stay valid until the next call.
  void load_row(RowView row) {
    views_.assign(row.begin(), row.end());
    entries_.resize(row.size());
  }
  void set_entry(std::size_t row_index, Value value) {
    views_[row_index] = entries_[row_index] = std::move(value);
  }
  // `value` must outlive its uses.
  void set_view(std::size_t row_index, ValueView value) { views_[row_index] = value; }
  // Returns false if a stage skips the row. Errors throw SqlError.
  bool run_stages(const RowStages& stages, ExpressionEvaluator& evaluator);
  // Returns `row` after `stages`, which only assign. It is valid until the next call.
  RowView extend_row(RowView row, const RowStages& stages, ExpressionEvaluator& evaluator) {
    if (stages.empty()) {
      return row;
    }
    load_row(row);
    run_stages(stages, evaluator);
    return views_;
  }

  ValueView operator[](std::size_t row_index) const { return views_[row_index]; }
  operator RowView() const { return views_; }  // NOLINT(google-explicit-constructor)

 private:
  std::vector<ValueView> views_;
  std::vector<Value> entries_;
};

}  // namespace tessdb::gateway
