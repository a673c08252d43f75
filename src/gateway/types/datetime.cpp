#include "gateway/types/datetime.h"

#include <cmath>

#include "common/buffer.h"
#include "engine/program/conversion.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

absl::Time convert_to_absl(Timestamp time) {
  return absl::FromUnixMicros(time.time_since_epoch().count());
}

Timestamp shift_time(Timestamp time, __int128 microseconds) {
  return is_finite(time) ? make_timestamp(time.time_since_epoch().count() + microseconds) : time;
}

// The day is at most the last of the resulting month.
Timestamp add_months(Timestamp local_time, std::int32_t months) {
  const absl::CivilDay day = absl::ToCivilDay(convert_to_absl(local_time), absl::UTCTimeZone());
  const absl::CivilMonth month = absl::CivilMonth(day) + months;
  const absl::CivilDay result =
      std::min(absl::CivilDay(month) + (day.day() - 1), absl::CivilDay(month + 1) - 1);
  return shift_time(local_time, __int128{result - day} * kMicrosecondsPerDay);
}

}  // namespace

Interval Interval::decode_value(ValueView value) {
  return load_unaligned<Interval>(value.get_string().data());
}

Interval Interval::from_parts(__int128 microseconds, __int128 days, __int128 months) {
  const Interval interval{static_cast<std::int64_t>(microseconds), static_cast<std::int32_t>(days),
                          static_cast<std::int32_t>(months)};
  if (interval.microseconds != microseconds || interval.days != days || interval.months != months) {
    throw SqlError(sqlstate::kDatetimeFieldOverflow, "interval out of range");
  }
  return interval;
}

Interval Interval::multiply_by(std::int64_t factor) const {
  const __int128 wide_factor = factor;
  return from_parts(microseconds * wide_factor, days * wide_factor, months * wide_factor);
}

Interval Interval::scale_parts(absl::FunctionRef<double(double)> scale) const {
  constexpr double kSecondsPerDay = 86'400;
  const auto convert_part = [](double number) {
    if (!(std::abs(number) < 0x1p63)) {
      throw SqlError(sqlstate::kDatetimeFieldOverflow, "interval out of range");
    }
    return __int128{static_cast<std::int64_t>(number)};
  };
  const auto round_fraction = [](double number) { return std::rint(number * 1e6) / 1e6; };
  const double scaled_months = scale(months);
  const double scaled_days = scale(days);
  const double month_days = round_fraction((scaled_months - std::trunc(scaled_months)) * 30);
  const double seconds =
      round_fraction((scaled_days - std::trunc(scaled_days) + month_days - std::trunc(month_days)) *
                     kSecondsPerDay);
  return from_parts(
      convert_part(std::rint(scale(static_cast<double>(microseconds)) +
                             std::fmod(seconds, kSecondsPerDay) * kMicrosecondsPerSecond)),
      convert_part(scaled_days) + convert_part(month_days) + convert_part(seconds / kSecondsPerDay),
      convert_part(scaled_months));
}

Value Interval::encode_value() const {
  return Bytes{{reinterpret_cast<const char*>(this), sizeof(*this)}};
}

Timestamp make_timestamp(__int128 microseconds_since_1970) {
  if (!is_time_in_range(ValueType::kTimestamp, microseconds_since_1970)) {
    throw SqlError(sqlstate::kDatetimeFieldOverflow, "timestamp out of range");
  }
  return Timestamp(std::chrono::microseconds(static_cast<std::int64_t>(microseconds_since_1970)));
}

Timestamp convert_to_local_time(Timestamp time, absl::TimeZone zone) {
  return shift_time(time, text::get_shift_to_local_time(time, zone));
}

Timestamp convert_from_local_time(Timestamp local_time, absl::TimeZone zone) {
  return shift_time(local_time, text::get_shift_from_local_time(local_time, zone));
}

Timestamp add_interval(Timestamp time, Interval interval, absl::TimeZone zone) {
  if (interval.months != 0) {
    time = convert_from_local_time(add_months(convert_to_local_time(time, zone), interval.months),
                                   zone);
  }
  if (interval.days != 0) {
    time = convert_from_local_time(shift_time(convert_to_local_time(time, zone),
                                              __int128{interval.days} * kMicrosecondsPerDay),
                                   zone);
  }
  return shift_time(time, interval.microseconds);
}

}  // namespace tessdb::gateway
