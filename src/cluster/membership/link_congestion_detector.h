#pragma once

#include <bitset>
#include <set>

#include "common/ids.h"
#include "common/settings/membership.h"

namespace tessdb {

// Decides whether this process's own link or host delays messages so much that healthy peers may
// seem silent. Unlike SlowLinkDetector, it reacts within one round trip, and ignores a distance
// that has always been there. Performs no I/O. Not thread-safe.
class LinkCongestionDetector {
 public:
  // `settings` must outlive this object.
  explicit LinkCongestionDetector(const MembershipSettings& settings) : settings_(settings) {}

  // `usual_round_trip` is what the path to `peer` needs without a queue at this process.
  void record_reply(NodeId peer, TimePoint probe_time, Duration usual_round_trip, TimePoint now);
  // Call it once in each kControlHeartbeatInterval.
  void finish_interval();

  // Returns true if several processes have answered late since the last punctual reply.
  [[nodiscard]] bool is_congested() const { return late_peers_.size() >= kMinLatePeerCount; }
  // Returns true if that has often been so in the last seconds. A full queue drains now and then.
  [[nodiscard]] bool is_often_congested() const {
    return congested_intervals_.count() >= kIntervalCount / 4;
  }

 private:
  static constexpr std::size_t kMinLatePeerCount = 2;  // One may be late by itself.
  static constexpr std::size_t kIntervalCount = 32;

  const MembershipSettings& settings_;
  TimePoint punctual_probe_time_ = TimePoint::min();
  std::set<NodeId> late_peers_;
  std::bitset<kIntervalCount> congested_intervals_;
};

}  // namespace tessdb
