#pragma once

// The ISO 8601 forms of dates and timestamps, for SQL and for the import and export commands.

#include <absl/time/time.h>

#include <optional>
#include <string>

#include "tessdb/value.h"

namespace tessdb::text {

inline constexpr std::int64_t kMicrosecondsPerSecond = 1'000'000;
inline constexpr std::int64_t kMicrosecondsPerMinute = 60 * kMicrosecondsPerSecond;
inline constexpr std::int64_t kMicrosecondsPerHour = 60 * kMicrosecondsPerMinute;
inline constexpr std::int64_t kMicrosecondsPerDay = 24 * kMicrosecondsPerHour;
inline constexpr absl::CivilDay kEpochDay(1970, 1, 1);

// Reads the tokens of a time or an interval, in lower case. The first error ends the input.
class TimeScanner {
 public:
  explicit TimeScanner(std::string_view text);
  TimeScanner(const TimeScanner&) = delete;
  TimeScanner& operator=(const TimeScanner&) = delete;

  // Returns kOk, kInvalidArgument for the syntax, or kOverflow for a field that is out of range.
  [[nodiscard]] ErrorCode get_error() const { return error_; }
  [[nodiscard]] bool is_at_end() const { return input_.empty(); }
  [[nodiscard]] bool is_at_digit() const { return count_digits() > 0; }
  [[nodiscard]] std::size_t count_digits() const { return count_characters("0123456789"); }
  // Returns true if the next digits are followed by one of `characters`.
  [[nodiscard]] bool has_digit_suffix(std::string_view characters) const {
    return input_.find_first_of(characters) == count_digits();
  }

  // Returns true before an offset such as "-05:30".
  [[nodiscard]] bool is_at_negative_offset_with_colon() const {
    return input_.starts_with('-') && input_.find_first_not_of("-0123456789") == input_.find(':') &&
           input_.find(':') != std::string_view::npos;
  }

  void skip_spaces() { input_.remove_prefix(count_characters(" \t,")); }
  bool consume_text(std::string_view text);
  // Returns 0 if there is no sign.
  int consume_sign() { return consume_text("-") ? -1 : static_cast<int>(consume_text("+")); }
  std::string_view read_word(std::string_view terminators = " ,");
  std::int64_t read_integer(std::int64_t maximum, std::size_t max_digit_count = SIZE_MAX);
  // Reads an optional period and the digits after it.
  double read_fraction();
  // Reads "MM" or "MM:SS.FFF", in microseconds.
  std::int64_t read_minutes();

  void check_syntax(bool is_valid) { check_input(is_valid, ErrorCode::kInvalidArgument); }
  void check_range(bool is_valid) { check_input(is_valid, ErrorCode::kOverflow); }

 private:
  void check_input(bool is_valid, ErrorCode error);
  [[nodiscard]] std::size_t count_characters(std::string_view characters) const {
    return std::min(input_.find_first_not_of(characters), input_.size());
  }

  std::string lower_case_;
  std::string_view input_;
  ErrorCode error_ = ErrorCode::kOk;
};

struct DatetimeFields {
  // Returns the date and the time as if their zone were UTC.
  [[nodiscard]] __int128 get_local_microseconds() const {
    return __int128{day - kEpochDay} * kMicrosecondsPerDay + time_of_day;
  }

  absl::CivilDay day;
  std::int64_t time_of_day = 0;          // In microseconds.
  std::optional<absl::TimeZone> zone{};  // From an offset, "Z", "UTC" or "GMT".
  std::string zone_name{};               // Any other zone, in lower case.
};

// Returns the bits of infinity or -infinity, and leaves any other input.
std::optional<std::int64_t> read_infinity(TimeScanner& scanner);
// PostgreSQL does not check the range of the fields of a time without colons, and refuses such a
// time before a negative offset with a colon.
enum class TimeSyntax : bool { kStandard, kPostgres };

// Reads all input: a date with the year first, and optionally a time, a zone and an era.
DatetimeFields read_datetime(TimeScanner& scanner, TimeSyntax syntax = TimeSyntax::kStandard);

enum class TimeStyle : std::uint8_t {
  kLocal,       // 2024-01-31 12:30:00
  kWithOffset,  // 2024-01-31 12:30:00+01
  kUniversal,   // 2024-01-31T12:30:00Z; the zone is UTC.
};

// `value` is a date, for which `style` and `zone` do not matter, or a timestamp.
std::string format_datetime(ValueView value, TimeStyle style, absl::TimeZone zone);

}  // namespace tessdb::text
