#pragma once

#include "engine/program/compiled_program.h"

namespace tessdb {

// Finds the keys that are plain parameters, so that an execution encodes and hashes each only once.
// Sets route_plans and each operation's shared_key_index.
void plan_keys(CompiledProgram& program);

}  // namespace tessdb
