#pragma once

// The operators of expressions that evaluate all of their operands. On failure, each function sets
// `error` and returns null.

#include "program/scratch_arena.h"
#include "tessdb/expression.h"
#include "tessdb/status.h"

namespace tessdb {

ValueView apply_unary_operator(Opcode opcode, ValueView operand, ScratchArena& arena,
                               Status& error);
ValueView apply_binary_operator(Opcode opcode, ValueView left, ValueView right, ScratchArena& arena,
                                Status& error);

}  // namespace tessdb
