#include "gateway/expression/function_expansion.h"

#include "gateway/expression/scalar_functions.h"
#include "gateway/sql_error.h"
#include "gateway/types/datetime.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

// `expand` gets each function of a column, after its operands. It returns null to keep it.
ExpressionPointer replace_functions(
    const ExpressionPointer& value,
    absl::FunctionRef<ExpressionPointer(const SqlExpression&)> expand) {
  if (value->function_sources == 0) {
    return value;
  }
  ExpressionList operands;
  for (const ExpressionPointer& operand : value->operands) {
    operands.push_back(replace_functions(operand, expand));
  }
  const ExpressionPointer node = replace_operands(*value, std::move(operands));
  const ExpressionPointer expanded =
      node->kind == SqlExpression::Kind::kFunction ? expand(*node) : nullptr;
  return expanded ? relabel_type(expanded, node->type) : node;
}

ExpressionPointer convert_to_seconds(const ExpressionPointer& microseconds) {
  return make_operator(Opcode::kMultiply, kNumeric,
                       {make_cast(microseconds, kNumeric),
                        make_literal(get_or_throw(parse_decimal("1e-6")), kNumeric)});
}

ExpressionPointer expand_timestamp_epoch(const SqlExpression& node) {
  if (node.function != SqlFunction::kToEpochSeconds ||
      (node.operands[0]->type.id != kTimestamp && node.operands[0]->type.id != kTimestampTz)) {
    return nullptr;
  }
  return convert_to_seconds(make_operator(
      Opcode::kSubtract, kInt8, {node.operands[0], make_literal(Timestamp(), kTimestamp)}));
}

ExpressionPointer require_range(const ExpressionPointer& value, const Value& lowest,
                                const Value& highest) {
  return make_operator(
      Opcode::kCheckRange, value->type,
      {value, make_literal(lowest, value->type), make_literal(highest, value->type)});
}

ExpressionPointer expand_substring(const ExpressionList& operands) {
  const ExpressionPointer offset = make_operator(
      Opcode::kSubtract, kInt8, {make_literal(1, kInt4), require_range(operands[1], 1, INT32_MAX)});
  const ExpressionPointer rest =
      make_operator(Opcode::kIfElse, kText,
                    {make_operator(Opcode::kEqual, kBool, {offset, make_literal(0, kInt4)}),
                     operands[0], make_operator(Opcode::kRight, kText, {operands[0], offset})});
  return operands.size() == 2 ? rest
                              : make_operator(Opcode::kLeft, kText,
                                              {rest, require_range(operands[2], 0, INT32_MAX)});
}

ExpressionPointer expand_double_rounding(std::string_view name, const ExpressionPointer& value) {
  ExpressionPointer result =
      make_operator(Opcode::kToDouble, kFloat8, {make_operator(Opcode::kToInt64, kInt8, {value})});
  if (const bool is_ceiling = name == "ceil"; name != "round") {
    const ExpressionPointer is_wrong =
        make_operator(is_ceiling ? Opcode::kLess : Opcode::kGreater, kBool, {result, value});
    result = make_operator(is_ceiling ? Opcode::kAdd : Opcode::kSubtract, kFloat8,
                           {result, make_operator(Opcode::kToInt64, kInt4, {is_wrong})});
  }
  // A zero has the sign of `value`.
  const ExpressionPointer zero = make_literal(0.0, kFloat8);
  return make_operator(Opcode::kIfElse, kFloat8,
                       {make_operator(Opcode::kEqual, kBool, {result, zero}),
                        make_operator(Opcode::kMultiply, kFloat8, {value, zero}), result});
}

// Returns `value`, or fails if `is_valid` is false.
ExpressionPointer require_condition(const ExpressionPointer& value,
                                    const ExpressionPointer& is_valid) {
  const ExpressionPointer is_accepted = make_operator(
      Opcode::kToInt64, kInt8,
      {make_operator(Opcode::kIsDistinct, kBool, {is_valid, make_literal(false, kBool)})});
  return make_operator(Opcode::kIfElse, value->type,
                       {make_operator(Opcode::kEqual, kBool,
                                      {require_range(is_accepted, 1, 1), make_literal(1, kInt8)}),
                        value, make_literal({}, value->type)});
}

ExpressionPointer expand_label_check(const ExpressionPointer& value, const EnumType& type) {
  ExpressionList matches = {make_literal(false, kBool)};
  for (const std::string& label : type.labels) {
    matches.push_back(make_operator(Opcode::kEqual, kBool, {value, make_literal(label, kText)}));
  }
  return require_condition(value, reduce_operands(Opcode::kOr, kBool, matches));
}

ExpressionPointer expand_scalar_function(const SqlExpression& node) {
  const std::string_view name = get_scalar_function(node.index).name;
  const ExpressionList& operands = node.operands;
  if (name == "$interval_length") {
    return expand_interval(operands[0], true);
  }
  if (name == "$check_domain") {
    return require_condition(operands[0], operands[1]);
  }
  if (name == "$check_label") {
    return expand_label_check(operands[0], *operands[1]->type.enum_type);
  }
  if (name == "$time_of_day") {
    const ExpressionPointer start = make_literal(Timestamp(), kTimestamp);
    const ExpressionPointer microseconds = require_range(
        make_operator(Opcode::kSubtract, kInt8, {operands[0], start}), 0, INT64_MAX / 2);
    return make_operator(Opcode::kModulo, kInt8,
                         {microseconds, make_literal(kMicrosecondsPerDay, kInt8)});
  }
  if (name == "substr") {
    return expand_substring(operands);
  }
  if ((name == "ceil" || name == "floor" || name == "round") && node.computed_type == kFloat8) {
    return expand_double_rounding(name, operands[0]);
  }
  if (name != "$join_texts" || operands[0]->kind != SqlExpression::Kind::kLiteral ||
      operands[0]->value.get_view() != ValueView("")) {
    return nullptr;
  }
  ExpressionList parts;
  for (const ExpressionPointer& part : std::span(operands).subspan(1)) {
    parts.push_back(make_operator(Opcode::kCoalesce, kText, {part, operands[0]}));
  }
  return reduce_operands(Opcode::kConcatenate, kText, parts);
}

ExpressionPointer expand_function(const SqlExpression& node, bool is_utc) {
  const ExpressionList& operands = node.operands;
  if (node.function == SqlFunction::kAddInterval) {
    const ExpressionPointer microseconds = expand_interval(operands[1], is_utc);
    return microseconds ? make_operator(Opcode::kAdd, node.type, {operands[0], microseconds})
                        : nullptr;
  }
  if (node.function == SqlFunction::kToEpochSeconds && operands[0]->type == kInterval) {
    const ExpressionPointer microseconds = expand_interval(operands[0], true);
    return microseconds ? convert_to_seconds(microseconds) : nullptr;
  }
  if (node.function == SqlFunction::kTruncateText) {
    return make_operator(Opcode::kLeft, kText, operands);
  }
  if (node.function == SqlFunction::kOutputText &&
      (operands[0]->type.is_integer() || operands[0]->type.strip_modifier() == kNumeric)) {
    return make_operator(Opcode::kToText, kText, operands);
  }
  return node.function == SqlFunction::kScalar ? expand_scalar_function(node)
                                               : expand_timestamp_epoch(node);
}

}  // namespace

ExpressionPointer expand_epoch_functions(const ExpressionPointer& value) {
  return replace_functions(value, expand_timestamp_epoch);
}

ExpressionPointer expand_functions(const ExpressionPointer& value, bool is_utc) {
  return replace_functions(
      value, [&](const SqlExpression& node) { return expand_function(node, is_utc); });
}

ExpressionPointer expand_interval(const ExpressionPointer& interval, bool is_utc) {
  const ExpressionList& operands = interval->operands;
  if (interval->sources == 0) {
    return make_scalar_call("$fixed_interval_length", {interval, make_literal(is_utc, kBool)});
  }
  // The difference has days.
  if (interval->is_function(SqlFunction::kSubtractTimes)) {
    return is_utc ? make_operator(Opcode::kSubtract, kInt8, operands) : nullptr;
  }
  const bool is_product = interval->is_function(SqlFunction::kMultiplyInterval);
  const ExpressionPointer first = is_product || interval->is_function(SqlFunction::kAddIntervals)
                                      ? expand_interval(operands[0], is_utc)
                                      : nullptr;
  const ExpressionPointer second = !first       ? nullptr
                                   : is_product ? operands[1]
                                                : expand_interval(operands[1], is_utc);
  if (!second) {
    return nullptr;
  }
  if (!is_product) {
    return make_operator(Opcode::kAdd, kInt8, {first, second});
  }
  constexpr double kMaxExactInteger = 0x1p53;
  const ExpressionPointer product =
      make_operator(Opcode::kMultiply, kFloat8, {make_cast(first, kFloat8), second});
  return make_operator(Opcode::kToInt64, kInt8,
                       {require_range(product, -kMaxExactInteger, kMaxExactInteger)});
}

}  // namespace tessdb::gateway
