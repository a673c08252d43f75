#pragma once

#include "gateway/executor/table_executor.h"

namespace tessdb::gateway {

// Passes on each of `inputs` with those of `table_rows` that have equal Source::hash_keys.
// `table_rows` are the results of the source's read for a row of nulls. Errors throw SqlError.
void join_by_hash(const Source& source, const RowBuffer& inputs, const RowBuffer& table_rows,
                  const ExecutionContext& context, RowConsumer consume);

}  // namespace tessdb::gateway
