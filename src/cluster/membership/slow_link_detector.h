#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/membership/slowness_detector.h"
#include "common/ids.h"

namespace tessdb {

// Decides whether this process's own network link delays packets.
//
// The *link delay* of a process is its median round trip to the nearest other one. Its link is slow
// if that is several times the link delay of that neighbor. So neither a slow network nor a remote
// site with two processes counts. Performs no I/O. Not thread-safe.
class SlowLinkDetector {
 public:
  // `settings` must outlive this object.
  explicit SlowLinkDetector(const MembershipSettings& settings) : settings_(settings) {}

  void record_reply(NodeId peer, Duration round_trip, std::optional<Duration> peer_link_delay);
  // Call it once in each kControlHeartbeatInterval, with the delay of that timer. A node that is
  // not live stays slow for a backoff.
  void finish_interval(Duration timer_delay, bool is_live, TimePoint now);

  // Returns true if the usual probes may reach only remote processes.
  [[nodiscard]] bool needs_near_peers() const { return fast_interval_count_ < kFastIntervalCount; }
  // Returns the nearest `candidates`. It first tries the unknown ones, in order.
  std::vector<NodeId> choose_near_peers(std::vector<NodeId> candidates);

  // Returns std::nullopt if the last window had no reply.
  [[nodiscard]] std::optional<Duration> get_link_delay() const { return link_delay_; }
  // Precondition: `peer` has replied.
  [[nodiscard]] Duration get_shortest_round_trip(NodeId peer) const {
    return shortest_round_trips_.at(peer);
  }
  [[nodiscard]] bool is_slow() const { return is_slow_; }

 private:
  static constexpr int kFastIntervalCount = 10;

  struct Reply {
    Duration round_trip{};
    std::optional<Duration> peer_link_delay;
    Duration queue_delay{};  // Its excess over the shortest round trip to the same peer.
  };

  // An idle link delays only some packets of a host that delays most of them under load.
  enum class WindowState : std::uint8_t { kNormal, kJittery, kSlow };

  // Ends the window.
  WindowState measure_window();
  void update_diagnosis(WindowState state, bool is_live, TimePoint now);

  const MembershipSettings& settings_;
  std::map<NodeId, Duration> shortest_round_trips_;
  std::optional<Reply> fastest_reply_;            // Of the current interval.
  std::vector<Reply> window_replies_;             // The fastest one of each interval.
  int fast_interval_count_ = kFastIntervalCount;  // Since the last one with only slow replies.
  DurationMean timer_delay_;
  TimePoint window_end_time_ = TimePoint::min();
  std::optional<Duration> link_delay_;
  Duration usual_jitter_{};  // A moving average over the windows without a diagnosis.
  int slow_window_count_ = 0;
  bool is_slow_ = false;
  std::optional<TimePoint> slow_time_;  // The end of the last abnormal window of a diagnosis.
  Duration backoff_{};
};

}  // namespace tessdb
