#pragma once

#include <optional>

#include "engine/program/compiled_program.h"
#include "engine/program/evaluator.h"
#include "engine/storage/ordered_index.h"

namespace tessdb {

// Returns the keys or index entries that the prefix, the start key and the end key of `operation`
// select. Returns std::nullopt if a null value or the order of the bounds excludes all rows, or
// after an error in `evaluator`. `key` is scratch space.
std::optional<KeyRange> evaluate_bounds(const CompiledOperation& operation, Evaluator& evaluator,
                                        Buffer& key);

}  // namespace tessdb
