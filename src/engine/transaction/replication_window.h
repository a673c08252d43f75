#pragma once

#include <algorithm>
#include <utility>

#include "common/time.h"

namespace tessdb {

// Bounds the messages of a primary that wait for its ack set, by what that set confirms. The size
// is a constant plus the confirmed messages of the last target delay, as in AdmissionWindow.
class ReplicationWindow {
 public:
  // The last of `count` messages has waited for `delay`.
  void record_confirmation(std::size_t count, Duration delay, TimePoint now) {
    shortest_delay_ = std::min(shortest_delay_, delay);
    recent_count_ = count_recent_messages(now) + static_cast<double>(count);
    confirmation_time_ = now;
  }

  // Returns true if a write may join `waiting_count` messages. The window applies while
  // `delays_durable_epoch`, and then for as long as it refuses writes for a large part of the time.
  [[nodiscard]] bool admit_write(std::size_t waiting_count, bool delays_durable_epoch,
                                 TimePoint now) {
    if ((!delays_durable_epoch && now >= end_time_) ||
        static_cast<double>(waiting_count) < kMinSize + count_recent_messages(now)) [[likely]] {
      return true;
    }
    const Duration covered_time = std::min(now - std::exchange(refusal_time_, now), kMaxRefusalGap);
    end_time_ =
        std::min(std::max(end_time_, now) + kExtensionFactor * covered_time, now + kMaxExtension);
    return false;
  }

 private:
  static constexpr double kMinSize = 8;
  static constexpr Duration kQueueDelay = 80ms;
  static constexpr Duration kMaxShortestDelay = 500ms;
  static constexpr Duration kMaxRefusalGap = 20ms;
  static constexpr int kExtensionFactor = 3;
  static constexpr Duration kMaxExtension = 1s;

  [[nodiscard]] double count_recent_messages(TimePoint now) const {
    const Duration target_delay = kQueueDelay + 2 * shortest_delay_;
    return recent_count_ * std::max(1 - 1.0 * (now - confirmation_time_) / target_delay, 0.0);
  }

  double recent_count_ = 0;
  TimePoint confirmation_time_;
  TimePoint refusal_time_;
  TimePoint end_time_ = TimePoint::min();
  Duration shortest_delay_ = kMaxShortestDelay;
};

}  // namespace tessdb
