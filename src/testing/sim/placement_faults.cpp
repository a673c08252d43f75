#include <spdlog/spdlog.h>

#include "testing/sim/fault_injector.h"

namespace tessdb::sim {

void FaultInjector::add_node(GroupId group, std::vector<NodePlacement>& nodes) {
  ClusterConfig config = simulation_.get_config();
  const NodePlacement placement{
      .group = group,
      .description = {.worker_count = random_.draw_element<std::uint16_t>({1, 1, 2})}};
  const NodeId node{static_cast<std::uint16_t>(config.topology.nodes.size())};
  config.topology.nodes.push_back(placement);
  config.topology.group_count = std::max<int>(config.topology.group_count, group.value + 1);
  simulation_.set_config(std::move(config));
  cluster_.start_process(node);
  nodes.resize(node.value, {.stage = NodeStage::kRetired});
  nodes.push_back(placement);
}

bool FaultInjector::reconfigure_cluster(std::vector<NodePlacement> nodes) {
  const Topology& topology = cluster_.get_topology();
  const NodeId receiver = random_.draw_element(topology.list_members());
  cluster_.get_operator().send_command(receiver, ReconfigureCommand{std::move(nodes)});
  const ViewNumber last_view{
      static_cast<std::uint32_t>(monitor_.get_view().number.value + random_.draw_between(1, 6))};
  std::ignore = cluster_.run_until([&] { return monitor_.get_view().number >= last_view; },
                                   random_.draw_element<Duration>({20ms, 300ms, 600ms}));
  return cluster_.get_topology().nodes != topology.nodes;
}

bool FaultInjector::add_group(NodeId /*target*/) {
  constexpr std::size_t kMaxAddedGroupCount = 3;
  const Topology& topology = cluster_.get_topology();
  const GroupId group{simulation_.get_config().topology.group_count};
  if (topology.list_groups().size() >= topology.get_partition_count() ||
      counters_["sim_added_groups_total"]++ >= std::int64_t{kMaxAddedGroupCount}) {
    return false;
  }
  spdlog::info("add group {}", group);
  std::vector<NodePlacement> nodes = topology.nodes;
  for (int count = random_.draw_element({2, 2, 3}); count > 0; --count) {
    add_node(group, nodes);
  }
  return reconfigure_cluster(std::move(nodes));
}

bool FaultInjector::retire_group(NodeId target) {
  const Topology& topology = cluster_.get_topology();
  if (!topology.is_member(target) || topology.list_groups().size() == 1) {
    return false;
  }
  spdlog::info("retire group {}", topology.get_group(target));
  std::vector<NodePlacement> nodes = topology.nodes;
  for (const NodeId node : topology.list_members(topology.get_group(target))) {
    nodes[node.value].stage = NodeStage::kRetired;
  }
  return reconfigure_cluster(std::move(nodes));
}

// Replaces `target`, or changes its group between 2 and 3 replicas.
bool FaultInjector::change_replicas(NodeId target) {
  const Topology& topology = cluster_.get_topology();
  if (!topology.is_member(target) || topology.nodes[target.value].stage != NodeStage::kActive) {
    return false;
  }
  const GroupId group = topology.get_group(target);
  const bool has_three = topology.list_active_members(group).size() == 3;
  const bool is_replacement = random_.draw_bool();
  spdlog::info("change the replicas of group {}", group);
  std::vector<NodePlacement> nodes = topology.nodes;
  if (is_replacement || has_three) {
    nodes[target.value].stage = NodeStage::kRetired;
  }
  if (is_replacement || !has_three) {
    add_node(group, nodes);
  }
  return reconfigure_cluster(std::move(nodes));
}

bool FaultInjector::cancel_retirements(NodeId /*target*/) {
  std::vector<NodePlacement> nodes = cluster_.get_topology().nodes;
  for (NodePlacement& node : nodes) {
    node.stage = node.stage == NodeStage::kRetiring ? NodeStage::kActive : node.stage;
  }
  return nodes != cluster_.get_topology().nodes && reconfigure_cluster(std::move(nodes));
}

bool FaultInjector::change_worker_count(NodeId target) {
  if (target == kArbitratorId) {
    return false;
  }
  ClusterConfig config = simulation_.get_config();
  std::uint16_t& worker_count = config.topology.nodes[target.value].description.worker_count;
  worker_count = random_.draw_between(1, 3);
  spdlog::info("restart node {} with {} workers", target, worker_count);
  simulation_.crash_process(target);
  simulation_.set_config(std::move(config));
  schedule_restart(target);
  return true;
}

}  // namespace tessdb::sim
