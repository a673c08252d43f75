#pragma once

// Decides where partitions and their primaries belong. docs/design/placement.md has the rules.

#include <map>
#include <vector>

#include "cluster/placement/cpu_shortage.h"
#include "common/settings/placement.h"
#include "protocol/placement_messages.h"

namespace tessdb {

// What the balancer knows about the cluster.
struct ClusterLoad {
  std::vector<PartitionLoad> partitions;     // Indexed by PartitionId.
  std::vector<std::uint64_t> memory_limits;  // Indexed by NodeId; 0 if unknown.
  std::map<NodeId, CpuShortage> cpu_shortages;
  bool are_sizes_steady = true;  // Otherwise no partition moves.
  // A slow group lags behind in a long load, so it only seems to hold less than the others.
  bool is_growing = false;
};

// Counts for each partition, so that small databases are spread by partition count.
inline constexpr double kBasePartitionBytes = 16 * kMiB;
// A group takes a partition only while its rows stay below this share of its memory limit.
inline constexpr double kMaxMemoryShare = 0.85;

// Returns the next changes toward a placement in which retiring groups have nothing, and memory and
// primaries are even, except for CPU shortages. Only `complete_groups` are changed. Applying the
// results repeatedly to the same load ends with an empty one.
std::vector<PlacementChange> plan_placement_changes(const Topology& topology,
                                                    const ClusterLoad& load,
                                                    const std::vector<GroupId>& complete_groups,
                                                    const PlacementSettings& settings);

// Returns `topology` after all moves that a change of its nodes causes, and those that are running.
Topology predict_final_topology(Topology topology, const ClusterLoad& load);

}  // namespace tessdb
