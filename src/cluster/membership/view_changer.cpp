#include "cluster/membership/view_changer.h"

#include <spdlog/spdlog.h>

#include "cluster/membership/connected_set.h"
#include "cluster/membership/diagnostics.h"
#include "cluster/membership/history_planner.h"
#include "cluster/membership/recovery_planner.h"
#include "cluster/membership/view_planner.h"

namespace tessdb {
namespace {

constexpr unsigned kMaxBackoffExponent = 5;

// Through its witnesses, a side of a split can have a quorum although it lacks the live nodes of a
// group. Such a side proposes later, so that a side with a live node of every group wins.
bool may_be_incomplete_side(const PeerReportSet& peer_reports) {
  const std::vector<NodeHealth> health = select_connected_set(peer_reports);
  const auto has_fault = [&](Member member) {
    return health[member.node.value].fault != Fault::kNone;
  };
  const auto is_affected = [&](const GroupView& group) {
    return std::ranges::any_of(group.live, has_fault);
  };
  const auto is_missing = [&](const GroupView& group) {
    return is_affected(group) && std::ranges::all_of(group.live, has_fault);
  };
  const std::vector<GroupView>& groups = peer_reports.get_view().groups;
  return std::ranges::any_of(groups, is_missing) && std::ranges::count_if(groups, is_affected) > 1;
}

// Returns true if `next` would give a split to a side that lacks a group: it removes a node that
// may run, and no live node of some online group has answered. `peer_reports` are the replies since
// the start of the round.
bool favors_incomplete_side(const PeerReportSet& peer_reports, const View& next) {
  const auto is_silent = [&](Member member) {
    const PeerState& peer = peer_reports.get_node(member.node);
    return peer.report == nullptr && !peer.is_refusing && !peer_reports.has_lost_memory(member);
  };
  const auto is_removed = [&](Member member) {
    return is_silent(member) && !is_live_process(next, member);
  };
  const auto is_missing = [&](const GroupView& group) {
    return is_quorum_group(group) && !group.is_offline() &&
           std::ranges::all_of(group.live, is_silent);
  };
  return is_arbitrator_witness(next) && std::ranges::any_of(next.groups, is_missing) &&
         std::ranges::any_of(list_live_nodes(peer_reports.get_view()), is_removed);
}

// A link that has yet to return after an outage does not refuse connections.
bool are_only_stopped_nodes_absent(const PeerReportSet& peer_reports) {
  const std::vector<NodeHealth> health = select_connected_set(peer_reports);
  return std::ranges::all_of(list_voters(peer_reports.get_view()), [&](Member voter) {
    const NodeHealth& node = health[voter.node.value];
    return node.is_connected ? node.fault == Fault::kNone
                             : peer_reports.get_node(voter.node).is_refusing;
  });
}

// After orderly exits that have ended the service, one view should resume all processes.
bool expects_more_successors(const PeerReportSet& peer_reports) {
  const std::vector<NodeId> nodes = peer_reports.get_view().topology.list_members();
  const auto successor_count = std::ranges::count_if(
      nodes, [&](NodeId node) { return peer_reports.get_node(node).has_successor; });
  return successor_count > std::ssize(peer_reports.get_successors()) ||
         (successor_count > 0 && !peer_reports.get_recovery_evidence().is_every_process_present);
}

// Returns true while the only running replicas of some group are restoring. A view would end the
// exit records of the ready successors long before their commits can become durable.
bool is_any_group_restoring(const PeerReportSet& peer_reports) {
  return std::ranges::any_of(peer_reports.get_view().groups, [&](const GroupView& group) {
    const std::vector<Member> replicas = group.get_replicas();
    const auto is_restoring = [&](Member member) {
      const NodeReport* report = peer_reports.get_node(member.node).report;
      return peer_reports.awaits_successor(member) && report != nullptr &&
             !report->has_stalled_restore;
    };
    const auto has_answered = [&](Member member) {
      return peer_reports.find_report(member) != nullptr;
    };
    return is_quorum_group(group) && std::ranges::any_of(replicas, is_restoring) &&
           std::ranges::none_of(replicas, has_answered);
  });
}

// One process that cannot sync its vote counts like one with an empty disk: if its disk has a
// chosen view, so has that of another voter. It still knows its latest view, and sends no vote.
RecoveryEvidence collect_evidence_for_votes(const PeerReportSet& peer_reports) {
  RecoveryEvidence evidence = peer_reports.get_recovery_evidence();
  for (const Member process : peer_reports.get_processes()) {
    NodeSet nodes = make_node_set(peer_reports.get_view().topology);
    nodes[process.node.value] = true;
    if (peer_reports.find_report(process)->cannot_sync_votes &&
        evidence.nodes_without_voter_state.empty() &&
        find_voter(peer_reports.get_view(), process.node) != nullptr &&
        !is_quorum(peer_reports.get_view(), nodes)) {
      evidence.nodes_without_voter_state.push_back(process.node);
    }
  }
  return evidence;
}

// That proposal may be a provisional view, whose witnesses make a cluster recovery unnecessary. The
// voter sends it without waiting for its disk.
bool has_voter_with_proposal(const PeerReportSet& peer_reports) {
  return std::ranges::any_of(peer_reports.get_processes(), [&](Member process) {
    const NodeReport& report = *peer_reports.find_report(process);
    return report.is_voter && report.view == peer_reports.get_view().number &&
           peer_reports.get_node(process.node).has_undecided_vote;
  });
}

}  // namespace

ViewChanger::ViewChanger(const ActorContext& context, const Acceptor& acceptor, PeerTable& peers,
                         HeartbeatExchange& heartbeats)
    : context_(context),
      settings_(context.config.membership),
      acceptor_(acceptor),
      peers_(peers),
      heartbeats_(heartbeats),
      random_(context.random_seed) {}

void ViewChanger::start_instance() {
  round_.reset();
  attempts_ = {};
  needs_cluster_recovery_ = false;
  blocker_ = {};
  nodes_awaited_after_declaration_.clear();
}

void ViewChanger::handle_vote(Member voter, ViewVote vote) {
  if (round_) {
    round_->handle_vote(voter, std::move(vote));
    attempts_.highest_ballot = round_->get_highest_ballot();
  }
}

std::optional<Proposal> ViewChanger::poll(TimePoint now) {
  TESSDB_CHECK(peers_.get_view().has_value());
  if (!peers_.take_change_flag() && !round_ && now < deadline_) {
    return std::nullopt;
  }
  deadline_ = kNever;
  needs_cluster_recovery_ = false;
  blocker_ = {};
  if (round_ || heartbeats_.is_supervising(now)) {
    return advance(now);
  }
  reaches_quorum_ = false;
  outage_start_ = attempts_.needed_since = kNever;
  // This node's turn to supervise may start just before the outage ends.
  if (heartbeats_.is_quorum_evidence_stale(now) &&
      std::ranges::count(peers_.list_suspicions(), Fault::kUnreachable, &Suspicion::fault) > 0) {
    settled_at_ = now + settings_.control_timeout + 2 * kControlHeartbeatInterval;
  }
  return std::nullopt;
}

void ViewChanger::fill_report(NodeReport& report) const {
  report.is_proposer = reaches_quorum_;
  report.requests_fence = needs_cluster_recovery_;
  report.blocker = blocker_;
}

std::optional<Proposal> ViewChanger::advance(TimePoint now) {
  const PeerReportSet peer_reports = peers_.collect_peer_reports(now - settings_.control_timeout);
  update_reachability(peer_reports, now);
  if (!reaches_quorum_) {
    blocker_ = describe_missing_quorum(peer_reports);
    add_nodes_of_later_steps(peer_reports);
    abandon_round();
    return std::nullopt;
  }
  if (round_ && needs_recovery_round_ && !round_->is_recovery()) {
    abandon_round();
  }
  if (round_ && round_->get_proposal()) {
    if (has_quorum_of_votes(peer_reports)) {
      return round_->get_proposal();
    }
  } else if (std::optional<Proposal> plan = plan_successor(peer_reports); !plan) {
    abandon_round();
  } else if (!round_) {
    attempts_.needed_since = std::min(attempts_.needed_since, now);
    if (const TimePoint start_time = get_start_time(peer_reports); now < start_time) {
      deadline_ = start_time;
    } else {
      spdlog::debug("proposing view {}: {}", plan->view.number, plan->cause);
      start_round(now);
    }
  } else if (has_quorum_of_votes(peer_reports)) {
    start_phase_two(peer_reports, *plan, now);
  }
  if (round_) {
    run_round_timers(now);
    if (blocker_.reason.empty() && attempts_.needed_since < now - settings_.control_timeout) {
      blocker_ = describe_unsynced_votes(peer_reports);
    }
  }
  return std::nullopt;
}

// After an outage the links return one by one. Until all had time to, suspicions are outdated.
void ViewChanger::update_reachability(const PeerReportSet& peer_reports, TimePoint now) {
  const Responders responders = peer_reports.get_responders();
  needs_recovery_round_ = !is_quorum(peer_reports.get_view(), responders.verified);
  reaches_quorum_ =
      !needs_recovery_round_ ||
      is_recovery_quorum(peer_reports.get_view(), responders, peer_reports.get_recovery_evidence());
  outage_start_ = reaches_quorum_ ? kNever : std::min(outage_start_, now);
  if (outage_start_ <= now - 2 * kControlHeartbeatInterval) {
    settled_at_ = now + settings_.control_timeout;
  }
}

std::optional<Proposal> ViewChanger::plan_successor(const PeerReportSet& peer_reports) {
  const std::optional<GroupId> lost_group = find_lost_group(peer_reports);
  if (!lost_group && !is_kept_epoch_synced(peer_reports)) {
    blocker_ = describe_unavailable_groups(peer_reports);
    std::optional<Proposal> plan = plan_view(peer_reports);
    if (!plan && needs_recovery_round_ && blocker_.reason.empty()) {
      blocker_ = describe_pending_takeovers(peer_reports);
    }
    return plan;
  }
  // The arbitrator may reach both sides of a split, and would make the nodes of both live.
  if (context_.self.node == kArbitratorId) {
    return std::nullopt;
  }
  needs_cluster_recovery_ = true;
  std::variant<Proposal, Blocker> plan = plan_recovery(peer_reports, lost_group);
  if (Blocker* blocker = std::get_if<Blocker>(&plan)) {
    blocker_ = std::move(*blocker);
    add_nodes_of_later_steps(peer_reports);
    return std::nullopt;
  }
  return std::get<Proposal>(std::move(plan));
}

// A declaration holds only while its command runs. If it has just led to the next blocker, the
// advice must name the nodes of both, or the same command would fail forever.
void ViewChanger::add_nodes_of_later_steps(const PeerReportSet& peer_reports) {
  if (!blocker_.allows_declaration) {
    return;
  }
  std::vector<NodeId>& awaited_nodes = blocker_.awaited_nodes;
  if (std::ranges::count(peer_reports.get_recovery_evidence().declared_stopped, true) > 0) {
    nodes_awaited_after_declaration_.insert(awaited_nodes.begin(), awaited_nodes.end());
  }
  for (const NodeId node : nodes_awaited_after_declaration_) {
    if (peer_reports.get_node(node).report == nullptr &&
        std::ranges::count(awaited_nodes, node) == 0) {
      awaited_nodes.push_back(node);
    }
  }
}

bool ViewChanger::has_quorum_of_votes(const PeerReportSet& peer_reports) const {
  return round_->has_verified_quorum() ||
         (needs_recovery_round_ &&
          is_recovery_quorum(peer_reports.get_view(), round_->get_responders(),
                             collect_evidence_for_votes(peer_reports)));
}

// Such a peer on an incomplete side withholds its view. Further ballots of that side would only
// reject those of a complete side.
bool ViewChanger::has_proposing_peer(const PeerReportSet& peer_reports) const {
  const Member proposer = acceptor_.get_promised_ballot().proposer;
  return proposer.node != context_.self.node && peer_reports.find_report(proposer) != nullptr &&
         std::ranges::count(peers_.get_self().report.suspicions, proposer, &Suspicion::suspect) ==
             0;
}

TimePoint ViewChanger::get_start_time(const PeerReportSet& peer_reports) const {
  const TimePoint turn = attempts_.needed_since + get_rank(peer_reports) * kProposalTimeout;
  if (!needs_cluster_recovery_) {
    // A successor may need the view of an unfinished round to read its files.
    if (needs_recovery_round_ && !peer_reports.has_unfinished_round() &&
        is_any_group_restoring(peer_reports)) {
      return kNever;
    }
    const Duration delay = needs_recovery_round_ && expects_more_successors(peer_reports)
                               ? settings_.recovery_delay
                           : !may_be_incomplete_side(peer_reports) ? Duration{}
                           : has_proposing_peer(peer_reports)      ? settings_.control_timeout
                                                                   : kProposalTimeout;
    return are_only_stopped_nodes_absent(peer_reports) ? turn + delay
                                                       : std::max(turn + delay, settled_at_);
  }
  const auto is_fenced = [&](Member member) {
    const NodeReport* report = peer_reports.find_report(member);
    return report != nullptr && report->fenced_disk;
  };
  const bool is_complete =
      (peer_reports.get_recovery_evidence().is_every_process_present &&
       are_all_disks_reported(peer_reports)) ||
      (peer_reports.get_view().is_discarding_epochs &&
       std::ranges::all_of(list_live_nodes(peer_reports.get_view()), is_fenced));
  return is_complete ? turn : turn + settings_.recovery_delay;
}

// Returns the number of unsuspected proposers that precede this node: the leader, then by node ID.
int ViewChanger::get_rank(const PeerReportSet& peer_reports) const {
  const auto get_order = [&](NodeId node) {
    return std::pair(node != peer_reports.get_view().leader, node);
  };
  const std::vector<Suspicion>& suspicions = peers_.get_self().report.suspicions;
  const View& view = peer_reports.get_view();
  const Member* leader = find_member(view, view.leader);
  const NodeReport* leader_report = peer_reports.get_node(view.leader).report;
  // A process that supervises since this view may not know yet that the leader proposes.
  const bool awaits_leader_report =
      leader != nullptr && view.leader != context_.self.node &&
      std::ranges::count(suspicions, *leader, &Suspicion::suspect) == 0 &&
      (leader_report == nullptr ||
       (!leader_report->is_proposer && leader_report->view < view.number));
  return (awaits_leader_report ? 1 : 0) +
         std::ranges::count_if(peer_reports.get_processes(), [&](Member process) {
           return get_order(process.node) < get_order(context_.self.node) &&
                  peer_reports.find_report(process)->is_proposer &&
                  std::ranges::count(suspicions, process, &Suspicion::suspect) == 0;
         });
}

void ViewChanger::start_round(TimePoint now) {
  context_.metrics.get_counter("view_ballots_total", "Ballots that this node started").add();
  const Ballot highest = std::max(attempts_.highest_ballot, acceptor_.get_promised_ballot());
  attempts_.highest_ballot = {highest.is_recovery || needs_recovery_round_,
                              highest.round + 1,
                              {context_.self.node, context_.incarnation}};
  attempts_.promised_at = kNever;
  attempts_.round_start = now;
  attempts_.resend_time = now + kProposalTimeout / 2;
  attempts_.retry_time.reset();
  heartbeats_.probe_all(now);
  round_.emplace(context_.transport, *peers_.get_view(), attempts_.highest_ballot,
                 attempts_.has_proposed);
}

void ViewChanger::start_phase_two(const PeerReportSet& peer_reports, const Proposal& expected,
                                  TimePoint now) {
  std::optional<Proposal> plan;
  if (round_->get_prior_proposal()) {
    context_.metrics
        .get_counter("adopted_view_proposals_total", "Proposals taken over from an earlier ballot")
        .add();
    plan = round_->get_prior_proposal()->proposal;
  } else if (needs_cluster_recovery_) {
    if (!has_voter_with_proposal(peer_reports)) {
      plan = expected;
    }
  } else if (!may_miss_provisional_view(*peers_.get_view(), round_->get_responders(),
                                        peer_reports.get_recovery_evidence())) {
    plan = plan_from_fresh_replies(expected.view, now);
  }
  if (!plan) {
    return;
  }
  if (needs_recovery_round_) {
    context_.metrics
        .get_counter("recovery_rounds_total", "Proposals without a quorum of verified voters")
        .add();
  }
  attempts_.has_proposed = true;
  round_->propose(std::move(*plan));
}

// The first quorum of replies may lack nodes that `expected` relies on, such as its witnesses.
// In a split, the suspicions of the other side arrive within one heartbeat interval, so the same
// wait settles it in one view.
std::optional<Proposal> ViewChanger::plan_from_fresh_replies(const View& expected, TimePoint now) {
  const TimePoint since = std::max(attempts_.round_start, now - settings_.control_timeout);
  const PeerReportSet peer_reports = peers_.collect_peer_reports(since);
  std::optional<Proposal> plan = plan_view(peer_reports);
  // A side that has committed keeps the split, so a complete side gets the time to propose first.
  // A promotion or a seal of the missing group normally ends this wait.
  if (const TimePoint end_time = attempts_.needed_since + 2 * settings_.control_timeout;
      plan && now < end_time && favors_incomplete_side(peer_reports, plan->view)) {
    deadline_ = end_time;
    return std::nullopt;
  }
  attempts_.promised_at = std::min(attempts_.promised_at, now);
  const TimePoint reply_deadline = attempts_.promised_at + kWorkerHeartbeatInterval;
  // A node that refused the last probe may have started since, and can then avert an outage.
  const bool starts_outage =
      list_offline_groups(expected).size() > list_offline_groups(*peers_.get_view()).size();
  const bool may_miss_suspicion =
      is_arbitrator_witness(expected) &&
      std::ranges::any_of(list_live_nodes(expected), [&](Member member) {
        return peers_.get_peer(member.node).answered_at < since;
      });
  if (plan && (plan->view != expected || starts_outage || may_miss_suspicion) &&
      now < reply_deadline) {
    deadline_ = reply_deadline;
    return std::nullopt;
  }
  // One late reply of a replica does not take its group offline.
  if (plan && list_offline_groups(plan->view).size() > list_offline_groups(expected).size()) {
    return std::nullopt;
  }
  return plan;
}

// A ballot is resent, not replaced, until it is rejected, so it completes however slow the disks
// are. A rejected ballot may still win while the backoff runs.
void ViewChanger::run_round_timers(TimePoint now) {
  if (round_->is_rejected() && !attempts_.retry_time) {
    const Duration backoff =
        kProposalTimeout * (1 << std::min(attempts_.rejection_count++, kMaxBackoffExponent));
    attempts_.retry_time = now + backoff * static_cast<std::int64_t>(64 + random_() % 64) / 128;
  }
  if (now >= attempts_.retry_time.value_or(kNever)) {
    start_round(now);
  } else if (now >= attempts_.resend_time) {
    attempts_.resend_time = now + kProposalTimeout / 2;
    round_->send_requests();
  }
  deadline_ = std::min({deadline_, attempts_.resend_time, attempts_.retry_time.value_or(kNever)});
}

void ViewChanger::abandon_round() {
  round_.reset();
  attempts_.needed_since = kNever;
}

}  // namespace tessdb
