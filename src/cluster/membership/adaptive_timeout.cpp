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
  std::array<Duration, 2> longest_two{};
  std::ranges::partial_sort_copy(longest_delays_, longest_two, std::greater<>());
  recurring_delay_ = longest_two.back();
}

Duration AdaptiveTimeout::get_timeout() const {
  static constexpr int kJitterFactor = 4;
  const auto scale_delay = [](const RecurringDelay& delay, Duration limit) {
    return std::min(limit, kJitterFactor * delay.get_delay());
  };
  return std::max({settings_.min_suspicion_timeout,
                   scale_delay(peer_delay_, settings_.get_max_suspicion_timeout()),
                   scale_delay(own_delay_, settings_.descheduled_worker_timeout)});
}

}  // namespace tessdb
