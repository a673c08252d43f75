#include "gateway/expression/stored_expression.h"

#include "engine/program/codecs.h"
#include "engine/program/opcode_table.h"
#include "engine/program/table.h"
#include "engine/program/time_zone_marker.h"
#include "gateway/catalog/column_annotations.h"
#include "gateway/expression/scalar_functions.h"
#include "gateway/sql_error.h"
#include "gateway/types/array_value.h"
#include "gateway/types/datetime.h"
#include "gateway/types/value_format.h"

namespace tessdb::gateway {
namespace {

class DefinitionContext final : public SessionContext {
 public:
  explicit DefinitionContext(const FormatContext& time) : time_(time) {}
  FormatContext get_format_context() override { return time_; }

 private:
  FormatContext time_;
};

Value evaluate_immutable(const SqlExpression& expression) {
  SessionContext session;
  return ExpressionEvaluator(session, {}).evaluate_expression(expression);
}

// Returns true for a conversion from or to the local time of the session.
bool is_zone_conversion(const SqlExpression& expression) {
  return expression.operands.size() == 1 && (expression.is_function(SqlFunction::kToLocalTime) ||
                                             expression.is_function(SqlFunction::kFromLocalTime));
}

// Returns true if the function `call`, whose arguments are immutable, uses the current time, the
// time zone or another setting.
bool depends_on_session(const SqlExpression& call) {
  if (call.is_function(SqlFunction::kParseText)) {
    const Value text = evaluate_immutable(*call.operands[0]);
    const FormatContext other_context{absl::FixedTimeZone(3600), Timestamp(std::chrono::days(7))};
    return !text.is_null() &&
           parse_text_value(call.computed_type, text.get_string(), {}).get_view() !=
               parse_text_value(call.computed_type, text.get_string(), other_context).get_view();
  }
  if (call.is_function(SqlFunction::kAddInterval) &&
      call.operands[0]->type.id == SqlTypeId::kTimestampTz) {
    const Value value = evaluate_immutable(*call.operands[1]);
    const Interval interval = value.is_null() ? Interval() : Interval::decode_value(value);
    return interval.days != 0 || interval.months != 0;
  }
  if (call.is_function(SqlFunction::kFormatText)) {
    return call.operands[0]->type.id == SqlTypeId::kTimestampTz ||
           call.operands[0]->type == SqlTypeId::kBytea;
  }
  if (call.is_function(SqlFunction::kScalar)) {
    return std::ranges::any_of(call.operands, [](const ExpressionPointer& operand) {
      return operand->type.id == SqlTypeId::kTimestampTz || operand->type.id == SqlTypeId::kBytea;
    });
  }
  return is_zone_conversion(call);
}

bool is_immutable(const SqlExpression& expression) {
  return expression.is_constant() && !expression.is_operator(Opcode::kCurrentTime) &&
         expression.kind != SqlExpression::Kind::kParameter &&
         std::ranges::all_of(expression.operands,
                             [](const auto& operand) { return is_immutable(*operand); }) &&
         !depends_on_session(expression);
}

// Returns the storable equivalent of a cast of the text 'now', or null for any other expression.
ExpressionPointer convert_cast_of_now(const SqlExpression& expression) {
  const SqlType type = expression.computed_type;
  if (!expression.is_function(SqlFunction::kParseText) ||
      type.get_category() != TypeCategory::kTime ||
      expression.operands[0]->kind != SqlExpression::Kind::kLiteral ||
      expression.operands[0]->value.get_view() != ValueView("now")) {
    return nullptr;
  }
  ExpressionPointer time = make_operator(Opcode::kCurrentTime, SqlTypeId::kTimestampTz, {});
  if (type != SqlTypeId::kTimestampTz) {
    time = make_function(SqlFunction::kToLocalTime, SqlTypeId::kTimestamp, {time});
  }
  return type == SqlTypeId::kDate ? make_cast(time, type) : time;
}

// pg_dump writes each IN list as `= ANY (ARRAY[...])`. Returns null for any other expression.
ExpressionPointer convert_membership_test(const SqlExpression& expression) {
  constexpr std::size_t kMaxElementCount = 256;
  if (!expression.is_function(SqlFunction::kIsElement) || !is_immutable(*expression.operands[1])) {
    return nullptr;
  }
  const Value array = evaluate_immutable(*expression.operands[1]);
  ExpressionList matches;
  for (Value& element : list_elements(array)) {
    const ExpressionPointer& value = expression.operands[0];
    matches.push_back(make_operator(Opcode::kEqual, SqlTypeId::kBool,
                                    {value, make_literal(std::move(element), value->type)}));
  }
  return matches.empty() || matches.size() > kMaxElementCount
             ? nullptr
             : reduce_operands(Opcode::kOr, SqlTypeId::kBool, matches);
}

void append_nodes(const SqlExpression& expression, std::string_view subject,
                  std::vector<ExpressionNode>& nodes) {
  if (is_immutable(expression)) {
    nodes.push_back({Opcode::kLiteral, 0, evaluate_immutable(expression)});
  } else if (const ExpressionPointer time = convert_cast_of_now(expression)) {
    append_nodes(*time, subject, nodes);
  } else if (const ExpressionPointer test = convert_membership_test(expression)) {
    append_nodes(*test, subject, nodes);
  } else if (is_zone_conversion(expression)) {
    append_nodes(*expression.operands[0], subject, nodes);
    nodes.push_back(
        {Opcode::kLiteral, 0,
         get_time_zone_marker_operand(expression.is_function(SqlFunction::kToLocalTime))});
    nodes.push_back({kTimeZoneMarker});
  } else if (expression.kind == SqlExpression::Kind::kColumn) {
    nodes.push_back({Opcode::kColumn, 0, expression.value});
  } else if (expression.kind == SqlExpression::Kind::kOperator) {
    if (!is_storable_opcode(expression.opcode)) {
      throw_unsupported(fmt::format("in {}, LIKE, left, right, substr or starts_with", subject));
    }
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

void move_default_to_annotation(ColumnSchema& column, const FormatContext& time) {
  const Expression expression = std::exchange(column.computed_default, {});
  const auto import_leaf = [](const ExpressionNode& node) {
    return make_operator(node.opcode, {}, {});
  };
  DefinitionContext session(time);
  column.default_value = ExpressionEvaluator(session, {})
                             .evaluate_expression(*import_expression(expression, import_leaf));
  add_encoded_annotation(column, "default", expression);
}

Expression get_computed_default(const ColumnSchema& column) {
  for (const Expression& expression : list_encoded_annotations<Expression>(column, "default")) {
    if (ExpressionPool().add_expression(expression, {}, ExpressionScope::kDefault).is_ok()) {
      return expression;
    }
  }
  return column.computed_default;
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
