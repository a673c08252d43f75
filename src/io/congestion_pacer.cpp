#include "io/congestion_pacer.h"

#include <algorithm>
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

}  // namespace

void CongestionPacer::adjust_interval(Duration link_delay, TimePoint now) {
  const std::int64_t flush_count = flush_count_.exchange(0, std::memory_order_relaxed);
  const Duration period = now - std::exchange(adjustment_time_, now).value_or(now);
  lowest_link_delay_ = std::min(lowest_link_delay_, link_delay);
  if (period <= 0ns || target_rate_ == 0) {
    return;
  }
  const double load = static_cast<double>(flush_count) /
                      std::chrono::duration<double>(period).count() / target_rate_;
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
