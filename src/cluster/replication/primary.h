#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "cluster/replication/outbound_stream.h"
#include "protocol/local_messages.h"

namespace tessdb {

// The primary role of one partition replica: streams the log to all followers, commits what the
// required ones have acknowledged, and brings learners to admission.
class Primary final : public PrimaryLog {
 public:
  // Adopts all of `log`, which must be complete, and starts the term of the context's view.
  // `is_after_recovery` is true if `log` has no committed record of this generation.
  Primary(ReplicationContext& context, PartitionId partition, ReplicaLog& log,
          bool is_after_recovery);

  // Continues as primary in the term of the context's view.
  void start_term();

  // `resume` is the message that contains `request`, if there is one.
  void handle_stream_request(Member sender, const StreamRequest& request, TimePoint now,
                             const CopyResumeRequest* resume = nullptr);
  void handle_stream_ack(Member sender, const StreamAck& ack, TimePoint now);
  void handle_guard_progress(TimePoint now);
  void handle_link_failure(NodeId node, TimePoint now);
  // `is_steady` may be true only if is_steady() is.
  TimePoint poll(bool is_steady, TimePoint now);

  // Returns true if the term has started, and there is neither a learner nor a planned switch.
  [[nodiscard]] bool is_steady() const;
  // Returns the last LSN that no stream, or no stream of a required follower, needs any more.
  [[nodiscard]] Lsn get_trim_limit(bool is_required_only) const;
  // Returns the last LSN that the disks of all witnesses and learners have.
  [[nodiscard]] Lsn get_synced_limit() const;
  // Returns true while a witness copies older records that no former witness has.
  [[nodiscard]] bool is_only_backfill_source() const;
  // Returns true while commits wait for the backfill, because an absent replica may lack records
  // that the witnesses have lost: in a cluster recovery, or with all members of a former set.
  [[nodiscard]] bool awaits_backfill() const {
    return may_have_witness_gap_ && has_backfilling_witness(log_.get_buffer().get_base().lsn + 1);
  }
  // Returns the last LSN on which an acknowledged commit may depend.
  [[nodiscard]] Lsn get_last_exposed_lsn() const {
    return std::max(last_exposed_lsn_, log_.get_commit_lsn());
  }
  void add_to_report(WorkerReport& report) const;

  LogPosition append_record(RecordType type, ByteView payload) override;
  Barrier request_barrier() override;
  [[nodiscard]] Barrier get_confirmed_barrier() const override { return confirmed_barrier_; }
  RelayId relay_frame(Endpoint receiver, ByteView frame) override;
  [[nodiscard]] RelayId get_relay() const override { return relay_; }
  [[nodiscard]] std::optional<LogPosition> find_confirmable_commit() const override;
  [[nodiscard]] bool is_congested() const override;
  [[nodiscard]] bool has_backlog() const override;
  [[nodiscard]] Term get_term() const override { return group_.term; }

 private:
  // A learner whose acknowledgements every commit needs until the term ends.
  struct RequiredLearner {
    Member member;
    Lsn ready_lsn = 0;  // The tail when the requirement began.
    Duration timeout{};
    bool is_ready = false;
    TimePoint release_time = kNever;  // Set while its timeout is about to expire.
  };

  // The records after `lsn` and the batches after `barrier` wait until the WriteGuard is
  // connected for `request`.
  struct CommitLimit {
    GuardNumber request = 0;
    Lsn lsn = 0;
    Barrier barrier = 0;
  };

  [[nodiscard]] std::size_t count_uncommitted_bytes() const {
    return log_.get_buffer().count_bytes_after(log_.get_commit_lsn());
  }
  // Returns the size of the large uncommitted records, which is_congested ignores.
  [[nodiscard]] std::size_t count_ignored_bytes() const;
  [[nodiscard]] OutboundStream* find_stream(Member follower) const;
  [[nodiscard]] bool is_required(Member follower) const {
    return contains_member(required_followers_, follower);
  }
  [[nodiscard]] bool has_only_one_backup() const {
    return required_followers_.size() == 1 &&
           contains_member(group_.live, required_followers_.front());
  }
  [[nodiscard]] bool is_group_peer(NodeId node) const;
  // Returns true if all members of a former witness set have stopped while a replica needs its log.
  [[nodiscard]] bool has_lost_witness_set() const;
  // Ignores the witnesses whose logs start before `min_lsn`.
  [[nodiscard]] bool has_backfilling_witness(Lsn min_lsn = 0) const;
  // Also true for a restarted arbitrator, which follows without being required.
  [[nodiscard]] bool is_witness(Member follower) const {
    return contains_member(group_.witnesses, follower) ||
           (follower.node == kArbitratorId && group_.is_witnessed_by_arbitrator());
  }
  // Returns where the streams of the witnesses of `next_group` start, which replaces `group_`.
  // Commits wait until they have the records after it; they backfill the older ones.
  [[nodiscard]] Lsn find_witness_start_lsn(const GroupView& next_group) const;
  [[nodiscard]] std::optional<Lsn> find_start_lsn(Member follower,
                                                  const StreamRequest& request) const;
  // Returns where the stream of that copy starts, unless it cannot continue.
  std::optional<Lsn> rewind_copy(NodeId receiver, const CopyResumeRequest& resume);
  void reject_stream(Member follower, StreamId stream) const;
  // Returns false while no view could end the move of this partition.
  [[nodiscard]] bool can_finish_move(TimePoint now) const;
  // Returns true if the next view may give the partition another primary without a fault: for a
  // move, the preferred primary's return, a drain or a retirement.
  [[nodiscard]] bool is_switch_planned() const;
  // Returns true if a replica's disk lacks records that `learner` or a backup no longer has in
  // memory. After a failure of this node, only the current witnesses could then extend that disk.
  [[nodiscard]] bool has_disk_gap(const OutboundStream& learner) const;
  [[nodiscard]] Duration get_learner_timeout(NodeId learner) const;
  void require_if_current(OutboundStream& stream, TimePoint now);
  [[nodiscard]] bool is_in_ack_set(Member follower) const {
    return contains_member(group_.live, follower) || is_witness(follower);
  }
  [[nodiscard]] bool is_rejoining(Member follower) const;
  [[nodiscard]] Duration get_ack_set_delay() const;
  // Sets `commit_resume_time_`. Call it before the commit LSN advances to `commit_lsn`.
  void throttle_commits(Lsn commit_lsn, TimePoint now);
  // Returns how long a batch may wait on the link, judging by the ack set.
  [[nodiscard]] Duration estimate_queue_delay(TimePoint now) const;
  // Until this holds, the learner delays no commit, and the ack set's delay may be outdated.
  [[nodiscard]] bool is_behind_ack_set(const OutboundStream& learner) const;
  // Returns when `learner` counts as stalled, or an earlier time at which to call it again.
  TimePoint update_learner_deadline(RequiredLearner& learner, const OutboundStream& stream,
                                    TimePoint now) const;
  TimePoint check_required_learners(TimePoint now);
  // Call it before the required followers or their streams change.
  void end_relay();
  void remove_stale_streams(TimePoint now);
  // Returns true if the confirmed barrier advanced.
  bool advance_commit(TimePoint now);

  ReplicationContext& context_;
  PartitionId partition_;
  ReplicaLog& log_;
  bool may_have_witness_gap_;  // Until the next commit of a new term.
  GroupView group_;
  Lsn term_start_lsn_ = 0;
  Lsn witness_start_lsn_ = 0;
  // Ends the records of earlier primaries, and those that the backup may have confirmed by a relay.
  Lsn last_exposed_lsn_ = 0;
  std::map<Lsn, std::size_t> large_record_sizes_;

  std::vector<std::unique_ptr<OutboundStream>> streams_;
  std::map<Member, StreamId> last_started_streams_;  // In this term.
  std::vector<Member> required_followers_;  // The rest of the ack set, and the required learners.
  std::vector<RequiredLearner> required_learners_;
  bool needs_new_term_ = false;
  bool is_switch_ready_ = false;
  // The learners of a move that have stalled commits are required again only after a backoff, and
  // with a longer timeout.
  std::uint32_t move_stall_count_ = 0;
  TimePoint move_retry_time_;

  Barrier issued_barrier_ = 0;
  Barrier confirmed_barrier_ = 0;
  bool is_barrier_requested_ = false;
  std::deque<CommitLimit> commit_limits_;        // Oldest first.
  std::optional<TimePoint> commit_resume_time_;  // See CatchUpThrottle.
  RelayId relay_ = kNoRelay + 1;

  Barrier sampled_barrier_ = 0;  // The barrier whose latency is being measured; 0 if none.
  TimePoint sample_start_time_;
  TimePoint copy_deadline_ = kNever;  // At which the copies asked for the current poll.
};

}  // namespace tessdb
