#pragma once

#include "common/config.h"

namespace tessdb {

// The division of one process's share of its host. The rest of the share is for code, stacks, fixed
// buffers and the free space between rows.
struct MemoryBudget {
  std::uint64_t data_bytes = 0;    // The default of transaction.memory_limit_bytes.
  std::uint64_t buffer_bytes = 0;  // For logs, disk backlogs, requests, scans and connections.
};

// Returns the budget of `node`, if its host and its control groups allow `available_bytes`. The
// data nodes of one host get equal shares.
MemoryBudget compute_memory_budget(const ClusterConfig& config, NodeId node,
                                   std::uint64_t available_bytes);

// Lowers the buffer sizes that have their default values, so that they fit `buffer_bytes` together.
void fit_buffer_limits(ClusterConfig& config, NodeId node, std::uint64_t buffer_bytes);

// Applies the budget of this host to the settings that have their default values, and logs it.
// Returns the process's share of the memory.
std::uint64_t resolve_memory_limit(ClusterConfig& config, NodeId node);

}  // namespace tessdb
