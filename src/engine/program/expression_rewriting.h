#pragma once

#include <absl/functional/function_ref.h>

#include "tessdb/program.h"

namespace tessdb {

using NodeRewriter = absl::FunctionRef<void(ExpressionNode&)>;

// Both call `rewrite` for each node.
void rewrite_nodes(Expression& expression, NodeRewriter rewrite);
void rewrite_nodes(Operation& operation, NodeRewriter rewrite);
// Also visits the empty ones.
void visit_expressions(Operation& operation, absl::FunctionRef<void(Expression&)> visit);

}  // namespace tessdb
