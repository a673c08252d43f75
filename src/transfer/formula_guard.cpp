#include "transfer/formula_guard.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace tessdb::transfer {
namespace {

constexpr std::string_view kNumberCharacters = "0123456789.";

std::string_view skip_characters(std::string_view text, std::string_view characters) {
  return text.substr(std::min(text.find_first_not_of(characters), text.size()));
}

bool starts_with_any(std::string_view text, std::string_view characters) {
  return !text.empty() && characters.find(text.front()) != std::string_view::npos;
}

// `text` follows a sign. Returns true for a number, and for a number that another operand follows
// without an operator, which no formula grammar accepts: "49 151 1234", "49151@host", "5 dBm".
bool is_inert_after_sign(std::string_view text) {
  const std::string_view after_number = skip_characters(text, kNumberCharacters);
  const std::string_view rest = skip_characters(after_number, " ");
  if (rest.empty()) {
    return true;
  }
  const bool starts_with_number = absl::ascii_isdigit(text.front());
  const bool has_exponent = starts_with_any(after_number, "eE");
  const bool lacks_operator = absl::ascii_isalnum(rest.front()) || starts_with_any(rest, "@(");
  // A spreadsheet that repairs the syntax must still find no function call or external reference.
  const bool is_phone_number = skip_characters(rest, "0123456789. ()-/").empty();
  const bool has_call = !is_phone_number && rest.find_first_of("(|!") != std::string_view::npos;
  return starts_with_number && !has_exponent && lacks_operator && !has_call;
}

}  // namespace

bool needs_formula_guard(std::string_view text) {
  while (text.starts_with(kFormulaGuard)) {
    text.remove_prefix(kFormulaGuard.size());
  }
  text = skip_characters(text, " \t\r\n");
  return starts_with_any(text, "=@") ||
         (starts_with_any(text, "+-") && !is_inert_after_sign(text.substr(1)));
}

std::string_view remove_formula_guard(std::string_view text) {
  const bool is_guarded = text.starts_with(kFormulaGuard) && needs_formula_guard(text);
  return text.substr(is_guarded ? kFormulaGuard.size() : 0);
}

std::string_view remove_apostrophe_guard(std::string_view text) {
  const std::string_view rest = skip_characters(text, "' \t\r\n");
  const bool is_formula =
      starts_with_any(rest, "=@") ||
      (starts_with_any(rest, "+-") && !skip_characters(rest.substr(1), kNumberCharacters).empty());
  return text.substr(text.starts_with('\'') && is_formula ? 1 : 0);
}

}  // namespace tessdb::transfer
