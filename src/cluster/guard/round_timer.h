#pragma once

#include <algorithm>
#include <deque>

#include "cluster/guard/guard_messages.h"

namespace tessdb {

// The start times of the rounds or requests in flight, and the mean duration of the recent ones.
// Timeouts and intervals follow that mean, because on a slow network or under overload fixed ones
// would multiply the messages.
class RoundTimer {
 public:
  void record_start(GuardNumber number, TimePoint now) {
    if (starts_.size() == kMaxStartCount) {
      starts_.back().number = std::max(starts_.back().number, number);
    } else if (starts_.empty() || number > starts_.back().number) {
      starts_.push_back({number, now});
    }
  }
  void record_completion(GuardNumber number, TimePoint now) {
    if (!is_idle() && get_oldest_number() <= number) {
      mean_ += (std::min(now - starts_.front().time, kMaxSample) - mean_) / 16;
    }
    while (!is_idle() && get_oldest_number() <= number) {
      starts_.pop_front();
    }
  }

  [[nodiscard]] bool is_idle() const { return starts_.empty(); }
  // Precondition: !is_idle().
  [[nodiscard]] GuardNumber get_oldest_number() const { return starts_.front().number; }
  [[nodiscard]] Duration get_mean() const { return mean_; }
  // Returns the time at which the oldest one reaches the age `timeout`.
  [[nodiscard]] TimePoint get_fixed_deadline(Duration timeout) const {
    return is_idle() ? kNever : starts_.front().time + timeout;
  }
  [[nodiscard]] Duration get_timeout(Duration min_timeout) const { return min_timeout + 3 * mean_; }
  [[nodiscard]] TimePoint get_deadline(Duration min_timeout) const {
    return get_fixed_deadline(get_timeout(min_timeout));
  }
  // Returns the time between two starts that keeps at most about `depth` in flight.
  [[nodiscard]] Duration get_interval(Duration min_interval, int depth) const {
    return is_idle() ? min_interval
                     : std::max({min_interval, kMinOverlapInterval, mean_ / depth,
                                 2 * (mean_ - kOverloadedDuration)});
  }

 private:
  struct Start {
    GuardNumber number = 0;
    TimePoint time;
  };

  static constexpr std::size_t kMaxStartCount = 256;
  // Keeps one outage from delaying the timeouts of many later rounds.
  static constexpr Duration kMaxSample = 20ms;
  // On a faster network, waiting for the one in flight costs less than another packet.
  static constexpr Duration kMinOverlapInterval = 400us;
  // Longer durations suggest that the workers are overloaded, so the overlap ends.
  static constexpr Duration kOverloadedDuration = 8ms;

  std::deque<Start> starts_;
  Duration mean_{};
};

}  // namespace tessdb
