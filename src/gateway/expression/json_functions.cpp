// The scalar functions of json and jsonb, and the members of ExpressionTranslator that use them.

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include "engine/program/decimal.h"
#include "gateway/expression/expression_translator.h"
#include "gateway/expression/scalar_functions.h"
#include "gateway/sql_error.h"
#include "gateway/types/array_value.h"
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
  } else if (value.kind < JsonValue::Kind::kArray && (index == 0 || index == -1)) {
    child = &value;  // PostgreSQL stores a scalar as an array of one element.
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

// Returns null if there is none. An element of an array is named by its index.
JsonValue* find_json_child(JsonValue& parent, const Value& name) {
  if (name.is_null() || parent.kind == JsonValue::Kind::kObject) {
    const auto child = std::ranges::find(parent.children, name.is_null() ? "" : name.get_string(),
                                         &JsonValue::key);
    return name.is_null() || child == parent.children.end() ? nullptr : &*child;
  }
  const std::int64_t size = std::ssize(parent.children);
  std::int64_t index = 0;
  return absl::SimpleAtoi(std::string(name.get_string()), &index) && index >= -size && index < size
             ? &parent.children[index < 0 ? size + index : index]
             : nullptr;
}

JsonValue* find_json_path(JsonValue& root, std::span<const Value> path) {
  JsonValue* value = &root;
  for (const Value& name : path) {
    value = value != nullptr ? find_json_child(*value, name) : nullptr;
  }
  return value;
}

Value format_json_scalar(const JsonValue& value) {
  return value.kind == JsonValue::Kind::kString                            ? Value(value.text)
         : value.kind == JsonValue::Kind::kLiteral && value.text == "null" ? Value()
                                                                           : value.format_text();
}

template <bool kReturnsText>
Value select_json_path(const ScalarCall& call) {
  JsonValue root = JsonValue::parse_text(call.get_text(0));
  const JsonValue* value = find_json_path(root, list_elements(call.arguments[1]));
  return value == nullptr ? Value()
         : kReturnsText   ? format_json_scalar(*value)
                          : Value(value->format_text());
}

bool is_json_container(const JsonValue& value) { return value.kind >= JsonValue::Kind::kArray; }

Value set_json_path(const ScalarCall& call) {
  JsonValue root = JsonValue::parse_text(call.get_text(0));
  const std::vector<Value> path = list_elements(call.arguments[1]);
  if (!is_json_container(root)) {
    throw SqlError(sqlstate::kInvalidParameterValue, "cannot set path in scalar");
  }
  if (std::ranges::any_of(path, &Value::is_null)) {
    throw_unsupported("a path of jsonb_set with NULL");
  }
  JsonValue* parent = path.empty() ? nullptr : &root;
  for (std::size_t index = 0; parent != nullptr && is_json_container(*parent); ++index) {
    const std::string name(path[index].get_string());
    std::int32_t position = 0;
    if (parent->kind == JsonValue::Kind::kArray && !absl::SimpleAtoi(name, &position)) {
      throw SqlError(sqlstate::kInvalidTextRepresentation,
                     "path element at position {} is not an integer: \"{}\"", index + 1, name);
    }
    JsonValue* child = find_json_child(*parent, path[index]);
    if (index + 1 < path.size()) {
      parent = child;
      continue;
    }
    JsonValue value = JsonValue::parse_text(call.get_text(2));
    value.key = name;
    if (child != nullptr) {
      *child = std::move(value);
    } else if (call.arguments.size() < 4 || call.arguments[3].get_bool()) {
      parent->children.insert(position < 0 ? parent->children.begin() : parent->children.end(),
                              std::move(value));
    }
    break;
  }
  return JsonValue::parse_text(root.format_text()).format_text();  // It checks the depth.
}

Value remove_json_key(const ScalarCall& call) {
  JsonValue root = JsonValue::parse_text(call.get_text(0));
  if (!is_json_container(root)) {
    throw SqlError(sqlstate::kInvalidParameterValue, "cannot delete from scalar");
  }
  std::erase_if(root.children, [&](const JsonValue& child) {
    return root.kind == JsonValue::Kind::kObject
               ? child.key == call.get_text(1)
               : child.kind == JsonValue::Kind::kString && child.text == call.get_text(1);
  });
  return root.format_text();
}

std::string_view get_json_type_name(const JsonValue& value) {
  constexpr std::array kNames = {"number", "string", "array", "object"};
  if (value.kind == JsonValue::Kind::kLiteral && absl::ascii_isalpha(value.text[0])) {
    return value.text == "null" ? "null" : "boolean";
  }
  return kNames[static_cast<std::size_t>(value.kind)];
}

// `step_count` bounds the time, which can be the product of both sizes.
bool contains_json_value(const JsonValue& whole, const JsonValue& part, std::size_t& step_count) {
  if (constexpr std::size_t kMaxStepCount = 1 << 20;
      (step_count += 1 + (whole.kind == JsonValue::Kind::kObject ? whole.children.size() : 0)) >
      kMaxStepCount) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "the comparison of JSON values takes more than {} steps", kMaxStepCount);
  }
  if (get_json_type_name(whole) != get_json_type_name(part)) {
    return false;
  }
  if (!is_json_container(whole)) {
    return get_json_type_name(whole) == "number" ? compare_decimals(whole.text, part.text) == 0
                                                 : whole.text == part.text;
  }
  return std::ranges::all_of(part.children, [&](const JsonValue& expected) {
    return std::ranges::any_of(whole.children, [&](const JsonValue& child) {
      return (++step_count, child.key == expected.key) &&
             contains_json_value(child, expected, step_count);
    });
  });
}

// The members of a jsonb object are sorted.
bool is_equal_json_value(const JsonValue& left, const JsonValue& right) {
  return left.key == right.key && get_json_type_name(left) == get_json_type_name(right) &&
         (get_json_type_name(left) == "number" ? compare_decimals(left.text, right.text) == 0
                                               : left.text == right.text) &&
         std::ranges::equal(left.children, right.children, is_equal_json_value);
}

Value test_json_equality(const ScalarCall& call) {
  return is_equal_json_value(JsonValue::parse_text(call.get_text(0)),
                             JsonValue::parse_text(call.get_text(1)));
}

template <std::size_t kWholeIndex>
Value test_json_containment(const ScalarCall& call) {
  const JsonValue whole = JsonValue::parse_text(call.get_text(kWholeIndex));
  JsonValue part = JsonValue::parse_text(call.get_text(1 - kWholeIndex));
  // Only at the top does an array contain a scalar.
  if (whole.kind == JsonValue::Kind::kArray && !is_json_container(part)) {
    part = {.kind = JsonValue::Kind::kArray, .children = {part}};
  }
  std::size_t step_count = 0;
  return contains_json_value(whole, part, step_count);
}

// Returns an array of the elements, or with kColumn 1 of the keys, or with 2 of the values.
template <int kColumn, bool kReturnsText>
Value list_json_children(const ScalarCall& call) {
  const JsonValue value = JsonValue::parse_text(call.get_text(0));
  if (value.kind != (kColumn == 0 ? JsonValue::Kind::kArray : JsonValue::Kind::kObject)) {
    throw SqlError(sqlstate::kInvalidParameterValue, "the JSON value is of type {}; expected {}",
                   get_json_type_name(value), kColumn == 0 ? "array" : "object");
  }
  std::vector<Value> elements;
  elements.reserve(value.children.size());
  for (const JsonValue& child : value.children) {
    elements.push_back(kColumn == 1   ? Value(child.key)
                       : kReturnsText ? format_json_scalar(child)
                                      : Value(child.format_text()));
  }
  return make_array(elements);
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
  const SqlType texts(kText, true);
  return {
      {"->", kJsonb, {kJsonb, kText}, select_json_child<false>},
      {"->", kJsonb, {kJsonb, kInt4}, select_json_child<false>},
      {"->>", kText, {kJsonb, kText}, select_json_child<true>},
      {"->>", kText, {kJsonb, kInt4}, select_json_child<true>},
      {"?", kBool, {kJsonb, kText}, test_json_key},
      {"||", kJsonb, {kJsonb, kJsonb}, concatenate_json},
      {"#>", kJsonb, {kJsonb, texts}, select_json_path<false>},
      {"#>>", kText, {kJsonb, texts}, select_json_path<true>},
      {"@>", kBool, {kJsonb, kJsonb}, test_json_containment<0>},
      {"<@", kBool, {kJsonb, kJsonb}, test_json_containment<1>},
      {"$equal_json", kBool, {kJsonb, kJsonb}, test_json_equality},
      {"-", kJsonb, {kJsonb, kText}, remove_json_key},
      {"jsonb_set", kJsonb, {kJsonb, texts, kJsonb}, set_json_path},
      {"jsonb_set", kJsonb, {kJsonb, texts, kJsonb, kBool}, set_json_path},
      {"jsonb_typeof",
       kText,
       {kJsonb},
       [](const ScalarCall& call) {
         return Value(get_json_type_name(JsonValue::parse_text(call.get_text(0))));
       }},
      {"$json_elements", {kJsonb, true}, {}, list_json_children<0, false>},
      {"$json_element_texts", texts, {}, list_json_children<0, true>},
      {"$json_keys", texts, {}, list_json_children<1, true>},
      {"$json_members", {kJsonb, true}, {}, list_json_children<2, false>},
      {"$json_member_texts", texts, {}, list_json_children<2, true>},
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
  if (name == "jsonb_array_length" && arguments.size() == 1) {
    const ExpressionPointer array = convert_type(arguments[0], type, CastContext::kImplicit, name);
    return make_scalar_call("$count_elements", {make_scalar_call("$json_elements", {array})});
  }
  if (name == "json_build_array" || name == "jsonb_build_array") {
    ExpressionList parts = {make_literal("", kText), make_literal("[", kText)};
    for (const ExpressionPointer& argument : arguments) {
      parts.push_back(make_literal(parts.size() > 2 ? ", " : "", kText));
      parts.push_back(convert_value(argument));
    }
    parts.push_back(make_literal("]", kText));
    return relabel_type(make_scalar_call("$join_texts", std::move(parts)), type);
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
