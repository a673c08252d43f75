#pragma once

#include <fmt/format.h>

#include <vector>

#include "tessdb/value.h"

namespace tessdb::gateway {

// Returns the primary key of the row of kStagingLeaseTable that exists while a transaction holds
// the advisory lock `key`. Shard 0 has the leases of staged tables.
inline std::vector<Value> make_advisory_row_key(std::uint64_t key) {
  constexpr std::uint64_t kShardCount = 1024;
  return {static_cast<std::int64_t>(1 + key % kShardCount), fmt::format("advisory lock {}", key)};
}

}  // namespace tessdb::gateway
