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

// Returns the CPUs for the control thread of `node`: those of a node in the next group, so that it
// still runs while its worker is delayed.
std::vector<int> assign_control_cpus(const Topology& topology, NodeId node,
                                     const std::vector<int>& allowed_cpus);

struct ThreadCpus {
  std::vector<int> workers;
  std::vector<int> control;
  std::vector<int> background;  // For all other threads, whose bursts would stop a worker.
};

// Returns empty lists unless `config` puts all processes on one host.
ThreadCpus assign_thread_cpus(const ClusterConfig& config, NodeId node,
                              const std::vector<int>& allowed_cpus);

// Returns those of `allowed_cpus` to which no worker is pinned, or none if workers are not pinned.
std::vector<int> list_client_cpus(const ClusterConfig& config, std::vector<int> allowed_cpus);

}  // namespace tessdb
