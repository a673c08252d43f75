// The members of ExpressionTranslator that translate the functions of text, numbers, times and
// arrays. Where they can, they use operators, which the cluster evaluates too.

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include "gateway/catalog/routine.h"
#include "gateway/expression/expression_translator.h"
#include "gateway/expression/scalar_functions.h"
#include "gateway/sql_error.h"
#include "gateway/types/datetime.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

constexpr std::pair<std::string_view, std::string_view> kFunctionAliases[] = {
    {"ceiling", "ceil"},
    {"pow", "power"},
    {"position", "strpos"},
    {"uuid_generate_v4", "gen_random_uuid"}};

struct OperatorSignature {
  std::string_view name;
  std::vector<SqlType> parameter_types;
};

// Of the functions that are not, or not for these types, among the scalar ones.
std::vector<OperatorSignature> list_operator_signatures() {
  std::vector<OperatorSignature> signatures = {{"left", {kText, kInt4}},
                                               {"right", {kText, kInt4}},
                                               {"starts_with", {kText, kText}},
                                               {"div", {kNumeric, kNumeric}},
                                               {"sign", {kFloat8}},
                                               {"abs", {kFloat4}},
                                               {"abs", {kFloat8}},
                                               {"length", {kBytea}},
                                               {"to_timestamp", {kFloat8}},
                                               {"substring", {kText, kText}},
                                               {"substring", {kText, kInt4}},
                                               {"substring", {kText, kInt4, kInt4}},
                                               {"date_trunc", {kText, kTimestampTz, kText}},
                                               {"to_char", {kInt4, kText}},
                                               {"to_char", {kInt8, kText}},
                                               {"now", {}},
                                               {"version", {}}};
  for (const std::string_view name : {"round", "trunc", "ceil", "floor", "sign"}) {
    signatures.push_back({name, {kNumeric}});
  }
  for (const std::string_view name : {"lower", "upper", "length", "char_length"}) {
    signatures.push_back({name, {kText}});
  }
  for (const SqlTypeId type : {kInt2, kInt4, kInt8, kNumeric}) {
    signatures.push_back({"abs", {type}});
    signatures.push_back({"mod", {type, type}});
  }
  for (const SqlTypeId type : {kDate, kTimestamp, kTimestampTz, kTimeOfDay, kInterval}) {
    signatures.push_back({"date_part", {kText, type}});
  }
  return signatures;
}

bool is_quoted_literal(const ExpressionPointer& value) {
  return value->type == kUnknown && value->kind == SqlExpression::Kind::kLiteral &&
         !value->value.is_null();
}

// Returns the value of an integer literal that is not negative.
std::optional<std::int64_t> find_literal_count(const ExpressionPointer& value) {
  return value->kind == SqlExpression::Kind::kLiteral && value->type == kInt4 &&
                 !value->value.is_null() && value->value.get_int64() >= 0
             ? std::optional(value->value.get_int64())
             : std::nullopt;
}

ExpressionPointer round_to_scale(ExpressionPointer value, std::int64_t scale) {
  SqlType type = kNumeric;
  type.precision = kMaxDecimalDigitCount;
  type.scale = scale;
  return relabel_type(make_cast(std::move(value), type), kNumeric);
}

// Returns null unless operators can round the numeric of `arguments`.
ExpressionPointer round_with_operators(std::string_view name, const ExpressionList& arguments) {
  constexpr std::int64_t kMaxScale = 100;
  const std::optional<std::int64_t> scale =
      arguments.size() == 1 ? 0 : find_literal_count(arguments.back());
  if (arguments.size() > (name == "round" || name == "trunc" ? 2 : 1) || !scale ||
      *scale > kMaxScale || arguments[0]->type.id != kNumeric) {
    return nullptr;
  }
  const ExpressionPointer& value = arguments[0];
  if (name == "round") {
    return round_to_scale(value, *scale);
  }
  // The operators repeat their operand.
  if (constexpr std::size_t kMaxNodeCount = 64; value->node_count > kMaxNodeCount) {
    return make_scalar_call("$round_" + std::string(name), {value, make_literal(*scale, kInt4)});
  }
  const ExpressionPointer unit =
      make_literal(get_or_throw(parse_decimal(fmt::format("1e-{}", *scale))), kNumeric);
  const ExpressionPointer fraction = make_operator(Opcode::kModulo, kNumeric, {value, unit});
  if (name == "trunc") {
    return round_to_scale(make_operator(Opcode::kSubtract, kNumeric, {value, fraction}), *scale);
  }
  // The nearest integer is on the wrong side in half of all cases.
  const bool is_ceiling = name == "ceil";
  const ExpressionPointer nearest = round_to_scale(value, 0);
  const ExpressionPointer is_wrong =
      make_operator(is_ceiling ? Opcode::kLess : Opcode::kGreater, kBool, {nearest, value});
  return make_operator(is_ceiling ? Opcode::kAdd : Opcode::kSubtract, kNumeric,
                       {nearest, make_operator(Opcode::kToInt64, kInt4, {is_wrong})});
}

// Returns an empty separator and the parts of the result of `format`, if its first argument is a
// literal with one %s for each other one.
std::optional<ExpressionList> substitute_arguments(const ExpressionList& arguments) {
  if (arguments[0]->kind != SqlExpression::Kind::kLiteral || arguments[0]->value.is_null()) {
    return std::nullopt;
  }
  const std::vector<std::string> texts =
      absl::StrSplit(std::string(arguments[0]->value.get_string()), "%s");
  ExpressionList parts;
  for (std::size_t index = 0; index < texts.size(); ++index) {
    if (texts.size() != arguments.size() || texts[index].find('%') != std::string::npos) {
      return std::nullopt;
    }
    parts.push_back(index == 0 ? make_literal("", kText) : arguments[index]);
    parts.push_back(make_literal(texts[index], kText));
  }
  return parts;
}

}  // namespace

std::vector<std::vector<SqlType>> list_builtin_signatures(std::string_view name) {
  for (const auto& [alias, target] : kFunctionAliases) {
    name = alias == name ? target : name;
  }
  std::vector<std::vector<SqlType>> signatures;
  for (const ScalarFunction& function : get_scalar_functions()) {
    if (function.name == name && !name.starts_with('$')) {
      signatures.push_back(function.parameter_types);
    }
  }
  static const std::vector<OperatorSignature> kOperatorSignatures = list_operator_signatures();
  for (const auto& [candidate, types] : kOperatorSignatures) {
    if (candidate == name && std::ranges::count(signatures, types) == 0) {
      signatures.push_back(types);
    }
  }
  return signatures;
}

ExpressionPointer ExpressionTranslator::apply_builtin(const std::string& name,
                                                      const ExpressionList& arguments) {
  for (const auto& [alias, target] : kFunctionAliases) {
    if (alias == name) {
      return apply_builtin(std::string(target), arguments);
    }
  }
  if (name == "pg_notify" && context_.variables == nullptr) {
    throw_unsupported_notification();
  }
  if (name == "substring") {
    return apply_substring(arguments);
  }
  if (name == "octet_length" && arguments.size() == 1 &&
      arguments[0]->type.strip_modifier() == kChar) {
    return apply_scalar_function(name, {relabel_type(pad_text(arguments[0]), kText)});
  }
  if (name == "mod" && arguments.size() == 2) {
    return apply_binary_operator("%", arguments[0], arguments[1]);
  }
  if (name == "sqrt" && arguments.size() == 1 && arguments[0]->type.id == kNumeric) {
    throw_unsupported("sqrt of numeric");
  }
  if (name == "div" && arguments.size() == 2) {
    const ExpressionPointer dividend =
        convert_type(arguments[0], kNumeric, CastContext::kImplicit, name);
    const ExpressionPointer multiple =
        apply_binary_operator("-", dividend, apply_binary_operator("%", dividend, arguments[1]));
    return round_to_scale(apply_binary_operator("/", multiple, arguments[1]), 0);
  }
  if (name == "sign" && arguments.size() == 1 &&
      arguments[0]->type.get_category() == TypeCategory::kNumber) {
    const auto test_sign = [&](std::string_view comparison) {
      return make_operator(
          Opcode::kToInt64, kInt4,
          {apply_binary_operator(comparison, arguments[0], make_literal(0, kInt4))});
    };
    ExpressionPointer sign =
        make_operator(Opcode::kSubtract, kInt4, {test_sign(">"), test_sign("<")});
    if (arguments[0]->type.is_float()) {  // NaN is greater than 0.
      sign = make_operator(Opcode::kIfElse, kInt4,
                           {apply_binary_operator("=", arguments[0], make_literal("NaN", kUnknown)),
                            make_literal(0, kInt4), sign});
    }
    return make_cast(sign, arguments[0]->type.id == kNumeric ? kNumeric : kFloat8);
  }
  if (name == "date_trunc" && arguments.size() == 3) {
    const ExpressionPointer time =
        convert_type(arguments[1], kTimestampTz, CastContext::kImplicit, name);
    const ExpressionPointer local_time = apply_scalar_function(
        name, {arguments[0], apply_time_function("timezone", {arguments[2], time})});
    const SqlExpression& unit = *arguments[0];
    // Within a day, the offset of the zone would have to stay.
    if (unit.kind != SqlExpression::Kind::kLiteral || unit.value.is_null() || !local_time ||
        !absl::StrContains(" day week month quarter year ",
                           fmt::format(" {} ", unit.value.get_string()))) {
      throw_unsupported("date_trunc with a time zone and a unit other than a day or longer");
    }
    return apply_time_function("timezone", {arguments[2], local_time});
  }
  if (name == "to_char" && arguments.size() == 2 && arguments[0]->type.is_integer()) {
    return apply_scalar_function(name, {make_cast(arguments[0], kNumeric), arguments[1]});
  }
  ExpressionPointer result;
  if ((name == "round" || name == "trunc" || name == "ceil" || name == "floor") &&
      !arguments.empty()) {
    result = round_with_operators(name, arguments);
  } else if (name == "left" || name == "right" || name == "starts_with" || name == "substr") {
    result = apply_text_operator(name, arguments);
  } else if (name == "concat" || name == "concat_ws" || name == "format" || name == "$raise") {
    result = apply_formatting(name, arguments);
  } else if (name.find("json") != std::string::npos) {
    result = apply_json_function(name, arguments);
  } else if (name.starts_with("array_") || name == "cardinality") {
    result = apply_array_function(name, arguments);
  }
  return result ? result : apply_scalar_function(name, arguments);
}

ExpressionPointer ExpressionTranslator::apply_scalar_function(const std::string& name,
                                                              ExpressionList arguments) {
  std::vector<const ScalarFunction*> functions;
  std::vector<std::vector<SqlType>> candidates;
  for (const ScalarFunction& function : get_scalar_functions()) {
    if (function.name == name && !name.starts_with('$')) {
      functions.push_back(&function);
      candidates.push_back(function.parameter_types);
    }
  }
  const std::optional<std::size_t> best = choose_overload(name, candidates, arguments);
  if (!best) {
    return nullptr;
  }
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    arguments[index] =
        convert_type(arguments[index], candidates[*best][index], CastContext::kImplicit, name);
  }
  return make_scalar_call(*functions[*best], std::move(arguments));
}

// Unlike substr, it takes a text as a pattern.
ExpressionPointer ExpressionTranslator::apply_substring(const ExpressionList& arguments) {
  const auto is_text = [](const ExpressionPointer& value) {
    return value->type.get_category() == TypeCategory::kString || is_quoted_literal(value);
  };
  if (arguments.size() < 2 || !is_text(arguments[1]) || arguments.back()->type.is_integer()) {
    return apply_builtin("substr", arguments);
  }
  const ExpressionPointer groups =
      arguments.size() == 2 ? apply_scalar_function("regexp_match", arguments) : nullptr;
  if (!groups) {
    throw_unsupported("substring with a pattern of SIMILAR TO");
  }
  return make_function(SqlFunction::kGetElement, kText, {groups, make_literal(1, kInt4)});
}

ExpressionPointer ExpressionTranslator::apply_text_operator(const std::string& name,
                                                            const ExpressionList& arguments) {
  std::vector<SqlType> types = {kText, name == "starts_with" ? kText : kInt4};
  types.resize(name == "substr" && arguments.size() == 3 ? 3 : 2, kInt4);
  if (!choose_overload(name, {&types, 1}, arguments)) {
    return nullptr;
  }
  ExpressionList values;
  for (const SqlType& type : types) {
    values.push_back(convert_type(arguments[values.size()], type, CastContext::kImplicit, name));
  }
  if (name == "starts_with") {
    const ExpressionPointer length = make_operator(Opcode::kLength, kInt4, {values[1]});
    return make_operator(Opcode::kEqual, kBool,
                         {values[1], make_operator(Opcode::kLeft, kText, {values[0], length})});
  }
  if (name != "substr") {
    return make_operator(name == "left" ? Opcode::kLeft : Opcode::kRight, kText, std::move(values));
  }
  // Unlike left, substr fails for a negative length.
  const std::int64_t start = find_literal_count(values[1]).value_or(0);
  if (start == 0 || (values.size() == 3 && !find_literal_count(values[2]) &&
                     !values[2]->is_operator(Opcode::kLength))) {
    return nullptr;
  }
  const ExpressionPointer rest =
      start == 1
          ? values[0]
          : make_operator(Opcode::kRight, kText, {values[0], make_literal(1 - start, kInt4)});
  return values.size() == 2 ? rest : make_operator(Opcode::kLeft, kText, {rest, values[2]});
}

// $raise concatenates the parts of the message of RAISE.
ExpressionPointer ExpressionTranslator::apply_formatting(const std::string& name,
                                                         ExpressionList arguments) {
  if (arguments.size() < (name == "concat_ws" ? 2 : 1)) {
    return nullptr;
  }
  // The separator and the format are parameters of type text, which has no padding.
  if ((name == "concat_ws" || name == "format") && arguments[0]->type.strip_modifier() == kChar) {
    arguments[0] = convert_type(arguments[0], kText, CastContext::kImplicit, name);
  }
  for (ExpressionPointer& argument : arguments) {
    argument = resolve_unknown(argument);
    if (argument->type.get_category() != TypeCategory::kString || argument->type.id == kChar) {
      argument = make_function(SqlFunction::kOutputText, kText, {restore_padding(argument)});
    }
    if (name == "$raise") {
      argument = make_operator(Opcode::kCoalesce, kText, {argument, make_literal("<NULL>", kText)});
    }
  }
  // In this form, it cannot fail.
  if (const std::optional<ExpressionList> parts =
          name == "format" ? substitute_arguments(arguments) : std::nullopt) {
    return make_scalar_call("$join_texts", *parts);
  }
  if (name == "concat" || name == "$raise") {
    arguments.insert(arguments.begin(), make_literal("", kText));
  }
  return make_scalar_call(name == "format" ? "$format" : "$join_texts", std::move(arguments));
}

ExpressionPointer ExpressionTranslator::apply_array_function(const std::string& name,
                                                             const ExpressionList& arguments) {
  if (arguments.size() != (name == "cardinality" ? 1 : 2) || !arguments[0]->type.is_array) {
    return nullptr;
  }
  const ExpressionPointer& array = arguments[0];
  if (name == "array_append" && !arguments[1]->type.is_array) {
    return apply_binary_operator("||", array,
                                 arguments[1]->type == kUnknown
                                     ? convert_type(arguments[1], array->type.get_element_type(),
                                                    CastContext::kImplicit, name)
                                     : arguments[1]);
  }
  if (name == "array_remove" || name == "array_position") {
    const std::optional<SqlType> common_type = find_list_type(array->type.id, arguments[1]->type);
    if (!common_type) {
      return nullptr;
    }
    const SqlType type =
        common_type->id == array->type.id ? array->type : SqlType(common_type->id, true);
    const ExpressionPointer result = make_scalar_call(
        "$" + name,
        {trim_elements(convert_type(array, type, CastContext::kImplicit, name)),
         convert_type(arguments[1], type.get_element_type(), CastContext::kImplicit, name)});
    return name == "array_remove" ? relabel_type(result, type) : result;
  }
  if (name == "array_to_string") {
    return make_scalar_call(
        "$join_array", {array, convert_type(arguments[1], kText, CastContext::kImplicit, name)});
  }
  ExpressionPointer count = make_scalar_call("$count_elements", {array});
  if (name == "cardinality") {
    return count;
  }
  if ((name != "array_length" && name != "array_upper" && name != "array_lower") ||
      find_literal_count(arguments[1]) != 1) {
    return nullptr;
  }
  return make_operator(Opcode::kIfElse, kInt4,
                       {make_operator(Opcode::kGreater, kBool, {count, make_literal(0, kInt4)}),
                        name == "array_lower" ? arguments[1] : count, make_literal({}, kInt4)});
}

ExpressionPointer ExpressionTranslator::make_interval(const NamedValues& arguments) {
  constexpr std::pair<std::string_view, Interval> kUnits[] = {
      {"years", {0, 0, 12}},
      {"months", {0, 0, 1}},
      {"weeks", {0, 7}},
      {"days", {0, 1}},
      {"hours", {text::kMicrosecondsPerHour}},
      {"mins", {text::kMicrosecondsPerMinute}},
      {"secs", {kMicrosecondsPerSecond}}};
  ExpressionPointer sum;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    const auto& [name, value] = arguments[index];
    const auto* unit =
        name.empty()
            ? std::begin(kUnits) + std::min(index, std::size(kUnits))
            : std::ranges::find(kUnits, name, &std::pair<std::string_view, Interval>::first);
    const std::vector<SqlType> type = {unit != std::end(kUnits) && unit->first == "secs" ? kFloat8
                                                                                         : kInt4};
    if (unit == std::end(kUnits) || !choose_overload("make_interval", {&type, 1}, {value})) {
      return nullptr;
    }
    const ExpressionPointer term =
        apply_binary_operator("*", make_literal(unit->second.encode_value(), kInterval),
                              convert_type(value, type[0], CastContext::kImplicit, unit->first));
    sum = sum ? apply_binary_operator("+", sum, term) : term;
  }
  return sum ? sum : make_literal(Interval().encode_value(), kInterval);
}

}  // namespace tessdb::gateway
