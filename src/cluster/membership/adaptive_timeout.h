#pragma once

#include <algorithm>
#include <array>

#include "common/settings/membership.h"

namespace tessdb {

// The second-longest of the maximum delays of the last 30 windows, so one pause does not raise it
// but recurring jitter does.
class RecurringDelay {
 public:
  // Delays above `limit` are pauses, not jitter, and are ignored.
  RecurringDelay(Duration window_duration, Duration limit)
      : window_duration_(window_duration), limit_(limit) {}

  void record_delay(Duration delay) {
    if (delay > longest_delays_[window_index_] && delay <= limit_) {
      set_longest_delay(delay);
    }
  }
  // Starts a new window, which replaces the oldest one, if the current one has ended.
  void advance_window(TimePoint now);

  [[nodiscard]] Duration get_delay() const { return recurring_delay_; }
  // Returns the third-longest one, which two pauses do not raise either.
  [[nodiscard]] Duration get_frequent_delay() const { return frequent_delay_; }
  // Returns the median of the maximum delays of the windows.
  [[nodiscard]] Duration get_typical_delay() const { return typical_delay_; }

 private:
  static constexpr std::size_t kWindowCount = 30;

  void set_longest_delay(Duration delay);

  Duration window_duration_;
  Duration limit_;
  std::array<Duration, kWindowCount> longest_delays_{};
  std::size_t window_index_ = 0;
  TimePoint window_end_ = TimePoint::min();
  Duration recurring_delay_{};
  Duration frequent_delay_{};
  Duration typical_delay_{};
};

// The silence after which a worker suspects a peer. It follows the delays of the peers' heartbeats
// in the last 30 s. It also follows the worker's own delays in the last 3 s, because they show
// contention for the host's cores before that silences two threads of a peer at once.
// A network that is late in most seconds also has rare, much longer gaps.
class AdaptiveTimeout {
 public:
  // `settings` must outlive this object.
  explicit AdaptiveTimeout(const MembershipSettings& settings)
      : settings_(settings),
        peer_delay_(1s, settings.get_max_suspicion_timeout()),
        own_delay_(100ms, settings.descheduled_worker_timeout) {}

  void record_peer_delay(Duration delay) { peer_delay_.record_delay(delay); }
  void record_own_delay(Duration delay) { own_delay_.record_delay(delay); }
  void advance_window(TimePoint now) {
    peer_delay_.advance_window(now);
    own_delay_.advance_window(now);
  }

  [[nodiscard]] Duration get_timeout() const;
  // Returns the timeout for one peer whose own gaps, up to descheduled_worker_timeout, are
  // `pauses`. To wait for a host that pauses often costs less than to suspend and resume it each
  // time.
  [[nodiscard]] Duration get_timeout(const RecurringDelay& pauses) const {
    return std::max(get_timeout(), std::min(2 * pauses.get_frequent_delay(),
                                            settings_.descheduled_worker_timeout));
  }

 private:
  const MembershipSettings& settings_;
  RecurringDelay peer_delay_;
  RecurringDelay own_delay_;
};

}  // namespace tessdb
