#include "gateway/planner/typed_expression.h"

#include "gateway/sql_error.h"
#include "gateway/types/value_format.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

// BETWEEN, IN, NULLIF and abs repeat an operand, so nesting them multiplies an expression's size.
constexpr std::size_t kMaxCopiedBytes = 256 * kMiB;

constexpr std::pair<std::string_view, Opcode> kBinaryOperators[] = {
    {"+", Opcode::kAdd},
    {"-", Opcode::kSubtract},
    {"*", Opcode::kMultiply},
    {"/", Opcode::kDivide},
    {"%", Opcode::kModulo},
    {"=", Opcode::kEqual},
    {"<>", Opcode::kNotEqual},
    {"<", Opcode::kLess},
    {"<=", Opcode::kLessOrEqual},
    {">", Opcode::kGreater},
    {">=", Opcode::kGreaterOrEqual},
    {"IS DISTINCT FROM", Opcode::kIsDistinct}};

[[noreturn]] void throw_undefined_operator(std::string_view name, SqlType left, SqlType right) {
  throw SqlError(sqlstate::kUndefinedFunction, "operator does not exist: {} {} {}",
                 to_string(left.id), name, to_string(right.id));
}

// Computing with a double instead would silently round amounts of money.
[[noreturn]] void throw_fractional_numeric() {
  throw_unsupported("the type numeric with a fraction or beyond 64 bits",
                    "Use integers, or cast the operand to float8.");
}

// Returns std::nullopt if the categories differ.
std::optional<SqlType> find_common_type(SqlType left, SqlType right) {
  if (left != kUnknown && right != kUnknown && left.get_category() != right.get_category()) {
    return std::nullopt;
  }
  return left == right ? left : SqlType(std::max(left.id, right.id));
}

// AND keeps the constraints of both operands. OR merges two value lists of the same column.
std::vector<ColumnConstraint> combine_constraints(Opcode opcode, std::vector<ColumnConstraint> left,
                                                  const std::vector<ColumnConstraint>& right) {
  if (opcode == Opcode::kAnd) {
    left.insert(left.end(), right.begin(), right.end());
    return left;
  }
  if (left.size() != 1 || right.size() != 1 || left[0].column_index != right[0].column_index ||
      left[0].kind != ColumnConstraint::Kind::kOneOf || right[0].kind != left[0].kind) {
    return {};
  }
  left[0].values.insert(left[0].values.end(), right[0].values.begin(), right[0].values.end());
  return left;
}

}  // namespace

TypedExpression ExpressionBuilder::convert_type(TypedExpression value, SqlType target,
                                                CastContext context, std::string_view subject) {
  if (value.type == kUnknown) {
    value = assign_type(std::move(value), target.id);
  }
  const SqlType source = value.type;
  const TypeCategory category = target.get_category();
  if (source == target) {
    return value;
  }
  if ((source == kDecimal && target != kFloat8) || target == kDecimal ||
      (source == kFloat8 && target == kNumeric)) {
    throw_fractional_numeric();
  }
  const bool is_text_conversion =
      category == TypeCategory::kString && context != CastContext::kImplicit;
  if (is_text_conversion && (source.is_integer() || source == kBool)) {
    value = apply_opcode(Opcode::kToText, kText, {std::move(value)});
  } else if ((source == kFloat8 && target.is_integer()) ||
             (source == kBool && target == kInt4 && context == CastContext::kExplicit)) {
    value = apply_opcode(Opcode::kToInt64, kInt8, {std::move(value)});
  } else if (source.get_category() != category) {
    if (is_text_conversion || context == CastContext::kExplicit) {
      throw_unsupported(fmt::format("a cast from {} to {}", to_string(source), to_string(target)));
    }
    throw SqlError(sqlstate::kDatatypeMismatch, "{} must be of type {}, not {}", subject,
                   to_string(target), to_string(source));
  } else if (target == kFloat8 && source.is_integer()) {
    value = apply_opcode(Opcode::kToDouble, target, {std::move(value)});
  } else if (target.id == kChar && source.id != kChar) {
    value = apply_opcode(Opcode::kTrimSpaces, kChar, {std::move(value)});
  }
  return restrict_to_type(std::move(value), target);
}

TypedExpression ExpressionBuilder::assign_type(TypedExpression value, SqlType target) {
  if (target == kDecimal) {
    throw_fractional_numeric();
  }
  if (value.parameter_index) {
    SqlType& type = slots_->parameter_types[*value.parameter_index];
    if (type != kUnknown && type != target) {
      throw SqlError(sqlstate::kAmbiguousParameter, "inconsistent types deduced for parameter ${}",
                     *value.parameter_index + 1);
    }
    type = target;
    return {std::move(value.expression), target};
  }
  const Value& literal = value.expression.get_nodes().front().value;
  return {literal.is_null() ? literal : parse_text_value(target, literal.get_string()), target};
}

// Adds the range check or length check of `type`, whose representation `value` already has.
TypedExpression ExpressionBuilder::restrict_to_type(TypedExpression value, SqlType type) {
  if (type.length > 0) {
    return {fit_text(std::move(value.expression), type.length), type, value.is_constant};
  }
  if ((type == kInt2 || type == kInt4) && value.type.id > type.id) {
    return {check_range(std::move(value.expression), -type.get_maximum() - 1, type.get_maximum()),
            type, value.is_constant};
  }
  value.type = type;
  return value;
}

TypedExpression ExpressionBuilder::resolve_unknown(TypedExpression value) {
  if (value.type == kDecimal) {
    throw_fractional_numeric();
  }
  return value.type == kUnknown ? assign_type(std::move(value), kText) : value;
}

SqlType ExpressionBuilder::unify_types(std::span<TypedExpression> values,
                                       std::string_view construct) {
  SqlType type = values.front().type;
  for (const TypedExpression& value : values) {
    const std::optional<SqlType> common_type = find_common_type(type, value.type);
    if (!common_type) {
      throw SqlError(sqlstate::kDatatypeMismatch, "{} types {} and {} cannot be matched", construct,
                     to_string(type), to_string(value.type));
    }
    // The string types convert implicitly to each other, so the first one stays.
    const bool keeps_type =
        type.get_category() == TypeCategory::kString && common_type->id != type.id;
    type = keeps_type ? type.id : *common_type;
  }
  type = type == kUnknown ? kText : type;
  for (TypedExpression& value : values) {
    value = convert_type(std::move(value), type, CastContext::kImplicit, construct);
  }
  return type;
}

SqlType ExpressionBuilder::unify_operands(std::string_view name, TypedExpression& left,
                                          TypedExpression& right) {
  const std::optional<SqlType> common_type = find_common_type(left.type, right.type);
  if (!common_type) {
    throw_undefined_operator(name, left.type, right.type);
  }
  const SqlType type = *common_type == kUnknown ? kText : *common_type;
  left = resolve_unknown(convert_type(std::move(left), type, CastContext::kImplicit, name));
  right = convert_type(std::move(right), type, CastContext::kImplicit, name);
  return type;
}

TypedExpression ExpressionBuilder::apply_binary_operator(std::string_view name,
                                                         TypedExpression left,
                                                         TypedExpression right) {
  if (name == "||") {
    return apply_concatenation(std::move(left), std::move(right));
  }
  const auto* entry = std::find_if(std::begin(kBinaryOperators), std::end(kBinaryOperators),
                                   [&](const auto& candidate) { return candidate.first == name; });
  if (entry == std::end(kBinaryOperators)) {
    throw_unsupported(fmt::format("the operator {}", name));
  }
  return entry->second <= Opcode::kModulo
             ? apply_arithmetic(entry->second, name, std::move(left), std::move(right))
             : apply_comparison(entry->second, name, std::move(left), std::move(right));
}

TypedExpression ExpressionBuilder::apply_arithmetic(Opcode opcode, std::string_view name,
                                                    TypedExpression left, TypedExpression right) {
  if (left.type == kUnknown && right.type == kUnknown) {
    throw SqlError(sqlstate::kAmbiguousFunction, "operator is not unique: unknown {} unknown",
                   name);
  }
  if (left.type.get_category() == TypeCategory::kTime && opcode <= Opcode::kSubtract &&
      (right.type == kInterval || (right.type == kUnknown && opcode == Opcode::kAdd))) {
    const SqlType type = left.type;
    return apply_opcode(
        opcode, type,
        {std::move(left), convert_type(std::move(right), kInterval, CastContext::kImplicit, name)});
  }
  if (left.type == kInterval || right.type == kInterval ||
      (opcode == Opcode::kSubtract && right.type.get_category() == TypeCategory::kTime)) {
    throw_unsupported(
        "interval arithmetic other than timestamp + interval and timestamp - interval");
  }
  const SqlType type = unify_operands(name, left, right);
  if (type.get_category() != TypeCategory::kNumber ||
      (type == kFloat8 && opcode == Opcode::kModulo)) {
    throw_undefined_operator(name, type, type);
  }
  if (type == kNumeric && opcode == Opcode::kDivide) {
    throw_fractional_numeric();
  }
  return restrict_to_type(
      apply_opcode(opcode, std::max(type.id, kInt8), {std::move(left), std::move(right)}), type);
}

TypedExpression ExpressionBuilder::apply_comparison(Opcode opcode, std::string_view name,
                                                    TypedExpression left, TypedExpression right) {
  using Kind = ColumnConstraint::Kind;
  unify_operands(name, left, right);
  const bool is_column_left = left.column_index.has_value();
  const std::optional<std::uint16_t> column_index =
      is_column_left ? left.column_index : right.column_index;
  TypedExpression& other = is_column_left ? right : left;
  std::vector<ColumnConstraint> constraints;
  if (slots_ != nullptr && column_index && other.is_constant && opcode != Opcode::kNotEqual &&
      opcode != Opcode::kIsDistinct) {
    const SlotIndex slot = slots_->add_expression(other.expression);
    other.expression = parameter(slot);
    const Kind bound =
        (opcode >= Opcode::kGreater) == is_column_left ? Kind::kAtLeast : Kind::kAtMost;
    constraints.push_back({*column_index, opcode == Opcode::kEqual ? Kind::kOneOf : bound, {slot}});
  }
  TypedExpression result = apply_opcode(opcode, kBool, {std::move(left), std::move(right)});
  result.constraints = std::move(constraints);
  return result;
}

TypedExpression ExpressionBuilder::apply_concatenation(TypedExpression left,
                                                       TypedExpression right) {
  const auto is_string = [](SqlType type) {
    return type == kUnknown || type.get_category() == TypeCategory::kString;
  };
  const SqlType type = find_common_type(left.type, right.type) == SqlType(kBytea) ? kBytea : kText;
  if (type == kText && !is_string(left.type) && !is_string(right.type)) {
    throw_undefined_operator("||", left.type, right.type);
  }
  return apply_opcode(Opcode::kConcatenate, type,
                      {convert_type(std::move(left), type, CastContext::kAssignment, "||"),
                       convert_type(std::move(right), type, CastContext::kAssignment, "||")});
}

TypedExpression ExpressionBuilder::apply_sign(std::string_view name, TypedExpression operand) {
  const SqlType type = operand.type;
  if (name != "-" && name != "+") {
    throw_unsupported(fmt::format("the operator {}", name));
  }
  if (type.get_category() != TypeCategory::kNumber) {
    throw SqlError(type == kUnknown ? sqlstate::kAmbiguousFunction : sqlstate::kUndefinedFunction,
                   "operator does not exist: {} {}", name, to_string(type));
  }
  return name == "+" ? operand
                     : restrict_to_type(apply_opcode(Opcode::kNegate, std::max(type.id, kInt8),
                                                     {std::move(operand)}),
                                        type);
}

TypedExpression ExpressionBuilder::reduce_operands(Opcode opcode, SqlType type,
                                                   std::span<TypedExpression> operands) {
  if (operands.size() == 1) {
    return std::move(operands.front());
  }
  const std::size_t half = operands.size() / 2;
  return apply_opcode(opcode, type,
                      {reduce_operands(opcode, type, operands.first(half)),
                       reduce_operands(opcode, type, operands.subspan(half))});
}

TypedExpression ExpressionBuilder::apply_opcode(Opcode opcode, SqlType type,
                                                std::vector<TypedExpression> operands) {
  TypedExpression result{{}, type};
  result.is_constant =
      std::all_of(operands.begin(), operands.end(),
                  [](const TypedExpression& operand) { return operand.is_constant; });
  if (opcode == Opcode::kAnd || opcode == Opcode::kOr) {
    result.constraints =
        combine_constraints(opcode, std::move(operands[0].constraints), operands[1].constraints);
  }
  std::vector<ExpressionNode> nodes;
  for (TypedExpression& operand : operands) {
    const Expression expression = result.is_constant ? std::move(operand.expression)
                                                     : get_server_expression(std::move(operand));
    nodes.insert(nodes.end(), expression.get_nodes().begin(), expression.get_nodes().end());
  }
  nodes.push_back({opcode});
  for (const ExpressionNode& node : nodes) {
    copied_bytes_ += sizeof(node) + node.value.get_view().get_string_size();
  }
  if (copied_bytes_ > kMaxCopiedBytes) {
    throw SqlError(sqlstate::kStatementTooComplex, "the statement's expressions are too large");
  }
  result.expression = Expression(std::move(nodes));
  return result;
}

Expression ExpressionBuilder::get_server_expression(TypedExpression value) {
  return value.is_constant && slots_ != nullptr
             ? parameter(slots_->add_expression(value.expression))
             : std::move(value.expression);
}

}  // namespace tessdb::gateway
