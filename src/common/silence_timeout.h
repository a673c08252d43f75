#pragma once

#include <algorithm>

#include "common/time.h"

namespace tessdb {

// How long a source may be silent while a request is outstanding. A reply arrives as a whole, so on
// a slow link every request would exceed a constant timeout, and its repetition would add load.
class SilenceTimeout {
 public:
  [[nodiscard]] Duration get_duration() const { return duration_; }
  // Call for a reply that has arrived in time, after `silence`.
  void record_reply(Duration silence) { set_duration(std::max(duration_ * 63 / 64, 4 * silence)); }
  // Call for a reply to a request that was given up.
  void record_late_reply() { set_duration(2 * duration_); }

 private:
  static constexpr Duration kMinDuration = 3s;
  static constexpr Duration kMaxDuration = 60s;

  void set_duration(Duration duration) {
    duration_ = std::clamp(duration, kMinDuration, kMaxDuration);
  }

  Duration duration_ = kMinDuration;
};

}  // namespace tessdb
