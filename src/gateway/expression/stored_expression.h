#pragma once

// Conversions from and to the expressions of a TableSchema: defaults, checks and index predicates.

#include <absl/functional/function_ref.h>

#include "gateway/expression/sql_expression.h"
#include "gateway/types/time_zone.h"

namespace tessdb::gateway {

// Evaluates the constant parts with `time`, except for casts that depend on the time zone.
// `subject`, such as "CHECK", names the expression in the 0A000 error for one that the cluster
// cannot evaluate.
Expression export_expression(const SqlExpression& expression, const FormatContext& time,
                             std::string_view subject);

// Returns std::nullopt if `expression` uses a column, a parameter or the current time.
std::optional<Value> evaluate_literals(const SqlExpression& expression, const FormatContext& time);

// `import_leaf` converts the leaves other than literals. The operators get no types.
ExpressionPointer import_expression(
    const Expression& expression,
    absl::FunctionRef<ExpressionPointer(const ExpressionNode&)> import_leaf);

}  // namespace tessdb::gateway
