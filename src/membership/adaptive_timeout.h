#pragma once

#include <array>

#include "common/settings/membership.h"

namespace tessdb {

// The silence after which a worker suspects a peer. It is a multiple of the second-longest of the
// per-second maximum gaps between messages, so one pause does not raise it but recurring jitter
// does.
class AdaptiveTimeout {
 public:
  // `settings` must outlive this object.
  explicit AdaptiveTimeout(const MembershipSettings& settings)
      : settings_(settings), timeout_(settings.min_suspicion_timeout) {}

  void record_gap(Duration gap) {
    if (gap > longest_gaps_[window_index_] && gap <= settings_.max_suspicion_timeout) {
      longest_gaps_[window_index_] = gap;
      update_timeout();
    }
  }
  // Starts a new window, in place of the oldest one, if the current one has ended.
  void advance_window(TimePoint now);

  [[nodiscard]] Duration get_timeout() const { return timeout_; }

 private:
  static constexpr Duration kWindowDuration = 1s;
  static constexpr std::size_t kWindowCount = 30;

  void update_timeout();

  const MembershipSettings& settings_;
  std::array<Duration, kWindowCount> longest_gaps_{};
  std::size_t window_index_ = 0;
  TimePoint window_end_ = TimePoint::min();
  Duration timeout_;
};

}  // namespace tessdb
