#include "testing/sim/transient_faults.h"

#include <spdlog/spdlog.h>

namespace tessdb::sim {
namespace {

void wait_for_readmission(Cluster& cluster, NodeId node) {
  std::ignore = cluster.run_until([&] { return cluster.get_monitor().is_live(node); }, 10s);
}

}  // namespace

std::vector<NodeId> list_rack(const Cluster& cluster, NodeId node) {
  const std::vector<NodeId> own_group = cluster.list_group(cluster.get_topology().get_group(node));
  const std::size_t index = std::ranges::find(own_group, node) - own_group.begin();
  std::vector<NodeId> rack;
  for (const GroupId group : cluster.get_topology().list_groups()) {
    const std::vector<NodeId> members = cluster.list_group(group);
    rack.push_back(members[std::min(index, members.size() - 1)]);
  }
  return rack;
}

void run_with_paused_nodes(Cluster& cluster, const std::vector<NodeId>& nodes, Duration duration) {
  spdlog::info("pause {} for {} ms", fmt::join(nodes, ","), duration / 1ms);
  for (const NodeId node : nodes) {
    cluster.get_simulation().pause_process(node, duration + 1us);
  }
  cluster.run_for(duration);
}

void isolate_nodes(Cluster& cluster, const std::vector<NodeId>& nodes) {
  std::vector<NodeId> other_processes = cluster.list_processes();
  std::erase_if(other_processes, [&](NodeId node) { return std::ranges::count(nodes, node) > 0; });
  Network& network = cluster.get_simulation().get_network();
  network.partition_hosts(nodes, other_processes);
  network.partition_hosts(nodes, cluster.get_client_hosts());
}

void run_with_isolated_nodes(Cluster& cluster, const std::vector<NodeId>& nodes,
                             Duration duration) {
  spdlog::info("isolate {} for {} ms", fmt::join(nodes, ","), duration / 1ms);
  isolate_nodes(cluster, nodes);
  cluster.run_for(duration);
  cluster.heal_network();
}

void run_with_stalled_disk(Cluster& cluster, NodeId node, Duration duration) {
  spdlog::info("stall the disk of node {} for {} ms", node, duration / 1ms);
  Simulation& simulation = cluster.get_simulation();
  simulation.get_disk(node).get_conditions().stalled_until = simulation.get_time() + duration;
  cluster.run_for(duration);
}

void run_with_throttled_node(Cluster& cluster, NodeId node, Duration duration) {
  constexpr Duration kPeriod = 20ms;
  spdlog::info("throttle node {} for {} ms", node, duration / 1ms);
  for (std::int64_t count = duration / kPeriod; count > 0; --count) {
    cluster.get_simulation().pause_process(node, kPeriod * 9 / 10);
    cluster.run_for(kPeriod);
  }
}

void run_with_stopped_node(Cluster& cluster, NodeId node, Duration duration) {
  spdlog::info("crash node {} for {} ms", node, duration / 1ms);
  cluster.get_simulation().crash_process(node);
  cluster.run_for(duration);
  cluster.start_process(node);
}

void pause_repeatedly(Cluster& cluster, NodeId node, int count, Duration duration, Duration gap) {
  for (int index = 0; index < count; ++index) {
    wait_for_readmission(cluster, node);
    cluster.run_for(index == 0 ? Duration{} : gap);
    run_with_paused_nodes(cluster, {node}, duration);
  }
}

void restart_repeatedly(Cluster& cluster, NodeId node, int count) {
  for (; count > 0; --count) {
    wait_for_readmission(cluster, node);
    run_with_stopped_node(cluster, node, 20ms);
  }
}

}  // namespace tessdb::sim
