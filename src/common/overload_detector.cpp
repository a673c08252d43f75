#include "common/overload_detector.h"

#include <algorithm>
#include <utility>

namespace tessdb {
namespace {

constexpr Duration kDelayPeriod = 500ms;
constexpr int kMinGrowingPeriodCount = 4;
constexpr Duration kMinOverloadDelay = 500ms;
constexpr Duration kMinSteepGrowth = kDelayPeriod / 3;  // That of 1.5 times the capacity.
constexpr Duration kMaxGrowingDelay = 2s;
constexpr Duration kCountPeriod = 1s;
constexpr std::uint64_t kMaxServedPerRefused = 4;
constexpr Duration kMaxServiceGap = 100ms;   // A longer one is a pause, which does not count.
constexpr Duration kOverloadLinger = 500ms;  // The longest gap in the refusals of an overload.

}  // namespace

bool OverloadDetector::should_refuse(QueueHistory& queue, Duration delay, TimePoint now) {
  const Duration service_gap = now - std::exchange(queue.last_service_time, now);
  if (delay <= kTargetDelay) {
    queue = {.last_service_time = now, .period_delay = kTargetDelay};
    ++served_count_;
    return false;
  }
  if (record_delay(queue, delay, service_gap)) {
    overload_end_ = now + kOverloadLinger;
    count_start_time_ = now;
    served_count_ = refused_count_ = 0;
    queue.growing_period_count = 0;
  }
  return should_refuse_arrival(queue, now);
}

bool OverloadDetector::record_delay(QueueHistory& queue, Duration delay, Duration service_gap) {
  queue.period_delay = std::min(queue.period_delay, delay);
  queue.period_service_time += std::min(service_gap, kMaxServiceGap);
  if (queue.period_service_time >= kDelayPeriod) {
    const Duration growth = queue.period_delay - queue.previous_period_delay;
    queue.growing_period_count =
        growth > 0ns && delay > queue.period_delay ? queue.growing_period_count + 1 : 0;
    queue.steep_period_count = growth >= kMinSteepGrowth ? queue.steep_period_count + 1 : 0;
    queue.previous_period_delay = std::exchange(queue.period_delay, delay);
    queue.period_service_time = {};
  }
  const bool is_steep = queue.steep_period_count >= kMinGrowingPeriodCount - 1;
  return queue.growing_period_count >= kMinGrowingPeriodCount &&
         delay >= (is_steep ? kMinOverloadDelay : kMaxGrowingDelay);
}

void OverloadDetector::check_refused_share(TimePoint now) {
  if (now - count_start_time_ < kCountPeriod) {
    return;
  }
  if (refused_count_ * kMaxServedPerRefused < served_count_) {
    overload_end_ = now;
  }
  count_start_time_ = now;
  served_count_ = refused_count_ = 0;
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
  ++refused_count_;
  check_refused_share(now);
  return true;
}

}  // namespace tessdb
