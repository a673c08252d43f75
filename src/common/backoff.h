#pragma once

#include <algorithm>
#include <cstdint>

#include "common/time.h"

namespace tessdb {

// Returns a delay for retry number `retry_count`, from 0: between a half and all of `first_delay`
// doubled that many times, or of `max_delay`.
inline Duration compute_backoff(std::uint32_t retry_count, Duration first_delay, Duration max_delay,
                                std::uint64_t random_value) {
  const Duration limit = std::min(max_delay, first_delay * (1 << std::min(retry_count, 20U)));
  return limit - Duration(random_value % (limit.count() / 2 + 1));
}

}  // namespace tessdb
