#pragma once

// A spreadsheet evaluates a field that looks like a formula, even in quotes. An apostrophe in front
// keeps it text.

#include <string_view>

namespace tessdb::transfer {

inline constexpr char kFormulaGuard = '\'';

// Returns true for a formula, also after apostrophes, so that guarding is reversible. A signed
// number, such as a phone number, is not a formula.
inline bool needs_formula_guard(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of("' \t\r\n"), text.size()));
  const bool has_sign = text.starts_with('+') || text.starts_with('-');
  return text.starts_with('=') || text.starts_with('@') ||
         (has_sign && text.find_first_not_of("0123456789.", 1) != std::string_view::npos);
}

inline std::string_view remove_formula_guard(std::string_view text) {
  return text.substr(text.starts_with(kFormulaGuard) && needs_formula_guard(text) ? 1 : 0);
}

}  // namespace tessdb::transfer
