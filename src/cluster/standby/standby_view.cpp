#include "cluster/standby/standby_view.h"

#include <set>

#include "cluster/membership/recovery_planner.h"
#include "cluster/membership/witness_planner.h"
#include "cluster/standby/standby_messages.h"
#include "common/errors.h"

namespace tessdb {
namespace {

// The most views that the former primary is assumed to choose by itself. Terms have 24 bits.
constexpr std::uint32_t kViewSkipAfterFailover = 100'000;
constexpr std::uint32_t kViewSkipAfterSwitchover = 1'000;

}  // namespace

Topology make_standby_topology(Topology topology, std::uint32_t partition_count) {
  for (PartitionPlacement& partition : topology.partitions) {
    partition.move_target.reset();
  }
  if (topology.get_partition_count() == partition_count) {
    return topology;
  }
  std::vector<GroupId> groups = topology.list_groups();
  std::vector<std::uint16_t> counts(topology.group_count);
  const auto get_next_load = [&](GroupId group) {
    std::uint32_t worker_count = 0;
    for (const NodeId member : topology.list_members(group)) {
      worker_count += topology.get_worker_count(member);
    }
    return std::pair(counts[group.value] > 0, (counts[group.value] + 1.0) / worker_count);
  };
  std::multimap<std::pair<bool, double>, GroupId> groups_by_load;
  for (const GroupId group : groups) {
    groups_by_load.emplace(get_next_load(group), group);
  }
  topology.partitions.clear();
  while (topology.get_partition_count() < partition_count) {
    const GroupId group = groups_by_load.extract(groups_by_load.begin()).mapped();
    const std::vector<NodeId> members = topology.list_members(group);
    const std::uint16_t index = counts[group.value]++;
    topology.partitions.push_back({group, index, static_cast<std::uint16_t>(index / members.size()),
                                   members[index % members.size()]});
    groups_by_load.emplace(get_next_load(group), group);
  }
  return topology;
}

bool is_well_formed(const StandbyDescription& description) {
  const Topology& primary = description.primary_view.topology;
  return description.pairing != PairingId{} && is_well_formed(description.topology) &&
         is_well_formed(description.primary_view) &&
         description.topology.get_partition_count() == primary.get_partition_count() &&
         primary.nodes.size() < std::size_t{kClientNodeId.value} - kFirstSeedNodeId.value;
}

std::vector<NodeId> list_supervisors(const Topology& topology) {
  std::vector<NodeId> nodes = topology.list_members(topology.list_groups().front());
  nodes.push_back(kArbitratorId);
  return nodes;
}

View make_standby_view(const StandbyDescription& description, Member self) {
  std::vector<Member> processes;
  for (const NodeId node : description.topology.list_processes()) {
    processes.push_back(node == self.node ? self : Member{node});
  }
  View view = make_first_view(description.primary_view.cluster_id, description.topology, processes);
  view.restart_epochs = description.primary_view.restart_epochs;
  view.active_version = description.primary_view.active_version;
  view.site.role = SiteRole::kStandby;
  return view;
}

void connect_to_primary(Transport& transport, const StandbyDescription& description) {
  transport.set_remote_site_key(description.primary_key);
  const Topology& topology = description.primary_view.topology;
  for (const NodeId node : topology.list_processes()) {
    const NodeDescription& address = topology.get_description(node);
    transport.set_address(get_remote_endpoint(node).node, address.host, address.port);
  }
}

Epoch find_surviving_epoch(const std::vector<Epoch>& restart_epochs, Epoch epoch) {
  return is_epoch_lost(restart_epochs, epoch) ? restart_epochs[epoch.generation - 1] : epoch;
}

std::vector<GroupId> list_groups_without_epoch(const Topology& topology, const DiskEpochs& disks,
                                               Epoch epoch) {
  std::vector<bool> lacks_epoch(topology.group_count);
  for (const PartitionPlacement& partition : topology.partitions) {
    lacks_epoch[partition.group.value] = true;
  }
  for (const auto& [node, restorable] : disks) {
    if (restorable.contains(epoch)) {
      lacks_epoch[topology.get_group(node).value] = false;
    }
  }
  std::vector<GroupId> groups;
  for (GroupId group; group.value < topology.group_count; ++group.value) {
    if (lacks_epoch[group.value]) {
      groups.push_back(group);
    }
  }
  return groups;
}

Epoch find_last_common_epoch(const StandbyDescription& description, const DiskEpochs& disks) {
  std::set<Epoch, std::greater<>> candidates;
  for (const auto& [node, restorable] : disks) {
    for (const auto& [first, last] : restorable.ranges) {
      candidates.insert(find_surviving_epoch(description.primary_view.restart_epochs, last));
    }
  }
  const auto found = std::ranges::find_if(candidates, [&](Epoch epoch) {
    return epoch.generation <= description.primary_view.get_generation() &&
           list_groups_without_epoch(description.topology, disks, epoch).empty();
  });
  return found == candidates.end() ? Epoch{} : *found;
}

Status check_common_history(const View& primary, Epoch epoch) {
  const auto fork = std::ranges::find(primary.forks, epoch.generation, &HistoryFork::generation);
  if (fork == primary.forks.end() || (fork->bounds && epoch <= fork->bounds->last_common_epoch)) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "epoch {} may be part of a history that `declare-stopped` has discarded at the "
                    "primary; let the standby protect a later epoch, or restore a backup",
                    epoch);
}

Status check_term_not_released(const StandbyVote& vote, std::optional<FailoverTerm> term) {
  return !term || *term > vote.released_term
             ? Status()
             : make_error(ErrorCode::kFailedPrecondition,
                          "the standby has released term {}, so it may be stale", *term);
}

// The former primary may run on, so the view skips the generations and view numbers that it can
// use.
View make_promoted_view(const StandbyDescription& description, Epoch epoch,
                        const std::vector<Member>& processes, bool is_switchover) {
  const View& primary = description.primary_view;
  View view = make_first_view(primary.cluster_id, description.topology, processes);
  view.number.value =
      primary.number.value + (is_switchover ? kViewSkipAfterSwitchover : kViewSkipAfterFailover);
  view.generation_term = view.number;
  for (GroupView& group : view.groups) {
    group.term = view.number;
  }
  for (const Epoch restart_epoch : primary.restart_epochs) {
    view.restart_epochs.push_back(std::min(restart_epoch, epoch));
  }
  view.restart_epochs.insert(view.restart_epochs.end(), kMaxDiscardedGenerationCount, epoch);
  view.active_version = std::max(primary.active_version, kMinActiveVersion);
  view.declaration_views = primary.declaration_views;
  view.forks = primary.forks;
  view.site = {.promoted_pairing = description.pairing,
               .promotion_epoch = epoch,
               .is_after_switchover = is_switchover,
               .has_automatic_failover = primary.site.has_automatic_failover};
  const View without_witnesses = view;
  plan_recovery_witnesses(PeerReportSet(without_witnesses, view.leader,
                                        std::vector<PeerState>(view.topology.nodes.size())),
                          view);
  return view;
}

}  // namespace tessdb
