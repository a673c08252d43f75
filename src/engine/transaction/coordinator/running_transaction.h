#pragma once

#include "common/errors.h"
#include "engine/transaction/coordinator/attempt.h"
#include "engine/transaction/coordinator/decision_service.h"
#include "engine/transaction/coordinator/handoff_registry.h"
#include "engine/transaction/coordinator/transaction_request.h"
#include "engine/transaction/outcome_service.h"
#include "engine/transaction/request_class.h"

namespace tessdb {

// The components of the home that a transaction uses.
struct HomeServices {
  PrimaryPartition& primary;
  OutcomeService& outcomes;
  DecisionService& decisions;
  HandoffRegistry& handoffs;
};

enum class TransactionKind : std::uint8_t {
  kUnknown,
  kPlannable,  // Its partitions follow from its request, so either protocol can run it.
  kDependent,
};

// A transaction that cannot finish at once, because it has other participants or waits for a lock.
// This class starts and retries attempts until the requesters are answered. A subclass
// defines what an attempt does.
class RunningTransaction {
 public:
  RunningTransaction(const HomeServices& home, std::uint64_t number, TransactionRequest&& request);
  // Takes over the request, the requesters, the age and the deadline of `predecessor`, which has no
  // attempt and has retained its request. handle_timer starts the next attempt.
  RunningTransaction(const HomeServices& home, RunningTransaction& predecessor);
  RunningTransaction(const RunningTransaction&) = delete;
  RunningTransaction& operator=(const RunningTransaction&) = delete;
  virtual ~RunningTransaction() = default;

  // Adds a send of this transaction. Returns false if there are too many.
  bool add_requester(const Requester& requester);
  void extend_deadline(std::uint32_t timeout_milliseconds);
  // Precedes the end of the poll in which the request arrived.
  void retain_request() { request_.retain_payload(); }
  // Precedes the first attempt.
  void set_classification(TransactionKind kind, RequestClass request_class) {
    kind_ = kind;
    request_class_ = request_class;
  }

  // Starts the first attempt, and handles the expiry of get_wake_time.
  void handle_timer();
  // Ends the wait for admission or in a queue of the worker, by starting an attempt or by a
  // refusal.
  void handle_admission(bool is_admitted);
  // The next four functions require is_running for the attempt concerned.
  void handle_vote(const Vote& vote);
  void handle_unknown_step(const PendingStep& step);
  void handle_lock_release();
  // Releases the attempt's locks if it has waited too long for another vote.
  void handle_blocking_report();
  // Stops counting the steps or the handoff toward the backlog of `partition`, where they only wait
  // for a lock or a vote. Otherwise one locked key would stop all transactions of its worker.
  virtual void release_permits(PartitionId partition) { get_attempt().release_permits(partition); }
  // Retries if a step may be lost; see Attempt::has_lost_step.
  void handle_route_change(std::optional<Endpoint> failed_peer);
  // Receives the end of an attempt that this transaction has handed off.
  virtual void handle_resolution(const Resolution& /*resolution*/) {}
  // Finishes the transaction without an outcome.
  virtual void refuse(RefusalReason reason, const Status& status);

  [[nodiscard]] const TransactionRequest& get_request() const { return request_; }
  [[nodiscard]] std::uint64_t get_number() const { return number_; }
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  // Returns kPlannable if a PlannedTransaction must take over, and kDependent if a
  // DependentTransaction must.
  [[nodiscard]] TransactionKind get_successor_kind() const { return successor_kind_; }
  [[nodiscard]] bool is_running(const AttemptId& attempt) const {
    return attempt_ && attempt_->get_id() == attempt;
  }
  [[nodiscard]] bool is_waiting_for_admission() const { return admission_waiter_.is_linked(); }
  // Precondition: is_waiting_for_admission().
  [[nodiscard]] TrafficClass get_waiting_class() const {
    return admission_waiter_.target.traffic_class;
  }
  // Returns kNever unless a vote is pending.
  [[nodiscard]] TimePoint get_step_send_time() const {
    return attempt_ ? attempt_->get_send_time() : kNever;
  }
  // Precondition: a vote is pending.
  void visit_pending_steps(PendingStepVisitor visit) const {
    get_attempt().visit_pending_steps(visit);
  }
  [[nodiscard]] TimePoint get_wake_time() const { return std::min(wake_time_, deadline_); }

 protected:
  // Called once for each attempt, before it sends a step. Returns false if it has finished the
  // transaction.
  virtual bool begin_attempt() = 0;
  // Called whenever no vote is pending, and after a lock release. Returns false if the attempt has
  // ended or waits for a lock.
  virtual bool run_stage() = 0;

  // Precedes a run_stage that fetches the rows of declined kRead steps again.
  virtual void prepare_refetch() {}

  // Ends the attempt, which has exceeded its budget, so that the next one has a larger one. Returns
  // false, without a change, if there is none.
  virtual bool raise_budget();
  // Ends the attempt, and requests a PlannedTransaction of the largest class.
  void request_plan();
  [[nodiscard]] bool is_plannable() const { return kind_ == TransactionKind::kPlannable; }
  [[nodiscard]] RequestClass get_request_class() const { return request_class_; }
  [[nodiscard]] WorkAmount get_budget() const {
    return compute_budget(request_class_, request_.get_payload().size());
  }

  // Returns false if the ID may not execute, or if the attempt must wait for a catalog change.
  bool admit_at_home();
  // Refuses the request and returns false unless the home has its schema version.
  bool admit_schema_version();
  // Returns false if the home's catalog differs from `schema_version`, or is about to.
  [[nodiscard]] bool has_schema_version(SchemaVersion schema_version) const;
  // Returns true if the attempt may send a step or a handoff to `partition`. Otherwise ends the
  // attempt, and the next one starts when AdmissionControl allows it.
  bool admit_step(PartitionId partition) {
    return (!has_waited_ && environment_.admission.is_open(get_attempt().get_target(partition))) ||
           wait_unless_admitted(partition);
  }
  // Returns true if a write must call admit_locks before each round of prepares.
  [[nodiscard]] bool may_be_contended() const {
    return (get_retry_count() > 0 || !environment_.conflicts.is_empty()) && get_fields().identity &&
           request_class_ <= RequestClass::kSmall;
  }
  // Returns true if the attempt may request `locks`. Otherwise ends it, and the next one starts
  // when the ConflictQueue allows it.
  bool admit_locks(const LockList& locks);
  // `parallel_step_count` is the number of steps that are sent together with this one.
  [[nodiscard]] ParticipantRequest build_step(PartitionId partition, StepKind kind,
                                              std::size_t parallel_step_count) const;
  // Sends a step that only takes `locks`. Its vote adds FetchedRows without rows to the results.
  // `ranges` are the encoded RowAccesses of ranges that it also locks and fetches.
  void send_lock_step(PartitionId partition, const LockList& locks, StepKind kind,
                      std::size_t parallel_step_count, ByteView ranges = {});
  // Likewise for the home's keys, so that no younger write changes their rows any more.
  void lock_home_keys(const LockList& locks, StepKind kind, std::size_t parallel_step_count,
                      ByteView ranges = {});
  // Returns LocalWork::lock_holder.
  [[nodiscard]] const AttemptId* find_home_lock_holder() const {
    return has_home_locks_ ? &get_attempt().get_id() : nullptr;
  }
  // A large request goes to a few participants at a time.
  [[nodiscard]] std::size_t get_max_round_bytes() const {
    return environment_.settings.running_transaction_bytes / 4;
  }
  // For steps that each have a copy of the request.
  [[nodiscard]] std::size_t get_max_parallel_step_count() const;
  // Logs the outcome that the attempt's totals describe, with the decision if they have prepares
  // and no failure, and finishes the transaction.
  void finish_write(const Effects& home_effects, ByteView remote_writes = {});
  // Likewise for an adopted attempt, whose decision also carries a failure.
  void finish_delegated_write(ByteView write_set, ByteView remote_writes);
  void finish_with_decided_reply(Epoch epoch, ByteView reply_body);
  // Answers with the attempt's totals once `barrier` is confirmed, and finishes the transaction.
  void finish_read(Barrier barrier);

  // Makes the attempt of `handoff` the only one of this transaction. It waits for all votes.
  void adopt_attempt(const Handoff& handoff);
  // The last three parameters are those of LockWaiter.
  void wait_for_key(std::uint64_t key_hash, bool excludes_others = false, ByteView ranges = {},
                    const LockList& locks = {});
  // Both return false if a lease at the home has made the attempt wait or end.
  bool admit_writes(ByteView write_set, ByteView open_writes = {});
  bool lease_home_reads(std::span<const RowAccess> accesses);
  // `status` says why the request does not fit the catalog. The client retries a kUnavailable.
  void refuse_unbound_request(const Status& status);
  // Returns true if the transaction must go on through the index. A first send is refused instead,
  // so that the client corrects its cache; but new hints may be stale again whenever they arrive.
  bool accept_stale_hint();
  // Returns true if it was plannable before it accepted a stale hint.
  [[nodiscard]] bool has_dropped_plan() const { return has_dropped_plan_; }
  // Ends the attempt of a plan, which cannot reach the partition of the row.
  void handle_stale_plan(const Failure& failure);
  void refuse_stale_hint(const Failure& failure = {
                             {ErrorCode::kConflict, "a unique key hint is stale"}});
  void retry_attempt();
  // Ends the attempt without starting another.
  void abort_attempt(const std::optional<DeciderRefusal>& refusal = std::nullopt);
  void count_failed_validation() const;

  // Returns the number of earlier attempts, without those that only waited for admission.
  [[nodiscard]] std::uint32_t get_retry_count() const {
    return attempt_count_ - admission_wait_count_ - 1;
  }
  [[nodiscard]] const TransactionAge& get_age() const { return age_; }
  [[nodiscard]] const ExecuteRequest& get_fields() const { return request_.get_fields(); }
  [[nodiscard]] bool is_migration() const {
    const CompiledProgram* program =
        request_.changes_catalog() ? nullptr : request_.get_program().compiled.get();
    return program != nullptr && program->is_migration;
  }
  [[nodiscard]] bool checks_unique_keys() const {
    return get_fields().mode != ExecuteMode::kDryRun ||
           (get_fields().flags & kSkipUniqueChecksFlag) == 0;
  }
  [[nodiscard]] Attempt& get_attempt() const {
    TESSDB_CHECK(attempt_ != nullptr);
    return *attempt_;
  }

  PrimaryPartition& primary_;
  WorkerEnvironment& environment_;
  HandoffRegistry& handoffs_;

 private:
  enum class Phase : std::uint8_t { kCreated, kProbesSent, kRunning };

  void start_attempt();
  void create_attempt(const AttemptId& id);
  void destroy_attempt();
  bool wait_unless_admitted(PartitionId partition);
  // Returns the time at which a wait that starts now is refused.
  [[nodiscard]] TimePoint compute_wait_deadline() const;
  [[nodiscard]] bool has_conflict_state(ConflictQueue::State state) const {
    return conflict_ticket_ && conflict_ticket_->get_state() == state;
  }
  void end_conflict_wait(bool is_admitted);
  void refuse_contended_write();
  void wait_in_large_request_queue(bool is_retry);
  // Returns false if the attempt has ended, because a decision of that size cannot be logged now.
  bool admit_decision(std::size_t local_bytes, std::size_t remote_bytes);
  void refuse_large_request();
  // Returns true if only the declined step of `vote` must be repeated.
  [[nodiscard]] bool can_refetch(const Vote& vote) const;
  void act_on_votes();
  void refetch_rows();
  // Sets the wake time.
  void start_backoff();
  // Runs stages until the attempt waits or ends.
  void advance_attempt();
  bool run_phase();
  // Returns true, like a stage that has sent steps.
  bool send_final_prepares();
  // Returns false, and refuses the request, if a final prepare has had a conflict.
  bool check_final_prepares();
  // Returns true if the transaction waited for the vote of an offline group, and has now ended.
  bool refuse_if_offline();
  [[nodiscard]] LeaseTable::Requester get_lease_requester() const;
  // Returns true if there is no conflict.
  bool wait_after_conflict(const std::optional<LeaseTable::Conflict>& conflict);
  void refuse_for_full_queue();
  void abandon_stalled_attempt();
  // Enters the epoch of the attempt's result. No write of a row that it has read may get an epoch
  // that a scan orders before that one.
  void advance_to_result_epoch();
  // Finishes the transaction if OutcomeService has answered it. Returns `is_admitted`.
  bool finish_unless_admitted(bool is_admitted);
  // Finishes a transaction that has an outcome.
  void complete_transaction();
  void finish_transaction();
  [[nodiscard]] Requesters get_requesters() const {
    return {requesters_.data(), requesters_.size()};
  }

  OutcomeService& outcomes_;
  DecisionService& decisions_;
  const std::uint64_t number_;
  TransactionAge age_;
  TransactionRequest request_;
  absl::InlinedVector<Requester, 1> requesters_;
  const TimePoint start_time_ = environment_.now;
  TimePoint deadline_ = TimePoint::min();
  TimePoint wake_time_ = kNever;  // The end of a backoff, or of the wait for admission.
  bool is_finished_ = false;
  TransactionKind successor_kind_ = TransactionKind::kUnknown;
  bool has_dropped_plan_ = false;
  TransactionKind kind_ = TransactionKind::kUnknown;

  std::uint32_t attempt_count_ = 0;
  std::uint32_t admission_wait_count_ = 0;
  std::vector<PartitionId> stalled_partitions_;  // The next attempt probes them before it locks.

  std::unique_ptr<Attempt> attempt_;  // Null between attempts.
  Phase phase_ = Phase::kCreated;
  bool has_home_locks_ = false;
  // Set by votes on which act_on_votes has not acted yet.
  bool has_retry_vote_ = false;
  bool has_declined_read_ = false;
  bool has_exceeded_budget_ = false;
  std::uint8_t refetch_count_ = 0;    // Of this attempt.
  bool is_admitted_at_home_ = false;  // Set during a stage that directly follows the check.

  AdmissionWaiter admission_waiter_;
  bool has_waited_ = false;               // Before this attempt, which therefore waits no more.
  AdmissionControl::Permit reservation_;  // Until that attempt reaches the waiter's target.

  LockList contended_locks_;  // Those of all calls of admit_locks.
  std::unique_ptr<ConflictQueue::Ticket> conflict_ticket_;
  bool is_waiting_for_conflicts_ = false;
  std::uint32_t backoff_count_ = 0;  // Since the last wait in the ConflictQueue.

  RequestClass request_class_ = RequestClass::kSmall;
  std::unique_ptr<LargeRequestQueue::Ticket> ticket_;  // From kMedium on, for each attempt.
};

}  // namespace tessdb
