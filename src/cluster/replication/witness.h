#pragma once

#include <optional>

#include "cluster/replication/follower.h"
#include "cluster/replication/tail_mirror.h"
#include "protocol/seal_messages.h"

namespace tessdb {

// Returns true if `view` lists an earlier process of the arbitrator `self` as a log holder of
// `group`.
bool is_restarted_holder(const View& view, const GroupView& group, Member self);

// Stores the log of another group's partition, without applying it. A new witness acknowledges the
// primary's stream at once, and meanwhile copies the older records from the primary and the other
// holders: the backfill.
//
// A process that has restarted, or has seen a cluster recovery, is no longer listed as a holder. It
// still supplies its records until the group has no absent replica.
class Witness {
 public:
  Witness(ReplicationContext& context, PartitionId partition);
  Witness(const Witness&) = delete;
  Witness& operator=(const Witness&) = delete;
  ~Witness() { context_.piece_scheduler.remove_senders(partition_); }

  // Adds the records of earlier processes. Precondition: the context's view is at least theirs.
  void restore_log(StoredWitnessLog stored);
  // Lets replicas fetch `pieces`, which prove nothing about the end of the log. Their view may be
  // later than the context's. Precondition: their generation is not.
  void restore_archives(std::vector<StoredWitnessPiece> pieces);
  // The view's arbitrator has acknowledged no record, so any log covers its acknowledgements.
  void record_idle_predecessor();
  // Stops acknowledging for good, and writes all records to disk. See CloseLogs.
  void close_log(bool ends_generation);
  // Acts on the context's view, which has just changed. Returns false if it releases this log.
  [[nodiscard]] bool install_view();
  // Handles replication messages and the replies of the witness actor.
  void handle_message(Member sender, const Message& message, TimePoint now);
  void update_mirror(TimePoint now);
  // While `is_memory_full`, it acknowledges nothing, so the group's commits wait for this disk.
  TimePoint poll(bool is_memory_full, TimePoint now);

  // Returns true if this log makes those of the former witnesses unnecessary.
  [[nodiscard]] bool has_whole_log() const;
  // Returns true if the backfill needs no more records from the primary.
  [[nodiscard]] bool has_records_of_primary() const {
    return log_.is_started() && !needs_records_of_primary();
  }
  // Returns whether this log continues the disk of every replica, or std::nullopt if no process
  // has told it where those end.
  [[nodiscard]] std::optional<bool> extends_every_disk() const;
  [[nodiscard]] bool has_overflowed() const {
    return is_listed_ && log_.get_archive().has_dropped_piece();
  }
  // Returns true if this log has every record that the view's arbitrator, an earlier process, has
  // acknowledged.
  [[nodiscard]] bool is_restored() const;
  // Returns true if this log has every record that an earlier process has acknowledged, as far as
  // `required` names them.
  [[nodiscard]] bool has_coverage(AckCoverage required) const {
    return coverage_.incarnation == required.incarnation &&
           coverage_.last_term >= required.last_term;
  }
  [[nodiscard]] bool has_complete_mirror() const { return mirror_ && mirror_->is_complete(); }
  WitnessLog& get_log() { return log_; }
  [[nodiscard]] const WitnessLog& get_log() const { return log_; }

 private:
  struct Backfill {
    TimePoint request_time = TimePoint::min();    // Of the next request or repetition.
    std::optional<TimePoint> first_request_time;  // For the next piece.
    Duration response_delay{};                    // Of the last piece.
    std::optional<Member> source;  // Sent the last piece, and alone is asked for the next one.
    std::vector<Member> exhausted_holders;
    bool has_reached_oldest_record = false;
    bool is_primary_exhausted = false;
  };
  // Asks all processes for the older records that the backfill did not find.
  struct Search {
    TimePoint request_time = TimePoint::min();
    std::uint32_t round_count = 0;  // Since the last piece or view.
    std::optional<NodeId> source;   // Sent the last piece, and no round has asked the others since.
  };

  [[nodiscard]] const GroupView& get_group() const { return context_.view.get_group(partition_); }
  [[nodiscard]] bool is_needed() const;
  [[nodiscard]] bool is_excluded_by_declaration() const;
  [[nodiscard]] bool should_follow() const;
  void update_role();
  void start_mirror(AckCoverage coverage);
  void remove_mirror();
  void update_coverage();
  void handle_replica_progress(Member sender, const ReplicaProgress& progress);
  // Tells the live replicas when the watermark may pass another epoch.
  TimePoint poll_closes(TimePoint now);
  void send_progress(NodeId replica);
  void record_requirements(Lsn common_durable_lsn, std::uint64_t max_group_bytes);
  [[nodiscard]] bool needs_records_of_primary() const {
    return backfill_ && !backfill_->is_primary_exhausted;
  }
  // Without a stream, as during a promotion, a search continues the backfill.
  [[nodiscard]] bool is_backfilling() const {
    return backfill_ && follower_ && follower_->has_stream();
  }
  // Returns true until a witness without predecessors has taken over the records of the primary and
  // of its own files.
  [[nodiscard]] bool is_collecting() const;
  // Calls `sender` at once if the group may be waiting for the piece, and otherwise at its turn.
  void schedule_piece(NodeId receiver, bool is_urgent, PieceScheduler::Sender sender);
  void answer_fetch_request(Member requester, const FetchRequest& request, Lsn after_lsn);
  void send_fetched_piece(Member requester, FetchRequest request, Lsn after_lsn,
                          PieceScheduler::Ticket ticket);
  // Returns true if an absent replica's disk may lack records that only its peers have.
  [[nodiscard]] bool awaits_first_backfill() const;
  [[nodiscard]] bool has_installed_seal(const SealedLogId& log) const;
  void answer_holder(Member sender, const WitnessTailRequest& request);
  void answer_backfill_request(Member sender, const BackfillRequest& request,
                               PieceScheduler::Ticket ticket);
  void handle_backfill_response(Member sender, BackfillResponse& response, TimePoint now);
  // Returns for how long the next piece has been requested, up to a limit.
  [[nodiscard]] Duration measure_backfill_delay(TimePoint now) const;
  [[nodiscard]] bool is_backfill_memory_full() const;
  TimePoint poll_backfill(TimePoint now);
  [[nodiscard]] bool is_searching() const;
  [[nodiscard]] std::vector<NodeId> list_search_sources() const;
  TimePoint poll_search(TimePoint now);

  ReplicationContext& context_;
  PartitionId partition_;
  std::uint32_t generation_;
  Term witness_term_;  // Of the last installed view.
  WitnessLog log_;
  // Present in an arbitrator that is listed, or has restored its log from the primary.
  std::optional<TailMirror> mirror_;
  std::optional<Follower> follower_;  // Absent in a former witness.
  // Present while another holder may have older records. A former witness sends no requests.
  std::optional<Backfill> backfill_;
  Search search_;
  bool reaches_every_disk_ = false;  // Every replica has synced the records before the base.
  TimePoint group_contact_time_ = TimePoint::min();  // Of the last message of a live replica.
  // At the last fetch request. The group may then wait for the requester.
  bool is_group_silent_ = false;
  bool is_listed_ = false;  // The view lists this process as a log holder.
  // It has had records that a backfill may have missed, so no view releases it while a replica is
  // absent.
  bool has_unlisted_records_ = false;
  bool is_closed_ = false;
  AckCoverage coverage_;  // Of an earlier process.
};

}  // namespace tessdb
