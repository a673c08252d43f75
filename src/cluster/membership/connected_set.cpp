#include "cluster/membership/connected_set.h"

#include <tuple>

namespace tessdb {
namespace {

// A suspicion between two live nodes that both answer the proposer: a partial or one-way partition,
// a stalled worker or a slow node.
struct Conflict {
  NodeId reporter;
  NodeId suspect;
  Fault fault = Fault::kNone;
  bool is_doubtful = false;  // The reporter's own link explains it.
};

class ConnectedSetSelector {
 public:
  explicit ConnectedSetSelector(const PeerReportSet& peer_reports)
      : peer_reports_(peer_reports),
        view_(peer_reports.get_view()),
        health_(view_.topology.get_node_count() + 1) {}

  std::vector<NodeHealth> select_nodes() && {
    for (const GroupView& group : view_.groups) {
      initialize_health(group.live);
      initialize_health(group.suspended);
    }
    const Member arbitrator = peer_reports_.get_arbitrator();
    if (arbitrator == view_.arbitrator) {
      initialize_health({arbitrator});
    } else {
      health_[kArbitratorId.value].is_connected = true;
    }
    for (const Member member : list_live_nodes(view_)) {
      collect_suspicions(member);
    }
    collect_suspicions(arbitrator);
    for (const NodeId replica : peer_reports_.list_returning_replicas()) {
      collect_broken_links(replica);
    }
    blame_congested_reporters();
    while (const std::optional<NodeId> suspect = choose_suspect()) {
      disconnect_node(*suspect);
    }
    for (const Conflict& conflict : conflicts_) {
      raise_fault(conflict.suspect, conflict.fault);
    }
    return std::move(health_);
  }

 private:
  void initialize_health(const std::vector<Member>& members) {
    for (const Member member : members) {
      NodeHealth& health = health_[member.node.value];
      if (peer_reports_.has_lost_memory(member) || peer_reports_.awaits_successor(member)) {
        health.fault = Fault::kStopped;
      } else if (peer_reports_.is_promotion_stalled(member)) {
        health.fault = Fault::kUnreachable;
      } else {
        health.is_connected = peer_reports_.find_report(member) != nullptr;
      }
    }
  }

  void collect_suspicions(Member reporter) {
    if (!health_[reporter.node.value].is_connected) {
      return;
    }
    const NodeReport& report = *peer_reports_.find_report(reporter);
    for (const Suspicion& suspicion : report.suspicions) {
      // To a node that loses packets, healthy peers are often silent for a moment.
      const bool is_lossy_peer =
          !report.yields_to_peer &&
          contains_member(view_.get_group(reporter.node).live, suspicion.suspect);
      if (report.has_lossy_link && suspicion.fault == Fault::kSilent && !is_lossy_peer) {
        continue;
      }
      const NodeId node = suspicion.suspect.node;
      const Member* listed = find_member(view_, node);
      if (listed == nullptr || *listed != suspicion.suspect || !is_link_used(reporter, *listed)) {
        continue;
      }
      // The proposer's link may be the congested one. A peer with a good link will report a pause.
      if (!health_[node.value].is_connected && is_doubtful(report, suspicion) &&
          has_uncongested_peer(node)) {
        continue;
      }
      // Only a peer has a comparable load. A slow witness is replaced without a suspension.
      const bool is_harmless =
          suspicion.fault == Fault::kSlow && !contains_member(view_.get_group(node).live, reporter);
      if (node == kArbitratorId || !health_[node.value].is_connected || is_harmless) {
        raise_fault(node, suspicion.fault);
      } else if (contains_member(view_.get_group(node).live, *listed)) {
        // The suspect answers, so it has not stopped.
        const Fault fault =
            suspicion.fault == Fault::kStopped ? Fault::kUnreachable : suspicion.fault;
        conflicts_.push_back({reporter.node, node, fault, is_doubtful(report, suspicion)});
      }
    }
  }

  [[nodiscard]] bool is_doubtful(const NodeReport& report, Suspicion suspicion) const {
    const PeerState& suspect = peer_reports_.get_node(suspicion.suspect.node);
    return report.has_congested_link && suspicion.fault != Fault::kStopped &&
           !suspect.had_congested_link &&
           (suspect.report == nullptr || !suspect.report->has_stalled_worker) &&
           std::ranges::count(report.confirmed_suspects, suspicion.suspect.node) == 0;
  }

  [[nodiscard]] bool has_uncongested_peer(NodeId node) const {
    return node != kArbitratorId && find_member(view_.get_group(node).live, node) != nullptr &&
           std::ranges::any_of(view_.get_group(node).live, [&](Member peer) {
             return peer.node != node && health_[peer.node.value].is_connected &&
                    !peer_reports_.find_report(peer)->has_congested_link;
           });
  }

  // A node that only congested nodes suspect stays. Each of those is left out if it has a peer.
  void blame_congested_reporters() {
    const std::vector<Conflict> conflicts = std::exchange(conflicts_, {});
    for (const Conflict& conflict : conflicts) {
      if (std::ranges::any_of(conflicts, [&](const Conflict& other) {
            return other.suspect == conflict.suspect && !other.is_doubtful;
          })) {
        conflicts_.push_back(conflict);
      } else if (conflict.reporter != kArbitratorId &&
                 has_other_connected(view_.get_group(conflict.reporter).live, conflict.reporter)) {
        conflicts_.push_back({conflict.suspect, conflict.reporter, Fault::kSilent});
      }
    }
  }

  // The replica of an offline group has no live peer, so the other end is left out.
  void collect_broken_links(NodeId replica) {
    for (const Member member : list_live_nodes(view_)) {
      // Its own report is newer than its start, unlike the suspicions of the others.
      const NodeReport& report = *peer_reports_.get_node(replica).report;
      if (health_[member.node.value].is_connected &&
          ((has_suspicion(report, member.node, Fault::kUnreachable) &&
            !is_doubtful(report, {member, Fault::kUnreachable})) ||
           has_suspicion(report, member.node, Fault::kStopped))) {
        conflicts_.push_back({replica, member.node, Fault::kUnreachable});
      }
    }
  }

  // A data node needs its link to the arbitrator only while that is a witness of its group.
  [[nodiscard]] bool is_link_used(Member first, Member second) const {
    const auto [lower, higher] = std::minmax(first, second);
    return lower.node != kArbitratorId ||
           contains_member(view_.get_group(higher.node).witnesses, peer_reports_.get_arbitrator());
  }

  void raise_fault(NodeId node, Fault fault) {
    health_[node.value].fault = std::max(health_[node.value].fault, fault);
  }

  [[nodiscard]] bool has_other_connected(const std::vector<Member>& members, NodeId node) const {
    return std::ranges::any_of(members, [&](Member member) {
      return member.node != node && health_[member.node.value].is_connected;
    });
  }

  // Among suspects with equally many reporters, avoids a promotion, then the loss of a good disk,
  // then that of a fast machine, and then a change of leader.
  [[nodiscard]] std::optional<NodeId> choose_suspect() const {
    std::vector<std::uint32_t> reporter_counts(health_.size());
    for (const Conflict& conflict : conflicts_) {
      ++reporter_counts[conflict.suspect.value];
    }
    std::optional<std::tuple<std::uint32_t, bool, bool, bool, bool, NodeId>> best;
    for (const Conflict& conflict : conflicts_) {
      const NodeId node = conflict.suspect;
      const GroupView& group = view_.get_group(node);
      const bool has_live_peer = has_other_connected(group.live, node);
      const NodeReport& report = *peer_reports_.get_node(node).report;
      const std::tuple rank{reporter_counts[node.value],
                            has_live_peer,
                            find_member(group.bad_disks, node) != nullptr,
                            is_degraded(report),
                            node != view_.leader,
                            node};
      const std::optional<Member> candidate =
          peer_reports_.find_promotion_candidate(view_.topology.get_group(node));
      const auto lacks_link = [&](Member other) {
        return other.node != node && health_[other.node.value].is_connected &&
               peer_reports_.is_link_broken(candidate.value().node, other.node);
      };
      const bool has_better_candidate =
          candidate &&
          (conflict.reporter == kArbitratorId || conflict.reporter == view_.leader ||
           std::ranges::none_of(list_live_nodes(view_), lacks_link)) &&
          std::ranges::count(peer_reports_.get_node(conflict.reporter).report->suspicions,
                             *candidate, &Suspicion::suspect) == 0;
      if ((has_live_peer || has_better_candidate) && (!best || *best < rank)) {
        best = rank;
      }
    }
    return best ? std::optional(std::get<NodeId>(*best)) : std::nullopt;
  }

  void disconnect_node(NodeId node) {
    health_[node.value].is_connected = false;
    for (const Conflict& conflict : conflicts_) {
      if (conflict.suspect == node) {
        raise_fault(node, conflict.fault);
      }
    }
    std::erase_if(conflicts_, [&](const Conflict& conflict) {
      return conflict.reporter == node || conflict.suspect == node;
    });
  }

  const PeerReportSet& peer_reports_;
  const View& view_;
  std::vector<NodeHealth> health_;
  std::vector<Conflict> conflicts_;
};

}  // namespace

std::vector<NodeHealth> select_connected_set(const PeerReportSet& peer_reports) {
  return ConnectedSetSelector(peer_reports).select_nodes();
}

}  // namespace tessdb
