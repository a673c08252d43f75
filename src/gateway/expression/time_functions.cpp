// The scalar functions of times and intervals.

#include <absl/strings/ascii.h>

#include <cmath>

#include "gateway/expression/scalar_functions.h"
#include "gateway/sql_error.h"
#include "gateway/types/array_value.h"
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
  const Interval interval = call.get_type(1) == kTimeOfDay
                                ? Interval{call.get_integer(1)}
                                : Interval::decode_value(call.arguments[1]);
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

// Returns the name for a pattern Mon, MON or AM at the start of `pattern`, which has the same size.
std::optional<std::string> find_calendar_name(std::string_view pattern, const LocalTime& time) {
  constexpr std::string_view kMonths = "JanFebMarAprMayJunJulAugSepOctNovDec";
  const std::string start = absl::AsciiStrToUpper(std::string(pattern.substr(0, 5)));
  if (pattern.starts_with("AM") || pattern.starts_with("PM")) {
    return time.second.hour() < 12 ? "AM" : "PM";
  }
  if (start == "MONTH" || (!pattern.starts_with("Mon") && !pattern.starts_with("MON"))) {
    return std::nullopt;
  }
  const std::string name(kMonths.substr(3 * static_cast<std::size_t>(time.second.month() - 1), 3));
  return pattern[1] == 'O' ? absl::AsciiStrToUpper(name) : name;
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
      {"HH12", (second.hour() + 11) % 12 + 1, 2},
      {"IW", (absl::GetYearDay(time.get_thursday()) + 6) / 7, 2},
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
    if (const std::optional<std::string> name = find_calendar_name(rest, time)) {
      result += *name;
      size = name->size();
    } else if (pattern != std::end(patterns) && !is_other_pattern) {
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
  const auto divide_part = [&](double part) {
    return compute_operator(Opcode::kDivide, part, call.arguments[1]).get_double();
  };
  return interval.scale_parts(divide_part).encode_value();
}

Timestamp make_local_time(const std::array<std::int64_t, 6>& fields) {
  constexpr std::int64_t kMaxYear = 294'246;
  const auto [year, month, day, hour, minute, second] = fields;
  const absl::CivilSecond time(std::clamp<std::int64_t>(year, 1, kMaxYear), month, day, hour,
                               minute, second);
  if (time.year() != year || time.month() != month || time.day() != day || time.hour() != hour ||
      time.minute() != minute) {
    throw SqlError(sqlstate::kDatetimeFieldOverflow, "date/time field value out of range");
  }
  return make_timestamp(__int128{time - absl::CivilSecond(text::kEpochDay)} *
                        kMicrosecondsPerSecond);
}

Value make_date(const ScalarCall& call) {
  return compute_cast(
      make_local_time({call.get_integer(0), call.get_integer(1), call.get_integer(2)}), kDate);
}

// PostgreSQL also accepts many texts that do not have the form of their pattern.
Timestamp parse_time_pattern(const ScalarCall& call) {
  constexpr std::array<std::string_view, 6> kPatterns = {"YYYY", "MM", "DD", "HH24", "MI", "SS"};
  std::array<std::int64_t, 6> fields = {0, 1, 1};
  std::string_view input = call.get_text(0);
  const std::string pattern = absl::AsciiStrToUpper(std::string(call.get_text(1)));
  bool is_valid = pattern.find(kPatterns[0]) != std::string::npos;
  for (std::string_view rest = pattern; is_valid && !rest.empty();) {
    const auto* name = std::ranges::find_if(
        kPatterns, [&](auto candidate) { return rest.starts_with(candidate); });
    const std::size_t size = name == kPatterns.end() ? 1 : name == kPatterns.begin() ? 4 : 2;
    const std::string field(input.substr(0, size));
    is_valid = field.size() == size &&
               (name == kPatterns.end() ? field[0] == rest[0] && !absl::ascii_isalnum(rest[0])
                                        : std::ranges::all_of(field, absl::ascii_isdigit));
    if (is_valid && name != kPatterns.end()) {
      fields[name - kPatterns.begin()] = std::stoi(field);
    }
    input.remove_prefix(field.size());
    rest.remove_prefix(name == kPatterns.end() ? 1 : name->size());
  }
  if (!is_valid || !input.empty()) {
    throw_unsupported(fmt::format(R"(parsing "{:.100}" with the pattern "{:.100}")",
                                  call.get_text(0), call.get_text(1)));
  }
  return make_local_time(fields);
}

// A negative field borrows from the next one, and days from the month of the earlier time.
Value compute_age(const ScalarCall& call) {
  const bool is_negative = call.arguments[0].get_bits() < call.arguments[1].get_bits();
  const LocalTime later(call, is_negative ? 1 : 0);
  const LocalTime earlier(call, is_negative ? 0 : 1);
  const auto get_clock_time = [](const LocalTime& time) {
    return (time.second - absl::CivilSecond(absl::CivilDay(time.second))) * kMicrosecondsPerSecond +
           time.microseconds;
  };
  const absl::CivilMonth first_month(earlier.second);
  const std::int64_t microseconds = get_clock_time(later) - get_clock_time(earlier);
  std::int64_t days = later.second.day() - earlier.second.day() - (microseconds < 0 ? 1 : 0);
  std::int64_t months = absl::CivilMonth(later.second) - first_month;
  for (; days < 0; --months) {
    days += absl::CivilDay(first_month + 1) - absl::CivilDay(first_month);
  }
  return Interval::from_parts(get_time_of_day(microseconds), days, months)
      .multiply_by(is_negative ? -1 : 1)
      .encode_value();
}

Value list_times(const ScalarCall& call) {
  constexpr std::size_t kMaxTimeCount = 1 << 17;
  const Interval step = Interval::decode_value(call.arguments[2]);
  const __int128 length =
      step.microseconds + (__int128{step.months} * 30 + step.days) * kMicrosecondsPerDay;
  if (length == 0) {
    throw SqlError(sqlstate::kInvalidParameterValue, "step size cannot equal zero");
  }
  const absl::TimeZone zone =
      call.get_type(0).id == kTimestampTz ? call.time.zone : absl::UTCTimeZone();
  const Timestamp last = call.arguments[1].get_timestamp();
  std::vector<Value> times;
  for (Timestamp time = call.arguments[0].get_timestamp(); length > 0 ? time <= last : time >= last;
       time = add_interval(time, step, zone)) {
    if (times.size() == kMaxTimeCount) {
      throw SqlError(sqlstate::kProgramLimitExceeded, "the series has more than {} times",
                     kMaxTimeCount);
    }
    times.emplace_back(time);
  }
  return make_array(times);
}

Value get_interval_part(const ScalarCall& call) {
  const auto [microseconds, days, months] = Interval::decode_value(call.arguments[0]);
  return call.get_integer(1) == 0 ? microseconds : call.get_integer(1) == 1 ? days : months;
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
      {"extract", kNumeric, {kText, kTimeOfDay}, extract_interval_field},
      {"age", kInterval, {kTimestamp, kTimestamp}, compute_age},
      {"age", kInterval, {kTimestampTz, kTimestampTz}, compute_age},
      {"make_date", kDate, {kInt4, kInt4, kInt4}, make_date},
      {"to_date",
       kDate,
       {kText, kText},
       [](const ScalarCall& call) { return compute_cast(parse_time_pattern(call), kDate); }},
      {"to_timestamp",
       kTimestampTz,
       {kText, kText},
       [](const ScalarCall& call) {
         return Value(convert_from_local_time(parse_time_pattern(call), call.time.zone));
       }},
      {"$time_of_day",
       kTimeOfDay,
       {},
       [](const ScalarCall& call) {
         const ValueView time = call.arguments[0];
         return is_finite(time.get_timestamp()) ? Value(get_time_of_day(time.get_bits())) : Value();
       },
       false},
      {"$shift_time_of_day",
       kTimeOfDay,
       {},
       [](const ScalarCall& call) {
         return Value(get_time_of_day(__int128{call.get_integer(0)} +
                                      Interval::decode_value(call.arguments[1]).microseconds));
       },
       false},
      {"$join_interval",
       kInterval,
       {},
       [](const ScalarCall& call) {
         return Interval::from_parts(call.get_integer(0), call.get_integer(1), call.get_integer(2))
             .encode_value();
       }},
      {"$interval_part", kInt8, {}, get_interval_part, false},
      {"$list_times", kUnknown, {}, list_times},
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
