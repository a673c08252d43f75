#pragma once

#include "gateway/executor/row_pipeline.h"
#include "gateway/executor/sql_transaction.h"

namespace tessdb::gateway {

struct PlanExecution {
  const Plan& plan;
  ClusterContext& cluster;
  SessionTask& task;
  SqlTransaction& transaction;
  // The statement is the last of its transaction, so its last request may be the commit.
  bool ends_transaction = false;
  RowSink sink;
};

// Returns the next row's slot values for COPY FROM, or std::nullopt at the end.
using SlotSource = absl::FunctionRef<std::optional<SlotValues>()>;

// Both return the number of returned or written rows. Errors throw SqlError.
std::uint64_t execute_plan(const PlanExecution& execution, SlotValues slots);
std::uint64_t execute_insertions(const PlanExecution& execution, SlotSource read_slots);

}  // namespace tessdb::gateway
