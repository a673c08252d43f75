#include "cluster/replication/pause_meter.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tessdb {

TimePoint PauseMeter::poll(TimePoint now) {
  constexpr Duration kPollInterval = 5ms;
  const Duration gap = now - std::min(std::exchange(last_poll_time_, now), now);
  const double decay = std::exp(-1.0 * gap / 1s);
  paused_share_ = paused_share_ * decay + (gap > 2 * kPollInterval ? 1 - decay : 0);
  return now + kPollInterval;
}

Duration PauseMeter::get_tolerance() const {
  constexpr Duration kMaxTolerance = 60ms;
  return std::chrono::duration_cast<Duration>(paused_share_ * kMaxTolerance);
}

}  // namespace tessdb
