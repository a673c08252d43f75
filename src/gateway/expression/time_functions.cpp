// The scalar functions of times and intervals.

#include <absl/strings/ascii.h>

#include <cmath>

#include "gateway/expression/scalar_functions.h"
#include "gateway/sql_error.h"
#include "gateway/types/datetime.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;
using text::kMicrosecondsPerHour;
using text::kMicrosecondsPerMinute;

struct LocalTime {
  // The argument at `index` is a finite timestamp, with or without a zone.
  LocalTime(const ScalarCall& call, std::size_t index)
      : zone(call.get_type(index).id == kTimestampTz ? call.time.zone : absl::UTCTimeZone()) {
    if (!is_finite(call.arguments[index].get_timestamp())) {
      throw_unsupported("a field of an infinite timestamp");
    }
    const absl::TimeZone::CivilInfo info =
        zone.At(absl::FromUnixMicros(call.arguments[index].get_bits()));
    second = info.cs;
    microseconds = absl::ToInt64Microseconds(info.subsecond);
  }

  // Monday is 1.
  [[nodiscard]] int get_weekday() const { return static_cast<int>(absl::GetWeekday(second)) + 1; }
  // Its year is that of the ISO week.
  [[nodiscard]] absl::CivilDay get_thursday() const {
    return absl::CivilDay(second) + (4 - get_weekday());
  }

  absl::TimeZone zone;
  absl::CivilSecond second;
  std::int64_t microseconds = 0;
};

// Returns the singular in lower case.
std::string get_field_name(const ScalarCall& call) {
  std::string name = absl::AsciiStrToLower(std::string(call.get_text(0)));
  name.resize(name.size() - (name.ends_with('s') ? 1 : 0));
  return name;
}

using FieldValues = std::initializer_list<std::pair<std::string_view, std::int64_t>>;

// `microseconds` are those since the start of the minute.
Value select_time_field(const ScalarCall& call, std::int64_t microseconds, FieldValues fields) {
  const std::string name = get_field_name(call);
  if (name == "second" || name == "millisecond" || name == "microsecond") {
    return get_or_throw(parse_decimal(fmt::format("{}e-{}", microseconds,
                                                  name == "second"        ? 6
                                                  : name == "millisecond" ? 3
                                                                          : 0)));
  }
  for (const auto& [candidate, value] : fields) {
    if (candidate == name) {
      return compute_cast(value, kNumeric);
    }
  }
  throw_unsupported(
      fmt::format("the field \"{}\" of a {}", call.get_text(0), to_string(call.get_type(1))));
}

Value extract_timestamp_field(const ScalarCall& call) {
  const LocalTime time(call, 1);
  const absl::CivilSecond second = time.second;
  return select_time_field(call, second.second() * kMicrosecondsPerSecond + time.microseconds,
                           {{"year", second.year() - (second.year() <= 0 ? 1 : 0)},
                            {"quarter", (second.month() + 2) / 3},
                            {"month", second.month()},
                            {"week", (absl::GetYearDay(time.get_thursday()) + 6) / 7},
                            {"day", second.day()},
                            {"doy", absl::GetYearDay(second)},
                            {"dow", time.get_weekday() % 7},
                            {"isodow", time.get_weekday()},
                            {"hour", second.hour()},
                            {"minute", second.minute()}});
}

Value extract_interval_field(const ScalarCall& call) {
  const Interval interval = Interval::decode_value(call.arguments[1]);
  return select_time_field(call, interval.microseconds % kMicrosecondsPerMinute,
                           {{"year", interval.months / 12},
                            {"month", interval.months % 12},
                            {"day", interval.days},
                            {"hour", interval.microseconds / kMicrosecondsPerHour},
                            {"minute", interval.microseconds / kMicrosecondsPerMinute % 60}});
}

Value truncate_timestamp(const ScalarCall& call) {
  if (!is_finite(call.arguments[1].get_timestamp())) {
    return call.arguments[1];
  }
  const LocalTime time(call, 1);
  const absl::CivilSecond second = time.second;
  const std::string name = get_field_name(call);
  // Within a day, the offset of the zone stays.
  for (const auto& [candidate, excess] : FieldValues{
           {"millisecond", time.microseconds % 1000},
           {"second", time.microseconds},
           {"minute", time.microseconds + second.second() * kMicrosecondsPerSecond},
           {"hour", time.microseconds + (second - absl::CivilSecond(absl::CivilHour(second))) *
                                            kMicrosecondsPerSecond}}) {
    if (candidate == name) {
      return make_timestamp(call.arguments[1].get_bits() - excess);
    }
  }
  for (const auto& [candidate, day] :
       std::initializer_list<std::pair<std::string_view, absl::CivilDay>>{
           {"day", absl::CivilDay(second)},
           {"week", time.get_thursday() - 3},
           {"month", absl::CivilMonth(second)},
           {"quarter", absl::CivilMonth(second) - (second.month() - 1) % 3},
           {"year", absl::CivilYear(second)}}) {
    if (candidate == name) {
      return convert_from_local_time(
          make_timestamp(__int128{day - text::kEpochDay} * kMicrosecondsPerDay), time.zone);
    }
  }
  throw_unsupported(fmt::format("date_trunc with the unit \"{}\"", call.get_text(0)));
}

Value format_timestamp_pattern(const ScalarCall& call) {
  if (!is_finite(call.arguments[0].get_timestamp()) || call.get_text(1).empty()) {
    return {};
  }
  const LocalTime time(call, 0);
  const absl::CivilSecond second = time.second;
  const std::int64_t year = second.year() > 0 ? second.year() : 1 - second.year();
  const std::tuple<std::string_view, std::int64_t, int> patterns[] = {
      {"YYYY", year, 4},
      {"YY", year % 100, 2},
      {"MM", second.month(), 2},
      {"DDD", absl::GetYearDay(second), 3},
      {"DD", second.day(), 2},
      {"HH24", second.hour(), 2},
      {"MI", second.minute(), 2},
      {"SS", second.second(), 2},
      {"MS", time.microseconds / 1000, 3},
      {"US", time.microseconds, 6}};
  std::string result;
  for (std::string_view rest = call.get_text(1); !rest.empty();) {
    const std::string start = absl::AsciiStrToUpper(std::string(rest.substr(0, 4)));
    const auto* pattern = std::ranges::find_if(
        patterns, [&](const auto& entry) { return start.starts_with(std::get<0>(entry)); });
    const bool is_other_pattern = start == "SSSS" ||
                                  (start.starts_with("YYY") && start != "YYYY") ||
                                  start.starts_with("DDTH");
    std::size_t size = 1;
    if (pattern != std::end(patterns) && !is_other_pattern) {
      result += fmt::format("{:0{}}", std::get<1>(*pattern), std::get<2>(*pattern));
      size = std::get<0>(*pattern).size();
    } else if (absl::ascii_isalpha(rest[0]) || rest[0] == '\\') {
      throw_unsupported(fmt::format("the pattern of to_char at \"{}\"", rest));
    } else if (rest[0] == '"') {
      size = std::min(rest.find('"', 1), rest.size());
      result += rest.substr(1, size - 1);
      size = std::min(size + 1, rest.size());
    } else {
      result += rest[0];
    }
    rest.remove_prefix(size);
  }
  return result;
}

// For comparisons, a month has 30 days.
Value get_interval_length(const ScalarCall& call) {
  const Interval interval = Interval::decode_value(call.arguments[0]);
  const __int128 days = __int128{interval.months} * 30 + interval.days;
  return Interval::from_parts(interval.microseconds + days * kMicrosecondsPerDay, 0, 0)
      .microseconds;
}

// The second argument is true if each day has 24 hours.
Value get_fixed_interval_length(const ScalarCall& call) {
  const Interval interval = Interval::decode_value(call.arguments[0]);
  if (interval.months != 0 || (interval.days != 0 && !call.arguments[1].get_bool())) {
    throw SqlError(sqlstate::kDatetimeFieldOverflow, "the interval has no fixed length");
  }
  return get_interval_length(call);
}

Value divide_interval(const ScalarCall& call) {
  const Interval interval = Interval::decode_value(call.arguments[0]);
  if (interval.days != 0 || interval.months != 0) {
    throw_unsupported("a fraction of an interval with days or months");
  }
  const Value quotient = compute_operator(
      Opcode::kDivide, static_cast<double>(interval.microseconds), call.arguments[1]);
  return Interval{compute_cast(quotient, kInt8).get_int64()}.encode_value();
}

}  // namespace

std::vector<ScalarFunction> list_time_functions() {
  const auto read_clock_time = [](const ScalarCall& call) {
    return Value(call.session.read_cluster_clock());
  };
  return {
      {"extract", kNumeric, {kText, kTimestamp}, extract_timestamp_field},
      {"extract", kNumeric, {kText, kTimestampTz}, extract_timestamp_field},
      {"extract", kNumeric, {kText, kInterval}, extract_interval_field},
      {"date_trunc", kTimestamp, {kText, kTimestamp}, truncate_timestamp},
      {"date_trunc", kTimestampTz, {kText, kTimestampTz}, truncate_timestamp},
      {"to_char", kText, {kTimestamp, kText}, format_timestamp_pattern},
      {"to_char", kText, {kTimestampTz, kText}, format_timestamp_pattern},
      {"clock_timestamp", kTimestampTz, {}, read_clock_time, false, false, true},
      {"$interval_length", kInt8, {}, get_interval_length},
      {"$fixed_interval_length", kInt8, {}, get_fixed_interval_length},
      {"$divide_interval", kInterval, {}, divide_interval},
  };
}

}  // namespace tessdb::gateway
