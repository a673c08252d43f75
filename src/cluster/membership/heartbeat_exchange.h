#pragma once

#include "cluster/membership/link_congestion_detector.h"
#include "cluster/membership/loss_detector.h"
#include "cluster/membership/loss_rate_meter.h"
#include "cluster/membership/peer_table.h"
#include "cluster/membership/slow_link_detector.h"

namespace tessdb {

// Sends and answers the heartbeats of a control thread, and keeps its evidence of a quorum.
//
// Every quorum contains a member of the leader's ack set, so only those nodes, the supervisors,
// probe every process, and so does the arbitrator while it is a witness. Each other process probes
// the leader and one more peer in rotation, which finds a broken link between any two nodes. The
// traffic is therefore linear in the node count.
class HeartbeatExchange {
 public:
  // `peers` must outlive this object.
  HeartbeatExchange(const ActorContext& context, PeerTable& peers);

  // Call after the peer table has installed a view.
  void handle_view_change();
  void handle_heartbeat(Member sender, Heartbeat& heartbeat, TimePoint now);
  void handle_link_failure(NodeId node, LinkFailure failure, std::string_view reason,
                           TimePoint now);
  // Sends the periodic probes if they are due. Returns the time of the next call.
  TimePoint poll(TimePoint now);

  // Sends the own report, after a change, to the nodes that act on it.
  void publish_report(TimePoint now);
  void probe_all(TimePoint now);

  // Returns true if this node probes every process and may therefore propose views.
  [[nodiscard]] bool is_supervising(TimePoint now) const;
  // Returns true if the evidence of a quorum is older than it is without a fault.
  [[nodiscard]] bool is_quorum_evidence_stale(TimePoint now) const;
  [[nodiscard]] bool has_lossy_link() const {
    return loss_detector_.is_lossy() && loss_rate_.is_confirmed();
  }
  [[nodiscard]] bool has_slow_link() const { return slow_link_detector_.is_slow(); }
  [[nodiscard]] const LinkCongestionDetector& get_congestion() const { return congestion_; }
  // Returns the time at which the evidence of a connected quorum expires.
  [[nodiscard]] TimePoint get_quorum_deadline() const {
    return quorum_time_ + settings_.get_quorum_timeout();
  }

 private:
  // Limits the rate of the extra probes and connections for one peer.
  struct Link {
    Incarnation probed_incarnation;
    bool may_reconnect = false;
    TimePoint next_reset = TimePoint::min();
  };

  void handle_reply(Member sender, Heartbeat& reply, TimePoint now);
  void handle_probe(Member sender, Heartbeat& probe, TimePoint now);
  [[nodiscard]] bool is_leader_working(TimePoint now) const;
  [[nodiscard]] bool needs_fallback_supervisor(TimePoint now) const;
  [[nodiscard]] bool has_fallback_turn() const;
  [[nodiscard]] NodeSet list_report_receivers(TimePoint now) const;
  NodeSet choose_periodic_targets(TimePoint now);
  [[nodiscard]] std::vector<NodeId> choose_sampled_peers(TimePoint now) const;
  [[nodiscard]] bool is_live() const;
  void update_link_delay(TimePoint now);
  void update_loss_rate();
  void add_near_peers(NodeSet& targets);
  void add_unanswered_peers(NodeSet& targets) const;
  void reset_link(NodeId node, TimePoint now);
  void send_probes(const NodeSet& targets, TimePoint now);
  Heartbeat make_heartbeat(TimePoint now);

  ActorContext context_;
  const MembershipSettings& settings_;
  PeerTable& peers_;
  std::optional<TimePoint> start_time_;
  TimePoint next_probe_time_ = TimePoint::min();
  std::uint64_t sequence_ = 0;
  std::uint64_t interval_count_ = 0;
  TimePoint direct_quorum_time_ = TimePoint::min();  // From this thread's own probes.
  TimePoint quorum_time_ = TimePoint::min();         // Also from the probes of a peer.
  TimePoint proposer_time_ = TimePoint::min();       // Of the last probe that a proposer answered.
  std::vector<Link> links_;                          // Indexed by NodeId.
  LossDetector loss_detector_;
  LossRateMeter loss_rate_{settings_};
  SlowLinkDetector slow_link_detector_{settings_};
  LinkCongestionDetector congestion_{settings_};
  Metric& heartbeat_counter_;
};

}  // namespace tessdb
