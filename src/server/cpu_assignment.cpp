#include "server/cpu_assignment.h"

#include <algorithm>

namespace tessdb {
namespace {

bool is_local_cluster(const ClusterConfig& config) {
  return std::all_of(
      config.processes.begin(), config.processes.end(),
      [&](const ProcessConfig& process) { return process.host == config.processes.front().host; });
}

}  // namespace

std::vector<int> assign_worker_cpus(const Topology& topology, NodeId node,
                                    const std::vector<int>& allowed_cpus) {
  std::size_t worker_count = 0;
  std::size_t earlier_count = 0;
  for (const NodeId member : topology.list_members()) {
    worker_count += topology.get_worker_count(member);
    earlier_count += member < node ? topology.get_worker_count(member) : 0;
  }
  if (node == kArbitratorId || 2 * worker_count <= allowed_cpus.size() ||
      4 * worker_count > 3 * allowed_cpus.size()) {
    return {};
  }
  const auto first = allowed_cpus.end() - worker_count + earlier_count;
  return {first, first + topology.get_worker_count(node)};
}

std::vector<int> assign_control_cpus(const Topology& topology, NodeId node,
                                     const std::vector<int>& allowed_cpus) {
  if (node != kArbitratorId) {
    const std::vector<NodeId> members = topology.list_members();
    const std::size_t index = std::ranges::find(members, node) - members.begin();
    node = members[(index + topology.list_peers(node).size() + 1) % members.size()];
  }
  return assign_worker_cpus(topology, node, allowed_cpus);
}

ThreadCpus assign_thread_cpus(const ClusterConfig& config, NodeId node,
                              const std::vector<int>& allowed_cpus) {
  if (!is_local_cluster(config) || node == kArbitratorId) {
    return {};
  }
  return {assign_worker_cpus(config.topology, node, allowed_cpus),
          assign_control_cpus(config.topology, node, allowed_cpus),
          list_client_cpus(config, allowed_cpus)};
}

std::vector<int> list_client_cpus(const ClusterConfig& config, std::vector<int> allowed_cpus) {
  const std::vector<int> first_node_cpus =
      assign_worker_cpus(config.topology, config.topology.list_members().front(), allowed_cpus);
  if (!is_local_cluster(config) || first_node_cpus.empty()) {
    return {};
  }
  std::erase_if(allowed_cpus, [&](int cpu) { return cpu >= first_node_cpus.front(); });
  return allowed_cpus;
}

}  // namespace tessdb
