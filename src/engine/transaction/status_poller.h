#pragma once

#include <map>
#include <optional>
#include <vector>

#include "engine/transaction/coordinator/coordinator.h"

namespace tessdb {

// Recovers from the lost messages of one primary. It asks each other partition about the steps,
// prepares and decisions that are overdue, with at most one CommitStatusRequest outstanding, so a
// slow partition gets fewer requests and not more.
//
// Age alone makes nothing overdue. An old item causes a request with empty lists, and is overdue if
// it outlasts the reply, which has waited in the same queues. Every item also waits for this
// partition's own backup, so that delay does not count: a slow backup would otherwise cause a
// request to every other partition.
class StatusPoller {
 public:
  StatusPoller(PrimaryPartition& primary, Coordinator& coordinator,
               const DecisionService& decisions);

  void handle_reply(const CommitStatusReply& reply);
  // Makes the prepares and decisions that concern `partition` overdue.
  void handle_message_loss(PartitionId partition);
  // These report a loss for each partition whose term has changed, or that `node` replicates.
  void handle_view_change();
  void handle_link_failure(NodeId node);

  // Returns the time of the next call.
  TimePoint poll();

  // The result is too low by at most one check interval, and restarts after a failover.
  [[nodiscard]] Duration get_oldest_prepare_age() const {
    return marks_.empty() ? Duration() : environment_.now - marks_.front().time;
  }

 private:
  struct Peer {
    Term term;
    bool has_new_loss = false;
    bool was_request_empty = false;
    Barrier request_barrier = 0;
    TimePoint first_unanswered_time = kNever;
    TimePoint last_request_time = TimePoint::min();
    Duration request_interval{};  // From the last request to the next, once it is answered.
    TimePoint loss_time = TimePoint::min();
    TimePoint flush_time = TimePoint::min();  // When the last answered empty request was sent.
    Duration round_trip{};
  };

  // The prepares up to `last_lsn` existed at `time`.
  struct LogMark {
    TimePoint time;
    Lsn last_lsn = 0;
    bool has_prepares = false;
  };

  // What one check has found for one partition.
  struct Draft {
    CommitStatusRequest request;
    bool needs_flush = false;
    bool is_due = false;
  };

  void request_blocking_resolutions();
  void check_items();
  void check_prepares(Duration min_age);
  // Returns the request that must list an item which has waited for `partition` since `start_time`,
  // or nullptr unless it is overdue. Unless it is urgent, that takes at least `min_age`.
  CommitStatusRequest* find_request(PartitionId partition, TimePoint start_time, Duration min_age,
                                    bool is_urgent);
  // Returns the recent time until the ack set confirmed a barrier, or 0 without a recent sample.
  [[nodiscard]] Duration estimate_replication_delay() const;
  [[nodiscard]] bool can_send_request(PartitionId partition) const;
  void send_request(PartitionId partition, Draft& draft);
  void schedule_early_check();
  [[nodiscard]] Duration get_check_interval() const;

  PrimaryPartition& primary_;
  WorkerEnvironment& environment_;
  Coordinator& coordinator_;
  const DecisionService& decisions_;
  std::vector<Peer> peers_;    // Indexed by PartitionId.
  bool has_new_loss_ = false;  // Of any peer, since the last check.
  std::vector<LogMark> marks_;
  std::map<PartitionId, Draft> drafts_;  // Empty between checks.
  bool has_old_items_ = false;  // In the running check. It then samples the replication delay.
  std::optional<Barrier> sample_barrier_;     // Present until it is confirmed.
  TimePoint sample_time_ = environment_.now;  // Of its request, and then of its confirmation.
  Duration replication_delay_{};
  TimePoint last_check_time_ = TimePoint::min();
  TimePoint next_check_time_ = TimePoint::min();
};

}  // namespace tessdb
