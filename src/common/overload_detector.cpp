#include "common/overload_detector.h"

#include <algorithm>
#include <utility>

namespace tessdb {
namespace {

constexpr Duration kDelayPeriod = 500ms;
constexpr int kMinGrowingPeriodCount = 4;
constexpr Duration kMinOverloadDelay = 500ms;
constexpr Duration kMaxServiceGap = 100ms;   // A longer one is a pause, which does not count.
constexpr Duration kOverloadLinger = 500ms;  // From the last refusal to the end of an overload.

}  // namespace

bool OverloadDetector::should_refuse(Duration delay, TimePoint now) {
  const Duration service_gap = now - std::exchange(last_service_time_, now);
  if (delay <= kTargetDelay) {
    period_service_time_ = previous_period_delay_ = {};
    period_delay_ = kTargetDelay;
    growing_period_count_ = 0;
    return false;
  }
  period_delay_ = std::min(period_delay_, delay);
  period_service_time_ += std::min(service_gap, kMaxServiceGap);
  if (period_service_time_ >= kDelayPeriod) {
    growing_period_count_ = period_delay_ > previous_period_delay_ && delay > period_delay_
                                ? growing_period_count_ + 1
                                : 0;
    previous_period_delay_ = std::exchange(period_delay_, delay);
    period_service_time_ = {};
  }
  if (now < overload_end_ ||
      (growing_period_count_ >= kMinGrowingPeriodCount && delay >= kMinOverloadDelay)) {
    overload_end_ = now + kOverloadLinger;
    growing_period_count_ = 0;
    return true;
  }
  return false;
}

}  // namespace tessdb
