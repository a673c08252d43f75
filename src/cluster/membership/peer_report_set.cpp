#include "cluster/membership/peer_report_set.h"

#include "cluster/membership/succession.h"

namespace tessdb {
namespace {

std::vector<Member> list_ready_successors(const View& view, const std::vector<PeerState>& nodes) {
  std::vector<Member> successors;
  for (NodeId node; node.value < nodes.size(); ++node.value) {
    const PeerState& peer = nodes[node.value];
    if (peer.report != nullptr && is_successor_ready(view, node, *peer.report)) {
      successors.push_back({node, peer.incarnation});
    }
  }
  return successors;
}

std::shared_ptr<const View> make_view_with_successors(const View& view,
                                                      const std::vector<PeerState>& nodes,
                                                      const std::vector<Member>& successors) {
  if (successors.empty()) {
    return nullptr;
  }
  auto result = std::make_shared<View>(view);
  for (const Member successor : successors) {
    replace_predecessor(*result, successor, *nodes[successor.node.value].report);
  }
  return result;
}

}  // namespace

PeerReportSet::PeerReportSet(const View& view, NodeId proposer, std::vector<PeerState> nodes)
    : chosen_view_(view),
      nodes_(std::move(nodes)),
      successors_(list_ready_successors(view, nodes_)),
      view_with_successors_(make_view_with_successors(view, nodes_, successors_)),
      view_(successors_.empty() ? view : *view_with_successors_),
      members_by_group_(view_.topology.group_count),
      proposer_(proposer),
      evidence_{make_node_set(view.topology), true} {
  for (const NodeId node : view_.topology.list_members()) {
    members_by_group_[view_.topology.get_group(node).value].push_back(node);
  }
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    const NodeReport* report = nodes_[index].report;
    const NodeId node{static_cast<std::uint16_t>(index)};
    if (report == nullptr) {
      continue;
    }
    processes_.push_back({NodeId{static_cast<std::uint16_t>(index)}, nodes_[index].incarnation});
    const Member* voter = find_voter(view, node);
    if (!report->is_voter && voter != nullptr && *voter != processes_.back()) {
      evidence_.nodes_without_voter_state.push_back(processes_.back().node);
    }
    if (report->has_stopped_voter && report->view == view.number) {
      evidence_.stopped_voters.push_back(node);
    }
    for (const Member declared : report->declared_stopped) {
      const Member* listed = find_member(view_, declared.node);
      // A listed process that answers disproves the declaration.
      if (listed == nullptr ? declared.incarnation == Incarnation{}
                            : *listed == declared && find_report(declared) == nullptr) {
        evidence_.declared_stopped[declared.node.value] = true;
        evidence_.is_declared_by_proposer |= node == proposer;
      }
    }
  }
  // One such disk counts like an empty one, unless the only live node may have been a quorum.
  const bool tolerates_inaccessible_disk =
      std::ranges::count(nodes_, true, &PeerState::has_inaccessible_disk) == 1 &&
      evidence_.nodes_without_voter_state.empty() && !is_single_node_cluster(view);
  for (NodeId node; node.value < nodes_.size(); ++node.value) {
    if (tolerates_inaccessible_disk && get_node(node).has_inaccessible_disk) {
      evidence_.nodes_without_voter_state.push_back(node);
      continue;
    }
    // A node that has left its group may exit at any time, and a new one may never start.
    const bool is_expected = node == kArbitratorId ||
                             (view.topology.is_member(node) && !view.get_group(node).is_vacant() &&
                              !evidence_.declared_stopped[node.value]);
    const NodeReport* report = get_node(node).report;
    evidence_.is_every_process_present &=
        report != nullptr ? report->view == view.number : !is_expected;
  }
}

bool PeerReportSet::may_discard_views() const {
  return std::ranges::count(evidence_.declared_stopped, true) > 0 &&
         may_miss_chosen_view(view_, get_responders());
}

std::uint32_t PeerReportSet::get_skip_factor() const {
  const std::vector<NodeId> nodes =
      view_.topology.list_members(view_.topology.get_group(PartitionId{0}));
  const auto has_answered = [&](NodeId node) { return get_node(node).report != nullptr; };
  return 1 + (std::ranges::find_if(nodes, has_answered) - nodes.begin());
}

ViewNumber PeerReportSet::get_next_view_number() const {
  constexpr std::uint32_t kMaxDiscardedViewCount = 100'000;  // A row version has 24 bits for terms.
  return {view_.number.value + 1 +
          (may_discard_views() ? get_skip_factor() * kMaxDiscardedViewCount : 0)};
}

const NodeReport* PeerReportSet::find_report(Member member) const {
  const PeerState& node = get_node(member.node);
  return node.incarnation == member.incarnation ? node.report : nullptr;
}

const WorkerReport& PeerReportSet::get_replication_report(Member member) const {
  static const WorkerReport kEmptyReport;
  const NodeReport* report = find_report(member);
  return report != nullptr && report->replication.term == view_.get_group(member.node).term
             ? report->replication
             : kEmptyReport;
}

bool PeerReportSet::awaits_successor(Member member) const {
  return get_node(member.node).has_successor && find_member(successors_, member.node) == nullptr;
}

bool PeerReportSet::has_lost_memory(Member member) const {
  const bool is_replaced = get_node(member.node).is_replaced && !awaits_successor(member) &&
                           !contains_member(successors_, member);
  return is_replaced || evidence_.declared_stopped[member.node.value] ||
         get_replication_report(member).has_lost_data;
}

std::optional<LogState> PeerReportSet::find_log_state(Member member) const {
  const WorkerReport& report = get_replication_report(member);
  return report.term == Term{} ? std::nullopt : std::optional(report.log_state);
}

// A node counts as restoring until all its workers have reported on the term. That neither starts
// nor cancels a seal.
bool PeerReportSet::is_promotion_stalled(Member member) const {
  const GroupView& group = view_.get_group(member.node);
  const LogState state = find_log_state(member).value_or(LogState::kRestoring);
  return group.is_promoting && contains_member(group.live, member) &&
         (state == LogState::kRestoring ? group.is_offline() : state >= LogState::kFarBehind);
}

bool PeerReportSet::may_only_be_congested(Member member) const {
  const auto confirms_loss = [&](Member witness) {
    const NodeReport* report = find_report(witness);
    return report != nullptr && std::ranges::count(report->confirmed_suspects, member.node) > 0;
  };
  const PeerState& node = get_node(member.node);
  return node.had_congested_link && !node.is_refusing && !has_lost_memory(member) &&
         (node.report == nullptr || !node.report->has_stalled_worker) &&
         find_log_state(member) < LogState::kBlocked &&
         std::ranges::none_of(view_.get_group(member.node).witnesses, confirms_loss);
}

// Among equals, the process that was suspended last has the shortest backlog.
std::optional<Member> PeerReportSet::find_promotion_candidate(GroupId group_id) const {
  const GroupView& group = view_.groups[group_id.value];
  std::vector<Member> candidates;
  for (const NodeId node : get_members(group_id)) {
    const Member process{node, get_node(node).incarnation};
    if (!group.witnesses.empty() && !contains_member(group.live, process) &&
        !may_have_discarded_log(view_, node) &&
        find_log_state(process).value_or(LogState::kUnusable) <= LogState::kBehind) {
      candidates.push_back(process);
    }
  }
  // If those are lost after all, the group goes offline and returns with any of its replicas.
  if (!candidates.empty() &&
      std::ranges::all_of(group.live,
                          std::bind_front(&PeerReportSet::may_only_be_congested, this)) &&
      !has_one_unsealed_group(view_)) {
    std::erase_if(candidates, [&](Member process) {
      return find_report(process)->has_congested_link || find_report(process)->has_slow_link;
    });
  }
  const auto best = std::ranges::min_element(candidates, {}, [&](Member process) {
    return std::tuple(find_log_state(process), find_report(process)->is_draining,
                      is_degraded(*find_report(process)),
                      -std::int64_t{group.get_suspension_term(process).value});
  });
  return best == candidates.end() ? std::nullopt : std::optional(*best);
}

std::vector<NodeId> PeerReportSet::list_possible_survivors(GroupId group_id) const {
  const GroupView& group = view_.groups[group_id.value];
  const auto has_memory = [&](Member witness) {
    return !has_lost_memory(witness) ||
           (witness == view_.arbitrator &&
            (has_restored_arbitrator_log(group_id) || is_arbitrator_reading_logs()));
  };
  const bool has_replica_log =
      group.is_promoting && has_memory(group.live.front()) &&
      std::ranges::all_of(group.former_live_sets, [&](const std::vector<Member>& set) {
        return std::ranges::any_of(set, has_memory);
      });
  const bool has_log = has_replica_log || std::ranges::any_of(group.witnesses, has_memory);
  // A blocked node waits for a witness that never answers if all of them have restarted.
  const LogState min_unusable_state =
      has_replica_log || std::ranges::any_of(group.list_log_holders(), has_memory)
          ? LogState::kUnusable
          : LogState::kBlocked;
  // Without such a node, a recovery has no disk of the group, so the group must go offline instead.
  const bool has_remaining_node = std::ranges::any_of(group.live, [&](Member live) {
    return get_node(live.node).report != nullptr &&
           std::ranges::count(view_.excluded_processes, live.node) == 0;
  });
  std::vector<NodeId> nodes = get_members(group_id);
  std::erase_if(nodes, [&](NodeId node) {
    const bool is_unusable =
        find_log_state({node, get_node(node).incarnation}) >= min_unusable_state;
    const Member* live = find_member(group.live, node);
    if (live != nullptr && !has_lost_memory(*live)) {
      return is_unusable;
    }
    const bool is_gone = evidence_.declared_stopped[node.value] && get_node(node).report == nullptr;
    return !has_log || is_unusable || is_gone ||
           (has_remaining_node && may_have_discarded_log(view_, node));
  });
  return nodes;
}

bool PeerReportSet::is_link_broken(NodeId first, NodeId second) const {
  const auto reports_fault = [&](NodeId reporter, NodeId node) {
    const NodeReport* report = get_node(reporter).report;
    return report != nullptr && (has_suspicion(*report, node, Fault::kUnreachable) ||
                                 has_suspicion(*report, node, Fault::kStopped) ||
                                 std::ranges::count(report->unconfirmed_links, node) > 0);
  };
  return reports_fault(first, second) || reports_fault(second, first);
}

std::vector<NodeId> PeerReportSet::list_returning_replicas() const {
  const auto count_broken_links = [&](NodeId node, const std::vector<Member>& members) {
    return std::ranges::count_if(members,
                                 [&](Member member) { return is_link_broken(node, member.node); });
  };
  std::vector<NodeId> replicas;
  for (const GroupId group_id : list_offline_groups(view_)) {
    std::vector<NodeId> nodes = get_members(group_id);
    std::erase_if(nodes, [&](NodeId node) {
      const NodeReport* report = get_node(node).report;
      return report == nullptr || report->has_bad_disk || report->is_draining ||
             report->replication.log_state == LogState::kUnusable ||
             get_node(node).has_just_connected || is_link_broken(node, kArbitratorId) ||
             std::ranges::any_of(view_.groups, [&](const GroupView& group) {
               return group.has_ack_set() &&
                      count_broken_links(node, group.live) == std::ssize(group.live);
             });
    });
    if (view_.groups[group_id.value].is_sealed() && !nodes.empty()) {
      replicas.push_back(std::ranges::min(nodes, {}, [&](NodeId node) {
        return count_broken_links(node, list_live_nodes(view_));
      }));
    }
  }
  return replicas;
}

bool PeerReportSet::lacks_working_disk(const GroupView& group) const {
  return group.has_ack_set() && !group.is_offline() &&
         std::ranges::all_of(group.live, [&](Member member) {
           const NodeReport* report = find_report(member);
           return report != nullptr && report->has_bad_disk;
         });
}

bool PeerReportSet::has_unfinished_round() const {
  return std::ranges::any_of(nodes_, [&](const PeerState& node) {
    return node.report != nullptr && node.report->view == view_.number &&
           (node.has_undecided_vote || node.report->fenced_disk);
  });
}

bool PeerReportSet::has_synced_view(NodeId node) const {
  const NodeReport* report = get_node(node).report;
  return report != nullptr && report->view == view_.number && report->placement.has_synced_view;
}

bool PeerReportSet::is_known_to_every_recovery(NodeId node) const {
  return view_.live_since[node.value] != kNeverLive || !is_single_node_cluster(view_) ||
         has_synced_view(kArbitratorId);
}

const NodeReport* PeerReportSet::find_next_arbitrator_report() const {
  const PeerState& node = get_node(kArbitratorId);
  return node.is_replaced ? node.report : nullptr;
}

bool PeerReportSet::has_restored_arbitrator_log(GroupId group_id) const {
  const NodeReport* report = find_next_arbitrator_report();
  return report != nullptr &&
         std::ranges::count(report->replication.restored_groups,
                            std::pair(group_id, view_.groups[group_id.value].term)) > 0;
}

bool PeerReportSet::is_arbitrator_reading_logs() const {
  const NodeReport* report = find_next_arbitrator_report();
  // A promotion needs the proof of a former witness too, which an early admission would remove.
  const bool holds_log = std::ranges::any_of(view_.groups, [&](const GroupView& group) {
    return contains_member(group.list_log_holders(), view_.arbitrator);
  });
  // During a declaration, it must drop the logs of the discarded history before it can witness.
  if (!holds_log && !view_.is_discarding_epochs) {
    return false;
  }
  if (report == nullptr) {
    // A successor that has stopped answering may still have the files.
    return get_node(kArbitratorId).is_replaced && !evidence_.declared_stopped[kArbitratorId.value];
  }
  const auto is_outdated = [&](const std::pair<GroupId, Term>& entry) {
    return entry.first.value < view_.groups.size() &&
           entry.second < view_.groups[entry.first.value].term;
  };
  const WorkerReport& workers = report->replication;
  return report->view < view_.number || workers.is_reading_witness_files ||
         workers.log_state == LogState::kRestoring ||
         std::ranges::any_of(workers.restored_groups, is_outdated);
}

Member PeerReportSet::get_arbitrator() const {
  return find_next_arbitrator_report() != nullptr && !is_arbitrator_reading_logs()
             ? Member{kArbitratorId, get_node(kArbitratorId).incarnation}
             : view_.arbitrator;
}

Responders PeerReportSet::get_responders() const {
  Responders responders(view_.topology);
  for (const Member process : processes_) {
    // The report of a listed incarnation may predate the view that admitted it.
    const Member* listed = find_voter(chosen_view_, process.node);
    if ((listed != nullptr && *listed == process) || find_report(process)->is_voter) {
      responders.add_process(chosen_view_, process);
    }
  }
  return responders;
}

}  // namespace tessdb
