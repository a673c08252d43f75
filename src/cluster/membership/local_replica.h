#pragma once

#include "cluster/durability/control_durability.h"
#include "cluster/durability/disk_actor_watchdog.h"
#include "cluster/membership/flap_damper.h"
#include "cluster/membership/worker_channel.h"
#include "protocol/admin_messages.h"

namespace tessdb {

// A data node's own part in its group. It passes views and the serving state to the workers and to
// the epoch protocol, and reports their condition.
class LocalReplica {
 public:
  // `durability` must outlive this object.
  LocalReplica(const ActorContext& context, ControlDurability& durability);

  void handle_message(const Message& message) {
    workers_.handle_message(message);
    disk_actors_.handle_message(message);
  }
  // Call for every new view. `previous` is absent for the first view of the process.
  void record_view(const std::optional<View>& previous, const View& view, TimePoint now);
  // Passes `view` on, unless that has happened. The workers start to restore from disk with their
  // first view, so that one must list this process or have `is_in_service` set.
  void install_view(const View& view, bool is_in_service, TimePoint now);
  // Passes `view` to the workers only, so no epoch becomes durable by its rules. Returns false if
  // the node is fenced or `view` does not follow the installed one.
  bool install_provisional_view(const View& view);
  // Passes `view` to the fenced workers of a restarted process. They then read their witness files,
  // and its replicas fetch the records that their disks lack.
  void start_fenced_fetch(const View& view);
  // Call it before the first view, and again with an empty `record` to withdraw it.
  void inherit_logs(const ExitRecord& record);
  // Passes `view`, which lists a predecessor, to the workers, so that they restore its logs.
  void start_inherited_restore(const View& view);
  void set_serving(const ServingUpdate& update) { workers_.set_serving(update); }
  // Stops serving, acknowledging and making epochs durable until the view after `view`.
  void start_fence(const View& view);

  // Sets the fields of `report` that describe the replica, and tells the workers which learners
  // cannot be admitted now. Returns the time at which that next changes.
  TimePoint update_report(const View& view, NodeReport& report, TimePoint now);
  void fill_status(NodeStatus& status, TimePoint now) const;

  [[nodiscard]] bool is_fencing() const { return is_fencing_; }
  [[nodiscard]] const ControlDurability& get_durability() const { return durability_; }

 private:
  struct CopyProgress {
    TimePoint start_time;
    std::uint64_t copied_bytes = 0;
    std::uint64_t total_bytes = 0;
  };

  // Passes `view` to the workers only, unless they have it or an installed one.
  void install_restore_view(const View& view);
  // Returns true if the witness files stay unreadable while the group serves without the suspended
  // predecessor of this process.
  bool should_end_succession(const View& view, const WorkerReport& workers, TimePoint now);
  void limit_promotion_time(const GroupView& group, NodeReport& report, TimePoint now);
  void update_slow_disk(const View& view, TimePoint now);
  void record_removal(NodeId node, TimePoint now);
  void record_replication(const GroupView& group, WorkerReport& replication, TimePoint now);
  TimePoint hold_learners(const View& view, NodeReport& report, TimePoint now);

  ActorContext context_;
  Member self_;
  std::vector<NodeId> group_peers_;
  ControlDurability& durability_;
  WorkerChannel workers_;
  DiskActorWatchdog disk_actors_{context_};
  FlapDamper flap_damper_;
  ViewNumber placed_view_;
  ViewNumber installed_view_;
  ViewNumber restore_view_;
  Term stalled_learner_term_;
  TimePoint unread_files_time_ = kNever;  // See should_end_succession.
  TimePoint promotion_start_time_ = kNever;
  Epoch durable_epoch_;
  TimePoint durable_epoch_time_;  // When it last changed, or the node last lacked complete memory.
  // The start and the latest time of a series of slow syncs.
  TimePoint slow_sync_start_time_;
  TimePoint slow_sync_time_ = TimePoint::min();
  TimePoint last_peer_time_ = TimePoint::min();  // When this node last was not the last replica.
  // This last replica's disk works, but cannot keep the durable epoch within max_durable_lag.
  bool is_disk_too_slow_ = false;
  bool has_complete_memory_ = false;
  bool is_fencing_ = false;
  CopyProgress copy_;
};

}  // namespace tessdb
