#pragma once

#include "transaction/attempt.h"
#include "transaction/decision_service.h"
#include "transaction/outcome_service.h"
#include "transaction/transaction_plan.h"

namespace tessdb {

// The components of the home that a transaction uses.
struct HomeServices {
  PrimaryPartition& primary;
  OutcomeService& outcomes;
  DecisionService& decisions;
};

// The coordinator's state machine for one transaction that cannot finish at once, because it has
// other participants or waits for a lock. It runs attempts until it has answered its requesters.
class RunningTransaction {
 public:
  RunningTransaction(const HomeServices& home, std::uint64_t number, TransactionPlan plan);

  // Adds a send of this transaction. Returns false if there are too many.
  bool add_requester(const Requester& requester);
  void extend_deadline(std::uint32_t timeout_milliseconds);

  // Starts the first attempt, and handles the expiry of get_wake_time.
  void handle_timer();
  // The next three functions require is_running for the attempt concerned.
  void handle_vote(const Vote& vote);
  void handle_lock_release();
  // Releases the attempt's locks if it has waited too long for another vote.
  void handle_blocking_report();
  // Retries if a step may be lost; see Attempt::has_lost_step.
  void handle_route_change(std::optional<Endpoint> failed_peer);
  // Finishes the transaction without an outcome.
  void refuse(RefusalReason reason, const Status& status, std::uint32_t operation_index = 0);

  [[nodiscard]] const TransactionPlan& get_plan() const { return plan_; }
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  [[nodiscard]] bool is_running(const AttemptId& attempt) const {
    return attempt_ && attempt_->get_id() == attempt;
  }
  [[nodiscard]] TimePoint get_wake_time() const { return std::min(wake_time_, deadline_); }

 private:
  // What the attempt has done last. A stage that sends no step passes on at once.
  enum class Stage : std::uint8_t {
    kCreated,
    kProbesSent,
    kOperationsSent,
    kLastOperationsSent,
    kIndexChangesSent,
    kValidationsSent,
  };

  // The output of the home's part of a read-only transaction.
  struct HomeRead {
    Buffer results;
    Buffer read_set;
  };

  // Runs stages until the attempt waits or ends.
  void advance_attempt();
  // These return false if the attempt has ended or must not continue yet.
  bool run_stage();
  bool start_attempt();
  bool admit_at_home();
  bool evaluate_home(const LocalWork& work);
  // Sends the index changes of the other partitions or, once those have voted, evaluates the
  // home's. Precondition: the evaluator holds the home's operations, without a failure.
  bool maintain_indexes();

  // Sets `early_home_read_` if the home's reads succeed without waiting.
  void read_home_first();
  // Returns false if the home's catalog has changed since bind_request, or is about to.
  [[nodiscard]] bool has_current_schema() const;
  // Appends what the evaluator holds.
  void append_home_output(Buffer& results, Buffer& read_set) const;
  // Each step has a copy of the request, so a large one goes to a few participants at a time.
  [[nodiscard]] std::span<const PartitionId> get_next_participants() const;
  void send_next_operations();
  void send_operations(std::span<const PartitionId> partitions, ByteView imported_results);
  [[nodiscard]] StepRequest build_step(PartitionId partition,
                                       std::size_t parallel_step_count) const;
  // Evaluates the home's operations and, unless it must wait again, decides.
  void run_home();
  void decide_outcome();
  void finish_write(const WriteIdentity& identity);
  void finish_read();
  void finish_read_in_one_round();

  void wait_for_key(std::uint64_t key_hash);
  void refuse_for_full_queue();
  void retry_attempt();
  void abandon_stalled_attempt();
  void abort_attempt();
  // Finishes the transaction if OutcomeService has answered it. Returns `is_admitted`.
  bool finish_unless(bool is_admitted);
  void finish_transaction();
  [[nodiscard]] Requesters get_requesters() const {
    return {requesters_.data(), requesters_.size()};
  }

  PrimaryPartition& primary_;
  WorkerEnvironment& environment_;
  OutcomeService& outcomes_;
  DecisionService& decisions_;
  const std::uint64_t number_;
  const TransactionAge age_;
  TransactionPlan plan_;
  absl::InlinedVector<Requester, 1> requesters_;
  TimePoint deadline_ = TimePoint::min();
  TimePoint wake_time_;  // The next attempt's start, or the timeout of the pending votes.
  bool is_finished_ = false;

  std::uint32_t attempt_count_ = 0;
  std::uint32_t timeout_count_ = 0;
  std::uint32_t failed_validation_count_ = 0;
  std::vector<PartitionId> stalled_partitions_;  // The next attempt probes them before it locks.

  std::unique_ptr<Attempt> attempt_;  // Null between attempts.
  Stage stage_ = Stage::kCreated;
  std::size_t sent_participant_count_ = 0;
  TimePoint stage_start_time_;
  std::string predicted_index_changes_;      // The home's, when the index changes were sent.
  std::optional<HomeRead> early_home_read_;  // Evaluated before the kRead steps were sent.
  Barrier read_barrier_ = 0;                 // Confirms the home's reads.
};

}  // namespace tessdb
