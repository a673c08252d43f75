#pragma once

// Checks a change of the cluster's nodes before anything moves.

#include "cluster/placement/balancer.h"
#include "tessdb/status.h"

namespace tessdb {

// Returns `current` with the stages and new nodes that lead to `desired`, in which exactly the
// nodes that are to stay or to be added are active. Returns the reason if the change is invalid.
Result<Topology> apply_desired_nodes(Topology current, const std::vector<NodePlacement>& desired);

// Returns kOutOfMemory if the rows of retiring groups do not fit into the remaining ones, or if one
// of `new_nodes` would exceed kMaxMemoryShare.
Status check_memory(const Topology& topology, const ClusterLoad& load,
                    const std::vector<NodeId>& new_nodes = {});

}  // namespace tessdb
