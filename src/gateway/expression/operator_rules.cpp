// The members of TypeRules that resolve operators.

#include <algorithm>

#include "gateway/expression/scalar_functions.h"
#include "gateway/expression/type_rules.h"
#include "gateway/sql_error.h"
#include "gateway/types/datetime.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

constexpr std::pair<std::string_view, Opcode> kArithmeticOperators[] = {{"+", Opcode::kAdd},
                                                                        {"-", Opcode::kSubtract},
                                                                        {"*", Opcode::kMultiply},
                                                                        {"/", Opcode::kDivide},
                                                                        {"%", Opcode::kModulo}};
constexpr std::pair<std::string_view, Opcode> kComparisonOperators[] = {
    {"=", Opcode::kEqual},
    {"<>", Opcode::kNotEqual},
    {"<", Opcode::kLess},
    {"<=", Opcode::kLessOrEqual},
    {">", Opcode::kGreater},
    {">=", Opcode::kGreaterOrEqual},
    {"IS DISTINCT FROM", Opcode::kIsDistinct}};
constexpr std::pair<std::string_view, SqlFunction> kBitwiseOperators[] = {
    {"<<", SqlFunction::kShiftLeft},
    {">>", SqlFunction::kShiftRight},
    {"&", SqlFunction::kBitwiseAnd},
    {"|", SqlFunction::kBitwiseOr}};

template <typename T, std::size_t kSize>
std::optional<T> find_operator(const std::pair<std::string_view, T> (&operators)[kSize],
                               std::string_view name) {
  const auto* entry = std::ranges::find(operators, name, &std::pair<std::string_view, T>::first);
  return entry == std::end(operators) ? std::nullopt : std::optional(entry->second);
}

[[noreturn]] void throw_undefined_operator(std::string_view name, SqlType left, SqlType right) {
  SqlError error(sqlstate::kUndefinedFunction, "operator does not exist: {} {} {}",
                 to_string(left.strip_modifier()), name, to_string(right.strip_modifier()));
  error.may_be_unsupported = true;
  throw std::move(error);
}

[[noreturn]] void throw_unsupported_operator(std::string_view name, SqlType left, SqlType right) {
  throw_unsupported(fmt::format("the operator {} {} {}", to_string(left), name, to_string(right)));
}

// The cluster computes in 64 bits.
ExpressionPointer compute_number(Opcode opcode, SqlType type, ExpressionList operands) {
  ExpressionPointer result = make_operator(opcode, type, std::move(operands));
  return type.get_info().variant == TypeVariant::kDefault ? result : make_cast(result, type);
}

ExpressionPointer multiply_interval(ExpressionPointer interval, ExpressionPointer factor) {
  return make_function(SqlFunction::kMultiplyInterval, kInterval,
                       {std::move(interval), std::move(factor)});
}

}  // namespace

ExpressionPointer TypeRules::convert_operand(ExpressionPointer value, SqlType type) {
  return value->type.strip_modifier() == type
             ? value
             : convert_type(std::move(value), type, CastContext::kImplicit, "operand");
}

SqlType TypeRules::choose_operand_type(std::string_view name, SqlType left, SqlType right) {
  const std::optional<SqlType> type = find_common_type(left, right);
  if (!type && std::minmax({left.id, right.id}) == std::pair(kTimeOfDay, kInterval)) {
    throw_unsupported_operator(name, left, right);
  }
  if (!type) {
    throw_undefined_operator(name, left, right);
  }
  if (*type != kUnknown && !type->is_comparable()) {
    throw_unsupported_operator(name, left, right);
  }
  if (*type == kFloat4 && left != right && left != kUnknown && right != kUnknown) {
    return kFloat8;
  }
  return *type == kUnknown ? kText : type->id;
}

ExpressionPointer TypeRules::apply_binary_operator(std::string_view name, ExpressionPointer left,
                                                   ExpressionPointer right) {
  if ((left->type.is_array || right->type.is_array) &&
      (name == "@>" || name == "<@" || name == "&&" || name == "=" || name == "<>")) {
    return compare_arrays(name, std::move(left), std::move(right));
  }
  if (const auto opcode = find_operator(kComparisonOperators, name)) {
    if (const SqlType type = left->type.enum_type ? left->type : right->type; type.enum_type) {
      const bool is_ordering = name != "<>" && (name.starts_with('<') || name.starts_with('>'));
      for (ExpressionPointer* operand : {&left, &right}) {
        if ((*operand)->type == kUnknown || is_ordering) {
          *operand = convert_type(*operand, type, CastContext::kImplicit, "operand");
          *operand = is_ordering ? get_sort_value(*operand) : *operand;
        }
      }
    }
    if (find_common_type(left->type, right->type) == SqlType(kInterval)) {
      left = make_scalar_call("$interval_length", {convert_operand(std::move(left), kInterval)});
      right = make_scalar_call("$interval_length", {convert_operand(std::move(right), kInterval)});
    }
    const SqlType type = choose_operand_type(name, left->type, right->type);
    return make_operator(
        *opcode, kBool,
        {convert_operand(std::move(left), type), convert_operand(std::move(right), type)});
  }
  if (const auto opcode = find_operator(kArithmeticOperators, name)) {
    return apply_arithmetic(*opcode, name, std::move(left), std::move(right));
  }
  if (const auto function = find_operator(kBitwiseOperators, name)) {
    return apply_bitwise_operator(*function, name, std::move(left), std::move(right));
  }
  if (name.ends_with("~~") || name.ends_with("~~*")) {
    return apply_like(name, left, std::move(right));
  }
  if (name == "~" || name == "~*" || name == "!~" || name == "!~*") {
    return apply_like(name, left, std::move(right));
  }
  if (name != "||") {
    throw_unsupported(fmt::format("the operator {}", name));
  }
  return apply_concatenation(std::move(left), std::move(right));
}

ExpressionPointer TypeRules::apply_arithmetic(Opcode opcode, std::string_view name,
                                              ExpressionPointer left, ExpressionPointer right) {
  if (left->type == kUnknown && right->type == kUnknown) {
    throw SqlError(sqlstate::kAmbiguousFunction, "operator is not unique: unknown {} unknown",
                   name);
  }
  if (left->type == kTimeOfDay || right->type == kTimeOfDay) {
    return apply_time_of_day_arithmetic(name, std::move(left), std::move(right));
  }
  for (const SqlType& type : {left->type, right->type}) {
    if (type.get_category() == TypeCategory::kTime || type == kInterval) {
      return apply_time_arithmetic(opcode, name, std::move(left), std::move(right));
    }
    if (type == kInet) {
      throw_unsupported_operator(name, left->type, right->type);
    }
  }
  const SqlType type = choose_operand_type(name, left->type, right->type);
  if (type.get_category() != TypeCategory::kNumber ||
      (type.is_float() && opcode == Opcode::kModulo)) {
    throw_undefined_operator(name, type, type);
  }
  return compute_number(
      opcode, type,
      {convert_operand(std::move(left), type), convert_operand(std::move(right), type)});
}

ExpressionPointer TypeRules::apply_time_arithmetic(Opcode opcode, std::string_view name,
                                                   ExpressionPointer left,
                                                   ExpressionPointer right) {
  const auto is_time = [](const ExpressionPointer& value) {
    return value->type.get_category() == TypeCategory::kTime;
  };
  if ((opcode == Opcode::kAdd && is_time(right)) ||
      (opcode == Opcode::kMultiply && right->type == kInterval)) {
    std::swap(left, right);
  }
  const SqlType other = right->type;
  if (opcode == Opcode::kMultiply && left->type == kInterval) {
    return multiply_interval(std::move(left), convert_operand(std::move(right), kFloat8));
  }
  if (opcode == Opcode::kDivide && left->type == kInterval && other != kInterval) {
    return make_scalar_call("$divide_interval",
                            {std::move(left), convert_operand(std::move(right), kFloat8)});
  }
  if (find_common_type(left->type, other) == SqlType(kInterval) &&
      (opcode == Opcode::kAdd || opcode == Opcode::kSubtract)) {
    return make_function(SqlFunction::kAddIntervals, kInterval,
                         {convert_operand(std::move(left), kInterval),
                          apply_sign(name, convert_operand(std::move(right), kInterval))});
  }
  if (!is_time(left) || (opcode != Opcode::kAdd && opcode != Opcode::kSubtract)) {
    throw_unsupported_operator(name, left->type, other);
  }
  if (left->type == kDate && (other == kInt2 || other == kInt4)) {
    return make_operator(opcode, kDate, {std::move(left), std::move(right)});
  }
  if (other == kInterval || (other == kUnknown && opcode == Opcode::kAdd && left->type != kDate)) {
    return shift_time(opcode, std::move(left), convert_operand(std::move(right), kInterval));
  }
  if (opcode == Opcode::kAdd) {
    throw_undefined_operator(name, left->type, other);
  }
  const SqlType type = choose_operand_type(name, left->type, other);
  ExpressionList operands = {convert_operand(std::move(left), type),
                             convert_operand(std::move(right), type)};
  return type == kDate ? compute_number(opcode, kInt4, std::move(operands))
                       : make_function(SqlFunction::kSubtractTimes, kInterval, std::move(operands));
}

ExpressionPointer TypeRules::apply_time_of_day_arithmetic(std::string_view name,
                                                          ExpressionPointer left,
                                                          ExpressionPointer right) {
  if (name == "+" && left->type != kTimeOfDay) {
    std::swap(left, right);
  }
  const SqlType other = right->type;
  if (left->type != kTimeOfDay || (name != "+" && name != "-")) {
    throw_unsupported_operator(name, left->type, other);
  }
  if (name == "+" && other.get_category() == TypeCategory::kTime) {
    return shift_time(Opcode::kAdd, std::move(right), convert_operand(std::move(left), kInterval));
  }
  if (name == "-" && (other == kTimeOfDay || other == kUnknown)) {
    right = convert_operand(std::move(right), kTimeOfDay);
    return convert_operand(make_operator(Opcode::kSubtract, kTimeOfDay, {left, right}), kInterval);
  }
  if (other != kInterval && other != kUnknown) {
    throw_undefined_operator(name, left->type, other);
  }
  return make_scalar_call("$shift_time_of_day",
                          {left, apply_sign(name, convert_operand(std::move(right), kInterval))});
}

// `name` is @>, <@, &&, = or <>.
ExpressionPointer TypeRules::compare_arrays(std::string_view name, ExpressionPointer left,
                                            ExpressionPointer right) {
  const SqlType type = (left->type.is_array ? left : right)->type.strip_modifier();
  for (ExpressionPointer* operand : {&left, &right}) {
    if ((*operand)->type != kUnknown && (*operand)->type.strip_modifier() != type) {
      throw_undefined_operator(name, left->type, right->type);
    }
    *operand = trim_elements(convert_operand(*operand, type));
  }
  if (!SqlType(type.id).is_comparable()) {
    throw_unsupported_operator(name, type, type);
  }
  if (name == "<@") {
    std::swap(left, right);
  }
  const ExpressionPointer result = make_scalar_call(name == "&&"                  ? "$overlaps"
                                                    : name == "=" || name == "<>" ? "$equal_arrays"
                                                                                  : "$contains",
                                                    {left, right});
  return name == "<>" ? make_operator(Opcode::kNot, kBool, {result}) : result;
}

// The cluster can add an interval whose length is known.
ExpressionPointer TypeRules::shift_time(Opcode opcode, ExpressionPointer time,
                                        ExpressionPointer interval) {
  const SqlType type = std::max(time->type.id, kTimestamp);
  time = convert_operand(std::move(time), type);
  if (interval->kind == SqlExpression::Kind::kLiteral && !interval->value.is_null()) {
    const auto [microseconds, days, months] = Interval::decode_value(interval->value);
    if (months == 0 && (days == 0 || type == kTimestamp || context_.assumes_utc)) {
      const Interval length =
          Interval::from_parts(microseconds + __int128{days} * kMicrosecondsPerDay, 0, 0);
      return make_operator(opcode, type,
                           {std::move(time), make_literal(length.microseconds, kInt8)});
    }
    if (months == 0) {
      // Days are added to the local time. In this form, a default or a check can store that.
      const auto make_interval = [](Interval part) {
        return make_literal(part.encode_value(), kInterval);
      };
      time = shift_time(opcode, convert_time_zone(std::move(time), kTimestamp),
                        make_interval({0, days}));
      return shift_time(opcode, convert_time_zone(std::move(time), kTimestampTz),
                        make_interval({microseconds}));
    }
  }
  if (opcode == Opcode::kSubtract) {
    interval = apply_sign("-", std::move(interval));
  }
  return make_function(SqlFunction::kAddInterval, type, {std::move(time), std::move(interval)});
}

ExpressionPointer TypeRules::apply_bitwise_operator(SqlFunction function, std::string_view name,
                                                    ExpressionPointer left,
                                                    ExpressionPointer right) {
  const bool is_shift = function == SqlFunction::kShiftLeft || function == SqlFunction::kShiftRight;
  SqlType type = choose_operand_type(name, left->type, right->type);
  if (!type.is_integer() || (is_shift && right->type == kInt8)) {
    throw_unsupported_operator(name, left->type, right->type);
  }
  type = is_shift && left->type != kUnknown ? left->type : type;
  return make_function(function, type,
                       {convert_operand(std::move(left), type),
                        convert_operand(std::move(right), is_shift ? kInt4 : type)});
}

// `name` is ~~ for LIKE or ~ for a regular expression, after ! for NOT and before * to ignore case.
ExpressionPointer TypeRules::apply_like(std::string_view name, const ExpressionPointer& text,
                                        ExpressionPointer pattern) {
  if (choose_operand_type(name, text->type, pattern->type).get_category() !=
      TypeCategory::kString) {
    throw_undefined_operator(name, text->type, pattern->type);
  }
  // The padding of char is significant here.
  ExpressionList operands = {relabel_type(pad_text(resolve_unknown(text)), kText),
                             convert_operand(std::move(pattern), kText)};
  const bool is_like = name.find("~~") != std::string_view::npos;
  if (name.ends_with('*') && !is_like) {
    operands.push_back(make_literal("i", kText));
  } else if (name.ends_with('*')) {
    for (ExpressionPointer& operand : operands) {
      operand = make_function(SqlFunction::kToLowerCase, kText, {operand});
    }
  }
  ExpressionPointer match = is_like ? make_operator(Opcode::kLike, kBool, std::move(operands))
                                    : make_scalar_call("regexp_like", std::move(operands));
  return name.starts_with('!') ? make_operator(Opcode::kNot, kBool, {std::move(match)}) : match;
}

ExpressionPointer TypeRules::concatenate_arrays(ExpressionPointer left, ExpressionPointer right) {
  const SqlType element_type = choose_operand_type("||", left->type.id, right->type.id);
  const auto get_enum = [](const SqlType& type) {
    return type.is_array ? type.element_enum_type : type.enum_type;
  };
  SqlType result_type(element_type.id, true);
  if ((get_enum(left->type) || left->type == kUnknown) &&
      (get_enum(right->type) || right->type == kUnknown)) {
    result_type.element_enum_type = get_enum((left->type == kUnknown ? right : left)->type);
  }
  ExpressionList arrays = {std::move(left), std::move(right)};
  for (ExpressionPointer& array : arrays) {
    array = array->type.is_array || array->type == kUnknown
                ? convert_operand(array, {element_type.id, true})
                : make_function(SqlFunction::kMakeArray, {element_type.id, true},
                                {convert_operand(array, element_type)});
  }
  return relabel_type(make_scalar_call("$concatenate_arrays", std::move(arrays)), result_type);
}

ExpressionPointer TypeRules::apply_concatenation(ExpressionPointer left, ExpressionPointer right) {
  if (left->type.is_array || right->type.is_array) {
    return concatenate_arrays(std::move(left), std::move(right));
  }
  const auto is_string = [](SqlType type) {
    return type == kUnknown || type.get_category() == TypeCategory::kString;
  };
  const SqlType type =
      find_common_type(left->type, right->type) == SqlType(kBytea) ? kBytea : kText;
  if (type == kText && !is_string(left->type) && !is_string(right->type)) {
    throw_undefined_operator("||", left->type, right->type);
  }
  return make_operator(Opcode::kConcatenate, type,
                       {convert_type(std::move(left), type, CastContext::kAssignment, "||"),
                        convert_type(std::move(right), type, CastContext::kAssignment, "||")});
}

ExpressionPointer TypeRules::apply_sign(std::string_view name, ExpressionPointer operand) {
  const SqlType type = operand->type.strip_modifier();
  if (name != "-" && name != "+") {
    throw_unsupported(fmt::format("the operator {}", name));
  }
  if (type == kInterval) {
    return name == "+" ? operand
                       : multiply_interval(std::move(operand), make_literal(-1.0, kFloat8));
  }
  if (type.get_category() != TypeCategory::kNumber) {
    throw SqlError(type == kUnknown ? sqlstate::kAmbiguousFunction : sqlstate::kUndefinedFunction,
                   "operator does not exist: {} {}", name, to_string(type));
  }
  return name == "+" ? relabel_type(operand, type)
                     : compute_number(Opcode::kNegate, type, {std::move(operand)});
}

ExpressionPointer TypeRules::test_membership(ExpressionPointer value, ExpressionPointer array) {
  if (array->type != kUnknown && !array->type.is_array) {
    throw SqlError(sqlstate::kWrongObjectType, "op ANY/ALL (array) requires array on right side");
  }
  SqlTypeId type = choose_operand_type("=", value->type, array->type.id).id;
  // There is no operator for varchar.
  type = type == kVarchar && array->type == kUnknown ? kText : type;
  return make_function(SqlFunction::kIsElement, kBool,
                       {convert_operand(std::move(value), type),
                        trim_elements(convert_operand(std::move(array), {type, true}))});
}

}  // namespace tessdb::gateway
