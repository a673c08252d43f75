#include "engine/program/expression_rewriting.h"

#include <algorithm>

namespace tessdb {

void rewrite_nodes(Expression& expression, NodeRewriter rewrite) {
  std::vector<ExpressionNode> nodes = expression.get_nodes();
  std::ranges::for_each(nodes, rewrite);
  expression = Expression(std::move(nodes));
}

void rewrite_nodes(Operation& operation, NodeRewriter rewrite) {
  visit_expressions(operation, [&](Expression& expression) { rewrite_nodes(expression, rewrite); });
}

void visit_expressions(Operation& operation, absl::FunctionRef<void(Expression&)> visit) {
  for (auto* expressions : {&operation.key.values, &operation.start_key, &operation.end_key,
                            &operation.returned_values}) {
    std::ranges::for_each(*expressions, visit);
  }
  std::ranges::for_each(operation.conditions, visit, &Condition::predicate);
  std::ranges::for_each(operation.assignments, visit, &Assignment::value);
  std::ranges::for_each(operation.conflict_assignments, visit, &Assignment::value);
  visit(operation.expected_version);
  visit(operation.expected_result);
  visit(operation.row_limit);
  visit(operation.guard);
}

}  // namespace tessdb
