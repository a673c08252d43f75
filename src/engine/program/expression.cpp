#include "tessdb/expression.h"

#include "engine/program/column_type.h"

namespace tessdb {
namespace {

Expression make_leaf(Opcode opcode, std::uint32_t index = 0, ValueView value = {}) {
  return Expression(std::vector<ExpressionNode>{{opcode, index, value}});
}

}  // namespace

Expression parameter(std::uint32_t index) { return make_leaf(Opcode::kParameter, index); }
Expression column(std::string_view name) { return make_leaf(Opcode::kColumn, 0, name); }
Expression new_column(std::string_view name) { return make_leaf(Opcode::kNewColumn, 0, name); }
Expression row_exists() { return make_leaf(Opcode::kRowExists); }
Expression row_version() { return make_leaf(Opcode::kRowVersion); }

Expression is_null(Expression operand) {
  return Expression::apply_operator(Opcode::kIsNull, std::move(operand));
}

Expression is_distinct(Expression left, const Expression& right) {
  return Expression::apply_operator(Opcode::kIsDistinct, std::move(left), right);
}

Expression minimum(Expression left, const Expression& right) {
  return Expression::apply_operator(Opcode::kMinimum, std::move(left), right);
}

Expression maximum(Expression left, const Expression& right) {
  return Expression::apply_operator(Opcode::kMaximum, std::move(left), right);
}

Expression coalesce(Expression value, const Expression& fallback) {
  return Expression::apply_operator(Opcode::kCoalesce, std::move(value), fallback);
}

Expression if_else(Expression condition, const Expression& if_true, const Expression& if_false) {
  return Expression::apply_operator(Opcode::kIfElse, std::move(condition), if_true, if_false);
}

Expression concatenate(Expression left, const Expression& right) {
  return Expression::apply_operator(Opcode::kConcatenate, std::move(left), right);
}

Expression get_length(Expression operand) {
  return Expression::apply_operator(Opcode::kLength, std::move(operand));
}

Expression trim_trailing_spaces(Expression text) {
  return Expression::apply_operator(Opcode::kTrimSpaces, std::move(text));
}

Expression fit_text(Expression text, const Expression& max_length) {
  return Expression::apply_operator(Opcode::kFitText, std::move(text), max_length);
}

Expression matches_pattern(Expression text, const Expression& pattern) {
  return Expression::apply_operator(Opcode::kLike, std::move(text), pattern);
}

Expression take_left(Expression text, const Expression& length) {
  return Expression::apply_operator(Opcode::kLeft, std::move(text), length);
}

Expression take_right(Expression text, const Expression& length) {
  return Expression::apply_operator(Opcode::kRight, std::move(text), length);
}

Expression cast_to_int64(Expression operand) {
  return Expression::apply_operator(Opcode::kToInt64, std::move(operand));
}

Expression cast_to_double(Expression operand) {
  return Expression::apply_operator(Opcode::kToDouble, std::move(operand));
}

Expression cast_to_text(Expression operand) {
  return Expression::apply_operator(Opcode::kToText, std::move(operand));
}

Expression cast_to_type(Expression operand, const ColumnType& type) {
  return Expression::apply_operator(Opcode::kCast, std::move(operand),
                                    Expression(pack_column_type(type)));
}

Expression current_time() { return make_leaf(Opcode::kCurrentTime); }
Expression next_value() { return make_leaf(Opcode::kNextValue); }
Expression random_id() { return make_leaf(Opcode::kRandomId); }

Expression check_range(Expression value, const Expression& lowest, const Expression& highest) {
  return Expression::apply_operator(Opcode::kCheckRange, std::move(value), lowest, highest);
}

}  // namespace tessdb
