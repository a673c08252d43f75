#pragma once

#include <vector>

#include "gateway/executor/row_buffer.h"
#include "gateway/planner/plan.h"

namespace tessdb::gateway {

// Passes each of `rows` to `sink`, with the results of `calls`, in the order of the last window
// that has one. Errors throw SqlError.
void evaluate_windows(const std::vector<WindowCall>& calls, const RowBuffer& rows,
                      ExpressionEvaluator& evaluator, RowSink sink);

}  // namespace tessdb::gateway
