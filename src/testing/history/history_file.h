#pragma once

// A history file has one JSON object for each line. A write appears twice: before it is sent, and
// when it completes. So the file of a client that was killed is still valid.

#include <istream>
#include <string>
#include <vector>

#include "testing/history/history.h"

namespace tessdb::history {

// Returns the line of `operation`, without a line break. Fields with default values are omitted.
std::string to_string(const Operation& operation);

// Returns the last version of each operation, in ID order. Ignores an unterminated last line.
Result<std::vector<Operation>> read_operations(std::istream& input);

}  // namespace tessdb::history
