#include "cluster/membership/slowness_detector.h"

namespace tessdb {
namespace {

constexpr int kSchedulingDelayRatio = 5;
constexpr int kToleratedRoundTripCount = 4;
constexpr int kAveragedWindowCount = 4;
constexpr int kRecoveryRatio = 4;

}  // namespace

void SlownessDetector::finish_window(const MembershipSettings& settings,
                                     Duration own_scheduling_delay, TimePoint now) {
  const Duration peer_delay = peer_scheduling_delay_.take_mean();
  const Duration round_trip = unweighted_ack_delay_.take_mean();
  if (round_trip > Duration{} && peer_delay < settings.slow_node_delay) {
    usual_round_trip_ += (round_trip - peer_delay - usual_round_trip_) / kAveragedWindowCount;
  }
  // A delay that is comparable to the network's is not worth the loss of a replica.
  const Duration tolerated_delay =
      settings.slow_node_delay +
      kToleratedRoundTripCount *
          std::max(usual_round_trip_, shortest_round_trip_.value_or(Duration{}));
  const bool is_peer_late =
      peer_delay >= tolerated_delay && peer_delay >= kSchedulingDelayRatio * own_scheduling_delay;
  // A peer with long stalls spends most of the time suspended, and acknowledges few batches.
  const bool delays_commits = ack_delay_.take_mean() >= settings.slow_node_delay ||
                              peer_delay >= kSchedulingDelayRatio * settings.slow_node_delay;
  slow_window_count_ = is_peer_late && delays_commits ? slow_window_count_ + 1 : 0;
  // A removed peer delays no commit, so only its scheduling delay shows whether it has recovered.
  // Without its load, a host that still withholds the core delays it less.
  const bool is_still_late = peer_delay >= tolerated_delay / kRecoveryRatio &&
                             peer_delay >= kSchedulingDelayRatio * own_scheduling_delay / 2;
  if (slow_window_count_ >= kWindowCount || (is_slow(now) && is_still_late)) {
    slow_until_ = now + settings.max_readmission_delay;
  }
}

}  // namespace tessdb
