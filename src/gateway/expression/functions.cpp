#include "gateway/expression/functions.h"

#include <absl/strings/ascii.h>

#include <charconv>
#include <cmath>

#include "common/errors.h"
#include "engine/program/text_operators.h"
#include "gateway/expression/scalar_functions.h"
#include "gateway/sql_error.h"
#include "gateway/types/array_value.h"
#include "gateway/types/datetime.h"
#include "gateway/types/value_format.h"

namespace tessdb::gateway {
namespace {

using enum SqlTypeId;

Value format_text(SqlType type, ValueView value, const FormatContext& context) {
  std::string text = format_output(type, value, context);
  // The cast shows a prefix length that the output format omits.
  if (type == kInet && text.find('/') == std::string::npos) {
    text += text.find(':') == std::string::npos ? "/32" : "/128";
  }
  return text;
}

Value convert_to_exact_integer(std::string_view decimal) {
  std::int64_t number = 0;
  const auto [end, error] = std::from_chars(decimal.begin(), decimal.end(), number);
  const bool is_exact =
      error == std::errc() &&
      decimal.find_first_not_of(".0", end - decimal.begin()) == std::string_view::npos;
  return is_exact ? Value(number) : Value();
}

// As in PostgreSQL on x86, the count wraps around and the result is truncated.
std::int64_t shift_bits(SqlType type, std::int64_t value, std::int64_t count, bool is_left) {
  count &= type == kInt8 ? 63 : 31;
  const std::int64_t result = is_left ? value << count : value >> count;
  return type == kInt8   ? result
         : type == kInt4 ? static_cast<std::int32_t>(result)
                         : static_cast<std::int16_t>(result);
}

Interval multiply_interval(Interval interval, double factor) {
  const double microseconds = std::rint(static_cast<double>(interval.microseconds) * factor);
  if (!(std::abs(microseconds) < 0x1p63 && std::abs(factor) < 0x1p63)) {
    throw SqlError(sqlstate::kDatetimeFieldOverflow, "interval out of range");
  }
  if (factor == std::rint(factor)) {
    return interval.multiply_by(static_cast<std::int64_t>(factor));
  }
  return interval.scale_parts([&](double part) { return part * factor; });
}

Interval add_intervals(Interval left, Interval right) {
  return Interval::from_parts(__int128{left.microseconds} + right.microseconds,
                              __int128{left.days} + right.days,
                              __int128{left.months} + right.months);
}

Value get_element(ValueView list, std::int64_t position) {
  std::vector<Value> elements = list_elements(list);
  return position < 1 || position > std::ssize(elements) ? Value()
                                                         : std::move(elements[position - 1]);
}

Interval subtract_times(Timestamp left, Timestamp right) {
  if (!is_finite(left) || !is_finite(right)) {
    throw SqlError(sqlstate::kDatetimeFieldOverflow, "cannot subtract infinite timestamps");
  }
  const __int128 difference =
      __int128{left.time_since_epoch().count()} - right.time_since_epoch().count();
  return Interval::from_parts(difference % kMicrosecondsPerDay, difference / kMicrosecondsPerDay,
                              0);
}

Value convert_to_epoch_seconds(SqlType type, ValueView value) {
  __int128 microseconds = 0;
  if (type == kInterval) {
    // A year has 365.25 days, and a month 30.
    const Interval interval = Interval::decode_value(value);
    const __int128 quarter_days = __int128{interval.months / 12} * 1461 +
                                  (interval.months % 12 * 30 + __int128{interval.days}) * 4;
    microseconds = interval.microseconds + quarter_days * (kMicrosecondsPerDay / 4);
  } else if (value.get_bits() == INT64_MAX || value.get_bits() == INT64_MIN) {
    throw_unsupported("a numeric value that is NaN or infinite");
  } else if (type == kDate) {
    return get_or_throw(parse_decimal(fmt::format("{}", __int128{value.get_bits()} * 86'400)));
  } else {
    microseconds = value.get_bits();
  }
  return get_or_throw(parse_decimal(fmt::format("{}e-6", microseconds)));
}

Timestamp convert_from_epoch_seconds(double seconds) {
  if (std::isinf(seconds)) {
    return seconds > 0 ? Timestamp::max() : Timestamp::min();
  }
  // PostgreSQL rounds after it has moved to its own epoch.
  constexpr std::int64_t kEpochSeconds = 946'684'800;
  const double microseconds = std::rint((seconds - kEpochSeconds) * kMicrosecondsPerSecond);
  return make_timestamp(std::abs(microseconds) < 0x1p64 ? static_cast<__int128>(microseconds) +
                                                              kEpochSeconds * kMicrosecondsPerSecond
                                                        : INT64_MAX);
}

Value cast_array(SqlType type, ValueView array) {
  std::vector<Value> elements = list_elements(array);
  for (Value& element : elements) {
    element = compute_cast(element, type.id);
  }
  return make_array(elements);
}

Value list_integers(__int128 first, std::int64_t last) {
  constexpr int kMaxCount = 1024;
  if (last - first >= kMaxCount) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "the range has more than {} keys", kMaxCount);
  }
  std::vector<Value> integers;
  for (; first <= last; ++first) {
    integers.emplace_back(static_cast<std::int64_t>(first));
  }
  return make_array(integers);
}

}  // namespace

Value call_function(const SqlExpression& node, std::span<const ValueView> arguments,
                    const FormatContext& time, SessionContext& session) {
  const ValueView first = arguments.empty() ? ValueView() : arguments.front();
  const ValueView last = arguments.empty() ? ValueView() : arguments.back();
  const auto get_zone = [&] {
    return arguments.size() > 1 ? parse_zone_name(last.get_string()) : time.zone;
  };
  switch (node.function) {
    case SqlFunction::kSessionCall:
      return session.call_session_function(static_cast<SessionFunction>(node.index), first);
    case SqlFunction::kFormatText:
    case SqlFunction::kPadSpaces:
      return format_text(node.operands[0]->type, first, time);
    case SqlFunction::kTruncateText:
      return take_left_characters(first.get_string(), last.get_int64());
    case SqlFunction::kParseText:
      return parse_text_value(node.computed_type, first.get_string(), time);
    case SqlFunction::kToLowerCase:
      return absl::AsciiStrToLower(std::string(first.get_string()));
    case SqlFunction::kToUpperCase:
      return absl::AsciiStrToUpper(std::string(first.get_string()));
    case SqlFunction::kRealToNumeric:
      return parse_text_value(kNumeric, fmt::format("{:.6g}", first.get_double()), time);
    case SqlFunction::kToExactInteger:
      return convert_to_exact_integer(first.get_string());
    case SqlFunction::kShiftLeft:
    case SqlFunction::kShiftRight:
      return shift_bits(node.computed_type, first.get_int64(), last.get_int64(),
                        node.function == SqlFunction::kShiftLeft);
    case SqlFunction::kBitwiseAnd:
      return first.get_int64() & last.get_int64();
    case SqlFunction::kBitwiseOr:
      return first.get_int64() | last.get_int64();
    case SqlFunction::kToLocalTime:
      return convert_to_local_time(first.get_timestamp(), get_zone());
    case SqlFunction::kFromLocalTime:
      return convert_from_local_time(first.get_timestamp(), get_zone());
    case SqlFunction::kAddInterval:
      return add_interval(
          first.get_timestamp(), Interval::decode_value(last),
          node.operands[0]->type.id == kTimestampTz ? time.zone : absl::UTCTimeZone());
    case SqlFunction::kMultiplyInterval:
      return multiply_interval(Interval::decode_value(first), last.get_double()).encode_value();
    case SqlFunction::kSubtractTimes:
      return subtract_times(first.get_timestamp(), last.get_timestamp()).encode_value();
    case SqlFunction::kToEpochSeconds:
      return convert_to_epoch_seconds(node.operands[0]->type, first);
    case SqlFunction::kFromEpochSeconds:
      return convert_from_epoch_seconds(first.get_double());
    case SqlFunction::kMakeArray:
    case SqlFunction::kMakeRecord:
      return make_array({arguments.begin(), arguments.end()});
    case SqlFunction::kGetElement:
      return get_element(first, last.get_int64());
    case SqlFunction::kOutputText:
      return format_output(node.operands[0]->type, first, time);
    case SqlFunction::kAddIntervals:
      return add_intervals(Interval::decode_value(first), Interval::decode_value(last))
          .encode_value();
    case SqlFunction::kScalar:
      return get_scalar_function(node.index).compute({node, arguments, time, session});
    case SqlFunction::kCastArray:
      return cast_array(node.computed_type, first);
    case SqlFunction::kListIntegers:
      return list_integers(first.get_int64(), last.get_int64());
    case SqlFunction::kIsElement:
    case SqlFunction::kNextValue:
    case SqlFunction::kArgument:
    case SqlFunction::kCall:
      break;
  }
  TESSDB_CHECK(false, "the function needs the evaluator");
}

bool accepts_nulls(const SqlExpression& node) {
  return node.function == SqlFunction::kMakeArray || node.function == SqlFunction::kMakeRecord ||
         (node.function == SqlFunction::kScalar && get_scalar_function(node.index).accepts_nulls);
}

}  // namespace tessdb::gateway
