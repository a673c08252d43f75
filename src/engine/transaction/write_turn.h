#pragma once

#include "engine/partition/state_records.h"
#include "protocol/local_messages.h"

namespace tessdb {

// Lets the oldest multi-partition write pass a worker that refuses writes for its log backlog.
// Otherwise it would need all of its workers to accept writes at once, which may never happen under
// load. A younger write gets the turn only when the previous one is durable, so the backlog stays
// bounded.
class WriteTurn {
 public:
  // Returns true if the write of `age` may proceed. `now_microseconds` is on the clock of `age`.
  bool admit_write(const EpochUpdate& epochs, const TransactionAge& age,
                   std::int64_t now_microseconds) {
    if (epochs.write_refusal.is_ok()) [[likely]] {
      return true;
    }
    if (!epochs.is_refusal_for_backlog ||
        age.start_microseconds > now_microseconds - kMinWaitTime / 1us ||
        (epochs.durable < epoch_ && holder_ < age)) {
      return false;
    }
    holder_ = age;
    epoch_ = epochs.announced;
    return true;
  }

  // Returns true if a large write may start. Small writes can keep up a backlog indefinitely, so
  // one passes after a wait, if the previous one is durable.
  bool admit_large_write(const EpochUpdate& epochs, bool has_log_backlog, TimePoint now) {
    large_wait_start_time_ = std::min(large_wait_start_time_, now);
    if (has_log_backlog &&
        (now - large_wait_start_time_ < kMinWaitTime || epochs.durable <= large_write_epoch_)) {
      return false;
    }
    large_wait_start_time_ = kNever;
    large_write_epoch_ = epochs.announced;
    return true;
  }

 private:
  static constexpr Duration kMinWaitTime = 500ms;

  TimePoint large_wait_start_time_ = kNever;
  Epoch large_write_epoch_;  // In which the last one started.
  TransactionAge holder_;
  Epoch epoch_;  // In which `holder_` last passed.
};

}  // namespace tessdb
