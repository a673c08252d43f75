#include "cluster/membership/view_metrics.h"

#include "protocol/admin_messages.h"

namespace tessdb {
namespace {

void count_group_changes(MetricRegistry& metrics, const GroupView& previous,
                         const GroupView& next) {
  if (previous.is_sealed() != next.is_sealed()) {
    (next.is_sealed() ? metrics.get_counter("group_outages_total", "Groups that were sealed")
                      : metrics.get_counter("group_returns_total", "Sealed groups that returned"))
        .add();
    return;
  }
  const std::vector<Member> next_replicas = next.get_replicas();
  for (const Member member : previous.get_replicas()) {
    if (!contains_member(next_replicas, member)) {
      metrics.get_counter("node_failures_total", "Nodes removed from the view").add();
    } else if (contains_member(previous.live, member) && contains_member(next.suspended, member)) {
      metrics.get_counter("node_suspensions_total", "Nodes suspended onto witnesses").add();
    }
  }
  if (!previous.witnesses.empty() && next.witness_term > previous.witness_term) {
    metrics.get_counter("witness_replacements_total", "Replacements of a group's witnesses").add();
  }
  for (const Member member : next.live) {
    if (contains_member(previous.live, member)) {
      continue;
    }
    if (next.is_promoting) {
      metrics.get_counter("node_promotions_total", "Absent nodes promoted from a witness").add();
    } else if (!contains_member(previous.suspended, member)) {
      metrics.get_counter("node_admissions_total", "Learners admitted to the view").add();
    } else {
      metrics.get_counter("node_resumptions_total", "Suspended nodes readmitted").add();
    }
  }
}

}  // namespace

void count_view_changes(MetricRegistry& metrics, const View& previous, const View& next) {
  metrics.get_counter("view_changes_total", "Views that this node proposed successfully").add();
  metrics.get_counter("leader_changes_total", "Views with a new leader")
      .add(next.leader != previous.leader);
  metrics.get_counter("arbitrator_replacements_total", "Views with a new arbitrator process")
      .add(next.arbitrator != previous.arbitrator);
  if (next.get_generation() != previous.get_generation()) {
    metrics.get_counter("cluster_recoveries_total", "Views that started a generation").add();
    return;
  }
  for (PartitionId partition; partition.value < next.topology.partitions.size();
       ++partition.value) {
    const bool is_moved =
        next.topology.get_group(partition) != previous.topology.get_group(partition);
    metrics.get_counter("partition_moves_total", "Partitions moved to another group").add(is_moved);
    metrics.get_counter("cancelled_partition_moves_total", "Moves that a fault interrupted")
        .add(!is_moved && previous.topology.get_target_group(partition) &&
             !next.topology.get_target_group(partition));
    metrics.get_counter("primary_changes_total", "Preferred primaries changed within a group")
        .add(!is_moved && next.topology.get_preferred_primary(partition) !=
                              previous.topology.get_preferred_primary(partition));
  }
  for (std::size_t index = 0; index < previous.groups.size(); ++index) {
    count_group_changes(metrics, previous.groups[index], next.groups[index]);
  }
}

void set_view_gauges(MetricRegistry& metrics, const View& view, Member process) {
  metrics.get_gauge("view_number", "Number of the latest known view").set(view.number.value);
  metrics.get_gauge("node_live", "1 if the view lists the process as live")
      .set(get_node_state(view, process) == NodeState::kLive);
  metrics.get_gauge("offline_groups", "Groups that have no primary, while the others serve")
      .set(std::ssize(list_offline_groups(view)));
  for (std::size_t index = 0; index < view.groups.size(); ++index) {
    metrics
        .get_gauge(fmt::format("group_offline{{offline_group=\"{}\"}}", index),
                   "1 while the group is offline")
        .set(view.groups[index].is_offline());
  }
  if (process.node != kArbitratorId) {
    const GroupId group = view.topology.get_group(process.node);
    metrics.get_gauge("group_id", "ID of the node's group").set(group.value);
    metrics.get_gauge("group_configured_replicas", "Data nodes in the node's group")
        .set(std::ssize(view.topology.list_members(group)));
    metrics.get_gauge("group_live_replicas", "Live replicas of the node's group")
        .set(std::ssize(view.get_group(process.node).live));
  }
}

}  // namespace tessdb
