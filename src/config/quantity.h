#pragma once

// Sizes and durations as text with a unit, such as "8MiB" and "1.5s".

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/time.h"

namespace tessdb {

// Both return std::nullopt for a missing or unknown unit, a negative number and an overflow.
// Units: B, KiB, MiB, GiB, TiB, KB, MB, GB, TB.
std::optional<std::int64_t> parse_byte_count(std::string_view text);
// Units: ns, us, ms, s, min, h, d.
std::optional<Duration> parse_duration(std::string_view text);

// Returns true if the integer setting `key` is a size, and so may have a unit.
inline bool is_size_key(std::string_view key) {
  return key.find("bytes") != std::string_view::npos;
}

// Both use the largest unit that represents the value exactly.
std::string format_byte_count(std::int64_t byte_count);
std::string format_duration(Duration duration);

}  // namespace tessdb
