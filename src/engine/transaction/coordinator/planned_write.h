#pragma once

#include "engine/transaction/coordinator/planned_transaction.h"

namespace tessdb {

// Two-phase commit: the participants prepare, and the home logs its writes with the decision.
class PlannedWrite final : public PlannedTransaction {
 public:
  using PlannedTransaction::PlannedTransaction;

 private:
  [[nodiscard]] StepKind get_step_kind() const override { return StepKind::kPrepare; }
  void decide_outcome() override {
    finish_write({environment_.evaluator.get_output().write_set.get_view()});
  }
};

}  // namespace tessdb
