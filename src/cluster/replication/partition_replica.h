#pragma once

#include <map>
#include <optional>

#include "cluster/replication/follower.h"
#include "cluster/replication/log_fetcher.h"
#include "cluster/replication/primary.h"
#include "cluster/replication/replica_mirror.h"
#include "cluster/replication/seal_fetcher.h"

namespace tessdb {

// One partition that the node's group owns or is receiving. Takes the role that the view assigns to
// it: primary or follower, and only that of a backup while it restores. It fetches from the
// witnesses before it starts as a promoted primary, and while it is absent and has no stream.
class PartitionReplica {
 public:
  PartitionReplica(ReplicationContext& context, PartitionId partition, ReplicatedState& state,
                   ReplicaStore& store, PrimaryObserver& observer)
      : context_(context), partition_(partition), observer_(observer), log_(state, store) {}

  // Acts on the context's view, which has just changed.
  void install_view(TimePoint now);
  void handle_message(Member sender, const Message& message, TimePoint now);
  void handle_link_failure(NodeId node, LinkFailure failure, TimePoint now);
  void handle_guard_progress(TimePoint now) {
    if (primary_) {
      primary_->handle_guard_progress(now);
    }
  }
  void record_durable_epoch(Epoch durable);
  TimePoint poll(TimePoint now);
  // A steady replica is a live primary or backup that only exchanges records. Its part of the
  // WorkerReport is constant, and it needs a poll only after a message, an append or a timeout.
  [[nodiscard]] bool is_steady() const { return is_steady_; }
  // Call it before any event other than a batch, a probe or an acknowledgement.
  void end_steady_state() { set_steady(false); }
  // Stops being a primary, follower or fetcher.
  void clear_role(TimePoint now);
  // Ends its role for good, and starts to write the whole log. Returns where that ends, unless the
  // replica has no rows. Afterwards it must get only messages of the witness actor, and no poll.
  std::optional<ReplicaLogEnd> close_log(TimePoint now);
  // Call it after close_log, once the witness files are read. If the restore has not ended, it
  // starts to write the records that only a predecessor's mirror has. Returns false if they are too
  // large.
  bool save_inherited_tail();
  // Gives `mirror` what close_log would write.
  void update_mirror(ReplicaMirror& mirror) const;
  // Both are for the time after close_log.
  [[nodiscard]] bool has_pending_write() const { return is_writing_tail_ || log_.is_flushing(); }
  [[nodiscard]] bool has_failed_tail_write() const { return has_failed_tail_write_; }
  // Returns true unless the log has, or is being restored to, the end in the ExitRecord.
  [[nodiscard]] bool lacks_inherited_log() const {
    return !expected_end_ || !(is_restoring() || log_.is_complete());
  }

  [[nodiscard]] PartitionId get_partition() const { return partition_; }
  // Returns true while the partition is being moved to the node's group.
  [[nodiscard]] bool is_incoming() const { return context_.is_incoming(partition_); }
  [[nodiscard]] bool is_current_follower() const { return follower_ && follower_->is_current(); }
  [[nodiscard]] std::uint64_t estimate_data_bytes() const {
    return log_.get_state().estimate_snapshot_bytes();
  }
  [[nodiscard]] std::uint64_t count_log_bytes() const {
    return log_.get_buffer().count_bytes_after(log_.get_buffer().get_base().lsn);
  }
  // Returns the size of the records that a live replica must keep until they are durable, or until
  // the first witnesses have copied them.
  [[nodiscard]] std::uint64_t count_non_durable_bytes() const {
    return log_.get_buffer().count_bytes_after(get_last_trimmable_lsn());
  }
  [[nodiscard]] std::uint64_t count_large_non_durable_bytes() const {
    return log_.get_buffer().count_large_bytes_after(get_last_trimmable_lsn());
  }
  void add_to_report(WorkerReport& report) const;
  // Returns the last epoch that all witnesses of some term have reported.
  [[nodiscard]] Epoch get_witnessed_epoch() const { return witnessed_epoch_; }
  [[nodiscard]] bool is_restoring() const {
    return log_.get_content() == ReplicaLog::Content::kRestoring;
  }
  // After a cluster recovery a backup follows its primary at once, but reads its disk only after
  // resume_restore, or when it stops being a backup.
  [[nodiscard]] bool is_reading_disk() const { return is_restoring() && !is_restore_deferred_; }
  [[nodiscard]] bool can_resume_restore() const {
    return is_restore_deferred_ && log_.is_ahead_of_restore();
  }
  void resume_restore();

 private:
  // The complete log that the running copy has replaced in memory.
  struct ReplacedLog {
    bool is_extensible = false;  // A witness may have the records after it.
    // If not, the copy may need a view that replaces the witnesses, because it waits for commits.
    bool has_working_witness = false;
    TimePoint start_time;
    // The next three describe the last commit that the copy has seen, and the time since.
    TimePoint progress_time;
    NodeId source;
    std::optional<LinkFailure> link_failure;  // Set only if `source` has no live peer.
  };

  [[nodiscard]] const GroupView& get_group() const { return context_.view.get_group(partition_); }
  [[nodiscard]] bool is_live() const {
    return contains_member(get_group().live, context_.get_self());
  }
  [[nodiscard]] bool has_absent_replica() const;
  // Returns true if another replica may need records from the witnesses.
  [[nodiscard]] bool has_absent_peer() const;
  [[nodiscard]] bool has_serving_witnesses() const {
    return is_live() && !get_group().witnesses.empty() && !get_group().is_offline();
  }
  [[nodiscard]] bool needs_witnesses() const;
  [[nodiscard]] bool has_stream() const { return follower_ && follower_->has_stream(); }
  [[nodiscard]] bool is_copying() const {
    return log_.get_content() == ReplicaLog::Content::kCopying;
  }
  [[nodiscard]] bool is_at_seal() const;
  [[nodiscard]] LogState get_log_state() const;
  [[nodiscard]] bool is_backup() const;
  [[nodiscard]] Lsn get_last_trimmable_lsn() const;
  // Returns the last LSN that the disk of no live replica, learner or witness is known to lack.
  [[nodiscard]] Lsn get_last_synced_lsn() const;
  // Returns the last LSN that the witnesses cannot need from this replica again.
  [[nodiscard]] Lsn get_witnessed_lsn() const;
  void record_witness_progress(Member witness, const WitnessProgress& progress);
  void update_checkpoint_limit();
  void update_counted_disks();
  void start_restore(RestoreTarget target);
  void poll_restore(TimePoint now);
  void merge_inherited_tail();
  void write_tail(const LogPiece& tail, LogPosition last);
  // For a log without a tail: returns where it will end, if it is being restored.
  [[nodiscard]] std::optional<ReplicaLogEnd> find_restore_end() const {
    return is_restoring() ? expected_end_ : std::nullopt;
  }
  // Returns true while the replica has no role, because a view will give it its predecessor's.
  [[nodiscard]] bool awaits_succession() const {
    return expected_end_ && !context_.is_fenced && context_.inherited_logs.is_predecessor_listed();
  }
  void follow_during_restore();
  void assign_role(TimePoint now);
  void handle_backfill_request(Member sender, const BackfillRequest& request);
  // Returns the size of the piece that it has sent.
  std::size_t answer_backfill_request(Member sender, const BackfillRequest& request,
                                      bool is_urgent) const;
  // Gives the log of a former live node to another replica during a promotion.
  void answer_fetch_request(Member sender, const FetchRequest& request);
  void handle_fetch_response(Member sender, const FetchResponse& response, TimePoint now);
  void update_fetcher(TimePoint now);
  void stop_fetcher();
  void record_copy_progress(NodeId source, bool is_start, TimePoint now);
  // Returns the time from which the copy counts as having lost its source.
  [[nodiscard]] TimePoint get_copy_deadline(const ReplacedLog& replaced) const;
  // Returns the time of the next call. Precondition: is_copying().
  TimePoint cancel_copy_without_source(TimePoint now);
  void start_primary(TimePoint now);
  void trim_log();
  void set_steady(bool is_steady);
  TimePoint poll_role(TimePoint now);
  [[nodiscard]] bool has_term_started() const;

  ReplicationContext& context_;
  PartitionId partition_;
  PrimaryObserver& observer_;
  ReplicaLog log_;
  std::uint32_t generation_ = 0;
  bool is_discarding_epochs_ = false;  // In the view of the last assign_role.
  // What the log showed when this replica became the first primary after the fork of that term.
  std::pair<Term, ForkBounds> fork_bounds_;
  bool is_restore_deferred_ = false;
  bool is_steady_ = false;
  // The end that the first restore of this generation must reach, or has reached: that of the
  // predecessor, or the restart epoch.
  std::optional<ReplicaLogEnd> expected_end_;
  bool is_role_deferred_ = false;  // By awaits_succession.
  bool is_writing_tail_ = false;
  bool has_failed_tail_write_ = false;
  std::size_t trimmed_chunk_count_ = 0;  // Of the log, after the last trim_log.
  Term term_;
  Term recovery_term_;  // The first that it saw of this generation, if that listed this process.
  Term primary_since_;  // The term in which `primary_` started.
  // The log after this LSN is kept for an absent replica, up to its share of catch_up_log_bytes.
  std::optional<Lsn> catch_up_lsn_;
  // Present while the disks of all replicas count. Each of them has any later durable epoch.
  std::optional<Epoch> all_counted_since_;
  // The durable LSN when they last did. The disks need no backfill up to it.
  Lsn common_durable_lsn_ = 0;
  bool has_stopped_peer_ = false;   // A replica has refused a connection since then.
  bool has_excluded_disk_ = false;  // A view has excluded a disk since then.
  std::map<Member, WitnessProgress> witness_progress_;  // Of this term.
  Epoch witnessed_epoch_;

  std::optional<Primary> primary_;
  std::optional<Follower> follower_;
  std::optional<LogFetcher> fetcher_;
  SealFetcher seal_fetcher_{context_, partition_, log_};
  LogState fetched_state_ = LogState::kCurrent;  // Of the last fetcher, until a stream starts.
  std::optional<ReplacedLog> replaced_log_;
  Duration wasted_copy_time_{};  // Of the copies that were cancelled since the replica was live.
};

}  // namespace tessdb
