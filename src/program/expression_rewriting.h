#pragma once

#include <absl/functional/function_ref.h>

#include "tessdb/program.h"

namespace tessdb {

using NodeRewriter = absl::FunctionRef<void(ExpressionNode&)>;

// Both call `rewrite` for each node.
void rewrite_nodes(Expression& expression, NodeRewriter rewrite);
void rewrite_nodes(Operation& operation, NodeRewriter rewrite);

}  // namespace tessdb
