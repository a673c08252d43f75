#pragma once

// A spreadsheet evaluates a field that is a formula, even in quotes. A guard in front keeps it
// text. See journal/csv_values.md.

#include <string_view>

namespace tessdb::transfer {

// The tab distinguishes the guard from an apostrophe that is part of another program's value.
inline constexpr std::string_view kFormulaGuard = "'\t";

// Returns true if a spreadsheet may evaluate `text`. Leading guards are ignored, so that
// remove_formula_guard reverses the guarding of any text.
bool needs_formula_guard(std::string_view text);
std::string_view remove_formula_guard(std::string_view text);

// Reverses the guarding of release 0.2.0, which wrote an apostrophe without a tab.
std::string_view remove_apostrophe_guard(std::string_view text);

}  // namespace tessdb::transfer
