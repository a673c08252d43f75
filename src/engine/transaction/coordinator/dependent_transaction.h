#pragma once

#include "engine/transaction/coordinator/running_transaction.h"

namespace tessdb {

// A transaction whose rows, or whose writes in other partitions, depend on what it reads. One
// partition executes the whole program, on its own rows and on copies of the others. An execution
// that lacks rows names them; they are fetched, and the program runs again from the start. Only the
// last execution counts, so the executing partition locks its own rows only if other writes
// keep changing what it needs.
class DependentTransaction : public RunningTransaction {
 public:
  using RunningTransaction::RunningTransaction;

 protected:
  bool begin_attempt() override;
  bool raise_budget() override;
  void prepare_refetch() override;

  // Executes the program on the fetched rows, which are the results in the attempt's totals.
  // Returns false if the attempt has ended or waits. Otherwise the evaluator holds the output,
  // unless the totals have a failure.
  bool execute_program() { return execute_program(primary_.id); }
  // Only the rows of `local_partition` come from the store.
  bool execute_program(PartitionId local_partition);
  // Returns true if the last execution must be repeated with more rows.
  [[nodiscard]] bool lacks_rows() const;
  [[nodiscard]] std::uint32_t get_round_count() const { return round_count_; }
  // Returns true once changes of the home's rows have cost too many rounds. The next locking round
  // then locks those rows too.
  [[nodiscard]] bool needs_home_locks() const { return needs_home_locks_; }
  // Drops the fetched rows, and gives the attempt all of its budget and rounds again.
  void restart_rounds();
  // Sends one round of steps. Returns their partitions' parts, valid until the next execution.
  // Returns std::nullopt if the attempt has ended instead.
  std::optional<std::span<const AccessBatch::Part>> fetch_rows(std::span<const RowAccess> accesses,
                                                               StepKind kind,
                                                               bool confirms_read = false);
  // Calls admit_locks for the keys of `parts`.
  bool admit_prepares(std::span<const AccessBatch::Part> parts);
  // Replaces the fetched rows in the attempt's totals with the outcome of the last execution.
  void store_outcome();

  // Returns true if the transaction logs its outcome.
  [[nodiscard]] virtual bool is_write() const = 0;
  // Adds to a step of fetch_rows before it is sent.
  virtual void extend_step(ParticipantRequest& /*step*/) {}
  // Returns true if it has ended the attempt.
  virtual bool handle_stale_hint();

 private:
  // Binds the environment's scratch program, unless the request has no program.
  Status bind_program(LocalWork& work);
  // As in WorkEvaluator::evaluate_dependent. A skipped operation needs no offline partition.
  std::optional<Lock> evaluate_work(LocalWork& work);
  // Returns false if the attempt has ended instead, because a plan or an attempt without predicted
  // branches may avoid the failure in the totals.
  bool accept_failure();
  // Precedes each round. Returns true if the home's rows that the last execution has read have
  // changed since the previous round.
  bool track_progress();
  void lock_home_rows(StepKind kind);
  // Returns what the attempt's executions and fetches have left. Its bytes are for fetched rows.
  [[nodiscard]] WorkAmount get_remaining_budget() const;
  // Returns true if the last execution has exceeded the budget, or left none for its missing rows.
  [[nodiscard]] bool is_budget_exhausted() const;
  [[nodiscard]] Failure describe_exhausted_budget() const;
  [[nodiscard]] WorkAmount compute_fetch_budget(std::size_t partition_count) const;

  std::uint32_t round_count_ = 0;
  WorkAmount execution_work_;  // Of the last execution.
  // The highest number of accesses that an execution of this attempt did not lack.
  std::ptrdiff_t resolved_access_count_ = 0;
  RowVersion round_version_ = 0;          // Of the home, at the last round.
  std::uint32_t wasted_round_count_ = 0;  // Of all attempts.
  bool needs_home_locks_ = false;
  bool predicts_branches_ = true;
  bool has_predicted_branch_ = false;  // In this attempt.
};

}  // namespace tessdb
