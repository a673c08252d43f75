#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <charconv>
#include <cmath>

#include "common/user_text.h"
#include "engine/program/conversion.h"
#include "gateway/sql_error.h"
#include "gateway/types/array_value.h"
#include "gateway/types/datetime.h"
#include "gateway/types/json_value.h"
#include "gateway/types/value_format.h"
#include "text/scalar_text.h"

namespace tessdb::gateway {
namespace {

[[noreturn]] void throw_invalid_text(SqlType type, std::string_view text) {
  throw SqlError(sqlstate::kInvalidTextRepresentation,
                 "invalid input syntax for type {}: \"{:.100}\"", to_string(type), text);
}

std::string_view strip_spaces(std::string_view text) {
  const absl::string_view stripped = absl::StripAsciiWhitespace({text.data(), text.size()});
  return {stripped.data(), stripped.size()};
}

template <typename Number>
Number parse_number(SqlType type, std::string_view text) {
  Number number = 0;
  const std::errc error = text::parse_number(text, number);
  if (error == std::errc::invalid_argument) {
    throw_invalid_text(type, text);
  }
  if (error != std::errc()) {
    throw SqlError(sqlstate::kNumericValueOutOfRange,
                   "value \"{:.100}\" is out of range for type {}", text, to_string(type));
  }
  return number;
}

std::string parse_bytea(std::string_view text) {
  std::string bytes;
  if (text.starts_with(text::kBytesPrefix)) {
    std::remove_copy_if(text.begin(), text.end(), std::back_inserter(bytes), absl::ascii_isspace);
    Buffer decoded;
    if (!text::parse_bytes(bytes, decoded)) {
      throw SqlError(sqlstate::kInvalidParameterValue, "invalid hexadecimal data for type bytea");
    }
    return std::string(decoded.get_view());
  }
  for (const char* next = text.begin(); next != text.end();) {
    auto byte = static_cast<std::uint8_t>(*next++);
    if (byte == '\\' && next != text.end() && *next == '\\') {
      ++next;
    } else if (byte == '\\') {
      if (text.end() - next < 3 || *next > '3' ||
          std::from_chars(next, next + 3, byte, 8).ptr != next + 3) {
        throw_invalid_text(SqlTypeId::kBytea, text);
      }
      next += 3;
    }
    bytes += static_cast<char>(byte);
  }
  return bytes;
}

Value parse_numeric(std::string_view text) {
  Result<Value> value = parse_decimal(text);
  if (value.is_ok() || value.get_code() == ErrorCode::kOverflow) {
    return get_or_throw(std::move(value));
  }
  if (!std::isfinite(parse_number<double>(SqlTypeId::kNumeric, text))) {
    throw_unsupported("a numeric value that is NaN or infinite");
  }
  throw_invalid_text(SqlTypeId::kNumeric, text);
}

// PostgreSQL reads the octets of an IPv4 address as decimal numbers, even with leading zeros.
std::string strip_octet_zeros(std::string_view address) {
  const bool is_ipv4 = address.find(':') == std::string_view::npos;
  std::string result;
  for (const char character : address) {
    if (is_ipv4 && absl::ascii_isdigit(character) && (result == "0" || result.ends_with(".0"))) {
      result.pop_back();
    }
    result += character;
  }
  return result;
}

// Removes one element from `input`, which follows a brace or a comma.
std::optional<std::string> consume_element(SqlType type, std::string_view text,
                                           std::string_view& input) {
  const bool is_quoted = input.starts_with('"');
  const std::string_view terminators = is_quoted ? "\"" : ",}{\"";
  std::string element;
  std::size_t escaped_size = 0;  // Of `element`, up to its last escaped character.
  std::size_t index = is_quoted ? 1 : 0;
  for (; index < input.size() && terminators.find(input[index]) == std::string_view::npos;
       ++index) {
    if (input[index] == '\\' && index + 1 < input.size()) {
      ++index;
      escaped_size = element.size() + 1;
    }
    element += input[index];
  }
  if (index == input.size() || index == 0) {
    throw_invalid_text(type, text);
  }
  input.remove_prefix(index + (is_quoted ? 1 : 0));
  if (is_quoted) {
    return element;
  }
  element.resize(std::max(escaped_size, absl::StripTrailingAsciiWhitespace(element).size()));
  return escaped_size == 0 && absl::AsciiStrToLower(element) == "null" ? std::nullopt
                                                                       : std::optional(element);
}

Value parse_array(SqlType type, std::string_view text, const FormatContext& context) {
  if (text.starts_with('[') && absl::StrContains(std::string(text), "]={")) {
    throw_unsupported("an array with explicit bounds");
  }
  if (!text.starts_with('{') || !text.ends_with('}')) {
    throw_invalid_text(type, text);
  }
  std::vector<Value> elements;
  for (std::string_view input = strip_spaces(text.substr(1)); input != "}";) {
    if (input.starts_with('{')) {
      throw_unsupported("an array with several dimensions");
    }
    if (!elements.empty()) {
      input = input.starts_with(',') ? strip_spaces(input.substr(1)) : "";
    }
    const std::optional<std::string> element = consume_element(type, text, input);
    elements.push_back(element ? parse_text_value(type.id, *element, context) : Value());
    check_array_size(elements.size());
    input = strip_spaces(input);
  }
  return make_array(elements);
}

template <typename Float>
std::string format_float(Float number) {
  if (!std::isfinite(number)) {
    return std::isnan(number) ? "NaN" : number > 0 ? "Infinity" : "-Infinity";
  }
  constexpr Float kFixedLimit = std::same_as<Float, float> ? 1e6 : 1e15;
  const bool is_fixed =
      number == 0 || (std::abs(number) >= Float(1e-4) && std::abs(number) < kFixedLimit);
  std::array<char, 32> digits{};
  const auto format = is_fixed ? std::chars_format::fixed : std::chars_format::scientific;
  return {digits.begin(), std::to_chars(digits.begin(), digits.end(), number, format).ptr};
}

void append_escaped_bytes(Buffer& output, std::string_view bytes) {
  for (const char byte : bytes) {
    output.append(byte == '\\' ? "\\\\"
                  : absl::ascii_isprint(byte)
                      ? std::string(1, byte)
                      : fmt::format("\\{:03o}", static_cast<std::uint8_t>(byte)));
  }
}

void append_padding(Buffer& output, std::string_view text, std::size_t length) {
  const std::size_t character_count = count_characters(text);
  if (character_count < length) {
    std::fill_n(output.extend(length - character_count), length - character_count, ' ');
  }
}

// A hyphen may follow any group of four digits.
std::string parse_uuid(std::string_view text) {
  constexpr std::size_t kDigitCount = 32;
  std::string_view rest = text.size() > 1 && text.starts_with('{') && text.ends_with('}')
                              ? text.substr(1, text.size() - 2)
                              : text;
  std::string digits;
  while (digits.size() < kDigitCount && !rest.empty() && absl::ascii_isxdigit(rest[0])) {
    digits += rest[0];
    rest.remove_prefix(digits.size() % 4 == 0 && digits.size() < kDigitCount &&
                               rest.substr(1).starts_with('-')
                           ? 2
                           : 1);
  }
  if (digits.size() < kDigitCount || !rest.empty()) {
    throw_invalid_text(SqlTypeId::kUuid, text);
  }
  return absl::HexStringToBytes(digits);
}

std::string format_uuid(std::string_view bytes) {
  std::string text = absl::BytesToHexString(std::string(bytes));
  for (const std::size_t offset : {8, 13, 18, 23}) {
    text.insert(std::min(offset, text.size()), "-");
  }
  return text;
}

// Appends an array or a record.
void append_list_text(Buffer& output, const SqlType& type, ValueView list,
                      const FormatContext& context) {
  const std::vector<Value> elements = list_elements(list);
  const std::size_t initial_size = output.size();
  output.append(type.is_array ? "{" : "(");
  Buffer element_text;
  for (std::size_t index = 0; index < elements.size(); ++index) {
    output.append(index > 0 ? "," : "");
    if (elements[index].is_null()) {
      output.append(type.is_array ? "NULL" : "");
      continue;
    }
    element_text.clear();
    append_text_value(element_text, type.is_array ? type.id : type.row_type->fields[index].type,
                      elements[index], context);
    const std::string_view text = element_text.get_view();
    const bool is_quoted =
        text.empty() ||
        text.find_first_of(type.is_array ? "{}\"\\, \t\n\r\v\f" : "()\"\\, \t\n\r\v\f") !=
            std::string_view::npos ||
        (type.is_array && absl::EqualsIgnoreCase(std::string(text), "null"));
    output.append(is_quoted ? fmt::format("\"{}\"", absl::StrReplaceAll(
                                                        std::string(text),
                                                        {{"\\", "\\\\"},
                                                         {"\"", type.is_array ? "\\\"" : "\"\""}}))
                            : std::string(text));
    // Each level of nested records doubles the quotes.
    check_value_size(output.size() - initial_size);
  }
  output.append(type.is_array ? "}" : ")");
}

}  // namespace

void check_text_encoding(std::string_view text) {
  if (const std::size_t size = get_valid_text_size(text); size < text.size()) {
    throw SqlError(sqlstate::kCharacterNotInRepertoire,
                   "invalid byte sequence for encoding \"UTF8\": {:#04x}",
                   static_cast<std::uint8_t>(text[size]));
  }
}

bool parse_bool(std::string_view text) {
  if (const std::optional<bool> value = text::parse_bool(text)) {
    return *value;
  }
  throw_invalid_text(SqlTypeId::kBool, text);
}

Value parse_text_value(SqlType type, std::string_view text, const FormatContext& context) {
  check_text_encoding(text);
  const std::string_view word = strip_spaces(text);
  if (type.is_array) {
    return parse_array(type, word, context);
  }
  switch (type.id) {
    case SqlTypeId::kBool:
      return parse_bool(word);
    case SqlTypeId::kInt2:
      return parse_number<std::int16_t>(type, word);
    case SqlTypeId::kInt4:
      return parse_number<std::int32_t>(type, word);
    case SqlTypeId::kInt8:
      return parse_number<std::int64_t>(type, word);
    case SqlTypeId::kNumeric:
      return parse_numeric(word);
    case SqlTypeId::kFloat4:
      return double{parse_number<float>(type, word)};
    case SqlTypeId::kFloat8:
      return parse_number<double>(type, word);
    case SqlTypeId::kBytea:
      return Bytes{parse_bytea(text)};
    case SqlTypeId::kInet:
      if (Result<Value> address = parse_inet(strip_octet_zeros(text)); address.is_ok()) {
        return *std::move(address);
      }
      throw_invalid_text(type, text);
    case SqlTypeId::kDate:
    case SqlTypeId::kTimestamp:
    case SqlTypeId::kTimestampTz:
      return parse_datetime(type, word, context);
    case SqlTypeId::kTimeOfDay:
      return parse_time_of_day(word);
    case SqlTypeId::kInterval:
      return parse_interval(word).encode_value();
    case SqlTypeId::kUuid:
      return Bytes{parse_uuid(text)};
    case SqlTypeId::kJson:
      JsonValue::parse_text(text);
      break;
    case SqlTypeId::kJsonb:
      return JsonValue::parse_text(text).format_text();
    case SqlTypeId::kRecord:
      throw_unsupported("text as a value of a composite type");
    case SqlTypeId::kVoid:
      return "";
    case SqlTypeId::kUnknown:
    case SqlTypeId::kVarchar:
    case SqlTypeId::kChar:
    case SqlTypeId::kText:
      break;
  }
  return text;
}

void append_text_value(Buffer& output, SqlType type, ValueView value,
                       const FormatContext& context) {
  switch (value.get_type()) {
    case ValueType::kBool:
      return output.append(value.get_bool() ? "t" : "f");
    case ValueType::kDouble:
      return output.append(type == SqlTypeId::kFloat4
                               ? format_float(static_cast<float>(value.get_double()))
                               : format_float(value.get_double()));
    case ValueType::kDate:
    case ValueType::kTimestamp:
      return output.append(format_datetime(type, value, context.zone));
    case ValueType::kText:
      output.append(value.get_string());
      return type.id == SqlTypeId::kChar
                 ? append_padding(output, value.get_string(), type.precision.value_or(0))
                 : void();
    case ValueType::kBytes:
      if (type.is_array || type.row_type) {
        return append_list_text(output, type, value, context);
      }
      if (type.id == SqlTypeId::kUuid) {
        return output.append(format_uuid(value.get_string()));
      }
      if (type.id == SqlTypeId::kInterval) {
        return output.append(format_interval(Interval::decode_value(value)));
      }
      if (context.escapes_bytes) {
        return append_escaped_bytes(output, value.get_string());
      }
      return text::append_bytes_text(output, value.get_string());
    case ValueType::kInt64:
      return output.append(type.id == SqlTypeId::kTimeOfDay ? format_interval({value.get_int64()})
                                                            : tessdb::to_string(value));
    case ValueType::kNull:
    case ValueType::kDecimal:
    case ValueType::kInet:
      return output.append(tessdb::to_string(value));
  }
}

}  // namespace tessdb::gateway
