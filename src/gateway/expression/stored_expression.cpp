#include "gateway/expression/stored_expression.h"

#include "engine/program/opcode_table.h"
#include "engine/program/time_zone_marker.h"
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

class DefinitionContext final : public SessionContext {
 public:
  explicit DefinitionContext(const FormatContext& time) : time_(time) {}
  FormatContext get_format_context() override { return time_; }

 private:
  FormatContext time_;
};

// Returns true for a conversion from or to the local time of the session.
bool is_zone_conversion(const SqlExpression& expression) {
  return expression.operands.size() == 1 && (expression.is_function(SqlFunction::kToLocalTime) ||
                                             expression.is_function(SqlFunction::kFromLocalTime));
}

// The arguments of other functions do not count, because those functions cannot be stored.
bool has_zone_conversion(const SqlExpression& expression) {
  return is_zone_conversion(expression) ||
         (expression.kind == SqlExpression::Kind::kOperator &&
          std::ranges::any_of(expression.operands,
                              [](const auto& operand) { return has_zone_conversion(*operand); }));
}

void append_nodes(const SqlExpression& expression, const FormatContext& time,
                  std::string_view subject, std::vector<ExpressionNode>& nodes) {
  if (is_literal_only(expression) && !has_zone_conversion(expression)) {
    nodes.push_back({Opcode::kLiteral, 0, evaluate_literals(expression, time).value()});
  } else if (is_zone_conversion(expression)) {
    append_nodes(*expression.operands[0], time, subject, nodes);
    nodes.push_back(
        {Opcode::kLiteral, 0,
         get_time_zone_marker_operand(expression.is_function(SqlFunction::kToLocalTime))});
    nodes.push_back({kTimeZoneMarker});
  } else if (expression.kind == SqlExpression::Kind::kColumn) {
    nodes.push_back({Opcode::kColumn, 0, expression.value});
  } else if (expression.kind == SqlExpression::Kind::kOperator) {
    for (const ExpressionPointer& operand : expression.operands) {
      append_nodes(*operand, time, subject, nodes);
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

std::optional<Value> evaluate_literals(const SqlExpression& expression, const FormatContext& time) {
  if (!is_literal_only(expression)) {
    return std::nullopt;
  }
  DefinitionContext session(time);
  return ExpressionEvaluator(session, {}).evaluate_expression(expression);
}

Expression export_expression(const SqlExpression& expression, const FormatContext& time,
                             std::string_view subject) {
  std::vector<ExpressionNode> nodes;
  append_nodes(expression, time, subject, nodes);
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
    if (node.opcode == kTimeZoneMarker) {
      const bool is_to_local =
          operands[1]->value.get_view() == ValueView(get_time_zone_marker_operand(true));
      stack.push_back(
          make_function(is_to_local ? SqlFunction::kToLocalTime : SqlFunction::kFromLocalTime, {},
                        {operands[0]}));
    } else if (!operands.empty()) {
      stack.push_back(make_operator(node.opcode, {}, std::move(operands)));
    } else {
      stack.push_back(node.opcode == Opcode::kLiteral ? make_literal(node.value, {})
                                                      : import_leaf(node));
    }
  }
  return stack.back();
}

}  // namespace tessdb::gateway
