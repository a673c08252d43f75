#pragma once

#include "gateway/executor/table_executor.h"
#include "gateway/planner/plan.h"

namespace tessdb::gateway {

// The write of one execution of a query, for INSERT, COPY, UPDATE and DELETE. Each row passes its
// defaults, BEFORE triggers, generated columns and checks. Errors throw SqlError.
class RowWriter {
 public:
  // `sink` receives each written row. With `defers_rows`, it may run further statements.
  // With `is_second_attempt`, it makes the other choice for `keeps_pending_rows_`, if it can.
  RowWriter(const Query& query, const ExecutionContext& context, bool defers_rows,
            bool is_second_attempt, RowSink sink);
  RowWriter(const RowWriter&) = delete;

  // Use only one of these two.
  void add_input(RowView input);
  void add_inputs(RowBuffer inputs);
  // Lets a large statement write the rows so far, if they have at least `byte_count` bytes.
  void flush_slices(std::size_t byte_count);
  // For Query::writes_each_row. `call` runs a volatile function, which must see the rows so far.
  void run_volatile_call(absl::FunctionRef<void()> call);
  void finish_rows(SqlTransaction::Mode mode);

 private:
  void insert_rows(RowView input);
  void finish_row();
  void pass_deferred_rows();
  void flush_rows(SqlTransaction::Mode mode);

  const Query& query_;
  const ExecutionContext& context_;
  RowSink sink_;
  RowBuffer inputs_;  // For INSERT, one null row.
  RowBuffer deferred_rows_;
  const std::function<bool(std::size_t, RowView)> consume_;
  TableExecutor executor_;
  // For Query::writes_each_row. No part of the statement then sees its rows, and a volatile call
  // that depends on one throws RowVisibilityError. Otherwise a read that must not see one does.
  bool keeps_pending_rows_ = false;
  bool flushes_each_row_ = false;  // Otherwise only a volatile call does.
};

}  // namespace tessdb::gateway
