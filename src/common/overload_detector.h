#pragma once

#include <cstdint>

#include "common/time.h"

namespace tessdb {

// Decides which entries of a sender's FIFO queues, one for each worker, are refused instead of
// served. Not thread-safe.
//
// The backlog of a pause shrinks once its queue is served, and that of clients with a fixed number
// of requests is constant, so both may wait. A delay that keeps growing while the queue is served
// is an overload, if it grows fast or reaches seconds. A smaller excess, such as that of a slow
// worker until its primaries move, is only delayed. The bottleneck of an overload moves between the
// workers, so all queues then hold only kTargetDelay of arrivals, and are empty soon after it ends.
class OverloadDetector {
 public:
  static constexpr Duration kTargetDelay = 50ms;

  // The recent delays of one queue.
  struct QueueHistory {
    TimePoint last_service_time;
    Duration period_service_time{};
    // The shortest delays of the current and of the previous period.
    Duration period_delay{};
    Duration previous_period_delay{};
    int growing_period_count = 0;
    int steep_period_count = 0;
  };

  // Call for each entry that leaves `queue`, with the time for which it has waited.
  [[nodiscard]] bool should_refuse(QueueHistory& queue, Duration delay, TimePoint now);
  // Call for an arrival that would wait for about kTargetDelay or more. Refusing it at once is
  // cheaper. A queue that is not served has paused, so its arrivals may wait.
  [[nodiscard]] bool should_refuse_arrival(const QueueHistory& queue, TimePoint now);

 private:
  // Returns true if the delay of `queue` shows an overload.
  static bool record_delay(QueueHistory& queue, Duration delay, Duration service_gap);
  // Ends an overload in which few entries are refused, because their queues may absorb them.
  void check_refused_share(TimePoint now);

  TimePoint overload_end_ = TimePoint::min();
  TimePoint last_refusal_time_;
  TimePoint count_start_time_;
  std::uint64_t served_count_ = 0;
  std::uint64_t refused_count_ = 0;
};

}  // namespace tessdb
