#include "cluster/membership/placement_planner.h"

#include <fmt/format.h>

#include "cluster/membership/diagnostics.h"
#include "cluster/membership/disk_planner.h"
#include "cluster/placement/reconfiguration.h"

namespace tessdb {
namespace {

// A new term ends every requirement and report of readiness that concerns the group.
void start_term(View& next, GroupId group) { next.groups[group.value].term = next.number; }

void cancel_move(ViewBuilder& builder, PartitionId partition) {
  View& next = builder.get_next_view();
  next.topology.partitions[partition.value].move_target.reset();
  start_term(next, next.topology.get_group(partition));
  builder.add_cause(fmt::format("cancelled the move of partition {}", partition));
}

bool is_switchable(const PeerReportSet& peer_reports, PartitionId partition) {
  const View& view = peer_reports.get_view();
  const Member* primary = find_member(view.get_group(partition).live, view.get_primary(partition));
  return primary != nullptr &&
         std::ranges::count(peer_reports.get_replication_report(*primary).switchable_partitions,
                            partition) > 0;
}

// Returns true if each member of the group is live or may resume. A move then waits for it.
bool can_continue_move(const ViewBuilder& builder, GroupId id) {
  const View& next = builder.get_next_view();
  const GroupView& group = next.groups[id.value];
  const auto has_stopped = [&](Member member) {
    return builder.get_peer_reports().get_node(member.node).is_refusing;
  };
  return !group.live.empty() &&
         group.get_replicas().size() == next.topology.list_members(id).size() &&
         std::ranges::none_of(group.suspended, has_stopped) && group.bad_disks.empty() &&
         !group.is_promoting;
}

// A node cannot be both a witness and a learner of one partition.
bool holds_log_of(const GroupView& holder, const GroupView& group) {
  return std::ranges::any_of(group.list_log_holders(), [&](Member member) {
    return contains_member(holder.get_replicas(), member);
  });
}

class PlacementPlanner {
 public:
  explicit PlacementPlanner(ViewBuilder& builder)
      : builder_(builder),
        peer_reports_(builder.get_peer_reports()),
        view_(peer_reports_.get_view()),
        next_(builder.get_next_view()),
        topology_(next_.topology) {}

  // Each step relies on reports about the current view, so only one of them changes it.
  void plan_placement() {
    for (const auto step :
         {&PlacementPlanner::apply_descriptions, &PlacementPlanner::apply_reconfiguration,
          &PlacementPlanner::finish_moves, &PlacementPlanner::start_new_groups,
          &PlacementPlanner::remove_retiring_nodes, &PlacementPlanner::retire_removed_nodes,
          &PlacementPlanner::apply_changes}) {
      if (!builder_.has_cause()) {
        (this->*step)();
      }
    }
    move_leader_to_partitions();
  }

 private:
  // Returns nullptr unless `node` has reported on the current view.
  [[nodiscard]] const NodeReport* find_current_report(NodeId node) const {
    const NodeReport* report = peer_reports_.get_node(node).report;
    return report != nullptr && report->view == view_.number ? report : nullptr;
  }

  [[nodiscard]] bool is_healthy(GroupId group) const {
    return is_group_complete(view_, group) &&
           std::ranges::all_of(view_.groups[group.value].live,
                               [&](Member member) { return builder_.is_connected(member); });
  }

  void apply_descriptions() {
    if (const std::vector<NodeId> nodes = update_descriptions(peer_reports_, next_);
        !nodes.empty()) {
      builder_.add_cause(fmt::format("took the configuration of {}", describe_processes(nodes)));
    }
  }

  void apply_reconfiguration() {
    for (const Member process : peer_reports_.get_processes()) {
      const std::vector<NodePlacement>& desired =
          peer_reports_.find_report(process)->placement.desired_nodes;
      if (desired.empty() || find_current_report(process.node) == nullptr) {
        continue;
      }
      if (Result<Topology> topology = apply_desired_nodes(topology_, desired);
          topology.is_ok() && *topology != topology_) {
        topology_ = std::move(*topology);
        next_.groups.resize(topology_.group_count);
        next_.live_since.resize(topology_.nodes.size(), kNeverLive);
        builder_.add_cause("changed the set of nodes");
        return;
      }
    }
  }

  // The source's primary waits for the target's acknowledgements until its term ends, and the
  // watermark waits for the target's disks.
  [[nodiscard]] bool is_move_ready(PartitionId partition, GroupId target_id) const {
    const GroupView& source = view_.get_group(partition);
    const GroupView& target = view_.groups[target_id.value];
    const Member primary = *find_member(source.live, view_.get_primary(partition));
    return std::ranges::all_of(target.live, [&](Member learner) {
      const PlacementReport& report = peer_reports_.find_report(learner)->placement;
      return std::ranges::count(peer_reports_.get_replication_report(primary).ready_learners,
                                WorkerReport::ReadyLearner{partition, learner}) > 0 &&
             report.term == target.term &&
             std::ranges::count(report.durable_copies, std::pair(partition, source.term)) > 0;
    });
  }

  void finish_moves() {
    for (PartitionId partition; partition.value < topology_.partitions.size(); ++partition.value) {
      const GroupId source = topology_.get_group(partition);
      const std::optional<GroupId> target = topology_.get_target_group(partition);
      if (target && is_healthy(source) && is_healthy(*target) &&
          is_move_ready(partition, *target) && is_switchable(peer_reports_, partition)) {
        topology_.assign_partition(partition, *topology_.partitions[partition.value].move_target);
        start_term(next_, source);
        start_term(next_, *target);
        builder_.add_cause(fmt::format("moved partition {} from group {} to group {}", partition,
                                       source, *target));
      }
    }
  }

  // The leader's ack set supervises the cluster, so every quorum must have one of its members.
  void move_leader_to_partitions() {
    const auto has_partitions = [&](NodeId node) {
      return !topology_.list_partitions(topology_.get_group(node)).empty();
    };
    for (const GroupView& group : next_.groups) {
      for (const Member member : group.live) {
        if (!has_partitions(next_.leader) && has_partitions(member.node) &&
            builder_.is_healthy(member)) {
          next_.leader = member.node;
          builder_.add_cause(fmt::format("node {} is the leader", member.node));
        }
      }
    }
  }

  // Returns the nodes with which the vacant group `id` can start: all active ones, or else the
  // retiring ones whose log is needed, because only a live node answers a consumer.
  [[nodiscard]] std::vector<NodeId> list_starting_nodes(GroupId id) const {
    const auto is_ready = [&](NodeId node) {
      const NodeReport* report = find_current_report(node);
      return report != nullptr && !report->has_bad_disk && !report->is_draining &&
             peer_reports_.is_known_to_every_recovery(node);
    };
    std::vector<NodeId> nodes = topology_.list_active_members(id);
    if (nodes.empty() || !std::ranges::all_of(nodes, is_ready)) {
      nodes = topology_.list_members(id);
      std::erase_if(nodes, [&](NodeId node) {
        return topology_.nodes[node.value].stage != NodeStage::kRetiring || !is_ready(node) ||
               !holds_subscription_log(node) || !builder_.is_admissible(get_process(node));
      });
    }
    return nodes;
  }

  [[nodiscard]] Member get_process(NodeId node) const {
    return {node, peer_reports_.get_node(node).incarnation};
  }

  // A vacant group has no partition, so its nodes need nothing but the view.
  void start_new_groups() {
    for (const GroupId id : topology_.list_groups()) {
      const std::vector<NodeId> nodes =
          view_.is_vacant(id) ? list_starting_nodes(id) : std::vector<NodeId>();
      if (nodes.empty()) {
        continue;
      }
      for (const NodeId node : nodes) {
        const Member member = get_process(node);
        next_.groups[id.value].live.push_back(member);
        next_.live_since[node.value] = next_.number;
        builder_.mark_connected(member);
      }
      next_.groups[id.value].start_term = next_.number;
      builder_.add_cause(fmt::format("started group {} with {}", id, describe_processes(nodes)));
    }
  }

  [[nodiscard]] bool holds_witness_log(NodeId node) const {
    return std::ranges::any_of(view_.groups, [&](const GroupView& group) {
      return find_member(group.list_log_holders(), node) != nullptr;
    });
  }

  // The nodes that have copied its partitions lack the earlier log. `node` may be absent or have
  // just started, so the proof comes from the leader. One of 0.5.0 only tells whether there are
  // subscriptions.
  [[nodiscard]] bool holds_subscription_log(NodeId node) const {
    const NodeReport* leader_report = find_current_report(view_.leader);
    const bool has_periodic_summaries = view_.active_version >= kVersion6;
    if (!has_periodic_summaries && leader_report != nullptr && !leader_report->subscription_term) {
      return false;
    }
    // `cluster finalize` needs every process, so the removal of a dead node must not wait for it.
    const bool has_leader_proof =
        has_periodic_summaries ||
        (leader_report != nullptr && leader_report->supported_versions.max >= kVersion6);
    const NodeReport* report = has_leader_proof ? leader_report : find_current_report(node);
    return report == nullptr || report->subscription_term < view_.get_group(node).term;
  }

  // Returns true if the group of a retiring node keeps P1 and P2 without it.
  [[nodiscard]] bool can_spare_retiring_nodes(GroupId id) const {
    const GroupView& group = view_.groups[id.value];
    const std::vector<NodeId> members = topology_.list_members(id);
    if (topology_.list_stored_partitions(members.front()).empty()) {
      return true;
    }
    const std::vector<NodeId> remaining = topology_.list_active_members(id);
    return !remaining.empty() && !group.is_promoting &&
           std::ranges::all_of(remaining, [&](NodeId node) {
             const Member* member = find_member(group.live, node);
             return member != nullptr && builder_.is_healthy(*member) &&
                    can_take_over(builder_, *member);
           });
  }

  void remove_retiring_nodes() {
    for (const GroupId id : topology_.list_groups()) {
      std::vector<NodeId> nodes = topology_.list_members(id);
      std::erase_if(nodes, [&](NodeId node) {
        return topology_.nodes[node.value].stage != NodeStage::kRetiring;
      });
      if (nodes.empty() || !can_spare_retiring_nodes(id) ||
          std::ranges::any_of(nodes, [&](NodeId node) {
            return holds_witness_log(node) || holds_subscription_log(node);
          })) {
        continue;
      }
      // Each node retries its switches by its own clock, so two may never be ready at once.
      std::erase_if(nodes,
                    [&](NodeId node) { return !are_primaries_switchable(peer_reports_, node); });
      if (nodes.empty()) {
        continue;
      }
      for (const NodeId node : nodes) {
        remove_node(id, node);
      }
      builder_.add_cause(fmt::format("removed {} from group {}", describe_processes(nodes), id));
    }
  }

  void remove_node(GroupId id, NodeId node) {
    const auto is_removed = [&](Member member) { return member.node == node; };
    GroupView& group = next_.groups[id.value];
    std::erase_if(group.live, is_removed);
    std::erase_if(group.suspended, is_removed);
    std::erase_if(group.bad_disks, is_removed);
    topology_.nodes[node.value].stage = NodeStage::kRemoved;
    // Only a group without partitions gives up its last good disk or its last live node.
    if (group.list_counted_disks().empty()) {
      group.bad_disks.clear();
    }
    if (topology_.list_active_members(id).empty() || group.live.empty()) {
      group = {.term = group.term};
    }
    const auto count_partitions = [&](NodeId member) {
      return std::ranges::count(topology_.partitions, member,
                                &PartitionPlacement::preferred_primary);
    };
    for (PartitionId partition; partition.value < topology_.partitions.size(); ++partition.value) {
      if (topology_.get_preferred_primary(partition) == node) {
        topology_.partitions[partition.value].preferred_primary =
            std::ranges::min(topology_.list_active_members(id), {}, count_partitions);
      }
    }
  }

  void retire_removed_nodes() {
    std::vector<NodeId> nodes = topology_.list_processes();
    std::erase_if(nodes, [&](NodeId node) {
      return topology_.nodes[node.value].stage != NodeStage::kRemoved;
    });
    const auto has_synced_removal = [&](Member voter) {
      return peer_reports_.has_synced_view(voter.node);
    };
    if (nodes.empty() || !std::ranges::all_of(list_voters(view_), has_synced_removal)) {
      return;
    }
    for (const NodeId node : nodes) {
      topology_.nodes[node.value].stage = NodeStage::kRetired;
    }
    builder_.add_cause(fmt::format("retired {}", describe_processes(nodes)));
  }

  void apply_changes() {
    const NodeReport* report = find_current_report(view_.leader);
    if (report == nullptr) {
      return;
    }
    std::vector<PartitionId> balanced_partitions;
    for (const auto [partition, primary] : report->placement.changes) {
      const GroupId source = topology_.get_group(partition);
      if (!topology_.is_member(primary) || topology_.get_target_group(partition) ||
          topology_.nodes[primary.value].stage != NodeStage::kActive || !is_healthy(source) ||
          !is_healthy(topology_.get_group(primary))) {
        continue;
      }
      if (topology_.get_group(primary) == source) {
        topology_.assign_partition(partition, primary);
        balanced_partitions.push_back(partition);
      } else {
        // A leader that does not know of the move ignores the source's reports from now on.
        start_term(next_, source);
        topology_.partitions[partition.value].move_target = primary;
        builder_.add_cause(fmt::format("copying partition {} from group {} to group {}", partition,
                                       source, topology_.get_group(primary)));
      }
    }
    if (!balanced_partitions.empty()) {
      builder_.add_cause(fmt::format("chose other preferred primaries for partitions {}",
                                     fmt::join(balanced_partitions, ", ")));
    }
  }

  ViewBuilder& builder_;
  const PeerReportSet& peer_reports_;
  const View& view_;
  View& next_;
  Topology& topology_;
};

}  // namespace

void plan_placement(ViewBuilder& builder) { PlacementPlanner(builder).plan_placement(); }

bool are_primaries_switchable(const PeerReportSet& peer_reports, NodeId node) {
  const View& view = peer_reports.get_view();
  return std::ranges::all_of(
      view.topology.list_partitions(view.topology.get_group(node)), [&](PartitionId partition) {
        return view.get_primary(partition) != node || is_switchable(peer_reports, partition);
      });
}

void plan_primary_switches(ViewBuilder& builder, GroupId group_id) {
  const Topology& topology = builder.get_next_view().topology;
  GroupView& group = builder.get_next_view().groups[group_id.value];
  const View& view = builder.get_peer_reports().get_view();
  std::vector<PartitionId> switched_partitions;
  group.primaries.clear();
  for (const PartitionId partition : topology.list_partitions(group_id)) {
    NodeId& primary = group.primaries.emplace_back(view.get_primary(partition));
    const Member* preferred = find_member(group.live, topology.get_preferred_primary(partition));
    if (preferred != nullptr && preferred->node != primary && builder.is_connected(*preferred) &&
        find_member(group.live, primary) != nullptr &&
        is_switchable(builder.get_peer_reports(), partition)) {
      primary = preferred->node;
      switched_partitions.push_back(partition);
    }
  }
  if (!switched_partitions.empty() && group.live == view.groups[group_id.value].live) {
    builder.add_cause(fmt::format("changed the primaries of partitions {}",
                                  fmt::join(switched_partitions, ", ")));
  }
}

void cancel_interrupted_moves(ViewBuilder& builder) {
  const PeerReportSet& peer_reports = builder.get_peer_reports();
  const View& next = builder.get_next_view();
  const bool has_seal = std::ranges::any_of(
      next.groups, [](const GroupView& group) { return group.seal.has_value(); });
  const auto has_stalled_copy = [&](Member member) {
    const NodeReport* report = peer_reports.find_report(member);
    return report != nullptr && report->view == peer_reports.get_view().number &&
           report->placement.has_stalled_copy;
  };
  for (PartitionId partition; partition.value < next.topology.partitions.size();
       ++partition.value) {
    const std::optional<NodeId> target = next.topology.partitions[partition.value].move_target;
    if (target && (next.topology.nodes[target->value].stage != NodeStage::kActive || has_seal ||
                   !can_continue_move(builder, next.topology.get_group(partition)) ||
                   !can_continue_move(builder, next.topology.get_group(*target)) ||
                   holds_log_of(next.get_group(*target), next.get_group(partition)) ||
                   std::ranges::any_of(next.get_group(*target).live, has_stalled_copy))) {
      cancel_move(builder, partition);
    }
  }
}

std::vector<NodeId> update_descriptions(const PeerReportSet& peer_reports, View& next) {
  std::vector<NodeId> nodes;
  for (const Member process : peer_reports.get_processes()) {
    const NodeDescription& reported = peer_reports.find_report(process)->description;
    NodeDescription& description = next.topology.nodes[process.node.value].description;
    const Member* listed = find_member(next, process.node);
    if (reported != description && (listed == nullptr || *listed == process ||
                                    peer_reports.get_node(process.node).is_replaced)) {
      description = reported;
      nodes.push_back(process.node);
    }
  }
  return nodes;
}

}  // namespace tessdb
