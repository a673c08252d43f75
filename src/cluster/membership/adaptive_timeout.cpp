#include "cluster/membership/adaptive_timeout.h"

#include <algorithm>

namespace tessdb {

void RecurringDelay::advance_window(TimePoint now) {
  if (now < window_end_) {
    return;
  }
  window_end_ = now + window_duration_;
  window_index_ = (window_index_ + 1) % kWindowCount;
  set_longest_delay({});
}

void RecurringDelay::set_longest_delay(Duration delay) {
  longest_delays_[window_index_] = delay;
  std::array<Duration, kWindowCount / 2> upper_half{};
  std::ranges::partial_sort_copy(longest_delays_, upper_half, std::greater<>());
  recurring_delay_ = upper_half[1];
  frequent_delay_ = upper_half[2];
  typical_delay_ = upper_half.back();
}

Duration AdaptiveTimeout::get_timeout() const {
  static constexpr int kJitterFactor = 4;
  static constexpr int kTailFactor = 8;
  const auto scale_delay = [](const RecurringDelay& delay, Duration limit) {
    return std::min(limit, kJitterFactor * delay.get_delay());
  };
  return std::max({settings_.min_suspicion_timeout,
                   scale_delay(peer_delay_, settings_.get_max_suspicion_timeout()),
                   std::min(kTailFactor * peer_delay_.get_typical_delay(),
                            settings_.descheduled_worker_timeout),
                   scale_delay(own_delay_, settings_.descheduled_worker_timeout)});
}

}  // namespace tessdb
