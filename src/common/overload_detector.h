#pragma once

#include "common/time.h"

namespace tessdb {

// Decides which entries of one FIFO queue are refused instead of served. Not thread-safe.
//
// The backlog of a pause shrinks once the queue is served, and that of clients with a fixed number
// of requests is constant, so both may wait. A delay that keeps growing while the queue is served
// is an overload. The queue then holds only kTargetDelay of arrivals, and so is empty soon after
// the overload ends.
class OverloadDetector {
 public:
  static constexpr Duration kTargetDelay = 50ms;

  // Call for each entry that leaves the queue, with the time for which it has waited.
  [[nodiscard]] bool should_refuse(Duration delay, TimePoint now);

 private:
  TimePoint last_service_time_;
  TimePoint overload_end_ = TimePoint::min();
  Duration period_service_time_{};
  // The shortest delays of the current and of the previous period.
  Duration period_delay_{};
  Duration previous_period_delay_{};
  int growing_period_count_ = 0;
};

}  // namespace tessdb
