// to_char of numbers, with the patterns FM, 9, 0 and the separators.

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "engine/program/decimal.h"
#include "gateway/expression/scalar_functions.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {
namespace {

struct NumberPattern {
  bool omits_padding = false;
  bool has_point = false;
  std::string integer_part;  // Of 9, 0 and commas.
  std::string fraction;      // Of 9 and 0.
};

NumberPattern parse_number_pattern(std::string_view text) {
  constexpr std::size_t kMaxPatternSize = 100;
  std::string rest =
      absl::StrReplaceAll(absl::AsciiStrToUpper(std::string(text)), {{"G", ","}, {"D", "."}});
  NumberPattern pattern{rest.starts_with("FM")};
  rest.erase(0, pattern.omits_padding ? 2 : 0);
  const std::size_t point = rest.find('.');
  pattern.has_point = point != std::string::npos;
  pattern.integer_part = rest.substr(0, point);
  pattern.fraction = pattern.has_point ? rest.substr(point + 1) : "";
  const std::string& digits = pattern.integer_part;
  if (digits.empty() || digits.front() == ',' || digits.back() == ',' ||
      digits.find_first_not_of("90,") != std::string::npos || rest.size() > kMaxPatternSize ||
      pattern.fraction.find_first_not_of("90") != std::string::npos ||
      (pattern.has_point && pattern.fraction.empty())) {
    throw_unsupported(fmt::format("the pattern \"{:.100}\" of to_char for a number", text));
  }
  return pattern;
}

// Returns the positions from the first digit on. `digits` are replaced by # if they do not fit.
std::string fill_integer_part(const NumberPattern& pattern, std::string digits, bool overflows) {
  const std::size_t first_zero = pattern.integer_part.find('0');
  std::string result;
  for (std::size_t index = pattern.integer_part.size();
       index-- > 0 && (overflows || !digits.empty() || index >= first_zero);) {
    const bool is_separator = pattern.integer_part[index] == ',';
    result.insert(0, 1,
                  is_separator     ? ','
                  : overflows      ? '#'
                  : digits.empty() ? '0'
                                   : digits.back());
    digits.resize(digits.size() - (is_separator || digits.empty() ? 0 : 1));
  }
  return result;
}

Value format_number(const ScalarCall& call) {
  const NumberPattern pattern = parse_number_pattern(call.get_text(1));
  std::string text = round_decimal(call.get_text(0), pattern.fraction.size());
  const bool is_negative = text.starts_with('-');
  text.erase(0, is_negative ? 1 : 0);
  const std::string digits = text.substr(0, text.find('.'));
  std::string fraction = pattern.has_point ? text.substr(digits.size()) : "";
  const bool overflows = std::ssize(digits) > std::ssize(pattern.integer_part) -
                                                  std::ranges::count(pattern.integer_part, ',');
  if (overflows && pattern.has_point) {
    fraction = "." + std::string(pattern.fraction.size(), '#');
  }
  const std::size_t min_size = pattern.fraction.find_last_of('0') + 2;  // With the point.
  while (pattern.omits_padding && fraction.size() > min_size && fraction.back() == '0') {
    fraction.pop_back();
  }
  // A zero before the point is omitted if a digit follows.
  const bool omits_zero = digits == "0" && fraction.size() > 1;
  const std::string integer_part =
      (is_negative ? "-" : "") + fill_integer_part(pattern, omits_zero ? "" : digits, overflows);
  return fmt::format("{:>{}}{}", integer_part,
                     pattern.omits_padding ? 0 : pattern.integer_part.size() + 1, fraction);
}

}  // namespace

std::vector<ScalarFunction> list_number_formats() {
  return {{"to_char", SqlTypeId::kText, {SqlTypeId::kNumeric, SqlTypeId::kText}, format_number}};
}

}  // namespace tessdb::gateway
