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
    if (now >= period_start_time_ + kBaselinePeriod) [[unlikely]] {
      finish_baseline_period(now);
    }
    period_delay_ = std::min(period_delay_, delay);
    shortest_delay_ = std::min(shortest_delay_, delay);
    recent_count_ = count_recent_messages(now) + static_cast<double>(count);
    confirmation_time_ = now;
  }

  // Returns true if a write may join `waiting_count` messages. The window applies while
  // `delays_durable_epoch`, and then for as long as it refuses writes for a large part of the time.
  // A longer round trip also causes refusals, so it lapses after `hold_duration_` in any case.
  [[nodiscard]] bool admit_write(std::size_t waiting_count, bool delays_durable_epoch,
                                 TimePoint now) {
    if (delays_durable_epoch) [[unlikely]] {
      record_epoch_delay(now);
    }
    if ((!delays_durable_epoch && now >= end_time_) ||
        static_cast<double>(waiting_count) < kMinSize + count_recent_messages(now)) [[likely]] {
      return true;
    }
    const Duration covered_time = std::min(now - std::exchange(refusal_time_, now), kMaxRefusalGap);
    end_time_ = std::min({std::max(end_time_, now) + kExtensionFactor * covered_time,
                          now + kMaxExtension, lapse_time_});
    return false;
  }

 private:
  static constexpr double kMinSize = 8;
  static constexpr Duration kQueueDelay = 80ms;
  static constexpr Duration kMaxShortestDelay = 500ms;
  static constexpr Duration kMaxRefusalGap = 20ms;
  static constexpr int kExtensionFactor = 3;
  static constexpr Duration kMaxExtension = 1s;
  static constexpr Duration kMinHoldDuration = 2s;
  static constexpr Duration kMaxHoldDuration = 16s;
  // A delay of the epoch within this time after a lapse shows that the window is still needed.
  static constexpr Duration kRecurrenceInterval = 5s;
  static constexpr Duration kBaselinePeriod = 2s;

  // The path may have become longer. But a delay while writes are refused includes their queue.
  void finish_baseline_period(TimePoint now) {
    if (refusal_time_ < period_start_time_) {
      shortest_delay_ = std::min(period_delay_, previous_period_delay_);
    }
    previous_period_delay_ = std::exchange(period_delay_, kMaxShortestDelay);
    period_start_time_ = now;
  }

  void record_epoch_delay(TimePoint now) {
    if (now >= lapse_time_) {
      hold_duration_ = now < lapse_time_ + kRecurrenceInterval
                           ? std::min(2 * hold_duration_, kMaxHoldDuration)
                           : kMinHoldDuration;
    }
    lapse_time_ = now + hold_duration_;
  }

  [[nodiscard]] double count_recent_messages(TimePoint now) const {
    const Duration target_delay = kQueueDelay + 2 * shortest_delay_;
    return recent_count_ * std::max(1 - 1.0 * (now - confirmation_time_) / target_delay, 0.0);
  }

  double recent_count_ = 0;
  TimePoint confirmation_time_;
  TimePoint refusal_time_;
  TimePoint end_time_ = TimePoint::min();
  TimePoint lapse_time_ = TimePoint::min();
  Duration hold_duration_ = kMinHoldDuration;
  TimePoint period_start_time_;
  // The shortest delays of the current and the previous period.
  Duration period_delay_ = kMaxShortestDelay;
  Duration previous_period_delay_ = kMaxShortestDelay;
  Duration shortest_delay_ = kMaxShortestDelay;
};

}  // namespace tessdb
