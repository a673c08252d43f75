#pragma once

#include <deque>

#include "cluster/replication/log_buffer.h"
#include "common/time.h"

namespace tessdb {

// Finds the committed close records of a witness log, and the last epoch for which the watermark
// need not wait for the witness any more. Performs no I/O.
class CloseTracker {
 public:
  // Scans the records up to `commit_lsn` that are new. The watermark waits for each close record
  // among them until `deadline`.
  void scan_records(const LogBuffer& buffer, Lsn commit_lsn, TimePoint deadline);
  // Ends the wait for the close records up to `synced_lsn`, and for those whose deadline has
  // passed. Returns true if that changes get_epoch().
  bool release_epochs(Lsn synced_lsn, TimePoint now);
  void postpone_deadlines(Duration delay) {
    for (PendingClose& close : pending_closes_) {
      close.deadline += delay;
    }
  }

  [[nodiscard]] Epoch get_epoch() const { return epoch_; }
  [[nodiscard]] Lsn get_last_close_lsn() const { return last_close_lsn_; }
  // Returns kNever if no close record waits.
  [[nodiscard]] TimePoint get_deadline() const {
    return pending_closes_.empty() ? kNever : pending_closes_.front().deadline;
  }

 private:
  struct PendingClose {
    Epoch epoch;
    Lsn lsn = 0;
    TimePoint deadline;
  };

  Lsn scanned_lsn_ = 0;
  Lsn last_close_lsn_ = 0;
  std::deque<PendingClose> pending_closes_;
  Epoch epoch_;
};

}  // namespace tessdb
