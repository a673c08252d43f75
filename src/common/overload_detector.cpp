#include "common/overload_detector.h"

#include <algorithm>
#include <utility>

namespace tessdb {
namespace {

constexpr Duration kDelayPeriod = 500ms;
constexpr int kMinGrowingPeriodCount = 4;
constexpr Duration kMinOverloadDelay = 500ms;
constexpr Duration kMaxServiceGap = 100ms;   // A longer one is a pause, which does not count.
constexpr Duration kOverloadLinger = 500ms;  // The longest gap in the refusals of an overload.

}  // namespace

bool OverloadDetector::should_refuse(QueueHistory& queue, Duration delay, TimePoint now) {
  const Duration service_gap = now - std::exchange(queue.last_service_time, now);
  if (delay <= kTargetDelay) {
    queue.period_service_time = queue.previous_period_delay = {};
    queue.period_delay = kTargetDelay;
    queue.growing_period_count = 0;
    return false;
  }
  queue.period_delay = std::min(queue.period_delay, delay);
  queue.period_service_time += std::min(service_gap, kMaxServiceGap);
  if (queue.period_service_time >= kDelayPeriod) {
    queue.growing_period_count =
        queue.period_delay > queue.previous_period_delay && delay > queue.period_delay
            ? queue.growing_period_count + 1
            : 0;
    queue.previous_period_delay = std::exchange(queue.period_delay, delay);
    queue.period_service_time = {};
  }
  if (queue.growing_period_count >= kMinGrowingPeriodCount && delay >= kMinOverloadDelay) {
    overload_end_ = now + kOverloadLinger;
    queue.growing_period_count = 0;
  }
  return should_refuse_arrival(queue, now);
}

bool OverloadDetector::should_refuse_arrival(const QueueHistory& queue, TimePoint now) {
  if (now >= std::min(overload_end_, queue.last_service_time + kOverloadLinger)) {
    return false;
  }
  // The overload ends unless refusals cover half of the time. If each one renewed it, occasional
  // pauses would be refused forever instead of served.
  const Duration covered_time =
      std::min(now - std::exchange(last_refusal_time_, now), kMaxServiceGap);
  overload_end_ = std::min(overload_end_ + 2 * covered_time, now + kOverloadLinger);
  return true;
}

}  // namespace tessdb
