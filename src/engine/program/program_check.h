#pragma once

#include "engine/program/compiled_program.h"

namespace tessdb {

// Finds the errors that executing `program` as a transaction would meet whatever its parameters
// are: operands, conditions, keys and assignments of the wrong type, and an insert that omits a
// required column. It examines every branch. An error names the operation.
Status check_program(const CompiledProgram& program);

}  // namespace tessdb
