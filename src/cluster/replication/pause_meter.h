#pragma once

#include "common/time.h"

namespace tessdb {

// Measures the time for which a worker has recently not run although it had work. On a host that
// lacks CPU time, the requests that accumulate in each pause queue for most of the time in which
// the worker runs. Transfers must not yield to that queue, because they let a healthy peer take
// over. Not thread-safe.
class PauseMeter {
 public:
  // Call it in each iteration while the worker sends a transfer. Returns the time of the next call.
  TimePoint poll(TimePoint now);
  // Call it instead while it sends none.
  void stop_measuring() { *this = {}; }

  // Returns the additional delay that transfers tolerate: 60 ms times the share of pauses.
  [[nodiscard]] Duration get_tolerance() const;

 private:
  TimePoint last_poll_time_ = kNever;
  double paused_share_ = 0;  // A moving average over about 1 s.
};

}  // namespace tessdb
