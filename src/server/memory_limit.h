#pragma once

#include "common/config.h"

namespace tessdb {

// Returns the default of transaction.memory_limit_bytes for `node`, if its host and its control
// groups allow `available_bytes`. The data nodes of one host get equal shares.
std::size_t compute_default_memory_limit(const ClusterConfig& config, NodeId node,
                                         std::uint64_t available_bytes);

// Replaces a transaction.memory_limit_bytes of 0 with the default, and logs the limit.
void resolve_memory_limit(ClusterConfig& config, NodeId node);

}  // namespace tessdb
