#pragma once

#include <random>
#include <set>

#include "cluster/membership/acceptor.h"
#include "cluster/membership/heartbeat_exchange.h"
#include "cluster/membership/proposer.h"

namespace tessdb {

// Decides when this node proposes a view, and runs its ballots. The periodic heartbeats tell it
// that a change is needed. The proposal itself is planned from replies to probes that are sent with
// phase 1, so it keeps only nodes that were reachable after the fault.
class ViewChanger {
 public:
  // The arguments must outlive this object.
  ViewChanger(const ActorContext& context, const Acceptor& acceptor, PeerTable& peers,
              HeartbeatExchange& heartbeats);

  // Call when the peer table has a new view.
  void start_instance();
  void handle_vote(Member voter, ViewVote vote);
  // Returns a proposal once a quorum has accepted it. Precondition: the peer table has a view.
  std::optional<Proposal> poll(TimePoint now);
  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }

  // Sets the fields that describe this node as a proposer.
  void fill_report(NodeReport& report) const;

 private:
  // The state of the attempts to choose one view.
  struct Attempts {
    TimePoint needed_since = kNever;
    TimePoint round_start;
    TimePoint resend_time;
    std::optional<TimePoint> retry_time;  // Set when a voter rejects the round.
    TimePoint promised_at = kNever;       // When a quorum had promised the round.
    Ballot highest_ballot;
    bool has_proposed = false;
    unsigned rejection_count = 0;
  };

  std::optional<Proposal> advance(TimePoint now);
  void update_reachability(const PeerReportSet& peer_reports, TimePoint now);
  std::optional<Proposal> plan_successor(const PeerReportSet& peer_reports);
  void add_nodes_of_later_steps(const PeerReportSet& peer_reports);
  [[nodiscard]] bool has_quorum_of_votes(const PeerReportSet& peer_reports) const;
  [[nodiscard]] bool has_proposing_peer(const PeerReportSet& peer_reports) const;
  [[nodiscard]] TimePoint get_start_time(const PeerReportSet& peer_reports) const;
  [[nodiscard]] int get_rank(const PeerReportSet& peer_reports) const;
  void start_round(TimePoint now);
  void start_phase_two(const PeerReportSet& peer_reports, const Proposal& expected, TimePoint now);
  std::optional<Proposal> plan_from_fresh_replies(const View& expected, TimePoint now);
  void run_round_timers(TimePoint now);
  void abandon_round();

  ActorContext context_;
  const MembershipSettings& settings_;
  const Acceptor& acceptor_;
  PeerTable& peers_;
  HeartbeatExchange& heartbeats_;
  std::minstd_rand random_;
  std::optional<ProposerRound> round_;
  Attempts attempts_;
  bool reaches_quorum_ = false;
  bool needs_recovery_round_ = false;
  bool needs_cluster_recovery_ = false;
  Blocker blocker_;
  std::set<NodeId> nodes_awaited_after_declaration_;  // In the current view.
  TimePoint outage_start_ = kNever;
  TimePoint settled_at_ = TimePoint::min();
  TimePoint deadline_ = kNever;
};

}  // namespace tessdb
