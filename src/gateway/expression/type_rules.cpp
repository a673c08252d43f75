#include "gateway/expression/type_rules.h"

#include "gateway/sql_error.h"
#include "gateway/types/value_format.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

ExpressionPointer trim_spaces(ExpressionPointer value) {
  return make_operator(Opcode::kTrimSpaces, kChar, {std::move(value)});
}

ExpressionPointer format_text(ExpressionPointer value) {
  const bool has_same_format =
      value->type.is_integer() || value->type.id == kNumeric || value->type == kBool;
  return has_same_format ? make_operator(Opcode::kToText, kText, {std::move(value)})
                         : make_function(SqlFunction::kFormatText, kText, {std::move(value)});
}

ExpressionPointer convert_number(ExpressionPointer value, SqlType target) {
  const SqlType source = value->type;
  if (source.id < target.id && source.get_info().value_type == target.get_info().value_type) {
    return relabel_type(value, target);
  }
  if (source == kFloat4 && target == kNumeric) {
    return make_function(SqlFunction::kRealToNumeric, target, {std::move(value)});
  }
  return make_cast(std::move(value), target);
}

ExpressionPointer pad_branch(const ExpressionPointer& value) {
  return value->type.id == kChar && value->type.precision
             ? make_function(SqlFunction::kPadSpaces, kChar, {value})
             : restore_padding(value);
}

}  // namespace

std::optional<SqlType> TypeRules::find_common_type(SqlType left, SqlType right) {
  if (left == kUnknown || right == kUnknown) {
    return (left == kUnknown ? right : left).strip_modifier();
  }
  if (left.get_category() != right.get_category() ||
      left.get_info().category != right.get_info().category) {
    return std::nullopt;
  }
  return left == right ? left : SqlType(std::max(left.id, right.id), left.is_array);
}

std::optional<SqlType> TypeRules::find_list_type(SqlType earlier, SqlType next) {
  const std::optional<SqlType> type = find_common_type(earlier, next);
  // The string types convert implicitly to each other, so the first one stays.
  return type && earlier.get_category() == TypeCategory::kString && type->id != earlier.id
             ? SqlType(earlier.id)
             : type;
}

ExpressionPointer TypeRules::convert_type(ExpressionPointer value, SqlType target,
                                          CastContext context, std::string_view subject) {
  if (value->type == kUnknown) {
    value = assign_type(value, target.strip_modifier());
  }
  const SqlType source = value->type;
  if (source == target) {
    return value;
  }
  if (source.strip_modifier() != target.strip_modifier()) {
    value = convert_base_type(std::move(value), target.strip_modifier(), context);
  }
  if (!value) {
    throw context == CastContext::kExplicit
        ? SqlError(sqlstate::kCannotCoerce, "cannot cast type {} to {}", to_string(source),
                   to_string(target))
        : SqlError(sqlstate::kDatatypeMismatch, "{} must be of type {}, not {}", subject,
                   to_string(target), to_string(source));
  }
  if (target.precision) {
    if (context == CastContext::kExplicit && target.get_category() == TypeCategory::kString) {
      value = make_function(SqlFunction::kTruncateText, kText,
                            {std::move(value), make_literal(*target.precision, kInt4)});
    }
    return make_cast(std::move(value), target);
  }
  // The node preserves the length for restore_padding.
  return target == kChar && value->type != kChar ? trim_spaces(std::move(value))
                                                 : relabel_type(value, target);
}

ExpressionPointer TypeRules::convert_base_type(ExpressionPointer value, SqlType target,
                                               CastContext context) {
  const SqlType source = value->type.strip_modifier();
  const TypeCategory category = target.get_category();
  const bool is_explicit = context == CastContext::kExplicit;
  if (source.get_category() == category && find_common_type(source, target)) {
    if (category == TypeCategory::kArray) {
      if (target.get_info().category == TypeCategory::kTime) {
        throw_unsupported(
            fmt::format("a cast from {} to {}", to_string(source), to_string(target)));
      }
      return make_function(SqlFunction::kCastArray, target, {std::move(value)});
    }
    return category == TypeCategory::kNumber ? convert_number(std::move(value), target)
           : category == TypeCategory::kTime ? convert_time(std::move(value), target)
                                             : value;
  }
  if (category == TypeCategory::kString && context != CastContext::kImplicit) {
    if (!source.is_storable()) {
      throw_unsupported(fmt::format("a cast from {} to {}", to_string(source), to_string(target)));
    }
    return format_text(std::move(value));
  }
  if (is_explicit && source.get_category() == TypeCategory::kString) {
    return make_function(SqlFunction::kParseText, target, {std::move(value)});
  }
  if (is_explicit && source == kBool && target == kInt4) {
    return make_operator(Opcode::kToInt64, target, {std::move(value)});
  }
  if (is_explicit && source == kInt4 && target == kBool) {
    return make_operator(Opcode::kNotEqual, target, {std::move(value), make_literal(0, kInt4)});
  }
  return nullptr;
}

// A date is a local time.
ExpressionPointer TypeRules::convert_time(ExpressionPointer value, SqlType target) const {
  if (value->type == kDate) {
    value = make_cast(std::move(value), kTimestamp);
  }
  value = convert_time_zone(std::move(value), target == kDate ? kTimestamp : target);
  return target == kDate ? make_cast(std::move(value), kDate) : value;
}

ExpressionPointer TypeRules::convert_time_zone(ExpressionPointer value, SqlType target) const {
  if (context_.assumes_utc || value->type.id == target.id) {
    return relabel_type(value, target);
  }
  return make_function(
      target == kTimestamp ? SqlFunction::kToLocalTime : SqlFunction::kFromLocalTime, target,
      {std::move(value)});
}

ExpressionPointer TypeRules::assign_type(const ExpressionPointer& value, SqlType target) {
  if (value->kind == SqlExpression::Kind::kParameter) {
    SqlType& type = context_.parameter_types[value->index];
    if (type != kUnknown && type != target) {
      throw SqlError(sqlstate::kAmbiguousParameter, "inconsistent types deduced for parameter ${}",
                     value->index + 1);
    }
    type = target;
    return reference_parameter(value->index);
  }
  if (value->value.is_null()) {
    return make_literal({}, target);
  }
  ExpressionPointer literal =
      make_literal(parse_text_value(target, value->value.get_string(), context_.time), target);
  return target.id != kChar ? literal
         : target.is_array  ? make_function(SqlFunction::kCastArray, target, {std::move(literal)})
                            : trim_spaces(std::move(literal));
}

ExpressionPointer TypeRules::reference_parameter(std::uint32_t index) const {
  const SqlType type = context_.parameter_types[index];
  ExpressionPointer value = make_parameter(index, type);
  return type.id != kChar ? value
         : type.is_array  ? make_function(SqlFunction::kCastArray, type, {std::move(value)})
                          : trim_spaces(std::move(value));
}

ExpressionPointer TypeRules::resolve_unknown(const ExpressionPointer& value) {
  return value->type == kUnknown ? assign_type(value, kText) : value;
}

SqlType TypeRules::unify_types(std::span<ExpressionPointer> values, std::string_view construct) {
  SqlType type = values.front()->type;
  for (const ExpressionPointer& value : values) {
    const std::optional<SqlType> common_type = find_list_type(type, value->type);
    if (!common_type) {
      throw SqlError(sqlstate::kDatatypeMismatch, "{} types {} and {} cannot be matched", construct,
                     to_string(type), to_string(value->type));
    }
    type = *common_type;
  }
  type = type == kUnknown ? kText : type;
  for (ExpressionPointer& value : values) {
    value = convert_type(std::move(value), type, CastContext::kImplicit, construct);
  }
  return type;
}

ExpressionPointer restore_padding(const ExpressionPointer& value) {
  if (value->type != kChar || value->kind != SqlExpression::Kind::kOperator) {
    return value;
  }
  const ExpressionList& operands = value->operands;
  if (value->opcode == Opcode::kTrimSpaces) {
    return relabel_type(pad_branch(operands[0]), kChar);
  }
  if (value->opcode == Opcode::kIfElse) {
    return make_operator(Opcode::kIfElse, kChar,
                         {operands[0], pad_branch(operands[1]), pad_branch(operands[2])});
  }
  // COALESCE, LEAST and GREATEST choose their first operand if it equals the result.
  return make_operator(Opcode::kIfElse, kChar,
                       {make_operator(Opcode::kEqual, kBool, {value, operands[0]}),
                        pad_branch(operands[0]), pad_branch(operands[1])});
}

}  // namespace tessdb::gateway
