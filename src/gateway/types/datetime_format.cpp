// The text formats of datetime.h.

#include <absl/strings/ascii.h>

#include <charconv>
#include <cmath>

#include "gateway/sql_error.h"
#include "gateway/types/datetime.h"

namespace tessdb::gateway {
namespace {

constexpr absl::CivilDay kEpochDay(1970, 1, 1);
constexpr std::int64_t kMicrosecondsPerMinute = 60 * kMicrosecondsPerSecond;
constexpr std::int64_t kMicrosecondsPerHour = 60 * kMicrosecondsPerMinute;
constexpr std::int64_t kMaxZoneHours = 15;

class TimeScanner {
 public:
  TimeScanner(SqlType type, std::string_view text)
      : type_(type), text_(text), lower_case_(absl::AsciiStrToLower(std::string(text))) {}

  [[nodiscard]] bool is_at_end() const { return input_.empty(); }
  [[nodiscard]] bool is_at_digit() const { return !is_at_end() && absl::ascii_isdigit(input_[0]); }
  [[nodiscard]] std::size_t count_digits() const { return count_characters("0123456789"); }
  void skip_spaces() { input_.remove_prefix(count_characters(" \t,")); }

  bool consume_text(std::string_view text) {
    const bool is_present = input_.starts_with(text);
    input_.remove_prefix(is_present ? text.size() : 0);
    return is_present;
  }

  // Returns 0 if there is no sign.
  int consume_sign() { return consume_text("-") ? -1 : static_cast<int>(consume_text("+")); }

  std::string_view read_word() {
    const bool is_word = !is_at_end() && absl::ascii_isalpha(input_[0]);
    const std::string_view word = input_.substr(0, is_word ? input_.find_first_of(" ,") : 0);
    input_.remove_prefix(word.size());
    skip_spaces();
    return word;
  }

  std::int64_t read_integer(std::int64_t maximum, std::size_t max_digit_count = SIZE_MAX) {
    const std::string_view digits = input_.substr(0, std::min(count_digits(), max_digit_count));
    check_syntax(!digits.empty());
    std::int64_t number = 0;
    check_range(std::from_chars(digits.begin(), digits.end(), number).ec == std::errc() &&
                number <= maximum);
    input_.remove_prefix(digits.size());
    return number;
  }

  // Reads an optional period and the digits after it.
  double read_fraction() {
    const char* begin = input_.data();
    double fraction = 0;
    if (consume_text(".")) {
      input_.remove_prefix(count_digits());
      std::from_chars(begin, input_.data(), fraction);
    }
    return fraction;
  }

  // Reads "MM" or "MM:SS.FFF", in microseconds.
  std::int64_t read_minutes() {
    std::int64_t total = read_integer(59) * kMicrosecondsPerMinute;
    if (consume_text(":")) {
      total += read_integer(60) * kMicrosecondsPerSecond;
      total += std::llrint(read_fraction() * kMicrosecondsPerSecond);
    }
    return total;
  }

  void check_syntax(bool is_valid) const {
    if (!is_valid) {
      throw SqlError(sqlstate::kInvalidDatetimeFormat,
                     "invalid input syntax for type {}: \"{:.100}\"", to_string(type_), text_);
    }
  }

  void check_range(bool is_valid) const {
    if (!is_valid) {
      throw SqlError(sqlstate::kDatetimeFieldOverflow,
                     "date/time field value out of range: \"{:.100}\"", text_);
    }
  }

 private:
  [[nodiscard]] std::size_t count_characters(std::string_view characters) const {
    return std::min(input_.find_first_not_of(characters), input_.size());
  }

  SqlType type_;
  std::string_view text_;
  std::string lower_case_;
  std::string_view input_ = lower_case_;
};

struct DatetimeFields {
  absl::CivilDay day;
  std::int64_t time_of_day = 0;  // In microseconds.
  std::optional<absl::TimeZone> zone;
};

std::optional<absl::TimeZone> read_zone_offset(TimeScanner& scanner) {
  const int sign = scanner.consume_sign();
  if (sign == 0) {
    return std::nullopt;
  }
  std::int64_t offset = scanner.read_integer(kMaxZoneHours, scanner.count_digits() == 3 ? 1 : 2) *
                        kMicrosecondsPerHour;
  if (scanner.consume_text(":") || scanner.is_at_digit()) {
    offset += scanner.read_minutes();
  }
  scanner.skip_spaces();
  return absl::FixedTimeZone(static_cast<int>(sign * offset / kMicrosecondsPerSecond));
}

DatetimeFields read_fields(TimeScanner& scanner) {
  DatetimeFields fields;
  scanner.check_syntax(scanner.count_digits() >= 3);
  std::int64_t year = scanner.read_integer(5'874'897);
  scanner.check_syntax(scanner.consume_text("-"));
  const std::int64_t month = scanner.read_integer(12);
  scanner.check_syntax(scanner.consume_text("-"));
  const std::int64_t day = scanner.read_integer(31);
  scanner.skip_spaces();
  if (scanner.consume_text("t") || scanner.is_at_digit()) {
    fields.time_of_day = scanner.read_integer(24) * kMicrosecondsPerHour;
    scanner.check_syntax(scanner.consume_text(":"));
    fields.time_of_day += scanner.read_minutes();
    scanner.skip_spaces();
  }
  fields.zone = read_zone_offset(scanner);
  scanner.check_range(year > 0 && fields.time_of_day <= kMicrosecondsPerDay);
  for (bool has_era = false; !scanner.is_at_end();) {
    const std::string_view word = scanner.read_word();
    if (word == "bc" || word == "ad") {
      scanner.check_syntax(!std::exchange(has_era, true));
      year = word == "bc" ? 1 - year : year;
    } else {
      scanner.check_syntax(!word.empty() && !fields.zone);
      fields.zone = parse_zone_name(word);
    }
  }
  fields.day = absl::CivilDay(year, month, day);
  scanner.check_range(fields.day.month() == month && fields.day.day() == day &&
                      fields.day >= absl::CivilDay(-4713, 11, 24));
  return fields;
}

DatetimeFields split_time(std::int64_t microseconds) {
  const absl::CivilDay day =
      absl::ToCivilDay(absl::FromUnixMicros(microseconds), absl::UTCTimeZone());
  return {day, (microseconds % kMicrosecondsPerDay + kMicrosecondsPerDay) % kMicrosecondsPerDay};
}

DatetimeFields read_special_time(TimeScanner& scanner, const TimeContext& context) {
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

std::string format_offset(int offset) {
  const int seconds = std::abs(offset);
  const std::string text = fmt::format("{}{:02}:{:02}:{:02}", offset < 0 ? '-' : '+',
                                       seconds / 3600, seconds / 60 % 60, seconds % 60);
  return text.substr(0, seconds % 3600 == 0 ? 3 : seconds % 60 == 0 ? 6 : 9);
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

// Reads "HH:MM:SS", or a number and its unit.
Interval read_interval_term(TimeScanner& scanner) {
  const std::int64_t count = scanner.read_integer(INT64_MAX);
  if (scanner.consume_text(":")) {
    return Interval::from_parts(__int128{count} * kMicrosecondsPerHour + scanner.read_minutes(), 0,
                                0);
  }
  const double fraction = scanner.read_fraction();
  scanner.skip_spaces();
  const std::string_view name = scanner.read_word();
  const auto* unit = std::ranges::find_if(kIntervalUnits, [&](const IntervalUnit& candidate) {
    return candidate.names.find(fmt::format(" {} ", name)) != std::string_view::npos;
  });
  scanner.check_syntax(unit != std::end(kIntervalUnits) && (!name.empty() || scanner.is_at_end()));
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

Value parse_datetime(SqlType type, std::string_view text, const TimeContext& context) {
  const ValueType value_type = type.get_info().value_type;
  TimeScanner scanner(type, text);
  if (const bool is_negative = scanner.consume_text("-infinity");
      is_negative || scanner.consume_text("infinity")) {
    scanner.check_syntax(scanner.is_at_end());
    return ValueView(value_type, is_negative ? INT64_MIN : INT64_MAX);
  }
  const DatetimeFields fields =
      scanner.is_at_digit() ? read_fields(scanner) : read_special_time(scanner, context);
  if (type.id == SqlTypeId::kDate) {
    return Date{fields.day - kEpochDay};
  }
  const Timestamp local_time =
      make_timestamp(__int128{fields.day - kEpochDay} * kMicrosecondsPerDay + fields.time_of_day);
  return type.id == SqlTypeId::kTimestamp
             ? local_time
             : convert_from_local_time(local_time, fields.zone.value_or(context.zone));
}

std::string format_datetime(SqlType type, ValueView value, absl::TimeZone zone) {
  if (value.get_bits() == INT64_MAX || value.get_bits() == INT64_MIN) {
    return value.get_bits() > 0 ? "infinity" : "-infinity";
  }
  absl::CivilDay day = kEpochDay + (type.id == SqlTypeId::kDate ? value.get_bits() : 0);
  std::string time;
  if (type.id != SqlTypeId::kDate) {
    const bool has_zone = type.id == SqlTypeId::kTimestampTz;
    const absl::TimeZone::CivilInfo local =
        (has_zone ? zone : absl::UTCTimeZone()).At(absl::FromUnixMicros(value.get_bits()));
    day = absl::CivilDay(local.cs);
    time = fmt::format(" {:02}:{:02}:{:02}.{:06}", local.cs.hour(), local.cs.minute(),
                       local.cs.second(), absl::ToInt64Microseconds(local.subsecond));
    time.resize(time.find_last_not_of('0') + 1);
    time.resize(time.size() - (time.back() == '.' ? 1 : 0));
    time += has_zone ? format_offset(local.offset) : "";
  }
  return fmt::format("{:04}-{:02}-{:02}{}{}", day.year() > 0 ? day.year() : 1 - day.year(),
                     day.month(), day.day(), time, day.year() > 0 ? "" : " BC");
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

Interval parse_interval(std::string_view text) {
  TimeScanner scanner(SqlTypeId::kInterval, text);
  Interval total;
  do {
    const int sign = scanner.consume_sign() < 0 ? -1 : 1;
    const Interval term = read_interval_term(scanner).multiply_by(sign);
    total = Interval::from_parts(__int128{total.microseconds} + term.microseconds,
                                 __int128{total.days} + term.days,
                                 __int128{total.months} + term.months);
    scanner.skip_spaces();
  } while (!scanner.is_at_end());
  return total;
}

}  // namespace tessdb::gateway
