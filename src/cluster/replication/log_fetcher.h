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
// its stream.
class LogFetcher {
 public:
  // Sends the first requests at `start_time`. `state` is what an earlier term revealed about `log`.
  // Precondition: the group has witnesses, and `log` is complete and has no uncommitted record
  // applied. The object is valid until the group's term changes or a stream changes `log`.
  LogFetcher(ReplicationContext& context, PartitionId partition, ReplicaLog& log, LogState state,
             TimePoint start_time);

  // Returns true if `response` changed the log.
  bool handle_response(Member sender, const FetchResponse& response, TimePoint now);
  TimePoint poll(TimePoint now);

  // Returns true if the log has every record that was committed before the current term. The
  // witnesses that prove this have installed that term, so they acknowledge no earlier primary.
  [[nodiscard]] bool has_all_commits() const;
  [[nodiscard]] LogState get_state() const { return state_; }
  // Returns true if, at its recent rate, the backlog would not be gone within 20 s.
  [[nodiscard]] bool is_falling_behind() const { return is_falling_behind_; }

 private:
  struct Answer {
    LogPosition tail;
    bool is_exhausted = false;  // The witness cannot extend the log as it is now.
  };

  [[nodiscard]] const GroupView& get_group() const { return context_.view.get_group(partition_); }
  [[nodiscard]] bool is_exhausted(Member witness) const;
  [[nodiscard]] bool includes_log_of(Member source) const;
  [[nodiscard]] bool includes_witness_logs() const;
  void record_progress(Lsn remaining_record_count, TimePoint now);
  void update_state();

  ReplicationContext& context_;
  PartitionId partition_;
  ReplicaLog& log_;
  std::vector<WitnessSet> witness_sets_;
  std::vector<Member> witnesses_;  // Of all sets.
  std::vector<Member> sources_;    // `witnesses_` and the other members of the former live sets.
  std::map<Member, Answer> answers_;
  LogState state_;
  TimePoint request_time_;
  std::optional<std::pair<TimePoint, Lsn>> first_progress_;  // With the LSN of the tail.
  std::optional<std::pair<TimePoint, Lsn>> backlog_sample_;  // With the remaining record count.
  bool is_falling_behind_ = false;
  std::uint32_t stalled_round_count_ = 0;
  // The witness that sent the last piece. It alone is asked for the next ones.
  std::optional<Member> source_;
  bool needs_next_piece_ = false;
};

}  // namespace tessdb
