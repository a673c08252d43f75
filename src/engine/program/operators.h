#pragma once

#include <optional>

#include "engine/program/scratch_arena.h"
#include "tessdb/expression.h"
#include "tessdb/status.h"

namespace tessdb {

// Applies an operator that evaluates all of its operands; `right` is null for a unary one. On
// failure it sets `error` and returns null.
ValueView apply_operator(Opcode opcode, ValueView left, ValueView right, ScratchArena& arena,
                         Status& error);

// Returns a negative number, zero or a positive number, or std::nullopt if the types are not
// comparable. NaN equals itself and is above all other numbers. Precondition: neither is null.
std::optional<int> compare_values(ValueView left, ValueView right);

}  // namespace tessdb
