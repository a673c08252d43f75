#pragma once

#include <map>

#include "cluster/replication/replica_log.h"
#include "cluster/replication/replication_context.h"
#include "protocol/local_messages.h"

namespace tessdb {

// Returns the answer of a process that holds `log`, without a piece.
FetchResponse make_fetch_response(const FetchRequest& request, const ReplicaLog& log);

// Extends the log of a replica from the logs of its group's witnesses and former live nodes. A
// promoted node uses it before it becomes primary, and an absent replica while no primary can serve
// its stream. If they lack a record, it asks all other processes, which may have witness files.
//
// Only probes are repeated. A holder answers in order, so its answer to a later probe shows that a
// request for pieces was lost.
class LogFetcher {
 public:
  // Sends the first requests at `start_time`. `state` is what an earlier term revealed about `log`.
  // Precondition: the group has witnesses, and `log` is complete and has no uncommitted record
  // applied. The object is valid until the group's term changes or a stream changes `log`.
  LogFetcher(ReplicationContext& context, PartitionId partition, ReplicaLog& log, LogState state,
             TimePoint start_time);

  // Returns true if `response` changed the log.
  bool handle_response(Member sender, const FetchResponse& response, TimePoint now);
  void record_refusal(NodeId node) {
    holders_[node].contact_round = round_count_;
    holders_[node].is_collecting = false;
  }
  TimePoint poll(TimePoint now);
  // Replaces poll if the log needs no further record. Counts rounds without sending requests, until
  // expects_records returns false.
  TimePoint count_idle_rounds(TimePoint now);

  // Returns true if the log has every record that was committed before the current term. The
  // witnesses that prove this have installed that term, so they acknowledge no earlier primary.
  [[nodiscard]] bool has_all_commits() const;
  [[nodiscard]] LogState get_state() const { return state_; }
  // Returns true if, at its recent rate, the backlog would not be gone within 20 s, nor within
  // twice the time of a copy at the minimum rate.
  [[nodiscard]] bool is_falling_behind() const { return is_falling_behind_; }
  // Returns true if no record has arrived for 100 rounds, and not because a witness is silent: each
  // one refuses connections, has restarted without the record, or cannot read it.
  [[nodiscard]] bool is_stalled() const;
  // Returns false if no record has arrived for 20 rounds, and no process offers the next one.
  [[nodiscard]] bool expects_records() const;
  // Returns true while a witness collects older records, which may still extend the log.
  [[nodiscard]] bool has_collecting_witness() const;

 private:
  struct Holder {
    bool is_exhausted = false;  // It cannot extend the log as it is now.
    bool has_failed = false;    // A request for pieces has shown that.
    bool is_collecting = false;
    RecordAvailability availability = RecordAvailability::kAbsent;
    std::uint64_t piece_request = 0;             // The ID of the last request for pieces.
    bool is_sending = false;                     // Answers to that request may still arrive.
    TimePoint progress_time;                     // Of that request, or its last piece.
    std::optional<std::uint32_t> contact_round;  // Of its last answer or refused connection.
  };

  [[nodiscard]] const GroupView& get_group() const { return context_.view.get_group(partition_); }
  [[nodiscard]] bool is_exhausted(Member witness) const;
  [[nodiscard]] std::optional<LogPosition> find_log_end(Member source) const;
  [[nodiscard]] bool has_recent_contact(NodeId node) const;
  // Returns true if a holder has recently answered `availability`.
  [[nodiscard]] bool has_holder(RecordAvailability availability) const;
  [[nodiscard]] bool is_awaited_holder(NodeId node) const;
  void handle_extension(Member sender, const FetchResponse& response, TimePoint now);
  [[nodiscard]] FetchRequest make_request(std::uint64_t window_bytes) const;
  void request_pieces(TimePoint now);
  void send_probes();
  // Returns true if a round was due.
  bool start_due_round(TimePoint now);
  [[nodiscard]] Duration get_backlog_sample_interval() const;
  [[nodiscard]] Duration get_max_promotion_duration() const;
  // Returns true if this node's promotion has lasted too long, whether or not records arrive.
  [[nodiscard]] bool is_promotion_overdue(TimePoint now) const;
  // Returns true if only the answer of a restarted arbitrator may be missing, which it gives after
  // the promotion.
  [[nodiscard]] bool lacks_only_proof() const;
  void record_progress(Lsn remaining_record_count, TimePoint now);
  void update_state();

  ReplicationContext& context_;
  PartitionId partition_;
  ReplicaLog& log_;
  std::vector<Member> witnesses_;  // Of all sets.
  std::vector<Member> sources_;    // `witnesses_` and the other members of the former live sets.
  std::map<Member, LogPosition> tails_;
  std::map<NodeId, Holder> holders_;
  LogState state_;
  TimePoint start_time_;
  TimePoint request_time_;
  std::optional<std::pair<TimePoint, Lsn>> first_progress_;  // With the LSN of the tail.
  std::optional<std::pair<TimePoint, Lsn>> backlog_sample_;  // With the remaining record count.
  TimePoint last_transfer_time_;  // Of the last piece, or announcement of one.
  bool is_falling_behind_ = false;
  std::uint32_t round_count_ = 0;
  std::uint32_t stalled_round_count_ = 0;
  // The only holder that is asked for pieces, until `source_deadline_`.
  std::optional<NodeId> source_;
  TimePoint source_deadline_;
  Duration max_piece_delay_{};
  bool needs_probes_ = false;
};

}  // namespace tessdb
