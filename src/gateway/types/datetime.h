#pragma once

// Dates, timestamps and intervals. A timestamp without time zone, called a local time here, is
// stored as if its zone were UTC. Infinities stay infinite. Errors throw SqlError.

#include <absl/functional/function_ref.h>

#include "gateway/types/sql_type.h"
#include "gateway/types/time_zone.h"
#include "text/time_text.h"

namespace tessdb::gateway {

using text::kMicrosecondsPerDay;
using text::kMicrosecondsPerSecond;

// The length of a day or a month depends on the time to which it is added.
struct Interval {
  // The inverse of encode_value.
  static Interval decode_value(ValueView value);
  // Both throw 22008 if a part is out of range.
  static Interval from_parts(__int128 microseconds, __int128 days, __int128 months);
  [[nodiscard]] Interval multiply_by(std::int64_t factor) const;
  // Applies `scale` to each part. As in PostgreSQL, a fraction of a month or a day goes to the next
  // smaller part.
  [[nodiscard]] Interval scale_parts(absl::FunctionRef<double(double)> scale) const;
  [[nodiscard]] Value encode_value() const;

  std::int64_t microseconds = 0;
  std::int32_t days = 0;
  std::int32_t months = 0;
};

inline bool is_finite(Timestamp time) {
  return time != Timestamp::min() && time != Timestamp::max();
}

// Throws 22008 if the time is out of range.
Timestamp make_timestamp(__int128 microseconds_since_1970);
Timestamp convert_to_local_time(Timestamp time, absl::TimeZone zone);
// As in PostgreSQL, a local time that is skipped or repeated gets the later of its two meanings.
Timestamp convert_from_local_time(Timestamp local_time, absl::TimeZone zone);
// Adds months and days to the local time in `zone`.
Timestamp add_interval(Timestamp time, Interval interval, absl::TimeZone zone);

// `type` is date, timestamp or timestamptz. The formats are those of ISO 8601.
Value parse_datetime(SqlType type, std::string_view text, const FormatContext& context);
std::string format_datetime(SqlType type, ValueView value, absl::TimeZone zone);
// Accepts a name with a slash, "UTC", "GMT" or "Z". Abbreviations are ambiguous.
absl::TimeZone parse_zone_name(std::string_view name);
// A time of day is a number of microseconds from 0 to those of a whole day.
std::int64_t parse_time_of_day(std::string_view text);
inline std::int64_t get_time_of_day(__int128 microseconds) {
  return static_cast<std::int64_t>((microseconds % kMicrosecondsPerDay + kMicrosecondsPerDay) %
                                   kMicrosecondsPerDay);
}
Interval parse_interval(std::string_view text);
std::string format_interval(Interval interval);

}  // namespace tessdb::gateway
