#include "io/congestion_pacer.h"

#include <algorithm>

namespace tessdb {
namespace {

// On a faster path, such as loopback, a rising delay is a wait for a core.
constexpr Duration kMinNetworkDelay = 250us;
// A smaller rise is jitter.
constexpr Duration kMinQueueDelay = 300us;
constexpr int kMaxIntervalPerQueueDelay = 16;
// Pacing removes the queue, which would return at once if the pacing ended with it.
constexpr Duration kQueueDelayMemory = 10s;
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
  const double retained_share = std::max(1 - 1.0 * period / kQueueDelayMemory, 0.0);
  queue_delay_ = std::max(std::chrono::duration_cast<Duration>(retained_share * queue_delay_),
                          link_delay - lowest_link_delay_ - kMinQueueDelay);
  const Duration limit = lowest_link_delay_ < kMinNetworkDelay
                             ? 0ns
                             : std::min(kMaxIntervalPerQueueDelay * queue_delay_, max_interval_);
  const double change = std::clamp(static_cast<double>(flush_count) /
                                       std::chrono::duration<double>(period).count() / target_rate_,
                                   kMinChange, kMaxChange);
  const Duration interval = std::min(
      std::chrono::duration_cast<Duration>(change * std::max(get_interval(), kMinInterval)), limit);
  interval_.store(interval < kMinInterval ? 0ns : interval, std::memory_order_relaxed);
}

}  // namespace tessdb
