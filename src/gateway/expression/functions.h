#pragma once

#include "gateway/expression/expression_evaluator.h"

namespace tessdb::gateway {

// Computes the function of `node`, which is not one that needs the state of the evaluator. Errors
// throw SqlError.
Value call_function(const SqlExpression& node, std::span<const ValueView> arguments,
                    const FormatContext& time, SessionContext& session);
// Returns false if a null argument makes the function of `node` null.
bool accepts_nulls(const SqlExpression& node);

}  // namespace tessdb::gateway
