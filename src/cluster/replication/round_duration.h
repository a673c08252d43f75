#pragma once

#include <algorithm>

#include "common/time.h"

namespace tessdb {

// The mean duration of the recent rounds of probes. The timeouts of a round follow it, because on a
// slow network or under overload a fixed timeout would multiply the probes of each round.
class RoundDuration {
 public:
  void record_round(Duration duration) { mean_ += (std::min(duration, kMaxSample) - mean_) / 16; }
  [[nodiscard]] Duration get_mean() const { return mean_; }

 private:
  // Keeps one outage from delaying the timeouts of many later rounds.
  static constexpr Duration kMaxSample = 20ms;

  Duration mean_{};
};

}  // namespace tessdb
