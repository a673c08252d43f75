#pragma once

#include "gateway/executor/table_executor.h"
#include "gateway/routine/single_program.h"

namespace tessdb::gateway {

// The steps that the general path would have executed in place of one dry run of a program. With
// them, a transaction continues after the call. Errors throw SqlError.
class ProgramSteps {
 public:
  // Returns false if the general path would have needed other steps. `results` has all of
  // SingleProgram::results, and `evaluator` the parameters.
  bool list_steps(const SingleProgram& program, ExpressionEvaluator& evaluator, RowView results);
  // Takes the locks of FOR UPDATE and of writes. Returns true if one is new, so that `reply` may be
  // outdated.
  bool lock_rows(SqlTransaction& transaction, const TransactionResult& reply) const;
  void add_steps(SqlTransaction& transaction, const TransactionResult& reply);

 private:
  std::vector<Step> steps_;
  std::vector<const SingleProgram::StepSource*> sources_;  // Parallel to `steps_`.
};

}  // namespace tessdb::gateway
