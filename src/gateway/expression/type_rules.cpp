#include "gateway/expression/type_rules.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <map>

#include "gateway/expression/expression_translator.h"
#include "gateway/expression/scalar_functions.h"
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
      value->type.is_integer() || value->type.strip_modifier() == kNumeric || value->type == kBool;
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

bool has_current_time_word(std::string_view text) {
  const std::string lower_case = absl::AsciiStrToLower(std::string(text));
  return absl::StrContains(lower_case, "now") || absl::StrContains(lower_case, "today");
}

bool has_implicit_cast(const SqlType& source, const SqlType& target) {
  if (source.row_type && target.row_type) {
    return source == target || (source.row_type->name == "record" &&
                                source.row_type->fields.size() == target.row_type->fields.size());
  }
  const TypeCategory category = source.get_info().category;
  return source == kUnknown ||
         (source.is_array == target.is_array && category == target.get_info().category &&
          category != TypeCategory::kRecord &&
          (source.id == target.id || (source.id < target.id && category != TypeCategory::kJson) ||
           category == TypeCategory::kString));
}

// Returns the counts of exact matches, of texts for unknown values, and of preferred types.
std::array<int, 3> rank_overload(const std::vector<SqlType>& types,
                                 const ExpressionList& arguments) {
  std::array<int, 3> rank{};
  for (std::size_t index = 0; index < types.size(); ++index) {
    const SqlType& type = types[index];
    const bool is_exact = arguments[index]->type.strip_modifier() == type;
    rank[0] += is_exact ? 1 : 0;
    rank[1] +=
        arguments[index]->type == kUnknown && type.get_category() == TypeCategory::kString ? 1 : 0;
    rank[2] += !is_exact && (type == kText || type == kFloat8 || type == kTimestampTz) ? 1 : 0;
  }
  return rank;
}

}  // namespace

std::optional<std::size_t> TypeRules::choose_overload(
    std::string_view name, std::span<const std::vector<SqlType>> candidates,
    const ExpressionList& arguments) {
  std::multimap<std::array<int, 3>, std::size_t, std::greater<>> matches;
  for (std::size_t index = 0; index < candidates.size(); ++index) {
    if (std::ranges::equal(arguments, candidates[index], has_implicit_cast, &SqlExpression::type)) {
      matches.emplace(rank_overload(candidates[index], arguments), index);
    }
  }
  if (matches.empty()) {
    return std::nullopt;
  }
  if (matches.count(matches.begin()->first) > 1) {
    throw SqlError(sqlstate::kAmbiguousFunction, "function {} is not unique for its arguments",
                   name);
  }
  return matches.begin()->second;
}

std::optional<SqlType> TypeRules::find_common_type(SqlType left, SqlType right) {
  if (left == kUnknown || right == kUnknown) {
    return (left == kUnknown ? right : left).strip_modifier();
  }
  if (left.get_category() != right.get_category() ||
      left.get_info().category != right.get_info().category) {
    return std::nullopt;
  }
  if (left.id == kRecord) {
    return find_common_row_type(left, right);
  }
  if (left == right && right.enum_type && !left.enum_type) {
    return right;
  }
  return left == right ? left : SqlType(std::max(left.id, right.id), left.is_array);
}

// PostgreSQL keeps the fields of each anonymous row, so they must not be rounded to another row's.
SqlType TypeRules::find_common_row_type(const SqlType& left, const SqlType& right) {
  const auto is_anonymous = [](const SqlType& type) { return type.row_type->name == "record"; };
  if (!left.row_type || !right.row_type) {
    return left.row_type ? left : right;
  }
  if (!is_anonymous(left) || left.row_type->fields.size() != right.row_type->fields.size()) {
    return left;
  }
  if (!is_anonymous(right) || left == right) {
    return right;
  }
  RowType common = *left.row_type;
  for (std::size_t index = 0; index < common.fields.size(); ++index) {
    SqlType& type = common.fields[index].type;
    type = find_common_type(type, right.row_type->fields[index].type).value_or(type);
    type.domain = nullptr;
  }
  return SqlType(std::move(common));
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
  if (target.enum_type) {
    return convert_to_enum(std::move(value), target, context, subject);
  }
  if (value->type == kUnknown) {
    value = assign_type(value, target.strip_modifier());
  }
  const SqlType source = value->type;
  if (source == target) {
    return source.enum_type || source.element_enum_type ? relabel_type(value, target) : value;
  }
  if (source.strip_modifier() != target.strip_modifier()) {
    value = convert_base_type(std::move(value), target.strip_modifier(), context);
  }
  if (!value) {
    SqlError error = context == CastContext::kExplicit
                         ? SqlError(sqlstate::kCannotCoerce, "cannot cast type {} to {}",
                                    to_string(source), to_string(target))
                         : SqlError(sqlstate::kDatatypeMismatch, "{} must be of type {}, not {}",
                                    subject, to_string(target), to_string(source));
    error.may_be_unsupported = context == CastContext::kExplicit;
    throw std::move(error);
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

ExpressionPointer TypeRules::convert_to_declared_type(ExpressionPointer value,
                                                      const SqlType& target, CastContext context,
                                                      std::string_view subject) {
  value = convert_type(std::move(value), target, context, subject);
  return target.domain ? apply_domain(std::move(value), *target.domain->definition) : value;
}

ExpressionPointer TypeRules::convert_unless_null(ExpressionPointer value, const SqlType& target,
                                                 CastContext context, std::string_view subject) {
  ExpressionPointer result = convert_to_declared_type(value, target, context, subject);
  return !target.domain || value->kind == SqlExpression::Kind::kLiteral
             ? result
             : make_operator(Opcode::kIfElse, target,
                             {make_operator(Opcode::kIsNull, kBool, {std::move(value)}),
                              make_literal({}, target), std::move(result)});
}

ExpressionPointer TypeRules::apply_domain(ExpressionPointer value, const ParseTree& domain) {
  NameScope scope;
  return ExpressionTranslator(context_, scope).apply_domain(std::move(value), domain);
}

// The cluster cannot evaluate $check_label, so a column has a CHECK for the values of others.
ExpressionPointer TypeRules::convert_to_enum(ExpressionPointer value, const SqlType& target,
                                             CastContext context, std::string_view subject) {
  if (value->type.enum_type && value->type.enum_type->name == target.enum_type->name) {
    return value;
  }
  const bool is_checked = context != CastContext::kAssignment || value->type == kUnknown;
  value = convert_type(std::move(value), kText, context, subject);
  if (value->kind != SqlExpression::Kind::kLiteral) {
    value =
        is_checked ? make_scalar_call("$check_label", {value, make_literal("", target)}) : value;
  } else if (!value->value.is_null()) {
    target.enum_type->check_label(value->value.get_string());
  }
  return relabel_type(value, target);
}

ExpressionPointer get_sort_value(const ExpressionPointer& value) {
  if (value->type == kInterval) {
    return make_scalar_call("$interval_length", {value});
  }
  if (!value->type.enum_type) {
    return value;
  }
  ExpressionList positions = {make_literal({}, kInt4)};
  for (const std::string& label : value->type.enum_type->labels) {
    positions.push_back(
        make_operator(Opcode::kIfElse, kInt4,
                      {make_operator(Opcode::kEqual, kBool, {value, make_literal(label, kText)}),
                       make_literal(std::ssize(positions), kInt4), positions[0]}));
  }
  return reduce_operands(Opcode::kCoalesce, kInt4, positions);
}

ExpressionPointer TypeRules::convert_base_type(ExpressionPointer value, SqlType target,
                                               CastContext context) {
  const SqlType source = value->type.strip_modifier();
  const TypeCategory category = target.get_category();
  const bool is_explicit = context == CastContext::kExplicit;
  if (category == TypeCategory::kRecord) {
    return convert_record(value, target, context);
  }
  const bool is_json_scalar =
      source == kJsonb && is_explicit && (category == TypeCategory::kNumber || target == kBool);
  if (source.get_category() == TypeCategory::kJson &&
      (category == TypeCategory::kJson || is_json_scalar)) {
    if (target == kBool) {
      const ExpressionPointer is_boolean = make_operator(
          Opcode::kEqual, kBool,
          {make_scalar_call("jsonb_typeof", {value}), make_literal("boolean", kText)});
      value = relabel_type(
          make_scalar_call(
              "$check_domain",
              {value, is_boolean, make_literal(sqlstate::kInvalidParameterValue, kText),
               make_literal("cannot cast this jsonb value to type boolean", kText)}),
          source);
    }
    const SqlType parsed_type = category == TypeCategory::kNumber ? kNumeric : target;
    return convert_type(make_function(SqlFunction::kParseText, parsed_type, {std::move(value)}),
                        target, context, "");
  }
  if (source.get_category() == category && find_common_type(source, target)) {
    if (category == TypeCategory::kArray) {
      if (target.id >= kDate) {
        throw_unsupported(
            fmt::format("a cast from {} to {}", to_string(source), to_string(target)));
      }
      return make_function(SqlFunction::kCastArray, target, {trim_elements(value)});
    }
    return category == TypeCategory::kNumber ? convert_number(std::move(value), target)
           : category == TypeCategory::kTime ? convert_time(std::move(value), target)
                                             : value;
  }
  if (source.is_array && target.is_array &&
      ((target.get_info().category == TypeCategory::kString && context != CastContext::kImplicit &&
        context != CastContext::kVariable) ||
       (source.get_info().category == TypeCategory::kString && is_explicit))) {
    throw_unsupported(fmt::format("a cast from {} to {}", to_string(source), to_string(target)));
  }
  if (target == kTimeOfDay && (source == kTimestamp || source == kTimestampTz) &&
      context != CastContext::kImplicit) {
    return make_scalar_call("$time_of_day", {convert_time_zone(std::move(value), kTimestamp)});
  }
  if (target == kTimeOfDay && source == kInterval && context != CastContext::kImplicit) {
    return make_scalar_call("$shift_time_of_day", {make_literal(0, kTimeOfDay), std::move(value)});
  }
  if (target == kInterval && source == kTimeOfDay) {
    return make_scalar_call("$join_interval",
                            {std::move(value), make_literal(0, kInt8), make_literal(0, kInt8)});
  }
  if (category == TypeCategory::kString && context != CastContext::kImplicit) {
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
  if (context == CastContext::kVariable) {
    return make_function(SqlFunction::kParseText, target,
                         {make_function(SqlFunction::kOutputText, kText, {std::move(value)})});
  }
  return nullptr;
}

ExpressionPointer TypeRules::convert_record(const ExpressionPointer& value, const SqlType& target,
                                            CastContext context) {
  const std::shared_ptr<const RowType>& source = value->type.row_type;
  // A record variable without a structure is null.
  if (value->type == kRecord ||
      (value->kind == SqlExpression::Kind::kLiteral && value->value.is_null())) {
    return make_literal({}, target);
  }
  if (value->type.get_category() == TypeCategory::kString && context >= CastContext::kVariable) {
    return make_function(SqlFunction::kParseText, target, {value});
  }
  if (!source || !target.row_type || source->fields.size() != target.row_type->fields.size()) {
    return nullptr;
  }
  const bool is_constructor = value->is_function(SqlFunction::kMakeRecord);
  ExpressionList fields;
  for (const OutputColumn& field : target.row_type->fields) {
    ExpressionPointer field_value = make_field(value, fields.size());
    // The constructor has made text of a quoted literal.
    if (field_value->kind == SqlExpression::Kind::kLiteral && field_value->type == kText) {
      field_value = relabel_type(field_value, kUnknown);
    }
    fields.push_back(convert_unless_null(field_value, field.type,
                                         std::max(context, CastContext::kAssignment), field.name));
  }
  ExpressionPointer record = make_function(SqlFunction::kMakeRecord, target, std::move(fields));
  return is_constructor ? record
                        : make_operator(Opcode::kIfElse, target,
                                        {make_operator(Opcode::kIsNull, kBool, {value}),
                                         make_literal({}, target), record});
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
  const std::string_view text = value->value.get_string();
  ExpressionPointer literal = make_literal(parse_text_value(target, text, context_.time), target);
  if (target.get_info().category == TypeCategory::kTime) {
    context_.has_current_time_literal |= has_current_time_word(text);
    if (context_.definition != nullptr && value->index != 0) {
      const std::string resolved = format_output(target, literal->value, {});
      std::string& entry =
          context_.definition->time_literals.emplace(value->index, resolved).first->second;
      entry = entry == resolved ? resolved : text;  // One text cannot have two values.
    }
  }
  return target.id != kChar ? literal
         : target.is_array  ? make_function(SqlFunction::kCastArray, target, {std::move(literal)})
                            : trim_spaces(std::move(literal));
}

ExpressionPointer TypeRules::reference_parameter(std::uint32_t index) const {
  const SqlType type = context_.parameter_types[index];
  if (context_.used_parameters != nullptr) {
    context_.used_parameters->insert(index);
  }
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

ExpressionPointer pad_text(const ExpressionPointer& value) {
  return value->type.id == kChar && value->type.precision
             ? make_function(SqlFunction::kPadSpaces, kChar, {value})
             : restore_padding(value);
}

ExpressionPointer trim_elements(const ExpressionPointer& array) {
  return array->type.id != kChar || array->is_function(SqlFunction::kCastArray) ||
                 array->is_function(SqlFunction::kMakeArray)
             ? array
             : make_function(SqlFunction::kCastArray, array->type, {array});
}

ExpressionPointer restore_padding(const ExpressionPointer& value) {
  if (value->type.id == kChar && value->is_function(SqlFunction::kMakeArray)) {
    ExpressionList elements(value->operands.size());
    std::ranges::transform(value->operands, elements.begin(), pad_text);
    return replace_operands(*value, std::move(elements));
  }
  if (value->type != kChar || value->kind != SqlExpression::Kind::kOperator) {
    return value;
  }
  const ExpressionList& operands = value->operands;
  if (value->opcode == Opcode::kTrimSpaces) {
    return relabel_type(pad_text(operands[0]), kChar);
  }
  if (value->opcode == Opcode::kIfElse) {
    return make_operator(Opcode::kIfElse, kChar,
                         {operands[0], pad_text(operands[1]), pad_text(operands[2])});
  }
  // COALESCE, LEAST and GREATEST choose their first operand if it equals the result.
  return make_operator(Opcode::kIfElse, kChar,
                       {make_operator(Opcode::kEqual, kBool, {value, operands[0]}),
                        pad_text(operands[0]), pad_text(operands[1])});
}

}  // namespace tessdb::gateway
