#pragma once

#include "engine/transaction/coordinator/index_prediction.h"
#include "engine/transaction/coordinator/running_transaction.h"
#include "engine/transaction/coordinator/transaction_plan.h"

namespace tessdb {

// A transaction whose partitions follow from its request. Each participant evaluates its own
// operations, then the index changes are sent, and the home evaluates its operations last.
class PlannedTransaction : public RunningTransaction {
 public:
  using RunningTransaction::RunningTransaction;

 protected:
  bool begin_attempt() override;
  bool run_stage() override;
  bool raise_budget() override;

  [[nodiscard]] virtual StepKind get_step_kind() const = 0;
  // Adds to a step with operations before it is sent.
  virtual void extend_step(StepRequest& /*step*/) const {}
  // The attempt's totals describe the whole transaction, and the evaluator holds the home's work.
  virtual void decide_outcome() = 0;

  // Appends what the evaluator holds.
  void append_home_output(Buffer& results, Buffer& read_set) const;
  [[nodiscard]] const TransactionPlan& get_plan() const { return plan_; }
  [[nodiscard]] LocalWork get_home_work() const;
  // Returns how many participants get their operations at a time. A split request may reach more.
  [[nodiscard]] std::size_t get_round_size() const;

 private:
  // Returns false if all operations were sent before.
  bool send_next_operations();
  [[nodiscard]] WorkAmount compute_participant_budget() const;
  // Evaluates the home's operations and, unless it must wait again, decides.
  void run_home();
  // Both return false if the attempt has ended or must wait.
  bool evaluate_home(const LocalWork& work);
  // Sends the index changes of the other partitions or, once those have voted, evaluates the
  // home's. Precondition: the evaluator holds the home's operations, without a failure.
  bool maintain_indexes();

  TransactionPlan plan_{get_request()};
  std::size_t sent_participant_count_ = 0;
  // A participant needs more than its share of the largest budget. So each gets all of it, and few
  // run at a time.
  bool has_uneven_work_ = false;
  IndexPrediction index_prediction_;
};

}  // namespace tessdb
