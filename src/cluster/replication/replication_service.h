#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <vector>

#include "cluster/replication/idle_marker.h"
#include "cluster/replication/mirror_throttle.h"
#include "cluster/replication/partition_replica.h"
#include "cluster/replication/pause_meter.h"
#include "cluster/replication/witness.h"

namespace tessdb {

// The replication of all partitions of one worker: those of its own group, and those that it
// witnesses. Handles kReplication and kLocal messages, and sends WorkerReport to the control
// thread.
class ReplicationService final : public Actor {
 public:
  // For a worker without partitions. With `shared_memory`, each witness log has a TailMirror.
  explicit ReplicationService(const ActorContext& context, FileSystem* shared_memory = nullptr);
  // `observer` must outlive the service.
  ReplicationService(const ActorContext& context, PrimaryObserver& observer,
                     AckDelayObserver record_ack_delay);

  // Call both before the InstallView that adds or removes the partition. The referents must outlive
  // the service.
  void add_partition(PartitionId partition, ReplicatedState& state, ReplicaStore& store);
  void remove_partition(PartitionId partition, TimePoint now);
  void set_fenced(bool is_fenced) { context_.is_fenced = is_fenced; }
  [[nodiscard]] std::shared_ptr<ViewDependencies> get_view_dependencies() const {
    return context_.view_dependencies;
  }

  // Returns true once the worker acknowledges nothing more, because its process exits. It must then
  // get no view and no message of another process.
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  // Returns true while any partition is being restored from disk.
  [[nodiscard]] bool is_restoring() const {
    return !is_steady_ && std::ranges::any_of(replicas_, &PartitionReplica::is_restoring);
  }

  void handle_message(const Message& message, TimePoint now) override;
  void handle_link_failure(Endpoint peer, LinkFailure failure, std::string_view reason,
                           TimePoint now) override;
  TimePoint poll(TimePoint now) override;
  // Precondition: `mirror` is active.
  void update_mirror(ReplicaMirror& mirror);
  [[nodiscard]] MirrorThrottle& get_mirror_throttle() { return mirror_throttle_; }
  // Returns false if `message` is not for the WriteGuard.
  bool handle_guard_message(const Message& message, TimePoint now);
  [[nodiscard]] WriteGuard& get_write_guard() { return context_.write_guard; }

  // Returns the reason to refuse new writes, if too much of the worker's log is not durable. That
  // also bounds the backlog of each disk that counts.
  Status check_log_memory() const;
  // Returns true if no large write may be logged. Unlike check_log_memory, it counts large records.
  [[nodiscard]] bool is_log_full() const {
    return count_non_durable_bytes() > get_log_memory_limit();
  }
  // Returns true if large writes must wait, so that the log does not reach that limit.
  [[nodiscard]] bool has_log_backlog() const {
    return count_non_durable_bytes() > get_log_memory_limit() / 4;
  }

 private:
  [[nodiscard]] bool has_view() const { return !context_.view.groups.empty(); }
  [[nodiscard]] PartitionReplica* find_replica(PartitionId partition) const {
    return partition.value < replica_by_partition_.size() ? replica_by_partition_[partition.value]
                                                          : nullptr;
  }
  // Returns true if this worker's witness logs of `group` suffice for a seal.
  [[nodiscard]] bool can_seal_group(GroupId group) const;
  void end_steady_state();
  // Polls the replicas that need it.
  TimePoint update_transfer_tolerance(TimePoint now);
  TimePoint poll_replicas(TimePoint now);
  void install_view(View view, TimePoint now);
  void advance_commits(TimePoint now);
  void probe_links(const View& next);
  void update_mirror_requirement();
  void update_witnesses();
  // Adds the stored logs that the view is recent enough to judge.
  void restore_witness_logs();
  // Adds the pieces of a stored log with a later view, if a cluster recovery asks for them. The
  // only disks that had that view may be lost.
  void restore_archives_for_recovery(const FetchRequest& request);
  // Extends the witness logs from the mirror of a crashed predecessor, once its files are read.
  void restore_mirrored_witness_logs();
  void add_witnesses(GroupId group);
  void handle_store_message(const Message& message, TimePoint now);
  void close_logs(const CloseLogs& request, TimePoint now);
  // Starts to write the records that only the mirrors of predecessors have. Returns false if any
  // cannot be written.
  bool save_inherited_mirrors();
  // Returns the time of the next call. Precondition: close_logs has been called.
  TimePoint poll_closed_logs(TimePoint now);
  // Returns true if the witness log of `partition` has all that the predecessor acknowledged.
  [[nodiscard]] bool has_inherited_witness_log(PartitionId partition) const;
  // Returns true if the view lists a predecessor, and the witnesses have the logs of its files.
  [[nodiscard]] bool has_read_inherited_files() const;
  // Returns this worker's partitions for which has_inherited_witness_log is false.
  [[nodiscard]] std::vector<PartitionId> list_missing_witness_logs() const;
  void add_inherited_logs_to_report(WorkerReport& report) const;
  void record_epochs(const EpochUpdate& update);
  void add_witnesses_to_report(WorkerReport& report, TimePoint now) const;
  void route_message(const Message& message, TimePoint now);
  // Returns true if it has resumed one.
  bool resume_deferred_restore();
  // For the arbitrator: returns the logs whose writes must wait for room in shared memory.
  [[nodiscard]] std::vector<PartitionId> list_full_tail_mirrors(
      std::uint64_t unwritten_bytes) const;
  TimePoint poll_witnesses(TimePoint now);
  // Returns the limit of the worker's own records that are not durable, and of the witness records
  // that are not written.
  [[nodiscard]] std::uint64_t get_log_memory_limit() const {
    return std::max(context_.settings.catch_up_log_bytes, context_.settings.uncommitted_log_bytes);
  }
  [[nodiscard]] std::uint64_t count_non_durable_bytes() const;
  void send_witnessed_epoch();
  void send_report(TimePoint now);

  ReplicationContext context_;
  PrimaryObserver* observer_ = nullptr;
  std::vector<std::unique_ptr<PartitionReplica>> replicas_;
  std::vector<PartitionId>
      partitions_;  // Of `replicas_`, whose memory an idle one leaves untouched.
  PauseMeter pause_meter_;
  bool is_steady_ = false;  // All replicas are.
  std::vector<PartitionReplica*> replica_by_partition_;
  std::map<PartitionId, Witness> witnesses_;
  std::vector<PartitionId> mirrored_witnesses_;  // Those of the last update_mirror.
  MirrorThrottle mirror_throttle_{context_};
  bool is_mirror_required_ = false;
  IdleMarker idle_marker_{context_};
  std::vector<GroupId>
      backfilling_groups_;                 // They have former witnesses, and this node holds logs.
  std::vector<GroupId> restarted_groups_;  // See is_restarted_holder.
  std::vector<StoredWitnessLog> stored_logs_;
  std::optional<CloseLogs> close_request_;
  bool is_closed_ = false;
  bool has_inherited_mirrors_ = false;  // From close_logs until save_inherited_mirrors.
  bool has_unsaved_mirror_ = false;
  bool has_confirmed_close_ = false;
  // Without a log, nothing shows that a bad disk works again. It counts as bad until this time.
  TimePoint bad_disk_expiry_time_ = kNever;
  WorkerReport sent_report_;
  Epoch sent_witnessed_epoch_;
  TimePoint next_progress_time_;
  Metric& log_memory_refusal_counter_ = context_.actor.metrics.get_counter(
      "log_memory_refusals_total",
      "Epochs in which a worker refused writes until more of its log was durable");
};

}  // namespace tessdb
