#pragma once

#include "cluster/membership/ack_set_contact.h"
#include "cluster/membership/local_replica.h"
#include "cluster/membership/view_changer.h"
#include "cluster/membership/worker_stall_detector.h"

namespace tessdb {

// What the operator's running commands and the balancer ask of this process.
struct PendingAdminRequests {
  bool is_draining = false;
  bool is_terminating = false;  // The process refuses requests, because it is about to exit.
  std::vector<Member> declared_stopped;
  Epoch min_restart_epoch;
  ProtocolVersion requested_version;
  std::vector<NodePlacement> desired_nodes;
  // The balancer's, for the successor of `placement_view`.
  std::vector<PlacementChange> placement_changes;
  ViewNumber placement_view;
  std::optional<SiteChange> site_change;
  std::optional<Term> subscription_term;  // As in NodeReport.
  bool has_cpu_shortage = false;          // Likewise.
};

// The membership part of the control thread of a data node or the arbitrator. It learns, votes on
// and proposes views, and decides whether the process serves. It handles the messages of the
// families kMembership and kLocal.
class MembershipService final : public Actor {
 public:
  // `durability` is nullptr on the arbitrator, and otherwise must outlive this object.
  MembershipService(const ActorContext& context, ControlDurability* durability);

  void handle_message(const Message& message, TimePoint now) override;
  void handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                           TimePoint now) override;
  TimePoint poll(TimePoint now) override;

  // Changes take effect in the next poll.
  PendingAdminRequests& get_admin_requests() { return admin_requests_; }
  WorkerStallDetector& get_stall_detector() { return stall_detector_; }
  // Precondition of both: is_ready().
  void probe_all(TimePoint now) { heartbeats_.probe_all(now); }
  // Installs a chosen view, or the first view of a cluster, and sends it to every process.
  void publish_view(Proposal chosen, TimePoint now);

  // Returns true once the process has read its disk and exchanges heartbeats.
  [[nodiscard]] bool is_ready() const { return is_ready_; }
  [[nodiscard]] bool is_serving() const { return serving_.is_serving; }
  [[nodiscard]] bool has_quorum(TimePoint now) const {
    return now < heartbeats_.get_quorum_deadline();
  }
  [[nodiscard]] bool has_saved_view() const { return acceptor_.has_saved_view(); }
  [[nodiscard]] const std::optional<View>& get_view() const { return peers_.get_view(); }
  // Returns the view by which workers and clients route requests: the provisional one, if any.
  [[nodiscard]] const std::optional<View>& get_routing_view() const {
    return provisional_view_ ? provisional_view_ : get_view();
  }
  [[nodiscard]] const Topology& get_topology() const { return peers_.get_topology(); }
  [[nodiscard]] const PeerTable& get_peers() const { return peers_; }
  [[nodiscard]] NodeState get_state() const;
  [[nodiscard]] NodeStatus get_status(TimePoint now) const;
  // Returns true if the blocker of any process names `node`, also while this process serves.
  [[nodiscard]] bool is_awaited(NodeId node, TimePoint now) const;
  // See Acceptor.
  void stop_voting() { acceptor_.stop_voting(); }
  void record_exit(ExitRecord record) { acceptor_.record_exit(std::move(record)); }
  [[nodiscard]] const ExitRecord& get_exit_record() const { return acceptor_.get_exit_record(); }
  [[nodiscard]] bool is_saving_stop() const { return acceptor_.is_saving_stop(); }

 private:
  void answer_probe_without_disk(const Message& message);
  [[nodiscard]] bool is_peer(Endpoint endpoint) const;
  void handle_heartbeat(Member sender, Heartbeat& heartbeat, TimePoint now);
  void handle_diverged_peer(NodeId peer, bool has_peer_quorum, TimePoint now);
  // Returns true while this process must not continue its history, because another one may be the
  // current one.
  [[nodiscard]] bool has_history_conflict(TimePoint now) const;
  void handle_chosen_view(Proposal chosen, TimePoint now);
  void handle_provisional_view(View view);
  void install_view(const View& view, TimePoint now);
  // Call it before `next` replaces the current view.
  void record_own_state(const View& next, TimePoint now);
  void start_if_ready(TimePoint now);
  void pass_exit_record_to_workers();
  // Adds the predecessors to `report`, unless this process has replaced them or cannot do so.
  void update_predecessors(NodeReport& report);
  void exit_if_retired();
  void exit_if_rejected(TimePoint now);
  [[nodiscard]] bool is_fence_requested() const;
  void update_replica(TimePoint now);
  TimePoint update_report(TimePoint now);
  // Sets the fields of `report` by which planners weigh its suspicions.
  void qualify_suspicions(NodeReport& report, TimePoint now);
  void update_serving(TimePoint now);
  [[nodiscard]] std::string_view find_refusal_reason(TimePoint now) const;
  [[nodiscard]] const Blocker* find_blocker(TimePoint now) const;
  [[nodiscard]] bool has_current_blocker(const PeerTable::Peer& peer, TimePoint now) const;
  [[nodiscard]] StopPhase get_stop_phase() const;

  ActorContext context_;
  Acceptor acceptor_;
  PeerTable peers_;
  HeartbeatExchange heartbeats_;
  ViewChanger view_changer_;
  WorkerStallDetector stall_detector_{context_};
  std::optional<LocalReplica> replica_;           // Absent on the arbitrator.
  std::optional<WorkerChannel> witness_workers_;  // Present only on the arbitrator.
  std::optional<View> provisional_view_;
  PendingAdminRequests admin_requests_;
  ServingUpdate serving_;
  bool is_ready_ = false;
  bool has_retired_ = false;
  bool has_data_files_ = false;
  // The generation of the first view, if the disk was empty and that view discards epochs.
  std::optional<std::uint32_t> joined_discarding_generation_;
  TimePoint next_rejection_check_ = kNever;
  TimePoint resumption_time_ = TimePoint::min();  // The end of this process's last suspension.
  bool is_suspension_repeated_ = false;           // It is suspended, and that was recent.
  AckSetContact ack_set_contact_;
  std::map<NodeId, TimePoint> suspicion_start_times_;  // Of the unreachable nodes.
  Blocker history_conflict_;
  TimePoint history_conflict_deadline_ = TimePoint::min();
  Metric& serving_gauge_;
  Metric& arbitrator_gauge_;
};

}  // namespace tessdb
