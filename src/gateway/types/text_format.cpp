#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <absl/time/time.h>

#include <boost/locale/utf.hpp>
#include <charconv>
#include <cmath>

#include "gateway/sql_error.h"
#include "gateway/types/value_format.h"

namespace tessdb::gateway {
namespace {

[[noreturn]] void throw_invalid_text(SqlType type, std::string_view text) {
  const bool is_time = type.get_category() >= TypeCategory::kTime;
  throw SqlError(is_time ? sqlstate::kInvalidDatetimeFormat : sqlstate::kInvalidTextRepresentation,
                 "invalid input syntax for type {}: \"{:.100}\"", to_string(type), text);
}

bool parse_bool(std::string_view text) {
  const std::string word = absl::AsciiStrToLower({text.data(), text.size()});
  const auto abbreviates = [&](std::string_view full_word) {
    return !word.empty() && full_word.starts_with(word);
  };
  if (abbreviates("true") || abbreviates("yes") || word == "on" || word == "1") {
    return true;
  }
  if (abbreviates("false") || abbreviates("no") || word == "off" || word == "0") {
    return false;
  }
  throw_invalid_text(SqlTypeId::kBool, text);
}

template <typename Number>
Number parse_number(SqlType type, std::string_view text) {
  Number number = 0;
  const bool has_plus_sign = text.starts_with('+') && !text.starts_with("+-");
  const auto [end, error] = std::from_chars(text.begin() + has_plus_sign, text.end(), number);
  if (type == SqlTypeId::kNumeric && (end != text.end() || error != std::errc())) {
    throw_unsupported("a numeric value that is not a 64-bit integer");
  }
  if (end != text.end() || error == std::errc::invalid_argument) {
    throw_invalid_text(type, text);
  }
  if (error != std::errc() ||
      (type.is_integer() && (number > type.get_maximum() || number < -type.get_maximum() - 1))) {
    throw SqlError(sqlstate::kNumericValueOutOfRange,
                   "value \"{:.100}\" is out of range for type {}", text, to_string(type));
  }
  return number;
}

std::string parse_bytea(std::string_view text) {
  std::string bytes;
  if (text.starts_with("\\x")) {
    std::remove_copy_if(text.begin() + 2, text.end(), std::back_inserter(bytes),
                        absl::ascii_isspace);
    if (bytes.size() % 2 != 0 || !std::all_of(bytes.begin(), bytes.end(), absl::ascii_isxdigit)) {
      throw SqlError(sqlstate::kInvalidParameterValue, "invalid hexadecimal data for type bytea");
    }
    return absl::HexStringToBytes(bytes);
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

// Accepts ISO 8601. As in PostgreSQL, a timestamp without time zone ignores an offset.
Timestamp parse_timestamp(SqlType type, std::string_view text) {
  if (text == "infinity" || text == "-infinity") {
    return text == "infinity" ? Timestamp::max() : Timestamp::min();
  }
  std::string normalized(text);
  if (normalized.ends_with("UTC")) {
    normalized.resize(normalized.size() - 3);
  }
  std::replace(normalized.begin(), normalized.end(), 'T', ' ');
  const auto parse_time = [&] {
    absl::Time time;
    for (const char* format : {"%E4Y-%m-%d %H:%M:%E*S", "%E4Y-%m-%d %H:%M:%E*S %E*z", "%E4Y-%m-%d",
                               "%E4Y-%m-%d %H:%M", "%E4Y-%m-%d %H:%M %E*z"}) {
      if (absl::ascii_isdigit(normalized[0]) &&
          absl::ParseTime(format, normalized, &time, nullptr)) {
        return Timestamp(
            std::chrono::microseconds(absl::ToUnixMicros(time + absl::Nanoseconds(500))));
      }
    }
    throw_invalid_text(type, text);
  };
  const Timestamp time = parse_time();
  const std::size_t offset_index = normalized.find_first_of("+-", normalized.find(':'));
  if (type == SqlTypeId::kTimestampTz || offset_index == std::string::npos) {
    return time;
  }
  normalized.resize(offset_index);
  return parse_time();
}

std::int64_t parse_interval(std::string_view text) {
  using namespace std::chrono_literals;
  constexpr std::pair<std::string_view, std::chrono::microseconds> kUnits[] = {
      {"microseconds", 1us}, {"milliseconds", 1ms}, {"seconds", 1s}, {"minutes", 1min},
      {"hours", 1h},         {"days", 24h},         {"weeks", 168h}};
  const std::vector<std::string> words =
      absl::StrSplit(absl::AsciiStrToLower(std::string(text)), ' ', absl::SkipEmpty());
  std::int64_t total = 0;
  for (std::size_t index = 0; index < std::max<std::size_t>(words.size(), 1); index += 2) {
    const auto* unit =
        std::find_if(std::begin(kUnits), std::end(kUnits), [&](const auto& candidate) {
          return index + 1 < words.size() &&
                 (candidate.first == words[index + 1] || candidate.first == words[index + 1] + "s");
        });
    if (unit == std::end(kUnits)) {
      throw_unsupported("this interval",
                        "Write whole numbers of microseconds to weeks, such as '1 day 2 hours'.");
    }
    std::int64_t term = 0;
    if (__builtin_mul_overflow(parse_number<std::int64_t>(SqlTypeId::kInterval, words[index]),
                               unit->second.count(), &term) ||
        __builtin_add_overflow(total, term, &total)) {
      throw SqlError(sqlstate::kDatetimeFieldOverflow, "interval out of range");
    }
  }
  return total;
}

std::string format_double(double number) {
  if (!std::isfinite(number)) {
    return std::isnan(number) ? "NaN" : number > 0 ? "Infinity" : "-Infinity";
  }
  const bool is_fixed = number == 0 || (std::abs(number) >= 1e-4 && std::abs(number) < 1e15);
  std::array<char, 32> digits{};
  const auto format = is_fixed ? std::chars_format::fixed : std::chars_format::scientific;
  return {digits.begin(), std::to_chars(digits.begin(), digits.end(), number, format).ptr};
}

std::string format_timestamp(SqlType type, Timestamp time) {
  if (time == Timestamp::max() || time == Timestamp::min()) {
    return time == Timestamp::max() ? "infinity" : "-infinity";
  }
  return absl::FormatTime("%E4Y-%m-%d %H:%M:%E*S",
                          absl::FromUnixMicros(time.time_since_epoch().count()),
                          absl::UTCTimeZone()) +
         (type == SqlTypeId::kTimestampTz ? "+00" : "");
}

void append_padding(Buffer& output, std::string_view text, std::size_t length) {
  const std::size_t character_count =
      std::count_if(text.begin(), text.end(), boost::locale::utf::utf_traits<char>::is_lead);
  if (character_count < length) {
    std::fill_n(output.extend(length - character_count), length - character_count, ' ');
  }
}

}  // namespace

void check_text_encoding(std::string_view text) {
  namespace utf = boost::locale::utf;
  for (const char* next = text.begin(); next != text.end();) {
    const auto first_byte = static_cast<std::uint8_t>(*next);
    const utf::code_point code_point = utf::utf_traits<char>::decode(next, text.end());
    if (code_point == 0 || code_point == utf::illegal || code_point == utf::incomplete) {
      throw SqlError(sqlstate::kCharacterNotInRepertoire,
                     "invalid byte sequence for encoding \"UTF8\": {:#04x}", first_byte);
    }
  }
}

Value parse_text_value(SqlType type, std::string_view text) {
  check_text_encoding(text);
  const absl::string_view stripped = absl::StripAsciiWhitespace({text.data(), text.size()});
  const std::string_view word(stripped.data(), stripped.size());
  switch (type.get_category()) {
    case TypeCategory::kBool:
      return parse_bool(word);
    case TypeCategory::kNumber:
      return type.is_integer() ? Value(parse_number<std::int64_t>(type, word))
                               : Value(parse_number<double>(type, word));
    case TypeCategory::kBytes:
      return Bytes{parse_bytea(text)};
    case TypeCategory::kTime:
      return parse_timestamp(type, word);
    case TypeCategory::kInterval:
      return parse_interval(word);
    default:
      return type.id == SqlTypeId::kChar ? text.substr(0, text.find_last_not_of(' ') + 1) : text;
  }
}

void append_text_value(Buffer& output, SqlType type, ValueView value) {
  switch (value.get_type()) {
    case ValueType::kBool:
      return output.append(value.get_bool() ? "t" : "f");
    case ValueType::kDouble:
      return output.append(format_double(value.get_double()));
    case ValueType::kTimestamp:
      return output.append(format_timestamp(type, value.get_timestamp()));
    case ValueType::kText:
      output.append(value.get_string());
      return type.id == SqlTypeId::kChar ? append_padding(output, value.get_string(), type.length)
                                         : void();
    case ValueType::kBytes:
      output.append("\\x");
      return output.append(
          absl::BytesToHexString({value.get_string().data(), value.get_string_size()}));
    default:
      return output.append(tessdb::to_string(value));
  }
}

}  // namespace tessdb::gateway
