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
  auto gaps = longest_gaps_;
  std::ranges::nth_element(gaps, gaps.begin() + 1, std::greater<>());
  const auto scaled =
      std::chrono::duration_cast<Duration>(gaps[1] * settings_.suspicion_jitter_factor);
  timeout_ =
      std::max(settings_.min_suspicion_timeout, std::min(scaled, settings_.max_suspicion_timeout));
}

}  // namespace tessdb
