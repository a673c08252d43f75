#pragma once

#include <vector>

#include "common/topology.h"

namespace tessdb {

// Returns the CPUs for the process `node` of a local cluster, or none if it may use all of them.
//
// Each worker gets its own CPU if the cluster needs more than half of `allowed_cpus` and leaves a
// quarter for clients. A smaller cluster may share the machine with others, which would choose the
// same CPUs. Nodes get the last CPUs, because the first ones usually handle interrupts.
inline std::vector<int> assign_cpus(const Topology& topology, NodeId node,
                                    const std::vector<int>& allowed_cpus) {
  const std::size_t worker_count = topology.get_node_count() * topology.worker_count;
  if (node == kArbitratorId || 2 * worker_count <= allowed_cpus.size() ||
      4 * worker_count > 3 * allowed_cpus.size()) {
    return {};
  }
  const auto first = allowed_cpus.end() - worker_count + (node.value - 1) * topology.worker_count;
  return {first, first + topology.worker_count};
}

}  // namespace tessdb
