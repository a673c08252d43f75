#pragma once

// Text forms for failure reports.

#include "model_database.h"

namespace tessdb::differential {

std::string format_cells(const Cells& cells);
// Expressions are in postfix order, with arguments in place of parameters and numeric opcodes.
std::string format_program(const Program& program, const std::vector<Argument>& arguments);
std::string format_outcome(const ProgramOutcome& outcome);

}  // namespace tessdb::differential
