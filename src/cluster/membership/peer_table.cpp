#include "cluster/membership/peer_table.h"

#include "cluster/membership/succession.h"
#include "protocol/admin_messages.h"

namespace tessdb {
namespace {

constexpr int kFirstContactTimeoutFactor = 3;

Incarnation get_listed_incarnation(const View& view, NodeId node) {
  const Member* listed = find_member(view, node);
  return listed != nullptr ? listed->incarnation : Incarnation{};
}

bool lists_other_incarnation(const View& view, Member process) {
  const Member* listed = find_member(view, process.node);
  return listed != nullptr && *listed != process;
}

}  // namespace

PeerTable::PeerTable(const ClusterConfig& config, Member self)
    : configured_topology_(config.topology),
      settings_(config.membership),
      self_(self),
      peers_(config.topology.get_node_count() + 1) {
  peers_[self.node.value] = {.incarnation = self.incarnation, .answered_at = kNever};
}

void PeerTable::install_view(const View& view, TimePoint now) {
  peers_.resize(view.topology.nodes.size());
  for (NodeId node; node.value < peers_.size(); ++node.value) {
    Peer& peer = peers_[node.value];
    const Incarnation listed = get_listed_incarnation(view, node);
    const bool is_listing_unchanged = view_ && node.value < view_->live_since.size() &&
                                      listed == get_listed_incarnation(*view_, node) &&
                                      view.live_since[node.value] == view_->live_since[node.value];
    peer.is_replaced &= is_listing_unchanged;
    if (!view.topology.has_process(node) && node != self_.node) {
      peer = {};
    }
    if (!is_listing_unchanged && listed != Incarnation{}) {
      peer.unanswered_count = 0;
      peer.is_refusing = false;
    }
  }
  peers_[self_.node.value].is_replaced = lists_other_incarnation(view, self_);
  view_ = view;
  view_installed_at_ = now;
  has_changed_ = true;
}

bool PeerTable::set_own_report(NodeReport report, bool has_undecided_vote) {
  Peer& self = peers_[self_.node.value];
  self.has_undecided_vote = has_undecided_vote;
  if (report == self.report) {
    return false;
  }
  self.report = std::move(report);
  has_changed_ = true;
  return true;
}

void PeerTable::record_reply(Member sender, TimePoint probe_time, TimePoint now) {
  Peer& peer = peers_[sender.node.value];
  if (probe_time < peer.answered_at) {
    return;
  }
  // The listed incarnation ran before the view arrived, and the sender ran after it.
  const bool is_replaced =
      view_ && probe_time >= view_installed_at_ && lists_other_incarnation(*view_, sender);
  has_changed_ |= is_replaced || peer.answered_at < probe_time - settings_.control_timeout / 2;
  peer.is_replaced |= is_replaced;
  if (std::exchange(peer.incarnation, sender.incarnation) != sender.incarnation) {
    peer.report_sequence = 0;
    peer.report = {};
  }
  if (get_fault(sender.node) == Fault::kUnreachable) {
    peer.reconnected_at = now;
  }
  peer.answered_at = probe_time;
  peer.unanswered_count = 0;
  peer.is_refusing = false;
  peer.rejection.clear();
}

void PeerTable::record_report(Member sender, Heartbeat& heartbeat, TimePoint now) {
  Peer& peer = peers_[sender.node.value];
  if (sender.incarnation != peer.incarnation || heartbeat.sequence <= peer.report_sequence) {
    return;
  }
  has_changed_ |= heartbeat.report != peer.report;
  peer.report = std::move(heartbeat.report);
  peer.report_sequence = heartbeat.sequence;
  peer.reported_at = now;
  peer.has_undecided_vote = heartbeat.has_undecided_vote;
}

void PeerTable::record_link_failure(NodeId node, LinkFailure failure, std::string_view reason) {
  Peer& peer = peers_[node.value];
  if (failure == LinkFailure::kRefused) {
    has_changed_ |= !std::exchange(peer.is_refusing, true);
  } else if (failure == LinkFailure::kRejected) {
    peer.rejection = fmt::format("node {} rejected the connection: {}", node, reason);
  }
}

void PeerTable::record_periodic_probes(const NodeSet& targets) {
  for (std::size_t index = 0; index < peers_.size(); ++index) {
    Peer& peer = peers_[index];
    peer.unanswered_count = targets[index] ? peer.unanswered_count + 1 : 0;
    peer.absence_count = peer.is_replaced ? peer.absence_count + 1 : peer.unanswered_count;
    peer.is_refusing = peer.is_refusing && targets[index];
  }
  has_changed_ = true;
}

Fault PeerTable::get_fault(NodeId node) const {
  const Peer& peer = get_peer(node);
  if (peer.is_refusing) {
    return Fault::kStopped;
  }
  // The first reply needs two handshakes, and after a start a supervisor has them with all peers.
  const Duration timeout = (peer.incarnation == Incarnation{} ? kFirstContactTimeoutFactor : 1) *
                           settings_.control_timeout;
  // The count includes a probe that may have been sent only just now.
  return peer.unanswered_count * kControlHeartbeatInterval > timeout ? Fault::kUnreachable
                                                                     : Fault::kNone;
}

std::vector<Suspicion> PeerTable::list_suspicions() const {
  std::vector<Suspicion> suspicions;
  for (NodeId node; node.value < peers_.size(); ++node.value) {
    if (const Fault fault = get_fault(node); fault != Fault::kNone) {
      // A node outside the view matters too: it must not be admitted.
      suspicions.push_back({{node, get_listed_incarnation(*view_, node)}, fault});
    }
  }
  return suspicions;
}

TimePoint PeerTable::get_quorum_time(TimePoint now) const {
  const auto get_answer_time = [&](Member voter) {
    const Peer& peer = get_peer(voter.node);
    return peer.incarnation == voter.incarnation ? std::min(peer.answered_at, now)
                                                 : TimePoint::min();
  };
  TimePoint time = get_quorum_value(*view_, get_answer_time);
  // While the arbitrator witnesses, both sides of a split between groups can have a quorum.
  for (const GroupView& group : view_->groups) {
    if (is_quorum_group(group) && !group.is_offline()) {
      std::vector<Member> data_nodes = group.get_ack_set();
      std::erase(data_nodes, view_->arbitrator);
      time = std::min(time, get_answer_time(std::ranges::max(data_nodes, {}, get_answer_time)));
    }
  }
  return time;
}

PeerReportSet PeerTable::collect_peer_reports(TimePoint since) const {
  std::vector<PeerState> nodes;
  nodes.reserve(peers_.size());
  for (const Peer& peer : peers_) {
    const bool has_answered = peer.answered_at >= since && !peer.is_refusing;
    const bool has_disk = peer.report.view != ViewNumber{} || !peer.report.cannot_sync_votes;
    const NodeId node{static_cast<std::uint16_t>(nodes.size())};
    nodes.push_back(
        {.incarnation = peer.incarnation,
         .report = has_answered && has_disk ? &peer.report : nullptr,
         .has_undecided_vote = peer.has_undecided_vote,
         .is_replaced = peer.is_replaced,
         .is_refusing = peer.is_refusing,
         .is_overdue = peer.absence_count * kControlHeartbeatInterval > settings_.control_timeout,
         .has_just_connected = peer.answered_at < peer.reconnected_at + settings_.control_timeout,
         .has_inaccessible_disk = has_answered && !has_disk,
         .has_successor = is_successor(*view_, node, peer.report),
         .had_congested_link = peer.report.has_congested_link,
         .was_degraded = is_degraded(peer.report)});
  }
  return {*view_, self_.node, std::move(nodes)};
}

}  // namespace tessdb
