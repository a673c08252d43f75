#pragma once

#include "gateway/executor/table_executor.h"

namespace tessdb::gateway {

// Returns true if the statement is one read that is the whole transaction. It needs no validation,
// and without a key it scans a snapshot.
bool is_single_read(const Plan& plan, const ExecutionContext& context);

// Both return the number of returned or written rows. Errors throw SqlError.

// If the plan writes and ends its transaction, it commits before it passes a row to `sink`.
std::uint64_t execute_plan(const Plan& plan, const ExecutionContext& context, RowSink sink);
// Runs the plan of COPY FROM. `read_record` gives the evaluator the next record as its parameters,
// or returns false.
std::uint64_t execute_insertions(const Plan& plan, const ExecutionContext& context,
                                 absl::FunctionRef<bool()> read_record);

}  // namespace tessdb::gateway
