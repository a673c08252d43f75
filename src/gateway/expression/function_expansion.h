#pragma once

#include "gateway/expression/sql_expression.h"

namespace tessdb::gateway {

// Both replace functions of columns by operators, which the cluster can evaluate.

// For extract(epoch FROM timestamp).
ExpressionPointer expand_epoch_functions(const ExpressionPointer& value);
// For all that have such a form. The result may fail where `value` does not, or with another error.
// `is_utc` describes the session's time zone.
ExpressionPointer expand_functions(const ExpressionPointer& value, bool is_utc);
// Likewise, returns the microseconds of an interval of fixed length, or null. It may have days
// only with `is_utc`.
ExpressionPointer expand_interval(const ExpressionPointer& interval, bool is_utc);

}  // namespace tessdb::gateway
