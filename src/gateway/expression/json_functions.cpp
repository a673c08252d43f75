// The scalar functions of json and jsonb, and the members of ExpressionTranslator that use them.

#include "gateway/expression/expression_translator.h"
#include "gateway/expression/scalar_functions.h"
#include "gateway/sql_error.h"
#include "gateway/types/json_value.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

// The second argument is a key or an index.
template <bool kReturnsText>
Value select_json_child(const ScalarCall& call) {
  const JsonValue value = JsonValue::parse_text(call.get_text(0));
  const JsonValue* child = nullptr;
  if (!call.get_type(1).is_integer()) {
    child = value.find_member(call.get_text(1));
  } else if (const std::int64_t index = call.get_integer(1), size = std::ssize(value.children);
             value.kind == JsonValue::Kind::kArray && index >= -size && index < size) {
    child = &value.children[index < 0 ? size + index : index];
  }
  if (child == nullptr ||
      (kReturnsText && child->kind == JsonValue::Kind::kLiteral && child->text == "null")) {
    return {};
  }
  return kReturnsText && child->kind == JsonValue::Kind::kString ? child->text
                                                                 : child->format_text();
}

Value test_json_key(const ScalarCall& call) {
  const JsonValue value = JsonValue::parse_text(call.get_text(0));
  const auto is_match = [&](const JsonValue& element) {
    return element.kind == JsonValue::Kind::kString && element.text == call.get_text(1);
  };
  return value.find_member(call.get_text(1)) != nullptr || is_match(value) ||
         (value.kind == JsonValue::Kind::kArray && std::ranges::any_of(value.children, is_match));
}

// Two objects are merged. Anything else counts as an array.
Value concatenate_json(const ScalarCall& call) {
  std::array operands = {JsonValue::parse_text(call.get_text(0)),
                         JsonValue::parse_text(call.get_text(1))};
  JsonValue result{operands[0].kind == JsonValue::Kind::kObject &&
                           operands[1].kind == operands[0].kind
                       ? JsonValue::Kind::kObject
                       : JsonValue::Kind::kArray};
  for (JsonValue& operand : operands) {
    operand.kind == result.kind
        ? void(std::ranges::move(operand.children, std::back_inserter(result.children)))
        : result.children.push_back(std::move(operand));
  }
  return result.format_text();
}

bool contains_json(const SqlType& type) {
  return type.id == kJson ||
         (type.row_type &&
          std::ranges::any_of(type.row_type->fields, contains_json, &OutputColumn::type));
}

}  // namespace

std::vector<ScalarFunction> list_json_functions() {
  const auto convert_value = [](const ScalarCall& call) {
    return Value(convert_to_json(call.get_type(0), call.arguments[0], call.arguments[1].get_bool(),
                                 call.time));
  };
  return {
      {"->", kJsonb, {kJsonb, kText}, select_json_child<false>},
      {"->", kJsonb, {kJsonb, kInt4}, select_json_child<false>},
      {"->>", kText, {kJsonb, kText}, select_json_child<true>},
      {"->>", kText, {kJsonb, kInt4}, select_json_child<true>},
      {"?", kBool, {kJsonb, kText}, test_json_key},
      {"||", kJsonb, {kJsonb, kJsonb}, concatenate_json},
      {"$to_json", kText, {}, convert_value, false, true},
      {"$parse_to_jsonb", kText, {}, convert_value, true, true},
  };
}

ExpressionPointer ExpressionTranslator::apply_json_function(const std::string& name,
                                                            const ExpressionList& arguments) {
  const bool is_jsonb = name.find("jsonb") != std::string::npos;
  const auto convert_value = [&](ExpressionPointer value) {
    value = resolve_unknown(value);
    return make_scalar_call(is_jsonb && contains_json(value->type) ? "$parse_to_jsonb" : "$to_json",
                            {restore_padding(value), make_literal(is_jsonb, kBool)});
  };
  const SqlType type = is_jsonb ? kJsonb : kJson;
  if ((name == "to_json" || name == "to_jsonb" || name == "row_to_json") && arguments.size() == 1) {
    const ExpressionPointer value = resolve_unknown(arguments[0]);
    return make_operator(Opcode::kIfElse, type,
                         {make_operator(Opcode::kIsNull, kBool, {value}), make_literal({}, type),
                          convert_value(value)});
  }
  if ((name != "json_build_object" && name != "jsonb_build_object") || arguments.size() % 2 != 0) {
    return nullptr;
  }
  // With literal keys, it cannot fail.
  NamedValues members;
  for (std::size_t index = 0; index < arguments.size(); index += 2) {
    const SqlExpression& key = *arguments[index];
    if (key.kind != SqlExpression::Kind::kLiteral || key.value.get_type() != ValueType::kText) {
      throw_unsupported(name + " with a key that is not a string constant");
    }
    std::erase_if(members, [&](const NamedValue& member) {
      return is_jsonb && member.name == key.value.get_string();
    });
    members.push_back({std::string(key.value.get_string()), convert_value(arguments[index + 1])});
  }
  if (is_jsonb) {
    std::ranges::sort(members, is_json_key_before, &NamedValue::name);
  }
  ExpressionList parts = {make_literal("", kText), make_literal("{", kText)};
  for (const auto& [key, value] : members) {
    parts.push_back(make_literal(fmt::format("{}{}{}", parts.size() > 2 ? ", " : "",
                                             quote_json_string(key), is_jsonb ? ": " : " : "),
                                 kText));
    parts.push_back(value);
  }
  parts.push_back(make_literal("}", kText));
  return relabel_type(make_scalar_call("$join_texts", std::move(parts)), type);
}

}  // namespace tessdb::gateway
