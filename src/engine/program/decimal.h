#pragma once

// Exact decimal numbers. A decimal is its canonical text: an optional minus sign, an integer part
// without leading zeros and an optional fraction. The fraction keeps its trailing zeros, and zero
// has no sign. Results have the scales that PostgreSQL's numeric gives them.
//
// Operands are canonical. Any other text gives an unspecified result, but is safe.

#include <cstdint>
#include <string>
#include <string_view>

#include "tessdb/status.h"

namespace tessdb {

// Accepts a sign, digits with an optional period, and an exponent. Fails with kInvalidArgument, or
// with kOverflow beyond kMaxDecimalDigitCount.
Result<std::string> normalize_decimal(std::string_view text);
bool is_canonical_decimal(std::string_view text);

// Returns a negative number, zero or a positive number. Trailing zeros do not matter.
int compare_decimals(std::string_view left, std::string_view right);
// Returns bytes that compare as the numbers do.
std::string get_decimal_sort_key(std::string_view decimal);
// The inverse, without trailing zeros. The result is empty if `key` is malformed.
std::string parse_decimal_sort_key(std::string key);

// Returns 0 for a magnitude below 1.
std::size_t count_integer_digits(std::string_view decimal);
std::size_t get_decimal_scale(std::string_view decimal);
// Rounds half away from zero, or appends zeros, to exactly `scale` fractional digits.
std::string round_decimal(std::string_view decimal, std::size_t scale);
std::string negate_decimal(std::string_view decimal);

// These fail with kOverflow or kDivisionByZero.
Result<std::string> add_decimals(std::string_view left, std::string_view right);
Result<std::string> multiply_decimals(std::string_view left, std::string_view right);
// The quotient has at least 16 significant digits.
Result<std::string> divide_decimals(std::string_view left, std::string_view right);
// The result has the sign of `left`.
Result<std::string> compute_decimal_remainder(std::string_view left, std::string_view right);

}  // namespace tessdb
