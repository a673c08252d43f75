#include "engine/program/decimal.h"

#include <algorithm>
#include <boost/multiprecision/cpp_int.hpp>
#include <charconv>

#include "common/errors.h"
#include "tessdb/limits.h"

namespace tessdb {
namespace {

// It holds 128 bits without an allocation.
using Integer = boost::multiprecision::number<boost::multiprecision::cpp_int_backend<>,
                                              boost::multiprecision::et_off>;

constexpr std::string_view kDigits = "0123456789";

struct DecimalParts {
  explicit DecimalParts(std::string_view text) : is_negative(text.starts_with('-')) {
    text.remove_prefix(is_negative ? 1 : 0);
    const std::size_t period = std::min(text.find('.'), text.size());
    integer = text.substr(0, period);
    integer.remove_prefix(std::min(integer.find_first_not_of('0'), integer.size()));
    fraction = text.substr(std::min(period + 1, text.size()));
  }

  [[nodiscard]] std::string_view get_significant_fraction() const {
    return fraction.substr(0, fraction.find_last_not_of('0') + 1);
  }
  [[nodiscard]] bool is_zero() const {
    return integer.empty() && get_significant_fraction().empty();
  }

  bool is_negative;
  std::string_view integer;  // Without leading zeros, so possibly empty.
  std::string_view fraction;
};

bool has_only_digits(std::string_view text) {
  return std::ranges::all_of(text, [](char digit) { return digit >= '0' && digit <= '9'; });
}

Integer get_power_of_ten(std::size_t exponent) { return pow(Integer(10), exponent); }

// Returns the number times 10^scale. Precondition: `scale` is at least the number's.
Integer convert_to_units(const DecimalParts& parts, std::size_t scale) {
  constexpr std::size_t kChunkSize = 18;
  Integer units = 0;
  for (std::string_view digits : {parts.integer, parts.fraction}) {
    for (; !digits.empty(); digits.remove_prefix(std::min(digits.size(), kChunkSize))) {
      std::uint64_t chunk = 0;
      std::uint64_t factor = 1;
      for (const char digit : digits.substr(0, kChunkSize)) {
        chunk = chunk * 10 + (digit & 0xF);
        factor *= 10;
      }
      units = units * factor + chunk;
    }
  }
  if (scale > parts.fraction.size()) {
    units *= get_power_of_ten(scale - parts.fraction.size());
  }
  return parts.is_negative ? -units : units;
}

// `digits` is the magnitude times 10^scale.
std::string format_digits(bool is_negative, std::string digits, std::size_t scale) {
  digits.erase(0, digits.find_first_not_of('0'));
  is_negative &= !digits.empty();
  if (digits.size() <= scale) {
    digits.insert(0, scale + 1 - digits.size(), '0');
  }
  if (scale > 0) {
    digits.insert(digits.size() - scale, 1, '.');
  }
  return is_negative ? '-' + digits : digits;
}

Status make_overflow_error() {
  return make_error(ErrorCode::kOverflow,
                    "a decimal has more than {} digits before or after its period",
                    kMaxDecimalDigitCount);
}

Result<std::string> check_digit_counts(std::string decimal) {
  const DecimalParts parts(decimal);
  if (std::max(parts.integer.size(), parts.fraction.size()) > kMaxDecimalDigitCount) {
    return make_overflow_error();
  }
  return decimal;
}

Result<std::string> format_units(const Integer& units, std::size_t scale) {
  const Integer magnitude = abs(units);
  return check_digit_counts(
      format_digits(units < 0,
                    magnitude <= UINT64_MAX ? std::to_string(magnitude.convert_to<std::uint64_t>())
                                            : magnitude.str(),
                    scale));
}

// Returns the position and the value of the first nonzero group of four digits, counted from the
// period. PostgreSQL derives the scale of a quotient from them.
std::pair<std::int64_t, int> find_leading_group(const DecimalParts& parts) {
  if (parts.is_zero()) {
    return {0, 0};
  }
  const std::size_t padding = (4 - parts.integer.size() % 4) % 4;
  const std::string digits =
      fmt::format("{}{}{}000", std::string(padding, '0'), parts.integer, parts.fraction);
  const std::size_t group_index = digits.find_first_not_of('0') / 4;
  int group = 0;
  std::from_chars(&digits[4 * group_index], &digits[4 * group_index] + 4, group);
  return {static_cast<std::int64_t>((padding + parts.integer.size()) / 4 - 1 - group_index), group};
}

std::size_t choose_quotient_scale(const DecimalParts& dividend, const DecimalParts& divisor) {
  constexpr std::int64_t kSignificantDigitCount = 16;
  const auto [dividend_position, dividend_group] = find_leading_group(dividend);
  const auto [divisor_position, divisor_group] = find_leading_group(divisor);
  const std::int64_t position =
      dividend_position - divisor_position - (dividend_group <= divisor_group ? 1 : 0);
  const std::size_t scale = std::max<std::int64_t>(kSignificantDigitCount - 4 * position, 0);
  return std::min(std::max({scale, dividend.fraction.size(), divisor.fraction.size()}),
                  kMaxDecimalDigitCount);
}

Status make_division_error() { return {ErrorCode::kDivisionByZero, "division by zero"}; }

bool consume_sign(std::string_view& text) {
  const bool is_negative = text.starts_with('-');
  text.remove_prefix(is_negative || text.starts_with('+') ? 1 : 0);
  return is_negative;
}

std::string_view consume_digits(std::string_view& text) {
  const std::string_view digits = text.substr(0, text.find_first_not_of(kDigits));
  text.remove_prefix(digits.size());
  return digits;
}

}  // namespace

Result<std::string> normalize_decimal(std::string_view text) {
  const bool is_negative = consume_sign(text);
  std::string digits(consume_digits(text));
  std::int64_t scale = 0;
  if (text.starts_with('.')) {
    text.remove_prefix(1);
    const std::string_view fraction = consume_digits(text);
    digits += fraction;
    scale = static_cast<std::int64_t>(fraction.size());
  }
  std::string_view exponent_digits = "0";
  bool is_exponent_negative = false;
  if (text.starts_with('e') || text.starts_with('E')) {
    text.remove_prefix(1);
    is_exponent_negative = consume_sign(text);
    exponent_digits = consume_digits(text);
  }
  if (digits.empty() || exponent_digits.empty() || !text.empty()) {
    return Status(ErrorCode::kInvalidArgument, "the text is not a decimal number such as -12.50");
  }
  std::uint16_t exponent = 0;
  if (std::from_chars(exponent_digits.begin(), exponent_digits.end(), exponent).ec != std::errc()) {
    return make_overflow_error();
  }
  scale += is_exponent_negative ? exponent : -exponent;
  // Further zeros would change neither a zero nor an overflow.
  digits.append(std::clamp<std::int64_t>(-scale, 0, kMaxDecimalDigitCount), '0');
  return check_digit_counts(
      format_digits(is_negative, std::move(digits), std::max<std::int64_t>(scale, 0)));
}

bool is_canonical_decimal(std::string_view text) {
  const DecimalParts parts(text);
  const std::size_t canonical_size = (parts.is_negative && !parts.is_zero() ? 1 : 0) +
                                     std::max<std::size_t>(parts.integer.size(), 1) +
                                     (parts.fraction.empty() ? 0 : 1 + parts.fraction.size());
  return text.size() == canonical_size &&
         has_only_digits(text.substr(parts.is_negative ? 1 : 0, 1)) &&
         has_only_digits(parts.integer) && has_only_digits(parts.fraction) && text != "-" &&
         std::max(parts.integer.size(), parts.fraction.size()) <= kMaxDecimalDigitCount;
}

int compare_decimals(std::string_view left, std::string_view right) {
  const DecimalParts first(left);
  const DecimalParts second(right);
  if (first.is_negative != second.is_negative) {
    return first.is_negative ? -1 : 1;
  }
  const auto get_magnitude = [](const DecimalParts& parts) {
    return std::tuple(parts.integer.size(), parts.integer, parts.get_significant_fraction());
  };
  const auto order = get_magnitude(first) <=> get_magnitude(second);
  return order == 0 ? 0 : (order < 0) != first.is_negative ? -1 : 1;
}

std::string get_decimal_sort_key(std::string_view decimal) {
  const DecimalParts parts(decimal);
  // The terminator puts -1.5 before -1 once the bytes are inverted.
  std::string key = fmt::format(
      "\x80{:c}{:c}{}{}\x01", static_cast<char>(parts.integer.size() >> 8),
      static_cast<char>(parts.integer.size()), parts.integer, parts.get_significant_fraction());
  if (parts.is_negative) {
    std::ranges::transform(key, key.begin(), [](char byte) { return static_cast<char>(~byte); });
  }
  return key;
}

std::string parse_decimal_sort_key(std::string key) {
  constexpr std::size_t kHeaderSize = 3;
  if (key.size() <= kHeaderSize) {
    return {};
  }
  const bool is_negative = key.front() != '\x80';
  if (is_negative) {
    std::ranges::transform(key, key.begin(), [](char byte) { return static_cast<char>(~byte); });
  }
  const std::size_t integer_size =
      static_cast<std::uint8_t>(key[1]) << 8 | static_cast<std::uint8_t>(key[2]);
  const std::string digits = key.substr(kHeaderSize, key.size() - kHeaderSize - 1);
  return integer_size <= digits.size() && has_only_digits(digits)
             ? format_digits(is_negative, digits, digits.size() - integer_size)
             : std::string();
}

std::size_t count_integer_digits(std::string_view decimal) {
  return DecimalParts(decimal).integer.size();
}

std::size_t get_decimal_scale(std::string_view decimal) {
  return DecimalParts(decimal).fraction.size();
}

std::string round_decimal(std::string_view decimal, std::size_t scale) {
  const DecimalParts parts(decimal);
  std::string digits = fmt::format("0{}{}", parts.integer, parts.fraction);
  digits.resize(1 + parts.integer.size() + scale, '0');
  if (scale < parts.fraction.size() && parts.fraction[scale] >= '5') {
    const auto incremented = digits.begin() + digits.find_last_not_of('9');
    ++*incremented;
    std::fill(incremented + 1, digits.end(), '0');
  }
  return format_digits(parts.is_negative, std::move(digits), scale);
}

std::string negate_decimal(std::string_view decimal) {
  const DecimalParts parts(decimal);
  return parts.is_negative ? std::string(decimal.substr(1))
                           : fmt::format("{}{}", parts.is_zero() ? "" : "-", decimal);
}

Result<std::string> add_decimals(std::string_view left, std::string_view right) {
  const DecimalParts first(left);
  const DecimalParts second(right);
  const std::size_t scale = std::max(first.fraction.size(), second.fraction.size());
  return format_units(convert_to_units(first, scale) + convert_to_units(second, scale), scale);
}

Result<std::string> multiply_decimals(std::string_view left, std::string_view right) {
  const DecimalParts first(left);
  const DecimalParts second(right);
  return format_units(convert_to_units(first, first.fraction.size()) *
                          convert_to_units(second, second.fraction.size()),
                      first.fraction.size() + second.fraction.size());
}

Result<std::string> divide_decimals(std::string_view left, std::string_view right) {
  const DecimalParts first(left);
  const DecimalParts second(right);
  const Integer divisor = convert_to_units(second, second.fraction.size());
  if (divisor == 0) {
    return make_division_error();
  }
  const std::size_t scale = choose_quotient_scale(first, second);
  const Integer doubled = 2 * convert_to_units(first, scale + second.fraction.size()) / divisor;
  return format_units((doubled + doubled.sign()) / 2, scale);
}

Result<std::string> compute_decimal_remainder(std::string_view left, std::string_view right) {
  const DecimalParts first(left);
  const DecimalParts second(right);
  const std::size_t scale = std::max(first.fraction.size(), second.fraction.size());
  const Integer divisor = convert_to_units(second, scale);
  if (divisor == 0) {
    return make_division_error();
  }
  return format_units(convert_to_units(first, scale) % divisor, scale);
}

}  // namespace tessdb
