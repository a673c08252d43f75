#include "gateway/expression/stored_expression.h"

#include "engine/program/opcode_table.h"
#include "gateway/expression/expression_evaluator.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

bool is_literal_only(const SqlExpression& expression) {
  return expression.is_constant() && !expression.is_operator(Opcode::kCurrentTime) &&
         expression.kind != SqlExpression::Kind::kParameter &&
         std::ranges::all_of(expression.operands,
                             [](const auto& operand) { return is_literal_only(*operand); });
}

void append_nodes(const SqlExpression& expression, std::string_view subject,
                  std::vector<ExpressionNode>& nodes) {
  if (is_literal_only(expression)) {
    SessionContext session;
    nodes.push_back(
        {Opcode::kLiteral, 0, ExpressionEvaluator(session, {}).evaluate_expression(expression)});
  } else if (expression.kind == SqlExpression::Kind::kColumn) {
    nodes.push_back({Opcode::kColumn, 0, expression.value});
  } else if (expression.kind == SqlExpression::Kind::kOperator) {
    for (const ExpressionPointer& operand : expression.operands) {
      append_nodes(*operand, subject, nodes);
    }
    nodes.push_back({expression.opcode});
  } else if (expression.kind == SqlExpression::Kind::kParameter) {
    throw SqlError(sqlstate::kUndefinedParameter, "there is no parameter ${}",
                   expression.index + 1);
  } else {
    throw_unsupported(
        fmt::format("in {}, a function or cast that only the gateway computes", subject));
  }
}

}  // namespace

Expression export_expression(const SqlExpression& expression, std::string_view subject) {
  std::vector<ExpressionNode> nodes;
  append_nodes(expression, subject, nodes);
  return Expression(std::move(nodes));
}

ExpressionPointer import_expression(
    const Expression& expression,
    absl::FunctionRef<ExpressionPointer(const ExpressionNode&)> import_leaf) {
  ExpressionList stack;
  for (const ExpressionNode& node : expression.get_nodes()) {
    const auto first_operand =
        stack.end() - static_cast<std::ptrdiff_t>(get_operand_count(node.opcode));
    ExpressionList operands(first_operand, stack.end());
    stack.erase(first_operand, stack.end());
    if (!operands.empty()) {
      stack.push_back(make_operator(node.opcode, {}, std::move(operands)));
    } else {
      stack.push_back(node.opcode == Opcode::kLiteral ? make_literal(node.value, {})
                                                      : import_leaf(node));
    }
  }
  return stack.back();
}

}  // namespace tessdb::gateway
