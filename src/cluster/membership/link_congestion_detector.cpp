#include "cluster/membership/link_congestion_detector.h"

namespace tessdb {

void LinkCongestionDetector::record_reply(NodeId peer, TimePoint probe_time,
                                          Duration usual_round_trip, TimePoint now) {
  constexpr int kRoundTripRatio = 3;
  if (probe_time <= punctual_probe_time_) {
    return;
  }
  if ((now - probe_time - settings_.min_suspicion_timeout / 3) / kRoundTripRatio >
      usual_round_trip) {
    late_peers_.insert(peer);
  } else {
    punctual_probe_time_ = probe_time;
    late_peers_.clear();
  }
}

void LinkCongestionDetector::finish_interval() {
  congested_intervals_ <<= 1;
  congested_intervals_[0] = is_congested();
}

}  // namespace tessdb
