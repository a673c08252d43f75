#pragma once

#include "cluster/replication/replica_log.h"
#include "cluster/replication/replication_context.h"
#include "protocol/local_messages.h"

namespace tessdb {

// The receiving end of the stream from one primary. Backups, witnesses and learners all use it:
// they differ only in whether the primary waits for them.
class Follower {
 public:
  // Follows the primary of the context's view.
  Follower(ReplicationContext& context, PartitionId partition, ReplicaLog& log);

  // Ignores messages that are not from the primary.
  void handle_message(Member sender, const Message& message, TimePoint now);
  // Continues in the term of the context's view. Precondition: can_continue().
  void start_term();
  // Abandons the stream or the request for one. Call it after any other change of the log.
  void open_stream();
  // See StreamRequest::accepts_copy.
  void set_accepts_copy(bool accepts_copy);
  // While set, committed records are applied a few milliseconds late, as if the commit LSN had been
  // delayed. Applying many at once overlaps their cache misses.
  void set_defers_commits(bool defers_commits);
  // See StreamAck.
  void set_witness_state(Lsn synced_lsn, std::optional<Lsn> backfill_lsn) {
    synced_lsn_ = synced_lsn;
    // See Primary::awaits_backfill.
    needs_ack_ |= std::exchange(backfill_lsn_, backfill_lsn) && !backfill_lsn && has_stream();
  }
  TimePoint poll(TimePoint now);

  // Returns false if the context's view deposes the primary of this stream.
  [[nodiscard]] bool can_continue() const;
  [[nodiscard]] bool has_stream() const { return header_.sequence > 0; }
  // Returns true for a time after the start of an abandoned stream has arrived. The primary then
  // has the records, and its answer to the last request is only delayed.
  [[nodiscard]] bool expects_start(TimePoint now) const { return now < start_deadline_; }
  // Returns true if the stream has started, and neither a copy nor a backlog of records is
  // arriving.
  [[nodiscard]] bool is_current() const {
    return log_.is_complete() && has_stream() && !log_.lacks_committed_records();
  }
  // Returns true if the log has every record that the primary had when it started the stream.
  [[nodiscard]] bool has_reached_initial_tail() const {
    return has_stream() && log_.get_tail() >= initial_tail_;
  }
  void add_to_report(WorkerReport& report) const;

 private:
  // Returns true if `header` names the message that follows the received ones by `distance`. Opens
  // a new stream if it reveals a gap.
  bool accept_header(const StreamHeader& header, std::uint64_t distance, TimePoint now);
  [[nodiscard]] bool has_partial_copy() const {
    return log_.get_content() == ReplicaLog::Content::kCopying &&
           log_.get_copy_progress().piece_count > 0;
  }
  // Returns true while the source of a move's partial copy is likely to become primary again.
  [[nodiscard]] bool awaits_copy_source(TimePoint now) const;
  void send_stream_request(TimePoint now);
  void start_receiving_pieces();
  void handle_start(const StreamStart& start);
  void handle_commit_lsn(Lsn commit_lsn);
  void apply_deferred_commit();
  // Returns the time of the next call.
  TimePoint poll_deferred_commit(TimePoint now);
  void handle_probe(const StreamProbe& probe, TimePoint now);

  ReplicationContext& context_;
  ReplicaLog& log_;
  Member primary_;
  StreamHeader header_;  // Of the last message received; sequence 0 before StreamStart.
  Term request_term_;    // In which the stream was opened.
  LogPosition initial_tail_;
  std::optional<Lsn> synced_lsn_;
  std::optional<Lsn> backfill_lsn_;
  bool accepts_copy_ = true;
  bool needs_ack_ = false;
  bool has_paused_copy_ = false;  // By the last acknowledgement.
  bool was_admissible_ = false;
  bool defers_commits_ = false;
  Lsn deferred_commit_lsn_ = 0;  // 0 if there is none.
  TimePoint next_commit_time_;
  TimePoint start_deadline_ = TimePoint::min();
  TimePoint retransmit_time_;
  TimePoint first_request_time_ = kNever;
  std::optional<CopyPacer::Registration> copy_;  // Set while the stream delivers a copy.
  std::uint64_t copied_bytes_ = 0;
  std::uint64_t copy_total_bytes_ = 0;
};

}  // namespace tessdb
