#pragma once

// FOR UPDATE with NOWAIT or SKIP LOCKED. Both find their rows with a read that the transaction does
// not validate, lock them, and read them again. Errors throw SqlError.

#include "gateway/executor/row_pipeline.h"
#include "gateway/executor/table_executor.h"

namespace tessdb::gateway {

// Locks the rows that `read` finds for `inputs`. Throws 55P03 if another session has locked one.
void lock_rows_without_waiting(const TableOperation& read, const ExecutionContext& context,
                               const RowBuffer& inputs);

// Locks as many rows of the only source of `query` as `pipeline` needs, and adds them to it.
void read_unlocked_rows(const Query& query, const ExecutionContext& context, RowPipeline& pipeline);

// Runs a query with FOR UPDATE through `produce`, and confirms the locks of the rows that it has
// returned.
std::uint64_t run_locking_query(const Query& query, SqlTransaction& transaction, RowSink sink,
                                absl::FunctionRef<std::uint64_t(RowSink)> produce);

}  // namespace tessdb::gateway
