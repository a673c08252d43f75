#include "transfer/value_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/time/civil_time.h>

#include <algorithm>
#include <charconv>

#include "common/errors.h"
#include "program/conversion.h"

namespace tessdb::transfer {
namespace {

constexpr std::string_view kBytesPrefix = "\\x";

Status make_parse_error(std::string_view text, std::string_view expected) {
  return make_error(ErrorCode::kInvalidArgument, "the value is {}; expected {}",
                    quote_excerpt(text), expected);
}

// Like std::from_chars, but it accepts a plus sign and requires the whole text.
template <typename Number>
std::optional<Number> parse_number(std::string_view text) {
  if (text.starts_with('+') && !text.starts_with("+-")) {
    text.remove_prefix(1);
  }
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

// Returns true if the period in a valid number could be a thousands separator.
bool is_period_ambiguous(std::string_view text) {
  text.remove_prefix(text.find_first_not_of("+-"));
  const std::size_t period = text.find('.');
  return period >= 1 && period <= 3 && text.size() == period + 4 && !text.starts_with('0') &&
         text.find_first_of("eE") == std::string_view::npos;
}

Result<ValueView> store_value(const Result<Value>& value, Buffer& scratch) {
  TESSDB_RETURN_IF_ERROR(value.get_status());
  scratch.clear();
  scratch.append(value->get_string());
  return ValueView(value->get_type(), scratch.get_view());
}

// `type` is double or decimal.
Result<ValueView> parse_fraction(ValueType type, std::string_view text,
                                 std::optional<char> decimal_separator, Buffer& scratch) {
  std::string normalized(text);
  if (decimal_separator == ',') {
    std::ranges::replace(normalized, '.', ' ');
    std::ranges::replace(normalized, ',', '.');
  }
  std::optional<ValueView> number;
  if (type == ValueType::kDouble) {
    number = parse_number<double>(normalized);
  } else if (const auto decimal = store_value(parse_decimal(normalized), scratch);
             decimal.is_ok()) {
    number = *decimal;
  }
  if (!number) {
    return make_parse_error(text, fmt::format("a {} without digit grouping, with '{}' as its "
                                              "--decimal-separator",
                                              to_string(type), decimal_separator.value_or('.')));
  }
  if (!decimal_separator && is_period_ambiguous(text)) {
    return make_parse_error(text, "--decimal-separator, because the period may group digits");
  }
  return *number;
}

// A year of fewer than four digits could be a day or a month.
bool starts_with_year(std::string_view text) {
  return text.find('-', 1) >= 4 && text.find('\0') == std::string_view::npos;
}

Result<ValueView> parse_date(std::string_view text) {
  // A spreadsheet may add midnight to a date.
  for (const char* format : {"%Y-%m-%d", "%Y-%m-%d 00:00:00", "%Y-%m-%d%ET00:00:00"}) {
    if (absl::Time time;
        starts_with_year(text) && absl::ParseTime(format, std::string(text), &time, nullptr)) {
      return ValueView(Date{absl::ToCivilDay(time, absl::UTCTimeZone()) - absl::CivilDay()});
    }
  }
  return make_parse_error(text, "a date such as 2024-01-31");
}

Result<ValueView> convert_time(absl::Time time, std::string_view text) {
  const std::int64_t microseconds = absl::ToUnixMicros(time);
  if (absl::FromUnixMicros(microseconds) != time) {
    return make_parse_error(text, "a timestamp that fits 64 bits of whole microseconds");
  }
  return ValueView(ValueType::kTimestamp, microseconds);
}

// `civil_time` has the fields of the local time when it is read in UTC.
Result<ValueView> convert_local_time(absl::Time civil_time, std::string_view text,
                                     const std::optional<absl::TimeZone>& time_zone) {
  if (!time_zone) {
    return make_parse_error(text, "an offset such as Z or +01:00, or --time-zone");
  }
  const absl::TimeZone::CivilInfo fields = absl::UTCTimeZone().At(civil_time);
  const absl::TimeZone::TimeInfo instant = time_zone->At(fields.cs);
  if (instant.kind != absl::TimeZone::TimeInfo::UNIQUE) {
    return make_parse_error(
        text, fmt::format("an offset, because {} skips or repeats this time", time_zone->name()));
  }
  return convert_time(instant.pre + fields.subsecond, text);
}

Result<ValueView> parse_timestamp(std::string_view text,
                                  const std::optional<absl::TimeZone>& time_zone) {
  constexpr std::size_t kDateSize = std::string_view("YYYY-MM-DD").size();
  std::string normalized(text);
  if (normalized.size() > kDateSize && normalized[kDateSize] == ' ') {
    normalized[kDateSize] = 'T';
  }
  absl::Time time;
  const auto matches = [&](const char* format) {
    return absl::ParseTime(format, normalized, &time, nullptr);
  };
  if (starts_with_year(text)) {
    if (matches("%Y-%m-%d%ET%H:%M:%E*S %Ez") || matches("%Y-%m-%d%ET%H:%M %Ez")) {
      return convert_time(time, text);
    }
    if (matches("%Y-%m-%d%ET%H:%M:%E*S") || matches("%Y-%m-%d%ET%H:%M") || matches("%Y-%m-%d")) {
      return convert_local_time(time, text, time_zone);
    }
  }
  return make_parse_error(text, "a timestamp such as 2024-01-31T12:30:00Z");
}

// As in SQL, the date and the time count as they are written, whatever offset follows them.
Result<ValueView> parse_local_timestamp(std::string_view text) {
  TESSDB_RETURN_IF_ERROR(parse_timestamp(text, absl::UTCTimeZone()).get_status());
  return parse_timestamp(text.substr(0, text.find_first_of("+-Zz", text.find(':'))),
                         absl::UTCTimeZone());
}

// The two hexadecimal loops have no branch or table, so that the compiler vectorizes them. Bytes
// columns make up most of a typical file.
Result<ValueView> parse_bytes(std::string_view text, Buffer& scratch) {
  constexpr std::string_view kExpected = "\\x followed by pairs of hexadecimal digits";
  if (!text.starts_with(kBytesPrefix) || text.size() % 2 != 0) {
    return make_parse_error(text, kExpected);
  }
  const std::string_view digits = text.substr(kBytesPrefix.size());
  scratch.clear();
  char* bytes = scratch.extend(digits.size() / 2);
  std::uint8_t is_invalid = 0;
  const auto decode_digit = [&is_invalid](std::uint8_t digit) -> std::uint8_t {
    is_invalid |= (static_cast<std::uint8_t>(digit - '0') > 9) &
                  (static_cast<std::uint8_t>((digit | 0x20) - 'a') > 5);
    return (digit & 0xF) + 9 * (digit >> 6);
  };
  for (std::size_t index = 0; index < digits.size() / 2; ++index) {
    const std::uint8_t high = decode_digit(digits[2 * index]);
    bytes[index] = static_cast<char>(high << 4 | decode_digit(digits[2 * index + 1]));
  }
  if (is_invalid != 0) {
    return make_parse_error(text, kExpected);
  }
  return ValueView(Bytes{scratch.get_view()});
}

void append_bytes_text(Buffer& output, ByteView bytes) {
  output.append(kBytesPrefix);
  char* digits = output.extend(2 * bytes.size());
  const auto encode_digit = [](std::uint8_t value) {
    return static_cast<char>(value + (value < 10 ? '0' : 'a' - 10));
  };
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    const auto byte = static_cast<std::uint8_t>(bytes[index]);
    digits[2 * index] = encode_digit(byte >> 4);
    digits[2 * index + 1] = encode_digit(byte & 0xF);
  }
}

bool is_utf8(std::string_view text) { return get_valid_text_size(text) == text.size(); }

void append_time_text(Buffer& output, ValueView value) {
  if (is_infinite_time(value.get_bits())) {
    return output.append(value.get_bits() < 0 ? "-infinity" : "infinity");
  }
  output.append(
      value.get_type() == ValueType::kDate
          ? absl::FormatTime("%E4Y-%m-%d", absl::UnixEpoch() + absl::Hours(24) * value.get_bits(),
                             absl::UTCTimeZone())
          : absl::FormatTime("%E4Y-%m-%d%ET%H:%M:%E*SZ", absl::FromUnixMicros(value.get_bits()),
                             absl::UTCTimeZone()));
}

}  // namespace

Result<ValueView> parse_value(const ColumnType& type, std::string_view text,
                              const TextConventions& conventions, Buffer& scratch) {
  switch (type.type) {
    case ValueType::kBool:
      if (bool flag = false; absl::SimpleAtob({text.data(), text.size()}, &flag)) {
        return ValueView(flag);
      }
      return make_parse_error(text, "true or false");
    case ValueType::kInt64:
      if (const auto number = parse_number<std::int64_t>(text)) {
        return ValueView(*number);
      }
      return make_parse_error(text, "a 64-bit integer in plain digits");
    case ValueType::kDouble:
    case ValueType::kDecimal:
      return parse_fraction(type.type, text, conventions.decimal_separator, scratch);
    case ValueType::kTimestamp:
    case ValueType::kDate:
      if (text == "infinity" || text == "-infinity") {
        return ValueView(type.type, text == "infinity" ? INT64_MAX : INT64_MIN);
      }
      return type.type == ValueType::kDate ? parse_date(text)
             : type.modifier.variant == TypeVariant::kLocalTimestamp
                 ? parse_local_timestamp(text)
                 : parse_timestamp(text, conventions.time_zone);
    case ValueType::kBytes:
      return parse_bytes(text, scratch);
    case ValueType::kInet:
      if (const auto inet = store_value(parse_inet(text), scratch); inet.is_ok()) {
        return inet;
      }
      return make_parse_error(text, "an IP address such as 192.0.2.1 or 2001:db8::/32");
    case ValueType::kNull:
    case ValueType::kText:
      break;
  }
  if (is_utf8(text)) {
    return ValueView(text);
  }
  return make_parse_error(text, "UTF-8 without a zero byte; convert other encodings with iconv");
}

void append_value_text(Buffer& output, ValueView value) {
  switch (value.get_type()) {
    case ValueType::kNull:
      return;
    case ValueType::kText:
    case ValueType::kDecimal:
    case ValueType::kInet:
      return output.append(value.get_string());
    case ValueType::kBytes:
      return append_bytes_text(output, value.get_string());
    case ValueType::kTimestamp:
    case ValueType::kDate:
      return append_time_text(output, value);
    case ValueType::kBool:
    case ValueType::kInt64:
    case ValueType::kDouble:
      return output.append(to_string(value));
  }
}

std::string quote_excerpt(std::string_view text) {
  constexpr std::size_t kMaxSize = 60;
  const std::string excerpt(text.substr(0, kMaxSize));
  return fmt::format(
      "\"{}{}\"", is_utf8(excerpt) ? absl::Utf8SafeCHexEscape(excerpt) : absl::CHexEscape(excerpt),
      text.size() > kMaxSize ? "..." : "");
}

}  // namespace tessdb::transfer
