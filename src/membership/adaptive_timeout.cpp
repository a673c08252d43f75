#include "membership/adaptive_timeout.h"

#include <algorithm>

namespace tessdb {

void AdaptiveTimeout::advance_window(TimePoint now) {
  if (now < window_end_) {
    return;
  }
  window_end_ = now + kWindowDuration;
  window_index_ = (window_index_ + 1) % kWindowCount;
  longest_gaps_[window_index_] = {};
  update_timeout();
}

void AdaptiveTimeout::update_timeout() {
  std::array<Duration, 2> longest{};
  std::partial_sort_copy(longest_gaps_.begin(), longest_gaps_.end(), longest.begin(), longest.end(),
                         std::greater<>());
  const auto scaled =
      std::chrono::duration_cast<Duration>(longest.back() * settings_.suspicion_jitter_factor);
  timeout_ =
      std::max(settings_.min_suspicion_timeout, std::min(scaled, settings_.max_suspicion_timeout));
}

}  // namespace tessdb
