#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "common/settings/membership.h"

namespace tessdb {

// The weighted mean of the durations added since the last take_mean.
class DurationMean {
 public:
  void add_sample(Duration sample, double weight = 1) {
    sum_ += sample * weight;
    total_weight_ += weight;
  }
  // Returns zero without samples.
  Duration take_mean() {
    const double weight = std::exchange(total_weight_, 0);
    return weight == 0 ? Duration{}
                       : std::chrono::round<Duration>(std::exchange(sum_, {}) / weight);
  }

 private:
  std::chrono::duration<double, Duration::period> sum_{};
  double total_weight_ = 0;
};

// Decides whether one peer is persistently slow. Both ends of a slow pair see late
// acknowledgements, and under overload every node does, so the peer must also report a much larger
// scheduling delay than the observer has.
class SlownessDetector {
 public:
  // slow_node_timeout spans this many windows, in each of which the peer must be slow.
  static constexpr int kWindowCount = 3;

  // Each delay is weighted by its length. Otherwise the many batches that a throttled peer
  // acknowledges while it runs would hide the few that wait for its stalls.
  void record_ack_delay(Duration delay) {
    ack_delay_.add_sample(delay, static_cast<double>(delay.count()));
    unweighted_ack_delay_.add_sample(delay);
    shortest_round_trip_ = std::min(shortest_round_trip_.value_or(delay), delay);
  }
  void record_peer_scheduling_delay(Duration delay) { peer_scheduling_delay_.add_sample(delay); }
  void finish_window(const MembershipSettings& settings, Duration own_scheduling_delay,
                     TimePoint now);

  // Stays true until the peer has been fast for max_readmission_delay.
  [[nodiscard]] bool is_slow(TimePoint now) const { return now < slow_until_; }

 private:
  DurationMean ack_delay_;
  DurationMean unweighted_ack_delay_;
  DurationMean peer_scheduling_delay_;
  std::optional<Duration> shortest_round_trip_;
  // A moving average of the acknowledgement delay in windows in which the peer was punctual.
  Duration usual_round_trip_{};
  int slow_window_count_ = 0;
  TimePoint slow_until_ = TimePoint::min();
};

}  // namespace tessdb
