#pragma once

#include "storage/row_cursors.h"
#include "transaction/coordinator.h"

namespace tessdb {

// Deletes a primary's expired rows with ordinary low-priority transactions, one at a time, so that
// locks and unique keys are respected. Each deletion checks the expiry column again.
class RowExpirer {
 public:
  RowExpirer(PrimaryPartition& primary, Coordinator& coordinator);

  // Examines a bounded number of rows if a step is due. Returns the time of the next call.
  TimePoint poll();

 private:
  void start_transaction(const Program& program);

  PrimaryPartition& primary_;
  Coordinator& coordinator_;
  ExpiryCursor cursor_;
  WriteIdentity identity_;  // Of the last transaction.
  TimePoint next_step_time_;
};

}  // namespace tessdb
