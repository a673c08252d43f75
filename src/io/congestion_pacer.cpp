#include "io/congestion_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tessdb {
namespace {

// On a faster path, such as loopback, a rising delay is a wait for a core.
constexpr Duration kMinNetworkDelay = 250us;
// A smaller rise is jitter.
constexpr Duration kMinQueueDelay = 300us;
constexpr int kMaxIntervalPerQueueDelay = 16;
// Pacing removes the queue, which would return at once if the pacing ended with it.
constexpr Duration kQueueDelayMemory = 10s;
constexpr Duration kWindowDuration = 30s;
constexpr Duration kMinInterval = 500us;
constexpr double kMinChange = 0.8;
constexpr double kMaxChange = 2;
// The budget falls from this multiple of `congested_flush_rate` to that rate itself, while the
// workers' utilization rises from the first value to the second.
constexpr double kIdleRateFactor = 4;
constexpr double kIdleUtilization = 0.45;
constexpr double kBusyUtilization = 0.75;
constexpr double kUtilizationWeight = 0.25;
// The reply interval, as a multiple of the interval. Idle workers afford a second packet for the
// results of writes. Those of busy ones wait for the packet that answers the client's next one.
constexpr double kIdleReplyFactor = 0.5;
constexpr double kBusyReplyFactor = 1.5;

}  // namespace

void CongestionPacer::adjust_interval(Duration link_delay, TimePoint now) {
  const std::int64_t flush_count = flush_count_.exchange(0, std::memory_order_relaxed);
  const Duration period = now - std::exchange(adjustment_time_, now).value_or(now);
  lowest_link_delay_ = std::min(lowest_link_delay_, link_delay);
  if (period <= 0ns || min_target_rate_ == 0) {
    return;
  }
  update_utilization();
  const double load = static_cast<double>(flush_count) /
                      std::chrono::duration<double>(period).count() /
                      (min_target_rate_ * select_by_utilization(kIdleRateFactor, 1));
  update_windows(link_delay, load, period);
  const double retained_share = std::max(1 - 1.0 * period / kQueueDelayMemory, 0.0);
  queue_delay_ = std::max(std::chrono::duration_cast<Duration>(retained_share * queue_delay_),
                          estimate_queue_delay(link_delay));
  const Duration limit = lowest_link_delay_ < kMinNetworkDelay
                             ? 0ns
                             : std::min(kMaxIntervalPerQueueDelay * queue_delay_, max_interval_);
  const double change = std::clamp(load, kMinChange, kMaxChange);
  const Duration interval = std::min(
      std::chrono::duration_cast<Duration>(change * std::max(get_interval(), kMinInterval)), limit);
  interval_.store(interval < kMinInterval ? 0ns : interval, std::memory_order_relaxed);
  const double reply_factor = select_by_utilization(kIdleReplyFactor, kBusyReplyFactor);
  reply_interval_.store(
      std::min(std::chrono::duration_cast<Duration>(reply_factor * get_interval()), max_interval_),
      std::memory_order_relaxed);
}

void CongestionPacer::update_utilization() {
  const std::int64_t busy_time = busy_nanoseconds_.exchange(0, std::memory_order_relaxed);
  if (const std::int64_t time = worker_nanoseconds_.exchange(0, std::memory_order_relaxed)) {
    const double utilization = static_cast<double>(busy_time) / static_cast<double>(time);
    utilization_ = std::lerp(utilization_, std::min(utilization, 1.0), kUtilizationWeight);
  }
}

double CongestionPacer::select_by_utilization(double idle_value, double busy_value) const {
  const double busy_share = std::clamp(
      (utilization_ - kIdleUtilization) / (kBusyUtilization - kIdleUtilization), 0.0, 1.0);
  return std::lerp(idle_value, busy_value, busy_share);
}

void CongestionPacer::update_windows(Duration link_delay, double load, Duration period) {
  window_.duration += period;
  window_.lowest_link_delay = std::min(window_.lowest_link_delay, link_delay);
  window_.has_load |= load >= 1 || get_interval() > 0ns;
  if (window_.duration >= kWindowDuration) {
    if (!window_.has_load) {
      lowest_link_delay_ = window_.lowest_link_delay;
    }
    previous_window_ = std::exchange(window_, {});
  }
}

// A constant delay may be a longer path, so it counts as no queue and the pacing fades. If a queue
// then grows, its whole delay counts. Counting only the growth would let it rise in each window.
Duration CongestionPacer::estimate_queue_delay(Duration link_delay) const {
  const Duration recent_delay =
      std::min(window_.lowest_link_delay, previous_window_.lowest_link_delay);
  return link_delay - recent_delay > (recent_delay - lowest_link_delay_) / 4 + kMinQueueDelay
             ? link_delay - lowest_link_delay_ - kMinQueueDelay
             : 0ns;
}

}  // namespace tessdb
