#pragma once

#include "gateway/executor/plan_executor.h"

namespace tessdb::gateway {

// A query whose client fetches its rows in parts. It reads all rows at once, but makes the calls of
// its select list only for those that are fetched. Copies share the rows. Errors throw SqlError.
class SuspendedQuery {
 public:
  // Returns true if no row depends on an effect, and no effect on the time at which a row is read.
  static bool is_suspendable(const Plan& plan);

  [[nodiscard]] bool has_started() const { return plan_ != nullptr; }
  // Precondition: has_started().
  [[nodiscard]] bool has_rows() const { return next_row_index_ < rows_->size(); }

  [[nodiscard]] std::size_t get_byte_count() const { return rows_ ? rows_->get_byte_count() : 0; }

  // Precondition: is_suspendable(plan).
  void read_rows(const Plan& plan, const ExecutionContext& context);
  // Passes on up to `row_limit` further rows, as execute_plan does, and returns their count.
  // Precondition: has_started().
  std::uint64_t fetch_rows(const ExecutionContext& context, RowSink sink, std::uint64_t row_limit);

 private:
  // Its result has the row of the query, followed by all output values, with null for an effect.
  std::shared_ptr<const Plan> plan_;
  std::shared_ptr<const RowBuffer> rows_;
  ExpressionList values_;  // The columns of the original result, for one of `rows_`.
  std::size_t next_row_index_ = 0;
};

}  // namespace tessdb::gateway
