#include "cluster/membership/recovery_planner.h"

#include <fmt/format.h>

#include "cluster/membership/diagnostics.h"
#include "cluster/membership/history_planner.h"
#include "cluster/membership/placement_planner.h"
#include "cluster/membership/view_planner.h"
#include "cluster/membership/witness_planner.h"

namespace tessdb {
namespace {

// From the seal's epoch on, the holders restore the end of the group's log. Below it, and from the
// resume epoch on, the watermark has waited for the group's own disks.
const Seal* find_seal_at(const GroupView& group, Epoch restart_epoch) {
  const auto covers_epoch = [&](const Seal& seal) {
    return seal.state != SealState::kSealing && restart_epoch >= seal.epoch &&
           (seal.state != SealState::kResumed || restart_epoch < seal.resume_epoch);
  };
  if (group.seal && covers_epoch(*group.seal)) {
    return &*group.seal;
  }
  const auto earlier = std::ranges::find_if(group.earlier_seals, covers_epoch);
  return earlier == group.earlier_seals.end() ? nullptr : &*earlier;
}

bool stays_offline(const GroupView& group, Epoch restart_epoch) {
  return find_seal_at(group, restart_epoch) != nullptr;
}

GroupView make_restarted_group(const GroupView& previous, Term term, Epoch restart_epoch) {
  GroupView group{.term = term};
  if (const Seal* seal = find_seal_at(previous, restart_epoch)) {
    group.primaries = previous.primaries;
    group.seal = {SealState::kSealed, seal->term, seal->partitions, seal->epoch};
    // A set without members makes a returning replica ask every process for its witness files.
    group.former_witnesses = {{seal->term}};
  } else if (previous.last_outage.end <= restart_epoch) {
    group.last_outage = previous.last_outage;
  }
  return group;
}

// Replaces all groups of `view`. Precondition: `replicas` is sorted, and covers exactly the groups
// that do not stay offline.
void start_generation(View& view, const std::vector<Member>& replicas) {
  view.leader = replicas.front().node;
  view.live_since.assign(view.topology.get_node_count() + 1, Term{});
  view.groups.resize(view.topology.group_count);
  view.absent_voters.clear();
  std::erase_if(view.drained_processes,
                [&](Member drained) { return find_member(replicas, drained.node) != nullptr; });
  for (PartitionPlacement& partition : view.topology.partitions) {
    partition.move_target.reset();
  }
  for (GroupView& group : view.groups) {
    group = make_restarted_group(group, view.number, get_last_restart_epoch(view));
  }
  for (const Member replica : replicas) {
    view.groups[view.topology.get_group(replica.node).value].live.push_back(replica);
  }
  for (std::uint16_t index = 0; index < view.topology.group_count; ++index) {
    if (view.groups[index].has_ack_set()) {
      assign_primaries(view.topology, GroupId{index}, view.groups[index]);
    }
  }
}

// The holders have yet to copy the older records of a group that a declaration has just sealed.
void keep_witnesses_of_sealed_groups(const PeerReportSet& peer_reports, View& next) {
  for (std::size_t index = 0; index < peer_reports.get_view().groups.size(); ++index) {
    const GroupView& previous = peer_reports.get_view().groups[index];
    if (!previous.is_sealed() || !next.groups[index].is_sealed()) {
      continue;
    }
    if (!previous.former_witnesses.empty()) {
      next.groups[index].former_witnesses.clear();
    }
    for (WitnessSet set : previous.former_witnesses) {
      std::erase_if(set.members, [&](Member member) { return !is_live_process(next, member); });
      next.groups[index].former_witnesses.push_back(std::move(set));
    }
  }
}

// Marks every epoch above `restart_epoch` as lost, also in the generations of discarded views.
void end_generations(View& view, Epoch restart_epoch, const PeerReportSet& peer_reports) {
  const bool was_discarding = std::exchange(view.is_discarding_epochs, false);
  const bool skips_generations = was_discarding || peer_reports.may_discard_views();
  view.last_kept_epoch.reset();
  record_declaration(peer_reports, view);
  for (Epoch& last_epoch : view.restart_epochs) {
    last_epoch = std::min(last_epoch, restart_epoch);
  }
  view.restart_epochs.insert(
      view.restart_epochs.end(),
      1 + (skips_generations ? peer_reports.get_skip_factor() * kMaxDiscardedGenerationCount : 0),
      restart_epoch);
  if (was_discarding) {
    // A node that has not been admitted since an earlier declaration still has that history.
    std::ranges::copy(view.diverged_disks, std::back_inserter(view.excluded_processes));
    view.diverged_disks = view.topology.list_members();
    std::erase_if(view.diverged_disks,
                  [&](NodeId node) { return !may_have_discarded_log(view, node); });
    view.diverged_disks_generation = view.get_generation();
    view.excluded_processes.clear();
  }
}

// Removes what the disk of `node` may have from the history that a declaration has discarded.
void remove_diverged_epochs(const View& view, NodeId node, DiskSummary& summary) {
  if (may_have_discarded_log(view, node)) {
    std::vector<EpochRange> ranges = std::exchange(summary, {}).restorable;
    // Only these disks have the common epochs of such a group, and no remaining node has a log of
    // it that could differ from theirs.
    if (keeps_only_common_epochs(view) && view.get_group(node).is_sealed()) {
      const Epoch kept = view.last_kept_epoch.value();
      for (const EpochRange& range : ranges) {
        if (range.first <= kept) {
          summary.restorable.push_back({range.first, std::min(range.last, kept)});
        }
      }
    }
  } else if (std::ranges::count(view.diverged_disks, node) > 0) {
    std::erase_if(summary.restorable, [&](const EpochRange& range) {
      return range.last.generation < view.diverged_disks_generation;
    });
  }
}

DiskSummaries collect_fenced_disks(const PeerReportSet& peer_reports) {
  DiskSummaries summaries;
  for (const Member process : peer_reports.get_processes()) {
    const NodeReport& report = *peer_reports.find_report(process);
    if (peer_reports.get_view().topology.is_member(process.node) &&
        report.view == peer_reports.get_view().number && report.fenced_disk) {
      DiskSummary& summary = summaries[process.node] = *report.fenced_disk;
      remove_diverged_epochs(peer_reports.get_view(), process.node, summary);
      // A new disk soon has a valid watermark, but not the one that the node has confirmed.
      if (report.has_replaced_disk && summary.watermark_state == WatermarkState::kValid) {
        summary.watermark_state = WatermarkState::kAbsent;
      }
    }
  }
  return summaries;
}

// One member that no longer acknowledges is enough to keep an ack set from confirming anything.
bool is_generation_fenced(const PeerReportSet& peer_reports, const DiskSummaries& summaries) {
  return std::ranges::all_of(peer_reports.get_view().groups, [&](const GroupView& group) {
    return !is_quorum_group(group) || std::ranges::any_of(group.get_ack_set(), [&](Member member) {
      const bool is_fenced =
          peer_reports.find_report(member) != nullptr && summaries.contains(member.node);
      return is_fenced || peer_reports.has_lost_memory(member) ||
             peer_reports.get_node(member.node).has_successor;
    });
  });
}

// Returns the data nodes without a summary, of `groups` or, if that is empty, of all groups.
std::vector<NodeId> list_missing_disks(const Topology& topology, const DiskSummaries& summaries,
                                       const std::vector<GroupId>& groups = {}) {
  std::vector<NodeId> nodes;
  for (const NodeId node : topology.list_members()) {
    if (!summaries.contains(node) &&
        (groups.empty() || std::ranges::count(groups, topology.get_group(node)) > 0)) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

std::vector<NodeId> list_missing_watermarks(const Topology& topology, DiskSummaries summaries) {
  std::erase_if(summaries, [](const auto& entry) {
    return entry.second.watermark_state != WatermarkState::kValid;
  });
  return list_missing_disks(topology, summaries);
}

std::vector<Member> list_restoring_nodes(const PeerReportSet& peer_reports,
                                         const DiskSummaries& summaries, Epoch restart_epoch) {
  std::vector<Member> replicas;
  for (const auto& [node, summary] : summaries) {
    if (summary.can_restore(restart_epoch) &&
        !stays_offline(peer_reports.get_view().get_group(node), restart_epoch)) {
      replicas.push_back({node, peer_reports.get_node(node).incarnation});
    }
  }
  return replicas;
}

std::vector<GroupId> list_uncovered_groups(const PeerReportSet& peer_reports,
                                           const DiskSummaries& summaries, Epoch restart_epoch) {
  const View& view = peer_reports.get_view();
  const std::vector<Member> replicas = list_restoring_nodes(peer_reports, summaries, restart_epoch);
  const Topology& topology = view.topology;
  std::vector<GroupId> groups;
  for (GroupId group{0}; group.value < topology.group_count; ++group.value) {
    if (!stays_offline(view.groups[group.value], restart_epoch) &&
        !topology.list_partitions(group).empty() &&
        std::ranges::none_of(
            replicas, [&](Member replica) { return topology.get_group(replica.node) == group; })) {
      groups.push_back(group);
    }
  }
  return groups;
}

// A node whose workers have no view yet counts as restoring. With another worker count they get
// none.
bool is_extending_disk(const PeerReportSet& peer_reports, NodeId node) {
  const NodeReport& report = *peer_reports.get_node(node).report;
  return (report.replication.is_fetching || report.replication.log_state == LogState::kRestoring) &&
         !report.has_stalled_restore && !report.has_bad_disk &&
         report.description.worker_count == peer_reports.get_view().topology.get_worker_count(node);
}

// Returns the latest surviving epoch below `limit` that a disk of every group restores.
std::optional<Epoch> find_restorable_epoch(const PeerReportSet& peer_reports,
                                           const DiskSummaries& summaries, Epoch limit) {
  const View& view = peer_reports.get_view();
  std::optional<Epoch> latest;
  for (const auto& [node, summary] : summaries) {
    for (const EpochRange& range : summary.restorable) {
      if (range.last > latest && range.last < limit &&
          !is_epoch_lost(view.restart_epochs, range.last) &&
          list_uncovered_groups(peer_reports, summaries, range.last).empty()) {
        latest = range.last;
      }
    }
  }
  return latest;
}

// Returns true if every live node has reported its disk or is declared stopped.
bool are_live_disks_accounted_for(const PeerReportSet& peer_reports,
                                  const DiskSummaries& summaries) {
  const NodeSet& declared = peer_reports.get_recovery_evidence().declared_stopped;
  return std::ranges::all_of(list_live_nodes(peer_reports.get_view()), [&](Member voter) {
    return summaries.contains(voter.node) || declared[voter.node.value];
  });
}

// The disk of a restarted node may be an old copy, whose watermark looks valid.
bool depends_on_one_restarted_disk(const PeerReportSet& peer_reports,
                                   const DiskSummaries& summaries) {
  return std::ranges::any_of(summaries, [&](const auto& entry) {
    const Member* listed = find_member(peer_reports.get_view(), entry.first);
    if (listed != nullptr && (peer_reports.find_report(*listed) != nullptr ||
                              peer_reports.get_node(entry.first).report->has_stopped_voter)) {
      return false;
    }
    DiskSummaries others = summaries;
    others.erase(entry.first);
    return !covers_durable_epoch(peer_reports.get_view(), others);
  });
}

// The operator then accepts the loss of epochs that only the declared node knew to be durable.
bool is_live_node_declared(const PeerReportSet& peer_reports) {
  return std::ranges::any_of(list_live_nodes(peer_reports.get_view()), [&](Member voter) {
    return peer_reports.get_recovery_evidence().declared_stopped[voter.node.value];
  });
}

// Returns the nodes whose disks the logs of witnesses may extend, in the groups for which that
// matters: those without a disk that restores `restart_epoch`, and those that have lost the disks
// of their live nodes to a declaration, so that `restart_epoch` may be outdated too.
std::vector<NodeId> list_extensible_disks(const PeerReportSet& peer_reports,
                                          const DiskSummaries& summaries, Epoch restart_epoch) {
  const View& view = peer_reports.get_view();
  const std::vector<GroupId> uncovered =
      list_uncovered_groups(peer_reports, summaries, restart_epoch);
  // A declared node that answers may have an empty disk.
  const auto has_summary = [&](Member member) {
    return summaries.contains(member.node) &&
           !peer_reports.get_recovery_evidence().declared_stopped[member.node.value];
  };
  std::vector<NodeId> nodes;
  for (const auto& [node, summary] : summaries) {
    const GroupView& group = view.get_group(node);
    if (!group.list_witness_sets().empty() && !stays_offline(group, restart_epoch) &&
        (std::ranges::count(uncovered, view.topology.get_group(node)) > 0 ||
         (is_live_node_declared(peer_reports) && std::ranges::none_of(group.live, has_summary)))) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

bool is_durable_epoch_known(const PeerReportSet& peer_reports, const DiskSummaries& summaries) {
  const View& view = peer_reports.get_view();
  const std::vector<NodeId> missing = list_missing_watermarks(view.topology, summaries);
  // Two processes have synced each durable epoch: two data nodes, or one and the arbitrator, whose
  // watermark find_restart_epoch reads. So one lost watermark hides nothing.
  const auto has_been_live = [&](NodeId node) { return view.live_since[node.value] != kNeverLive; };
  const auto is_inaccessible = [&](NodeId node) {
    return peer_reports.get_node(node).has_inaccessible_disk;
  };
  if (std::ranges::all_of(list_missing_disks(view.topology, summaries), is_inaccessible) &&
      peer_reports.get_responders().contains(kArbitratorId) &&
      std::ranges::count_if(missing, has_been_live) <= 1) {
    return true;
  }
  if (is_single_node_cluster(view) && !peer_reports.get_responders().contains(view.leader) &&
      !is_live_node_declared(peer_reports)) {
    return false;  // That node has lost its disk.
  }
  const bool is_covered = covers_durable_epoch(view, summaries);
  if (is_covered && !depends_on_one_restarted_disk(peer_reports, summaries)) {
    return true;
  }
  const auto is_declared = [&](NodeId node) {
    return peer_reports.get_recovery_evidence().declared_stopped[node.value];
  };
  // A disk without a watermark is the one fault that is tolerated, so no other is an old copy.
  const bool has_damaged_disk =
      std::ranges::any_of(missing, [&](NodeId node) { return summaries.contains(node); });
  return are_live_disks_accounted_for(peer_reports, summaries) &&
         ((is_covered && has_damaged_disk) || is_live_node_declared(peer_reports) ||
          std::ranges::all_of(missing, is_declared));
}

// A cluster with one unsealed group has no recovery quorum without the arbitrator, unless the
// operator has declared a process stopped.
std::variant<Epoch, Blocker> find_restart_epoch(const PeerReportSet& peer_reports,
                                                const DiskSummaries& summaries) {
  const View& view = peer_reports.get_view();
  const std::optional<Epoch>& kept = view.last_kept_epoch;
  if (kept && list_uncovered_groups(peer_reports, summaries, *kept).empty()) {
    return *kept;
  }
  if (!is_durable_epoch_known(peer_reports, summaries)) {
    return omit_sealed_nodes(
        view, {"cluster recovery waits for a disk that knows the last durable epoch",
               list_missing_watermarks(view.topology, summaries), /*allows_declaration=*/true});
  }
  const Epoch restart_epoch = choose_restart_epoch(view, summaries);
  if (view.is_discarding_epochs) {  // The arbitrator's watermark may be of the other history.
    return std::min(restart_epoch, kept.value_or(restart_epoch));
  }
  const NodeReport* report = peer_reports.get_node(kArbitratorId).report;
  if (report == nullptr || is_live_node_declared(peer_reports) ||
      (!has_one_unsealed_group(view) && covers_durable_epoch(view, summaries))) {
    return restart_epoch;
  }
  if (report->view != view.number || !report->fenced_disk) {
    return Blocker{"cluster recovery waits for the arbitrator's watermark", {kArbitratorId}};
  }
  const Epoch watermark = report->fenced_disk->watermark;
  if (watermark <= restart_epoch || is_epoch_lost(view.restart_epochs, watermark)) {
    return restart_epoch;
  }
  if (!are_all_disks_reported(peer_reports) ||
      std::ranges::any_of(summaries,
                          [&](const auto& entry) { return entry.second.can_restore(watermark); })) {
    return watermark;
  }
  Blocker blocker{.reason = fmt::format(
                      "a data directory is an old copy or damaged: the arbitrator has synced epoch "
                      "{}, and the data nodes only epoch {}; put the current directory back",
                      watermark, restart_epoch),
                  .allows_declaration = true,
                  .needs_witness_logs = !view.get_group(view.leader).list_witness_sets().empty()};
  for (const Member member : view.get_group(view.leader).live) {
    blocker.awaited_nodes.push_back(member.node);
  }
  return blocker;
}

}  // namespace

View make_first_view(ClusterId cluster_id, const Topology& topology,
                     const std::vector<Member>& processes) {
  View view{.cluster_id = cluster_id,
            .number = ViewNumber{1},
            .topology = topology,
            .arbitrator = processes.front()};
  start_generation(view, {processes.begin() + 1, processes.end()});
  return view;
}

std::optional<GroupId> find_lost_group(const PeerReportSet& peer_reports) {
  for (GroupId group; group.value < peer_reports.get_view().topology.group_count; ++group.value) {
    if (is_quorum_group(peer_reports.get_view().groups[group.value]) &&
        peer_reports.list_possible_survivors(group).empty()) {
      return group;
    }
  }
  return std::nullopt;
}

bool are_all_disks_reported(const PeerReportSet& peer_reports) {
  return collect_fenced_disks(peer_reports).size() ==
         peer_reports.get_view().topology.list_members().size();
}

std::variant<Proposal, Blocker> plan_recovery(const PeerReportSet& peer_reports,
                                              std::optional<GroupId> lost_group) {
  const View& view = peer_reports.get_view();
  const DiskSummaries summaries = collect_fenced_disks(peer_reports);
  if (!is_generation_fenced(peer_reports, summaries)) {
    return omit_sealed_nodes(
        view, {"cluster recovery waits for a node of each group to stop serving",
               list_missing_disks(view.topology, summaries), /*allows_declaration=*/true});
  }
  const std::variant<Epoch, Blocker> result = find_restart_epoch(peer_reports, summaries);
  if (const Blocker* blocker = std::get_if<Blocker>(&result)) {
    return *blocker;
  }
  Epoch restart_epoch = std::get<Epoch>(result);
  const std::vector<NodeId> extensible =
      list_extensible_disks(peer_reports, summaries, restart_epoch);
  if (const auto node = std::ranges::find_if(
          extensible, [&](NodeId candidate) { return is_extending_disk(peer_reports, candidate); });
      node != extensible.end()) {
    return Blocker{
        fmt::format("cluster recovery waits until node {} has fetched the witnesses' log", *node),
        {*node},
        /*allows_declaration=*/false,
        /*needs_witness_logs=*/true};
  }
  if (!extensible.empty() && is_live_node_declared(peer_reports)) {
    restart_epoch = std::max(restart_epoch, find_restorable_epoch(peer_reports, summaries,
                                                                  {view.get_generation() + 1, 0})
                                                .value_or(Epoch{}));
  }
  if (const std::vector<GroupId> uncovered =
          list_uncovered_groups(peer_reports, summaries, restart_epoch);
      !uncovered.empty()) {
    const std::vector<NodeId> absent = list_missing_disks(view.topology, summaries, uncovered);
    const std::optional<Epoch> fallback =
        absent.empty() ? std::nullopt
                       : find_restorable_epoch(peer_reports, summaries, restart_epoch);
    const auto is_declared = [&](NodeId node) -> bool {
      return peer_reports.get_recovery_evidence().declared_stopped[node.value];
    };
    if (!fallback || !std::ranges::all_of(absent, is_declared)) {
      const std::string advice =
          fallback ? fmt::format("a declaration recovers epoch {} and loses all later commits",
                                 *fallback)
                   : "restore a backup";
      return Blocker{fmt::format("cluster recovery waits for a disk that restores epoch {} in "
                                 "group {}; if none is left, {}",
                                 restart_epoch, fmt::join(uncovered, ", "), advice),
                     absent, /*allows_declaration=*/fallback.has_value(),
                     /*needs_witness_logs=*/!extensible.empty()};
    }
    restart_epoch = *fallback;
  }
  for (const Member process : peer_reports.get_processes()) {
    if (restart_epoch < peer_reports.find_report(process)->min_restart_epoch &&
        restart_epoch != view.last_kept_epoch) {
      return Blocker{fmt::format(
          "cluster recovery to epoch {} waits for the operator's confirmation", restart_epoch)};
    }
  }
  const std::vector<Member> replicas = list_restoring_nodes(peer_reports, summaries, restart_epoch);
  View next = view;
  // An absent node may use a provisional view with the next number.
  next.number.value = peer_reports.get_next_view_number().value + 1;
  if (!peer_reports.may_discard_views() &&
      may_miss_unsynced_view(view, peer_reports.get_responders(),
                             peer_reports.get_recovery_evidence())) {
    next.number.value += kMaxUnsyncedViewCount;  // Logs and clients may have those numbers.
  }
  close_fork(next, std::get<Epoch>(result), restart_epoch);
  end_generations(next, restart_epoch, peer_reports);
  if (view.is_discarding_epochs) {
    std::erase_if(next.diverged_disks,
                  [&](NodeId node) { return find_member(replicas, node) != nullptr; });
  }
  next.active_version = std::max(view.active_version, kMinActiveVersion);
  next.arbitrator = peer_reports.get_arbitrator();
  next.generation_term = next.number;
  start_generation(next, replicas);
  if (view.is_discarding_epochs) {
    keep_witnesses_of_sealed_groups(peer_reports, next);
  }
  record_former_replicas(view, next);
  plan_recovery_witnesses(peer_reports, next);
  update_descriptions(peer_reports, next);
  return Proposal{std::move(next),
                  fmt::format("cluster recovery to epoch {}, because {}", restart_epoch,
                              lost_group ? fmt::format("group {} lost its memory", *lost_group)
                                         : "a declaration discards the later epochs")};
}

}  // namespace tessdb
