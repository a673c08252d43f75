#pragma once

#include <vector>

#include "common/config.h"

namespace tessdb {

// Returns the CPU of each worker of `node` in a local cluster, or none if they may use any.
//
// Each worker gets its own CPU if the cluster needs more than half of `allowed_cpus` and leaves a
// quarter for clients. A smaller cluster may share the machine with others, which would choose the
// same CPUs. Nodes get the last CPUs, because the first ones usually handle interrupts.
std::vector<int> assign_worker_cpus(const Topology& topology, NodeId node,
                                    const std::vector<int>& allowed_cpus);

// Returns the CPUs for the other threads of `node`: those of a node in the next group. So each CPU
// has one node's background work, and a control thread still runs while its worker is delayed.
std::vector<int> assign_background_cpus(const Topology& topology, NodeId node,
                                        const std::vector<int>& allowed_cpus);

// If `config` puts all processes on one host, restricts the calling thread, and the threads that it
// starts later, to the background CPUs, and returns the workers' CPUs.
std::vector<int> pin_local_process(const ClusterConfig& config, NodeId node);

// Returns those of `allowed_cpus` to which no node is pinned, or none if the nodes are not pinned.
std::vector<int> list_client_cpus(const ClusterConfig& config, std::vector<int> allowed_cpus);

}  // namespace tessdb
