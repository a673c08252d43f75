// The text formats of datetime.h.

#include <absl/strings/ascii.h>

#include <boost/regex.hpp>
#include <cmath>

#include "engine/program/conversion.h"
#include "gateway/sql_error.h"
#include "gateway/types/datetime.h"

namespace tessdb::gateway {
namespace {

using text::DatetimeFields;
using text::kEpochDay;
using text::kMicrosecondsPerHour;
using text::kMicrosecondsPerMinute;
using text::TimeScanner;

// Returns true if `text` has one of the forms that only PostgreSQL reads.
bool has_unsupported_format(const SqlType& type, std::string_view text) {
  static const boost::regex kDateFormats(
      R"(^(?=.*\d).*(?<![a-z])(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?)"
      R"(|aug(ust)?|sept?|september|oct(ober)?|nov(ember)?|dec(ember)?)(?![a-z]))"
      R"(|^(tomorrow|yesterday|today)\b|^(mon|tue|wed|thu|fri|sat|sun)[a-z]*,? +\d|^j\d+)"
      R"(|^(0?[1-9]|1[0-2])[-/. ]([012]?\d|3[01])[-/. ](\d\d|\d{4})\b|^\d{6}\b|^\d{4}[-. ]\d{3}\b)"
      R"(|^\d{4}[. ]\d\d?[. ]\d\d?\b|\d ?[ap]m\b|\d allballs$|^\d\d?:\d\d[\d:.]* \d+-\d+-\d+)",
      boost::regex::icase);
  static const boost::regex kTimeFormats(
      R"(^(0?\d|1[0-2]):[\d:.]+ ?[ap]m\b|^t?([01]\d|2[0-4])[0-5]\d([0-5]\d)?\b|^t\d\d?:)"
      R"(|^(allballs|now)$|^\d+[-/]\d+[-/]\d+[ t]\d\d?:)"
      R"(|^([01]?\d|2[0-4]):[0-5]\d[\d:.]* ?(z|zulu|utc|[a-z]{2,3}t|[a-z]+/[a-z_/]+)$)",
      boost::regex::icase);
  static const boost::regex kIntervalFormats(
      R"(^pt?[-\d]|^@|(^|[-+ ])\.\d|^[-+]?\d+-\d+( |$)|\d ?(dec|cent|c\b|millenn|mils?\b))",
      boost::regex::icase);
  constexpr std::size_t kMaxTextSize = 256;  // PostgreSQL reads no longer one.
  return text.size() <= kMaxTextSize &&
         boost::regex_search(text.begin(), text.end(),
                             type == SqlTypeId::kInterval    ? kIntervalFormats
                             : type == SqlTypeId::kTimeOfDay ? kTimeFormats
                                                             : kDateFormats);
}

// Returns true if `text` names a day that does not exist, in an order that only PostgreSQL reads.
bool has_nonexistent_day(std::string_view text) {
  static const boost::regex kFields(
      R"(^(?:(?<day>\d\d?)[-/., ]*(?<month>[a-z]{3})[a-z]*[-/., ]*(?<year>\d{4}))"
      R"(|(?<month>[a-z]{3}|\d\d?)[a-z]*[-/., ]+(?<day>\d\d?)[-/., ]+(?<year>\d{4}))"
      R"(|(?<year>\d{4})[-/., ]+(?<month>[a-z]{3}|\d\d?)[a-z]*[-/., ]+(?<day>\d\d?))\b)");
  constexpr std::string_view kMonths = "    jan feb mar apr may jun jul aug sep oct nov dec";
  constexpr std::size_t kMaxPrefixSize = 32;
  const std::string prefix = absl::AsciiStrToLower(std::string(text.substr(0, kMaxPrefixSize)));
  boost::smatch fields;
  if (!boost::regex_search(prefix, fields, kFields)) {
    return false;
  }
  const std::string name = fields.str("month");
  const std::size_t name_offset = kMonths.find(name);
  if (absl::ascii_isalpha(name[0]) && name_offset == std::string_view::npos) {
    return false;
  }
  const int month =
      absl::ascii_isalpha(name[0]) ? static_cast<int>(name_offset / 4) : std::stoi(name);
  const absl::CivilDay day(std::stoi(fields.str("year")), month, std::stoi(fields.str("day")));
  return day.month() != month;
}

// An exception handler catches invalid input, but must not hide that valid input was not read.
void throw_if_failed(const TimeScanner& scanner, SqlType type, std::string_view text) {
  if (scanner.get_error() == ErrorCode::kOk) {
    return;
  }
  const bool is_out_of_range =
      type.get_category() == TypeCategory::kTime && has_nonexistent_day(text);
  if (!is_out_of_range && has_unsupported_format(type, text)) {
    throw_unsupported(fmt::format("the format \"{:.100}\" of type {}", text, to_string(type)),
                      "Use a form such as 2024-01-31, 22:30:00 or 1 day 02:00:00.");
  }
  if (!is_out_of_range && scanner.get_error() == ErrorCode::kInvalidArgument) {
    throw SqlError(sqlstate::kInvalidDatetimeFormat,
                   "invalid input syntax for type {}: \"{:.100}\"", to_string(type), text);
  }
  if (is_out_of_range || scanner.get_error() == ErrorCode::kOverflow) {
    throw SqlError(sqlstate::kDatetimeFieldOverflow,
                   "date/time field value out of range: \"{:.100}\"", text);
  }
}

DatetimeFields split_time(std::int64_t microseconds) {
  const absl::CivilDay day =
      absl::ToCivilDay(absl::FromUnixMicros(microseconds), absl::UTCTimeZone());
  return {day, (microseconds % kMicrosecondsPerDay + kMicrosecondsPerDay) % kMicrosecondsPerDay};
}

DatetimeFields read_special_time(TimeScanner& scanner, const FormatContext& context) {
  const std::string_view word = scanner.read_word();
  scanner.check_syntax(scanner.is_at_end() &&
                       (word == "epoch" || word == "now" || word == "today"));
  if (word == "epoch") {
    return {kEpochDay, 0, absl::UTCTimeZone()};
  }
  const Timestamp local_time = convert_to_local_time(context.now, context.zone);
  DatetimeFields fields = split_time(local_time.time_since_epoch().count());
  if (word == "today") {
    return {fields.day};
  }
  fields.zone =
      absl::FixedTimeZone(static_cast<int>((local_time - context.now) / std::chrono::seconds(1)));
  return fields;
}

struct IntervalUnit {
  std::string_view names;  // Each between spaces.
  Interval length;
};

constexpr IntervalUnit kIntervalUnits[] = {
    {" us usec usecs microsecond microseconds ", {1}},
    {" ms msec msecs millisecond milliseconds ", {1000}},
    {"  s sec secs second seconds ", {kMicrosecondsPerSecond}},
    {" m min mins minute minutes ", {kMicrosecondsPerMinute}},
    {" h hr hrs hour hours ", {kMicrosecondsPerHour}},
    {" d day days ", {0, 1}},
    {" w week weeks ", {0, 7}},
    {" mon mons month months ", {0, 0, 1}},
    {" y yr yrs year years ", {0, 0, 12}}};

using IntervalUnitSet = std::array<bool, std::size(kIntervalUnits)>;

// Marks the units of up to `max_length` microseconds, none of which may be used yet.
void use_time_units(TimeScanner& scanner, std::int64_t max_length, IntervalUnitSet& used_units) {
  for (std::size_t index = 0; index < used_units.size(); ++index) {
    if (const std::int64_t length = kIntervalUnits[index].length.microseconds;
        length > 0 && length <= max_length) {
      scanner.check_syntax(!std::exchange(used_units[index], true));
    }
  }
}

bool is_at_time(const TimeScanner& scanner) {
  return scanner.is_at_digit() && scanner.has_digit_suffix(":");
}

// As in PostgreSQL, the offset after a time of day has no effect.
void skip_zone_offset(TimeScanner& scanner) {
  scanner.skip_spaces();
  if (scanner.consume_sign() == 0) {
    return;
  }
  scanner.read_integer(text::kMaxOffsetHours, 2);
  for (int count = 0; count < 2 && (scanner.consume_text(":") || scanner.is_at_digit()); ++count) {
    scanner.read_integer(59, 2);
  }
}

// Reads "HH:MM:SS", or a number and its unit, which must not be among `used_units` yet.
Interval read_interval_term(TimeScanner& scanner, IntervalUnitSet& used_units) {
  const std::int64_t count = scanner.read_integer(INT64_MAX);
  if (scanner.consume_text(":")) {
    use_time_units(scanner, kMicrosecondsPerHour, used_units);
    return Interval::from_parts(__int128{count} * kMicrosecondsPerHour + scanner.read_minutes(), 0,
                                0);
  }
  const double fraction = scanner.read_fraction();
  scanner.skip_spaces();
  const std::string_view name = is_at_time(scanner) ? "days" : scanner.read_word(" ,0123456789");
  const auto* unit = std::ranges::find_if(kIntervalUnits, [&](const IntervalUnit& candidate) {
    return candidate.names.find(fmt::format(" {} ", name)) != std::string_view::npos;
  });
  scanner.check_syntax(unit != std::end(kIntervalUnits) && (!name.empty() || scanner.is_at_end()) &&
                       !std::exchange(used_units[unit - kIntervalUnits], true));
  if (scanner.get_error() != ErrorCode::kOk) {
    return {};
  }
  if (fraction != 0 && unit->length.microseconds == kMicrosecondsPerSecond) {
    use_time_units(scanner, kMicrosecondsPerSecond - 1, used_units);
  }
  if (fraction != 0 && unit->length.months != 0) {
    throw_unsupported("an interval with a fraction of a month or year");
  }
  const Interval whole = unit->length.multiply_by(count);
  const std::int64_t rest =
      std::llrint(fraction * static_cast<double>(unit->length.microseconds +
                                                 unit->length.days * kMicrosecondsPerDay));
  return Interval::from_parts(__int128{whole.microseconds} + rest % kMicrosecondsPerDay,
                              __int128{whole.days} + rest / kMicrosecondsPerDay, whole.months);
}

}  // namespace

Value parse_datetime(SqlType type, std::string_view text, const FormatContext& context) {
  const ValueType value_type = type.get_info().value_type;
  TimeScanner scanner(text);
  if (const std::optional<std::int64_t> infinity = read_infinity(scanner)) {
    throw_if_failed(scanner, type, text);
    return ValueView(value_type, *infinity);
  }
  DatetimeFields fields = scanner.is_at_digit()
                              ? read_datetime(scanner, text::TimeSyntax::kPostgres)
                              : read_special_time(scanner, context);
  scanner.check_range(is_time_in_range(ValueType::kDate, fields.day - kEpochDay));
  throw_if_failed(scanner, type, text);
  if (!fields.zone_name.empty()) {
    fields.zone = parse_zone_name(fields.zone_name);
  }
  if (type.id == SqlTypeId::kDate) {
    return Date{fields.day - kEpochDay};
  }
  const Timestamp local_time = make_timestamp(fields.get_local_microseconds());
  return type.id == SqlTypeId::kTimestamp
             ? local_time
             : convert_from_local_time(local_time, fields.zone.value_or(context.zone));
}

std::string format_datetime(SqlType type, ValueView value, absl::TimeZone zone) {
  return text::format_datetime(
      value,
      type.id == SqlTypeId::kTimestampTz ? text::TimeStyle::kWithOffset : text::TimeStyle::kLocal,
      zone);
}

absl::TimeZone parse_zone_name(std::string_view name) {
  const std::string word = absl::AsciiStrToLower(std::string(name));
  if (word == "z" || word == "utc" || word == "gmt") {
    return absl::UTCTimeZone();
  }
  if (word.find('/') == std::string::npos) {
    throw_unsupported(fmt::format("the time zone abbreviation \"{:.100}\"", name),
                      "Use an offset, or a name such as Europe/Berlin.");
  }
  if (const std::optional<NamedTimeZone> zone = find_time_zone(name)) {
    return zone->zone;
  }
  throw SqlError(sqlstate::kInvalidParameterValue, "time zone \"{:.100}\" not recognized", name);
}

std::string format_interval(Interval interval) {
  std::vector<std::string> parts;
  bool follows_negative_part = false;
  const auto get_sign = [&](bool is_negative) {
    return std::exchange(follows_negative_part, is_negative) && !is_negative ? "+" : "";
  };
  for (const auto& [count, unit] :
       {std::pair(interval.months / 12, "year"), std::pair(interval.months % 12, "mon"),
        std::pair(interval.days, "day")}) {
    if (count != 0) {
      parts.push_back(
          fmt::format("{}{} {}{}", get_sign(count < 0), count, unit, count == 1 ? "" : "s"));
    }
  }
  if (interval.microseconds != 0 || parts.empty()) {
    const bool is_negative = interval.microseconds < 0;
    const __int128 magnitude = __int128{interval.microseconds} * (is_negative ? -1 : 1);
    const __int128 seconds = magnitude / kMicrosecondsPerSecond;
    std::string fraction = fmt::format(".{:06}", magnitude % kMicrosecondsPerSecond);
    fraction.erase(fraction.find_last_not_of(".0") + 1);
    parts.push_back(fmt::format("{}{:02}:{:02}:{:02}{}", is_negative ? "-" : get_sign(false),
                                seconds / 3600, seconds / 60 % 60, seconds % 60, fraction));
  }
  return fmt::format("{}", fmt::join(parts, " "));
}

std::int64_t parse_time_of_day(std::string_view text) {
  TimeScanner scanner(text);
  scanner.check_syntax(is_at_time(scanner));
  const std::int64_t hours = scanner.read_integer(24);
  scanner.consume_text(":");
  const std::int64_t microseconds = hours * kMicrosecondsPerHour + scanner.read_minutes();
  skip_zone_offset(scanner);
  scanner.check_syntax(scanner.is_at_end());
  scanner.check_range(microseconds <= kMicrosecondsPerDay);
  throw_if_failed(scanner, SqlTypeId::kTimeOfDay, text);
  return microseconds;
}

Interval parse_interval(std::string_view text) {
  TimeScanner scanner(text);
  Interval total;
  IntervalUnitSet used_units{};
  bool has_time = false;
  do {
    const int sign = scanner.consume_sign() < 0 ? -1 : 1;
    scanner.skip_spaces();
    const bool is_time = is_at_time(scanner);
    Interval term = read_interval_term(scanner, used_units).multiply_by(sign);
    if (has_time) {
      term.microseconds = 0;  // PostgreSQL discards a fraction of a day after "HH:MM".
    }
    has_time = has_time || is_time;
    total = Interval::from_parts(__int128{total.microseconds} + term.microseconds,
                                 __int128{total.days} + term.days,
                                 __int128{total.months} + term.months);
    scanner.skip_spaces();
    if (scanner.consume_text("ago")) {
      total = total.multiply_by(-1);
      scanner.skip_spaces();
      scanner.check_syntax(scanner.is_at_end());
    }
  } while (!scanner.is_at_end());
  throw_if_failed(scanner, SqlTypeId::kInterval, text);
  return total;
}

}  // namespace tessdb::gateway
