#include "gateway/types/json_value.h"

#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "gateway/types/array_value.h"
#include "gateway/types/datetime.h"
#include "gateway/types/value_format.h"
#include "tessdb/limits.h"

namespace tessdb::gateway {
namespace {

constexpr std::size_t kMaxJsonDepth = 100;

void check_json_size(std::size_t size) {
  if (size > kMaxRowSize) {
    throw SqlError(sqlstate::kProgramLimitExceeded,
                   "the JSON value has {} bytes or more; expected at most {}", size, kMaxRowSize);
  }
}

// Unlike the library's own tree, it keeps all digits of numbers.
class JsonTreeBuilder final : public nlohmann::json_sax<nlohmann::json> {
 public:
  bool null() override { return add_value({.text = "null"}); }
  bool boolean(bool value) override { return add_value({.text = value ? "true" : "false"}); }
  bool number_integer(number_integer_t value) override {
    return add_value({.text = std::to_string(value)});
  }
  bool number_unsigned(number_unsigned_t value) override {
    return add_value({.text = std::to_string(value)});
  }
  bool number_float(number_float_t /*value*/, const string_t& text) override {
    std::string digits(parse_text_value(SqlTypeId::kNumeric, text, {}).get_string());
    check_json_size(digit_count_ += digits.size());  // An exponent expands to thousands of digits.
    return add_value({.text = std::move(digits)});
  }
  bool string(string_t& text) override {
    return add_value({JsonValue::Kind::kString, check_text(text)});
  }
  bool binary(binary_t& /*bytes*/) override { return false; }
  bool key(string_t& text) override {
    key_ = check_text(text);
    return true;
  }
  bool start_object(std::size_t /*size*/) override {
    return open_container(JsonValue::Kind::kObject);
  }
  bool start_array(std::size_t /*size*/) override {
    return open_container(JsonValue::Kind::kArray);
  }
  bool end_object() override { return close_container(); }
  bool end_array() override { return close_container(); }
  bool parse_error(std::size_t /*position*/, const std::string& /*token*/,
                   const nlohmann::json::exception& /*error*/) override {
    return false;
  }

  JsonValue take_result() { return std::move(open_[0].children.at(0)); }

 private:
  static std::string check_text(std::string text) {
    check_text_encoding(text);
    return text;
  }

  bool add_value(JsonValue value) {
    value.key = std::exchange(key_, {});
    open_.back().children.push_back(std::move(value));
    return true;
  }

  bool open_container(JsonValue::Kind kind) {
    if (open_.size() > kMaxJsonDepth) {
      throw SqlError(sqlstate::kStatementTooComplex, "the JSON value has more than {} levels",
                     kMaxJsonDepth);
    }
    open_.push_back({.kind = kind, .key = std::exchange(key_, {})});
    return true;
  }

  bool close_container() {
    JsonValue container = std::move(open_.back());
    open_.pop_back();
    key_ = container.key;
    return add_value(std::move(container));
  }

  std::vector<JsonValue> open_{1};
  std::string key_;
  std::size_t digit_count_ = 0;
};

using JsonMembers = std::vector<std::pair<std::string, std::string>>;

// jsonb keeps the last value of each key.
std::string format_json_object(const JsonMembers& members, bool is_jsonb) {
  std::map<std::string_view, std::string_view, decltype(&is_json_key_before)> sorted(
      is_json_key_before);
  std::vector<std::string> parts;
  for (const auto& [key, text] : members) {
    is_jsonb ? void(sorted[key] = text)
             : parts.push_back(fmt::format("{}:{}", quote_json_string(key), text));
  }
  for (const auto& [key, text] : sorted) {
    parts.push_back(fmt::format("{}: {}", quote_json_string(key), text));
  }
  return fmt::format("{{{}}}", fmt::join(parts, is_jsonb ? ", " : ","));
}

// JSON has the T of ISO 8601, and the minutes of an offset.
std::string format_json_timestamp(const SqlType& type, ValueView value,
                                  const FormatContext& context) {
  std::string text = format_output(type, value, context);
  if (const std::size_t space = text.find(' '); space != std::string::npos) {
    text[space] = 'T';
    const std::size_t end = std::min(text.find(' '), text.size());
    text.insert(end, type.id == SqlTypeId::kTimestampTz && text[end - 3] != ':' ? ":00" : "");
  }
  return text;
}

}  // namespace

JsonValue JsonValue::parse_text(std::string_view text) {
  check_json_size(text.size());
  JsonTreeBuilder builder;
  if (text.starts_with("\xEF\xBB\xBF") || !nlohmann::json::sax_parse(text, &builder)) {
    throw SqlError(sqlstate::kInvalidTextRepresentation, "invalid input syntax for type json");
  }
  return builder.take_result();
}

std::string JsonValue::format_text() const {
  if (kind == Kind::kLiteral || kind == Kind::kString) {
    return kind == Kind::kString ? quote_json_string(text) : text;
  }
  JsonMembers members;
  std::vector<std::string> elements;
  for (const JsonValue& child : children) {
    kind == Kind::kObject ? void(members.emplace_back(child.key, child.format_text()))
                          : elements.push_back(child.format_text());
  }
  return kind == Kind::kObject ? format_json_object(members, true)
                               : fmt::format("[{}]", fmt::join(elements, ", "));
}

const JsonValue* JsonValue::find_member(std::string_view name) const {
  const auto member = std::ranges::find(children.rbegin(), children.rend(), name, &JsonValue::key);
  return kind != Kind::kObject || member == children.rend() ? nullptr : &*member;
}

std::string quote_json_string(std::string_view text) {
  return nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

std::string convert_to_json(const SqlType& type, ValueView value, bool is_jsonb,
                            const FormatContext& context) {
  if (value.is_null() || type == SqlTypeId::kBool) {
    return value.is_null() ? "null" : value.get_bool() ? "true" : "false";
  }
  if (type.is_array || type.row_type) {
    JsonMembers members;
    std::vector<std::string> elements;
    for (const Value& element : list_elements(value)) {
      const OutputColumn field =
          type.is_array ? OutputColumn{"", type.id} : type.row_type->fields[members.size()];
      std::string text = convert_to_json(field.type, element, is_jsonb, context);
      type.is_array ? elements.push_back(std::move(text))
                    : void(members.emplace_back(field.name, std::move(text)));
    }
    return type.is_array ? fmt::format("[{}]", fmt::join(elements, is_jsonb ? ", " : ","))
                         : format_json_object(members, is_jsonb);
  }
  if (type.id == SqlTypeId::kTimestamp || type.id == SqlTypeId::kTimestampTz) {
    return quote_json_string(format_json_timestamp(type, value, context));
  }
  std::string text = format_output(type, value, context);
  if (is_jsonb && type.id == SqlTypeId::kJson) {
    return JsonValue::parse_text(text).format_text();
  }
  if (type.is_float() && std::isfinite(value.get_double())) {
    return is_jsonb ? std::string(parse_text_value(SqlTypeId::kNumeric, text, {}).get_string())
                    : text;
  }
  const bool is_literal = type.get_category() == TypeCategory::kJson ||
                          (type.get_category() == TypeCategory::kNumber && !type.is_float());
  return is_literal ? text : quote_json_string(text);
}

}  // namespace tessdb::gateway
