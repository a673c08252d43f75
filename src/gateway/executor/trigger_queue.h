#pragma once

#include <absl/container/btree_set.h>

#include "gateway/executor/plan_executor.h"

namespace tessdb::gateway {

// The calls of Query::triggers that wait for the end of their statement. Errors throw SqlError.
class TriggerQueue {
 public:
  // A repeated call would change nothing, so it is omitted.
  void add_row(const Query& query, RowView row, ExpressionEvaluator& evaluator);
  // `context` must not end the transaction.
  void run_calls(const ExecutionContext& context) const;

 private:
  struct Calls {
    const RowFunction* function = nullptr;
    absl::btree_set<std::string> arguments{};  // Each is an encoded list of values.
  };

  std::vector<Calls> calls_;                                               // Of foreign keys.
  std::vector<std::pair<const RowFunction*, std::string>> ordered_calls_;  // Of other triggers.
};

}  // namespace tessdb::gateway
