#pragma once

// The client library supplies computed defaults as ordinary parameters. So every evaluation of a
// transaction sees the same values, and a generated key can be routed.

#include <vector>

#include "engine/program/catalog.h"
#include "tessdb/program.h"

namespace tessdb {

// The source of one added parameter.
struct GeneratedValue {
  friend bool operator==(const GeneratedValue&, const GeneratedValue&) = default;

  Opcode opcode = Opcode::kCurrentTime;  // Or kNextValue or kRandomId.
  std::string table;                     // For kNextValue, like `column`.
  std::string column;
};

// Fails if the column's default is not a valid value of its type.
Status check_default(const ColumnSchema& column);

// Returns true if `operation` can insert a row, and gives no value to a column of `table` that has
// a computed default.
bool omits_computed_default(const Operation& operation, const Table& table);

// Adds the omitted assignments to `program`, which has `parameter_count` parameters. Returns the
// sources of the parameters that follow those. Operations on unknown tables stay as they are.
std::vector<GeneratedValue> assign_computed_defaults(Program& program,
                                                     std::uint32_t parameter_count,
                                                     const Catalog& catalog);

}  // namespace tessdb
