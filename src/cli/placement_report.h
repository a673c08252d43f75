#pragma once

#include <nlohmann/json.hpp>

#include "cli/cluster_status.h"
#include "cluster/placement/balancer.h"

namespace tessdb {

// Returns the last load reports of the nodes in `status`, sized for `topology`. The result is
// absent if a partition is in none of them.
std::optional<ClusterLoad> collect_load(const ClusterStatus& status, const Topology& topology);

// The partitions that are not yet in the group in which the cluster will leave them.
struct PendingMoves {
  std::size_t partition_count = 0;
  std::uint64_t bytes = 0;
};

PendingMoves count_pending_moves(const Topology& topology, const ClusterLoad& load);

// Returns the running moves and the busiest workers, partitions, tables and keys; null without a
// view.
nlohmann::ordered_json describe_placement(const ClusterStatus& status);
std::string format_placement(const nlohmann::ordered_json& placement);

}  // namespace tessdb
