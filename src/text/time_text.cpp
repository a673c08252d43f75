#include "text/time_text.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <charconv>
#include <cmath>

#include "engine/program/conversion.h"

namespace tessdb::text {
namespace {

constexpr std::int64_t kMaxZoneHours = 15;
constexpr std::int64_t kMaxYear = 9'999'999;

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

// Reads a zone's name and an era, in any order. Returns true for BC.
bool read_suffixes(TimeScanner& scanner, DatetimeFields& fields) {
  std::string_view era;
  while (!scanner.is_at_end()) {
    // JDBC writes the offset after the era.
    if (!era.empty() && !fields.zone && fields.zone_name.empty()) {
      fields.zone = read_zone_offset(scanner);
      if (fields.zone) {
        continue;
      }
    }
    const std::string_view word = scanner.read_word();
    if (word == "bc" || word == "ad") {
      scanner.check_syntax(std::exchange(era, word).empty());
      continue;
    }
    scanner.check_syntax(!word.empty() && !fields.zone && fields.zone_name.empty());
    if (word == "z" || word == "utc" || word == "gmt") {
      fields.zone = absl::UTCTimeZone();
    } else {
      fields.zone_name = word;
    }
  }
  return era == "bc";
}

// Reads "HH:MM", "HH:MM:SS.FFF", or the same without colons.
std::int64_t read_time_of_day(TimeScanner& scanner, TimeSyntax syntax) {
  const std::size_t digit_count = scanner.count_digits();
  const bool is_compact = (digit_count == 4 || digit_count == 6) && !scanner.has_digit_suffix(":");
  const bool is_unchecked = is_compact && syntax == TimeSyntax::kPostgres;
  const auto read_field = [&](std::int64_t maximum) {
    return scanner.read_integer(is_unchecked ? 99 : maximum, is_compact ? 2 : SIZE_MAX);
  };
  std::int64_t total = read_field(24) * kMicrosecondsPerHour;
  if (is_compact) {
    total += read_field(59) * kMicrosecondsPerMinute;
    total += digit_count == 6 ? read_field(60) * kMicrosecondsPerSecond : 0;
    scanner.check_syntax(!is_unchecked || !scanner.is_at_negative_offset_with_colon());
    total += digit_count == 6 ? std::llrint(scanner.read_fraction() * kMicrosecondsPerSecond) : 0;
  } else {
    scanner.check_syntax(scanner.consume_text(":"));
    total += scanner.read_minutes();
  }
  scanner.check_range(is_unchecked || total <= kMicrosecondsPerDay);
  return total;
}

std::string format_offset(int offset) {
  const int seconds = std::abs(offset);
  const std::string text = fmt::format("{}{:02}:{:02}:{:02}", offset < 0 ? '-' : '+',
                                       seconds / 3600, seconds / 60 % 60, seconds % 60);
  return text.substr(0, seconds % 3600 == 0 ? 3 : seconds % 60 == 0 ? 6 : 9);
}

}  // namespace

TimeScanner::TimeScanner(std::string_view text)
    : lower_case_(absl::AsciiStrToLower({text.data(), text.size()})), input_(lower_case_) {}

bool TimeScanner::consume_text(std::string_view text) {
  const bool is_present = input_.starts_with(text);
  input_.remove_prefix(is_present ? text.size() : 0);
  return is_present;
}

std::string_view TimeScanner::read_word(std::string_view terminators) {
  const bool is_word = !is_at_end() && absl::ascii_isalpha(input_[0]);
  const std::string_view word = input_.substr(0, is_word ? input_.find_first_of(terminators) : 0);
  input_.remove_prefix(word.size());
  skip_spaces();
  return word;
}

std::int64_t TimeScanner::read_integer(std::int64_t maximum, std::size_t max_digit_count) {
  const std::string_view digits = input_.substr(0, std::min(count_digits(), max_digit_count));
  input_.remove_prefix(digits.size());
  check_syntax(!digits.empty());
  std::int64_t number = 0;
  check_range(std::from_chars(digits.begin(), digits.end(), number).ec == std::errc() &&
              number <= maximum);
  return error_ == ErrorCode::kOk ? number : 0;
}

double TimeScanner::read_fraction() {
  const char* begin = input_.data();
  double fraction = 0;
  if (consume_text(".")) {
    input_.remove_prefix(count_digits());
    std::from_chars(begin, input_.data(), fraction);
  }
  return fraction;
}

std::int64_t TimeScanner::read_minutes() {
  std::int64_t total = read_integer(59) * kMicrosecondsPerMinute;
  if (consume_text(":")) {
    total += read_integer(60) * kMicrosecondsPerSecond;
    total += std::llrint(read_fraction() * kMicrosecondsPerSecond);
  }
  return total;
}

void TimeScanner::check_input(bool is_valid, ErrorCode error) {
  if (!is_valid && error_ == ErrorCode::kOk) {
    error_ = error;
    input_.remove_prefix(input_.size());
  }
}

std::optional<std::int64_t> read_infinity(TimeScanner& scanner) {
  const bool is_negative = scanner.consume_text("-infinity");
  if (!is_negative && !scanner.consume_text("infinity")) {
    return std::nullopt;
  }
  scanner.check_syntax(scanner.is_at_end());
  return is_negative ? INT64_MIN : INT64_MAX;
}

DatetimeFields read_datetime(TimeScanner& scanner, TimeSyntax syntax) {
  DatetimeFields fields;
  // A shorter year could be a day or a month.
  scanner.check_syntax(scanner.count_digits() >= 3);
  const bool is_compact =
      scanner.count_digits() == std::strlen("YYYYMMDD") && !scanner.has_digit_suffix("-/");
  const std::int64_t year = scanner.read_integer(INT32_MAX, is_compact ? 4 : SIZE_MAX);
  const bool has_slashes = scanner.consume_text("/");
  scanner.check_syntax(is_compact || has_slashes || scanner.consume_text("-"));
  const std::int64_t month = scanner.read_integer(12, is_compact ? 2 : SIZE_MAX);
  scanner.check_syntax(is_compact || scanner.consume_text(has_slashes ? "/" : "-"));
  const std::int64_t day = scanner.read_integer(31);
  scanner.check_syntax(has_slashes || !scanner.consume_text("-"));
  scanner.check_range(year <= kMaxYear);
  scanner.skip_spaces();
  if (scanner.consume_text("t") || scanner.is_at_digit()) {
    fields.time_of_day = read_time_of_day(scanner, syntax);
    scanner.skip_spaces();
  }
  fields.zone = read_zone_offset(scanner);
  scanner.check_range(year > 0);
  fields.day = absl::CivilDay(read_suffixes(scanner, fields) ? 1 - year : year, month, day);
  scanner.check_range(fields.day.month() == month && fields.day.day() == day);
  return fields;
}

std::string format_datetime(ValueView value, TimeStyle style, absl::TimeZone zone) {
  if (is_infinite_time(value.get_bits())) {
    return value.get_bits() > 0 ? "infinity" : "-infinity";
  }
  absl::CivilDay day = kEpochDay;
  std::string time;
  if (value.get_type() == ValueType::kDate) {
    day += value.get_bits();
  } else {
    const absl::TimeZone::CivilInfo local =
        (style == TimeStyle::kWithOffset ? zone : absl::UTCTimeZone())
            .At(absl::FromUnixMicros(value.get_bits()));
    day = absl::CivilDay(local.cs);
    time = fmt::format("{}{:02}:{:02}:{:02}.{:06}", style == TimeStyle::kUniversal ? 'T' : ' ',
                       local.cs.hour(), local.cs.minute(), local.cs.second(),
                       absl::ToInt64Microseconds(local.subsecond));
    time.resize(time.find_last_not_of('0') + 1);
    time.resize(time.size() - (time.back() == '.' ? 1 : 0));
    time += style == TimeStyle::kWithOffset  ? format_offset(local.offset)
            : style == TimeStyle::kUniversal ? "Z"
                                             : "";
  }
  return fmt::format("{:04}-{:02}-{:02}{}{}", day.year() > 0 ? day.year() : 1 - day.year(),
                     day.month(), day.day(), time, day.year() > 0 ? "" : " BC");
}

}  // namespace tessdb::text
