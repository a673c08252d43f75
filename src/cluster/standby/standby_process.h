#pragma once

#include "cluster/durability/control_durability.h"
#include "cluster/membership/readiness.h"
#include "cluster/standby/observer_messages.h"
#include "cluster/standby/standby_files.h"
#include "cluster/standby/standby_supervisor.h"
#include "protocol/admin_messages.h"

namespace tessdb {

// The control thread of a process while it has no view: its description, its vote and its reports.
// Without a description it does nothing, until a supervisor sends one to replace a lost disk.
class StandbyProcess {
 public:
  // `durability` is nullptr on the arbitrator, and otherwise outlives this object.
  StandbyProcess(const ActorContext& context, ControlDurability* durability, StandbyFiles files);

  // Returns true if `message` belongs to the standby.
  bool handle_message(const Message& message, TimePoint now);
  void handle_link_failure(Endpoint peer, std::string_view reason);
  TimePoint poll(TimePoint now);

  // The result of both may be reported only once is_saved returns true.
  Status prepare_promotion(const PreparePromotion& request);
  Status accept_promotion(const AcceptPromotion& request);
  // Saves the description of `request` instead of any further change.
  void start_reset(const BecomeStandby& request);
  [[nodiscard]] bool is_saved() const { return !is_saving_ && !has_unsaved_changes(); }

  [[nodiscard]] const std::optional<StandbyDescription>& get_description() const {
    return state_.description;
  }
  // Precondition of these three: the process has a description.
  void fill_reply(SiteReply& reply) const;
  void fill_status(NodeStatus& status) const;
  [[nodiscard]] ObserverPingReply answer_observer(const ObserverPing& ping) const;
  [[nodiscard]] Readiness get_readiness() const;

  // For a drain. Precondition: the process has a description.
  [[nodiscard]] bool may_hold_protected_rows() const;
  // Asks the other nodes of the group for their status, unless it has just done so.
  void query_peers(TimePoint now);
  // Returns true if a peer that does not drain has answered a query from `time` on, and restores
  // the epoch that was protected at that query.
  [[nodiscard]] bool has_complete_peer_since(TimePoint time) const {
    return complete_peer_time_ >= time;
  }

 private:
  [[nodiscard]] bool has_complete_disk() const;
  [[nodiscard]] bool has_unsaved_changes() const {
    return is_description_changed_ || is_vote_changed_ || reset_.has_value();
  }
  void handle_announcement(NodeId sender, StandbyAnnouncement& announcement, TimePoint now);
  void handle_peer_status(const NodeStatus& status);
  void adopt_own_worker_count();
  void adopt_primary_view(View view);
  void withdraw_obsolete_promise();
  void handle_saved(const Status& status, TimePoint now);
  void save_changes(TimePoint now);
  void apply_description();
  void update_replica(TimePoint now);
  void send_reports();
  [[nodiscard]] Status check_vote(PairingId pairing) const;
  [[nodiscard]] RestorableEpochs get_restorable_epochs() const;
  [[nodiscard]] std::string describe_condition() const;
  template <typename M>
  void send_to_workers(const M& message);

  ActorContext context_;
  ControlDurability* durability_;
  StandbyFiles state_;
  StandbyFiles saving_;  // The parts of `state_` that the disk actor is writing.
  StandbyVote saved_vote_;
  bool is_description_changed_ = false;
  bool is_vote_changed_ = false;
  bool is_saving_ = false;
  std::optional<SaveStandbyFiles> reset_;
  bool is_resetting_ = false;
  TimePoint save_retry_time_ = TimePoint::min();
  Status disk_status_;

  // The workers use only a synced description, because it dates the records that they write.
  std::optional<StandbyDescription> unapplied_description_;
  std::vector<Epoch> applied_restart_epochs_;
  std::optional<StandbySupervisor> supervisor_;
  // By supervisor: the time of its last announcement, and whether a report has echoed it.
  std::map<NodeId, std::pair<ProcessTime, bool>> announcement_times_;
  StandbyReport last_report_;
  Epoch protected_epoch_;
  Epoch primary_durable_epoch_;
  TimePoint pause_time_ = TimePoint::min();
  ProtectionUpdate worker_update_;
  TimePoint next_watermark_time_ = kNever;
  std::vector<FollowerReport> follower_reports_;
  struct PeerQuery {
    std::uint64_t request_id = 0;
    TimePoint time = TimePoint::min();
    Epoch protected_epoch;
  };
  PeerQuery peer_query_;  // The last one.
  TimePoint complete_peer_time_ = TimePoint::min();
  std::string link_error_;  // The last one of a connection to the primary, until a reply arrives.
};

}  // namespace tessdb
