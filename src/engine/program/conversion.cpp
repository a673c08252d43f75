#include "engine/program/conversion.h"

#include <charconv>
#include <cmath>

#include "common/errors.h"
#include "engine/program/column_type.h"
#include "engine/program/decimal.h"
#include "engine/program/inet.h"
#include "tessdb/expression.h"
#include "tessdb/limits.h"

namespace tessdb {
namespace {

using enum ValueType;

constexpr std::int64_t kMicrosecondsPerDay = 86'400'000'000;

[[gnu::cold]] ValueView fail_range(ValueType type, const TypeModifier& modifier, Status& error) {
  error = make_error(ErrorCode::kOverflow, "value is out of the range of {}",
                     to_string(ColumnType{type, modifier}));
  return {};
}

[[gnu::cold]] ValueView fail_conversion(ValueView value, ValueType type, Status& error) {
  error = make_error(ErrorCode::kTypeMismatch, "cannot convert {} to {}",
                     to_string(value.get_type()), to_string(type));
  return {};
}

ValueView copy_result(const Result<Value>& result, ScratchArena& arena, Status& error) {
  if (!result.is_ok()) {
    error = result.get_status();
    return {};
  }
  return {result->get_type(), arena.copy_bytes(result->get_string())};
}

template <typename Number>
ValueView parse_number(std::string_view decimal, ValueType type, Status& error) {
  Number number = 0;
  return std::from_chars(decimal.begin(), decimal.end(), number).ec == std::errc()
             ? ValueView(number)
             : fail_range(type, {}, error);
}

ValueView convert_to_int64(ValueView value, Status& error) {
  if (value.get_type() == kDouble) {
    const double rounded = std::nearbyint(value.get_double());
    return rounded >= -0x1p63 && rounded < 0x1p63 ? ValueView(static_cast<std::int64_t>(rounded))
                                                  : fail_range(kInt64, {}, error);
  }
  if (value.get_type() == kDecimal) {
    return parse_number<std::int64_t>(round_decimal(value.get_string(), 0), kInt64, error);
  }
  return is_string_type(value.get_type()) ? fail_conversion(value, kInt64, error)
                                          : ValueView(value.get_bits());
}

ValueView convert_to_double(ValueView value, Status& error) {
  if (value.get_type() == kInt64) {
    return static_cast<double>(value.get_bits());
  }
  return value.get_type() == kDecimal ? parse_number<double>(value.get_string(), kDouble, error)
                                      : fail_conversion(value, kDouble, error);
}

ValueView convert_to_decimal(ValueView value, ScratchArena& arena, Status& error) {
  if (value.get_type() == kInt64) {
    return {kDecimal, arena.copy_bytes(std::to_string(value.get_bits()))};
  }
  if (value.get_type() == kDouble) {
    // Further digits would show the binary rounding error.
    return std::isfinite(value.get_double())
               ? copy_result(parse_decimal(fmt::format("{:.15g}", value.get_double())), arena,
                             error)
               : fail_range(kDecimal, {}, error);
  }
  return value.get_type() == kText ? copy_result(parse_decimal(value.get_string()), arena, error)
                                   : fail_conversion(value, kDecimal, error);
}

ValueView convert_to_timestamp(ValueView value, Status& error) {
  if (value.get_type() != kDate) {
    return fail_conversion(value, kTimestamp, error);
  }
  std::int64_t bits = value.get_bits();
  return is_infinite_time(bits) || !__builtin_mul_overflow(bits, kMicrosecondsPerDay, &bits)
             ? ValueView(kTimestamp, bits)
             : fail_range(kTimestamp, {}, error);
}

ValueView convert_to_date(ValueView value, Status& error) {
  if (value.get_type() != kTimestamp) {
    return fail_conversion(value, kDate, error);
  }
  const std::int64_t bits = value.get_bits();
  return Date{is_infinite_time(bits)
                  ? bits
                  : bits / kMicrosecondsPerDay - (bits % kMicrosecondsPerDay < 0 ? 1 : 0)};
}

ValueView fit_integer(ValueView value, const TypeModifier& modifier, Status& error) {
  const std::int64_t number = value.get_bits();
  const bool fits = modifier.variant == TypeVariant::kInt16   ? std::in_range<std::int16_t>(number)
                    : modifier.variant == TypeVariant::kInt32 ? std::in_range<std::int32_t>(number)
                                                              : true;
  return fits ? value : fail_range(kInt64, modifier, error);
}

ValueView fit_double(ValueView value, const TypeModifier& modifier, Status& error) {
  if (modifier.variant != TypeVariant::kFloat32) {
    return value;
  }
  const double number = value.get_double();
  const auto rounded = static_cast<float>(number);
  return std::isinf(rounded) == std::isinf(number) && (rounded == 0) == (number == 0)
             ? ValueView(double{rounded})
             : fail_range(kDouble, modifier, error);
}

// A tie is rounded away from the year 2000, as in PostgreSQL.
ValueView fit_timestamp(ValueView value, const TypeModifier& modifier, Status& error) {
  constexpr std::int64_t kYear2000 = 10957 * kMicrosecondsPerDay;
  std::int64_t bits = value.get_bits();
  if (!modifier.precision || is_infinite_time(bits)) {
    return value;
  }
  std::int64_t unit = 1;
  for (std::uint32_t digit = *modifier.precision; digit < kMaxTimestampPrecision; ++digit) {
    unit *= 10;
  }
  const std::int64_t excess = (bits % unit + unit) % unit;
  const bool rounds_up = 2 * excess > unit || (2 * excess == unit && bits >= kYear2000);
  return __builtin_add_overflow(bits, rounds_up ? unit - excess : -excess, &bits)
             ? fail_range(kTimestamp, modifier, error)
             : ValueView(kTimestamp, bits);
}

ValueView fit_text_value(std::string_view text, const TypeModifier& modifier, Status& error) {
  if (const std::size_t offset = get_valid_text_size(text); offset < text.size()) [[unlikely]] {
    error = make_error(ErrorCode::kTypeMismatch,
                       "text has the byte {:#04x} at offset {}; expected UTF-8 without a zero byte",
                       static_cast<std::uint8_t>(text[offset]), offset);
    return {};
  }
  if (modifier.variant == TypeVariant::kChar) {
    text = trim_spaces(text);
  }
  return text.size() <= modifier.precision.value_or(UINT32_MAX)
             ? ValueView(text)
             : fit_to_length(text, *modifier.precision, error);
}

ValueView fit_decimal(ValueView value, const TypeModifier& modifier, ScratchArena& arena,
                      Status& error) {
  if (!modifier.precision) {
    return value;
  }
  if (get_decimal_scale(value.get_string()) != modifier.scale) {
    value = {kDecimal, arena.copy_bytes(round_decimal(value.get_string(), modifier.scale))};
  }
  return count_integer_digits(value.get_string()) <= *modifier.precision - modifier.scale
             ? value
             : fail_range(kDecimal, modifier, error);
}

}  // namespace

bool is_assignable(ValueType source, ValueType target) {
  return source == target || source == kNull ||
         (source == kInt64 && (target == kDouble || target == kDecimal)) ||
         (source == kDecimal && target == kDouble);
}

ValueView convert_value(ValueView value, ValueType type, ScratchArena& arena, Status& error) {
  if (value.get_type() == type || value.is_null()) {
    return value;
  }
  switch (type) {
    case kInt64:
      return convert_to_int64(value, error);
    case kDouble:
      return convert_to_double(value, error);
    case kDecimal:
      return convert_to_decimal(value, arena, error);
    case kTimestamp:
      return convert_to_timestamp(value, error);
    case kDate:
      return convert_to_date(value, error);
    case kText:
      return arena.copy_bytes(to_string(value));
    case kInet:
      if (value.get_type() == kText) {
        return copy_result(parse_inet(value.get_string()), arena, error);
      }
      break;
    case kNull:
    case kBool:
    case kBytes:
      break;
  }
  return fail_conversion(value, type, error);
}

ValueView convert_for_type(ValueView value, const ColumnType& type, ScratchArena& arena,
                           Status& error) {
  if (type.modifier.variant == TypeVariant::kFloat32) [[unlikely]] {
    if (value.get_type() == kInt64) {
      return double{static_cast<float>(value.get_bits())};
    }
    if (value.get_type() == kDecimal) {
      return parse_number<float>(value.get_string(), kDouble, error);
    }
  }
  return convert_value(value, type.type, arena, error);
}

ValueView fit_value(ValueView value, const TypeModifier& modifier, ScratchArena& arena,
                    Status& error) {
  switch (value.get_type()) {
    case kInt64:
      return fit_integer(value, modifier, error);
    case kDouble:
      return fit_double(value, modifier, error);
    case kTimestamp:
      return fit_timestamp(value, modifier, error);
    case kText:
      return fit_text_value(value.get_string(), modifier, error);
    case kDecimal:
      return fit_decimal(value, modifier, arena, error);
    case kDate:
      return is_infinite_time(value.get_bits()) || std::in_range<std::int32_t>(value.get_bits())
                 ? value
                 : fail_range(kDate, modifier, error);
    case kNull:
    case kBool:
    case kBytes:
    case kInet:
      break;
  }
  return value;
}

bool can_change_values(const ColumnType& type) {
  return type.modifier.precision || type.modifier.variant == TypeVariant::kChar ||
         type.modifier.variant == TypeVariant::kFloat32;
}

bool has_value_rules(const ColumnType& type) {
  return type.type == kText || type.type == kDate || type.modifier != TypeModifier();
}

ValueView assign_value(ValueView value, const ColumnType& type, ScratchArena& arena,
                       Status& error) {
  if (!is_assignable(value.get_type(), type.type)) {
    error = make_error(ErrorCode::kTypeMismatch, "value has type {}; expected {}",
                       to_string(value.get_type()), to_string(type.type));
    return {};
  }
  return fit_value(convert_for_type(value, type, arena, error), type.modifier, arena, error);
}

Result<Value> assign_value(ValueView value, const ColumnType& type) {
  ScratchArena arena;
  Status error;
  const ValueView assigned = assign_value(value, type, arena, error);
  TESSDB_RETURN_IF_ERROR(error);
  return Value(assigned);
}

bool is_time_in_range(ValueType type, __int128 bits) {
  constexpr std::int64_t kFirstDay = -2'440'588;
  constexpr std::int64_t kLastDay = 2'145'042'905;
  return type == kDate ? bits >= kFirstDay && bits <= kLastDay
                       : bits >= __int128{kFirstDay} * kMicrosecondsPerDay && bits < INT64_MAX;
}

std::size_t count_characters(std::string_view text) {
  return std::ranges::count_if(text, [](char byte) { return (byte & 0xC0) != 0x80; });
}

std::string_view trim_spaces(std::string_view text) {
  return text.substr(0, text.find_last_not_of(' ') + 1);
}

ValueView fit_to_length(std::string_view text, std::int64_t max_length, Status& error) {
  const auto length = static_cast<std::int64_t>(count_characters(text));
  const std::size_t excess = length - std::clamp<std::int64_t>(max_length, 0, length);
  if (excess > text.size() - trim_spaces(text).size()) {
    error = make_error(ErrorCode::kOverflow, "{}: it has {} characters; expected at most {}",
                       kTextTooLongMessage, length, max_length);
    return {};
  }
  return text.substr(0, text.size() - excess);
}

}  // namespace tessdb
