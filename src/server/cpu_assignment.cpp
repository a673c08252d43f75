#include "server/cpu_assignment.h"

#include <sched.h>

#include <algorithm>

namespace tessdb {
namespace {

std::vector<int> list_allowed_cpus() {
  cpu_set_t cpu_set{};
  sched_getaffinity(0, sizeof cpu_set, &cpu_set);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &cpu_set)) {
      cpus.push_back(cpu);
    }
  }
  return cpus;
}

}  // namespace

std::vector<int> assign_cpus(const Topology& topology, NodeId node,
                             const std::vector<int>& allowed_cpus) {
  const std::size_t worker_count = topology.get_node_count() * topology.worker_count;
  if (node == kArbitratorId || 2 * worker_count <= allowed_cpus.size() ||
      4 * worker_count > 3 * allowed_cpus.size()) {
    return {};
  }
  const auto first = allowed_cpus.end() - worker_count + (node.value - 1) * topology.worker_count;
  return {first, first + topology.worker_count};
}

void pin_local_process(const ClusterConfig& config, NodeId node) {
  const bool is_local = std::all_of(
      config.processes.begin(), config.processes.end(),
      [&](const ProcessConfig& process) { return process.host == config.processes.front().host; });
  const std::vector<int> cpus = assign_cpus(config.topology, node, list_allowed_cpus());
  if (!is_local || cpus.empty()) {
    return;
  }
  cpu_set_t cpu_set{};
  for (const int cpu : cpus) {
    CPU_SET(cpu, &cpu_set);
  }
  sched_setaffinity(0, sizeof cpu_set, &cpu_set);
}

}  // namespace tessdb
