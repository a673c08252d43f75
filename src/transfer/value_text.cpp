#include "transfer/value_text.h"

#include <absl/time/civil_time.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "common/errors.h"
#include "engine/program/conversion.h"
#include "text/scalar_text.h"
#include "text/time_text.h"

namespace tessdb::transfer {
namespace {

Status make_parse_error(std::string_view text, std::string_view expected) {
  return make_error(ErrorCode::kInvalidArgument, "the value is {}; expected {}",
                    quote_excerpt(text), expected);
}

// Data frames write the integers of a column that has a null as doubles, which are exact to 2^53.
Result<ValueView> parse_integer(std::string_view text) {
  constexpr std::int64_t kExactLimit = std::int64_t{1} << 53;
  const bool is_double = text.ends_with(".0");
  std::int64_t number = 0;
  if (text::parse_number(text.substr(0, text.size() - (is_double ? 2 : 0)), number) !=
          std::errc() ||
      (is_double && (number <= -kExactLimit || number >= kExactLimit))) {
    return make_parse_error(text, "a 64-bit integer in plain digits");
  }
  return ValueView(number);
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

// `type` is real, double or decimal.
Result<ValueView> parse_fraction(const ColumnType& type, std::string_view text,
                                 std::optional<char> decimal_separator, Buffer& scratch) {
  std::string normalized(text);
  if (decimal_separator == ',') {
    std::ranges::replace(normalized, '.', ' ');
    std::ranges::replace(normalized, ',', '.');
  }
  std::optional<ValueView> number;
  // A real that is parsed as a double would be rounded twice.
  if (float real = 0; type.modifier.variant == TypeVariant::kFloat32 &&
                      text::parse_number(normalized, real) == std::errc()) {
    number = static_cast<double>(real);
  } else if (type.type == ValueType::kDouble) {
    if (double parsed = 0; text::parse_number(normalized, parsed) == std::errc()) {
      number = parsed;
    }
  } else if (const auto decimal = store_value(parse_decimal(normalized), scratch);
             decimal.is_ok()) {
    number = *decimal;
  }
  if (!number) {
    return make_parse_error(text,
                            fmt::format("a {} without digit grouping, with '{}' as its "
                                        "--decimal-separator",
                                        to_string(type.type), decimal_separator.value_or('.')));
  }
  if (!decimal_separator && is_period_ambiguous(text)) {
    return make_parse_error(text, "--decimal-separator, because the period may group digits");
  }
  return *number;
}

// A time without an offset must have exactly one meaning in `zone`.
Result<ValueView> convert_to_timestamp(const text::DatetimeFields& fields, std::string_view text,
                                       const std::optional<absl::TimeZone>& zone) {
  if (!zone) {
    return make_parse_error(text, "an offset such as Z or +01:00, or --time-zone");
  }
  const absl::CivilSecond local_time =
      absl::CivilSecond(fields.day) + fields.time_of_day / text::kMicrosecondsPerSecond;
  const absl::TimeZone::TimeInfo instant = zone->At(local_time);
  if (instant.kind != absl::TimeZone::TimeInfo::UNIQUE) {
    return make_parse_error(
        text, fmt::format("an offset, because {} skips or repeats this time", zone->name()));
  }
  const std::int64_t microseconds = absl::ToUnixMicros(
      instant.pre + absl::Microseconds(fields.time_of_day % text::kMicrosecondsPerSecond));
  if (is_infinite_time(microseconds)) {
    return make_parse_error(text, "a timestamp that fits 64 bits of microseconds");
  }
  return ValueView(ValueType::kTimestamp, microseconds);
}

Result<ValueView> parse_datetime(const ColumnType& type, std::string_view text,
                                 const TextConventions& conventions) {
  const bool is_date = type.type == ValueType::kDate;
  text::TimeScanner scanner(text);
  const std::optional<std::int64_t> infinity = read_infinity(scanner);
  const text::DatetimeFields fields = infinity ? text::DatetimeFields() : read_datetime(scanner);
  // A spreadsheet may add midnight to a date. Any other time would be lost.
  if (scanner.get_error() != ErrorCode::kOk || !fields.zone_name.empty() ||
      (is_date && fields.time_of_day != 0)) {
    return make_parse_error(
        text, is_date ? "a date such as 2024-01-31" : "a timestamp such as 2024-01-31T12:30:00Z");
  }
  if (infinity || is_date) {
    return ValueView(type.type, infinity.value_or(fields.day - text::kEpochDay));
  }
  // As in SQL, a local timestamp counts as it is written, whatever offset follows it.
  const bool is_local = type.modifier.variant == TypeVariant::kLocalTimestamp;
  return convert_to_timestamp(fields, text,
                              is_local      ? absl::UTCTimeZone()
                              : fields.zone ? fields.zone
                                            : conventions.time_zone);
}

bool is_utf8(std::string_view text) { return get_valid_text_size(text) == text.size(); }

}  // namespace

Result<ValueView> parse_value(const ColumnType& type, std::string_view text,
                              const TextConventions& conventions, Buffer& scratch) {
  switch (type.type) {
    case ValueType::kBool:
      if (const std::optional<bool> flag = text::parse_bool(text)) {
        return ValueView(*flag);
      }
      return make_parse_error(text, "true or false");
    case ValueType::kInt64:
      return parse_integer(text);
    case ValueType::kDouble:
    case ValueType::kDecimal:
      return parse_fraction(type, text, conventions.decimal_separator, scratch);
    case ValueType::kTimestamp:
    case ValueType::kDate:
      return parse_datetime(type, text, conventions);
    case ValueType::kBytes:
      if (text::parse_bytes(text, scratch)) {
        return ValueView(Bytes{scratch.get_view()});
      }
      return make_parse_error(text, "\\x followed by pairs of hexadecimal digits");
    case ValueType::kInet:
      if (auto inet = store_value(parse_inet(text), scratch); inet.is_ok()) {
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

Result<ValueView> parse_sql_value(const gateway::ColumnFormat& format,
                                  const ColumnType& stored_type, std::string_view text,
                                  const TextConventions& conventions, Buffer& scratch) {
  const Result<Value> value = format.parse_text(text, conventions.time_zone);
  if (value.is_ok()) {
    return value->get_type() == ValueType::kInt64 ? ValueView(value->get_int64())
                                                  : store_value(value, scratch);
  }
  if (stored_type.type != ValueType::kText) {
    if (Result<ValueView> stored = parse_value(stored_type, text, conventions, scratch);
        stored.is_ok() && format.format_value(*stored)) {
      return stored;
    }
  }
  return value.get_status();
}

void append_value_text(Buffer& output, ValueView value, TypeVariant variant) {
  switch (value.get_type()) {
    case ValueType::kNull:
      return;
    case ValueType::kText:
    case ValueType::kDecimal:
    case ValueType::kInet:
      return output.append(value.get_string());
    case ValueType::kBytes:
      return text::append_bytes_text(output, value.get_string());
    case ValueType::kTimestamp:
    case ValueType::kDate:
      return output.append(text::format_datetime(value,
                                                 variant == TypeVariant::kLocalTimestamp
                                                     ? text::TimeStyle::kLocal
                                                     : text::TimeStyle::kUniversal,
                                                 absl::UTCTimeZone()));
    case ValueType::kDouble:
      return output.append(variant == TypeVariant::kFloat32 && std::isfinite(value.get_double())
                               ? fmt::to_string(static_cast<float>(value.get_double()))
                               : to_string(value));
    case ValueType::kBool:
    case ValueType::kInt64:
      return output.append(to_string(value));
  }
}

}  // namespace tessdb::transfer
