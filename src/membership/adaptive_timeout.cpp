#include "membership/adaptive_timeout.h"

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
  const auto scale_delay = [this](const RecurringDelay& delay, Duration limit) {
    return std::min(limit, std::chrono::duration_cast<Duration>(delay.get_delay() *
                                                                settings_.suspicion_jitter_factor));
  };
  return std::max({settings_.min_suspicion_timeout,
                   scale_delay(peer_delay_, settings_.max_suspicion_timeout),
                   scale_delay(own_delay_, settings_.descheduled_worker_timeout)});
}

}  // namespace tessdb
