#pragma once

#include "gateway/executor/table_executor.h"

namespace tessdb::gateway {

class RoutineCaller {
 public:
  virtual ~RoutineCaller() = default;

  // With `context.is_whole_transaction` it may commit, and does so before it passes a row on.
  virtual void call_routine(const RoutinePointer& routine, RowView arguments,
                            const ExecutionContext& context, RowSink sink) = 0;
  // Likewise for a plan that is the whole transaction. Returns std::nullopt if it has done nothing.
  virtual std::optional<std::uint64_t> run_as_program(const Plan& plan,
                                                      const ExecutionContext& context,
                                                      RowSink sink) = 0;
  [[nodiscard]] virtual std::size_t get_notice_count() const = 0;
  // Keeps only the first `count` notices.
  virtual void discard_notices(std::size_t count) = 0;
};

// Returns true if the statement is one read that is the whole transaction. It needs no validation,
// and without a key it scans a snapshot.
bool is_single_read(const Plan& plan, const ExecutionContext& context);

// These return the number of returned or written rows. Errors throw SqlError.

// If the plan writes and ends its transaction, it commits before it passes a row to `sink`.
std::uint64_t execute_plan(const Plan& plan, const ExecutionContext& context, RowSink sink);
// A SELECT may stop after `row_limit` rows.
std::uint64_t execute_limited_plan(const Plan& plan, const ExecutionContext& context, RowSink sink,
                                   std::uint64_t row_limit);
// Computes `values` of the main query of `plan` for each of `rows` from `begin` to `end`.
void compute_output_values(const Plan& plan, const ExecutionContext& context,
                           const ExpressionList& values, const RowBuffer& rows, std::size_t begin,
                           std::size_t end, RowSink sink);
// Runs the plan of COPY FROM. `read_record` returns the fields of the next record, which must stay
// valid until its next call, or null.
std::uint64_t execute_copy_plan(const Plan& plan, const ExecutionContext& context,
                                absl::FunctionRef<const std::vector<Value>*()> read_record);

}  // namespace tessdb::gateway
