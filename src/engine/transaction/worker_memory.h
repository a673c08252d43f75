#pragma once

// The memory of a worker's transactions that no setting limits. The node's budget reserves it.

#include <algorithm>
#include <cstdint>

#include "common/buffer.h"

namespace tessdb {

// The temporary memory of the one large request that a worker runs at a time.
inline constexpr std::uint64_t kLargeRequestBytes = 128 * kMiB;

// A scratch buffer keeps this capacity between requests.
inline constexpr std::size_t kMaxIdleScratchBytes = 256 * kKiB;

// Returns the limit of the unacknowledged results in all partitions of a worker, whose share of the
// node's memory limit is `data_bytes`. The largest result fits into three quarters of it.
constexpr std::uint64_t compute_retained_result_limit(std::uint64_t data_bytes) {
  return std::max<std::uint64_t>(data_bytes / 32, 32 * kMiB);
}

}  // namespace tessdb
