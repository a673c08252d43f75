#pragma once

// Conversions from and to the expressions of a TableSchema: defaults, checks and index predicates.

#include <absl/functional/function_ref.h>

#include "gateway/expression/sql_expression.h"
#include "gateway/types/time_zone.h"
#include "tessdb/schema.h"

namespace tessdb::gateway {

// Evaluates the parts that are the same for all sessions at all times. `subject`, such as "CHECK",
// names the expression in the 0A000 error for another part that the cluster cannot evaluate.
Expression export_expression(const SqlExpression& expression, std::string_view subject);

// The cluster requires a constant default for an added column. This replaces a computed default of
// literals by its value in `time`, and keeps the expression in the annotation for later SQL writes.
void move_default_to_annotation(ColumnSchema& column, const FormatContext& time);
// Returns an empty expression if the default is a constant.
Expression get_computed_default(const ColumnSchema& column);

// `import_leaf` converts the leaves other than literals. The operators get no types.
ExpressionPointer import_expression(
    const Expression& expression,
    absl::FunctionRef<ExpressionPointer(const ExpressionNode&)> import_leaf);

}  // namespace tessdb::gateway
