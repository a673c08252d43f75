#pragma once

#include <vector>

#include "common/config.h"

namespace tessdb {

// Returns the CPUs for the process `node` of a local cluster, or none if it may use all of them.
//
// Each worker gets its own CPU if the cluster needs more than half of `allowed_cpus` and leaves a
// quarter for clients. A smaller cluster may share the machine with others, which would choose the
// same CPUs. Nodes get the last CPUs, because the first ones usually handle interrupts.
std::vector<int> assign_cpus(const Topology& topology, NodeId node,
                             const std::vector<int>& allowed_cpus);

// If `config` puts all processes on one host, restricts the calling thread, and the threads that it
// starts later, to the CPUs that assign_cpus returns.
void pin_local_process(const ClusterConfig& config, NodeId node);

// Returns the CPUs for the control thread of `node`, or none if the nodes are not pinned. They are
// those of a node of the next group, so that it answers while its own worker's core is preempted.
std::vector<int> list_control_cpus(const ClusterConfig& config, NodeId node,
                                   const std::vector<int>& allowed_cpus);

// Returns those of `allowed_cpus` to which no node is pinned, or none if the nodes are not pinned.
std::vector<int> list_client_cpus(const ClusterConfig& config, std::vector<int> allowed_cpus);

}  // namespace tessdb
