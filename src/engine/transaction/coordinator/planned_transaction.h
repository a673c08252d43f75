#pragma once

#include "engine/transaction/coordinator/index_prediction.h"
#include "engine/transaction/coordinator/running_transaction.h"
#include "engine/transaction/coordinator/transaction_plan.h"

namespace tessdb {

// A write in several partitions that follow from its request, or a large request of that kind. Each
// participant locks and evaluates its own operations, then the index changes are sent, and the home
// evaluates its operations last. So no row is copied, and the limits apply to each partition.
class PlannedTransaction final : public RunningTransaction {
 public:
  using RunningTransaction::RunningTransaction;

 private:
  bool begin_attempt() override;
  bool run_stage() override;
  bool raise_budget() override;

  [[nodiscard]] StepKind get_step_kind() const {
    return get_fields().identity ? StepKind::kPrepare : StepKind::kLockForRead;
  }
  // Returns how many participants get their operations at a time. A split request may reach more.
  [[nodiscard]] std::size_t get_round_size() const;
  [[nodiscard]] std::size_t compute_max_results_size() const;
  // Returns false if all operations were sent before.
  bool send_next_operations();
  [[nodiscard]] WorkAmount compute_participant_budget() const;
  // Evaluates the home's operations and, unless it must wait again, decides.
  void run_home();
  // Both return false if the attempt has ended or must wait.
  bool evaluate_home(LocalWork work);
  // Sends the index changes of the other partitions or, once those have voted, evaluates the
  // home's. Precondition: the evaluator holds the home's operations, without a failure.
  bool maintain_indexes();

  TransactionPlan plan_{get_request()};
  std::size_t sent_participant_count_ = 0;
  // A participant needs more than its share of the largest budget. So each gets all of it, and few
  // run at a time.
  bool has_uneven_work_ = false;
  bool has_merged_results_ = false;  // Of broadcast operations, in this attempt.
  IndexPrediction index_prediction_;
  bool has_mispredicted_ = false;  // Then each attempt first locks the home's keys.
  bool needs_retry_slot_ = false;
  bool has_lock_votes_ = false;  // The results of the attempt are those of send_lock_step.
};

}  // namespace tessdb
