#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/buffer.h"

namespace tessdb::format_1 {

// Returns the ascending values of a bitmap that CRoaring 0.2.66 wrote in its portable format, or
// std::nullopt if it is malformed or has a value above `max_value`.
//
// That format implies a container's form from its cardinality, but the library also wrote bitsets
// for cardinalities that imply an array. Both are accepted.
std::optional<std::vector<std::uint32_t>> decode_bitmap(ByteView bytes, std::uint32_t max_value);

}  // namespace tessdb::format_1
