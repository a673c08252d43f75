#pragma once

#include <map>

#include "protocol/actor.h"
#include "protocol/clock_messages.h"

namespace tessdb {

// Tells the workers a time that no single wall clock decides: the lower median of the hosts'
// clocks, each of which is the lower median of its processes' clocks. A reading advances with the
// local monotonic clock, so the last one of an unreachable process still counts. A pause of
// any process can falsify a reading, so a step of a clock counts only once a second one confirms
// it.
//
// That time can step back, and processes with different readings disagree on it. So the ages of
// transactions use the *age clock*: a monotonic clock that advances to each higher reported value.
class ClusterClock {
 public:
  explicit ClusterClock(const ActorContext& context);

  // Asks for the clock of `peer` if that is due. Following the peers' own messages opens
  // no additional connection.
  void record_contact(NodeId peer, TimePoint now);
  // `host` is that of `peer`.
  void handle_report(NodeId peer, const std::string& host, const ClockReport& report,
                     TimePoint now);
  // Sends a ClusterTimeUpdate if one is due and another process has reported.
  void poll(TimePoint now);
  // Returns the microseconds since 1970, or std::nullopt before the first ClusterTimeUpdate.
  [[nodiscard]] std::optional<std::int64_t> get_cluster_microseconds(TimePoint now) const;

 private:
  // A wall clock minus the local monotonic clock, in microseconds.
  struct ClockOffset {
    std::int64_t accepted = 0;
    std::int64_t latest = 0;
  };

  void send_report(NodeId peer, Duration request_send_time, bool is_reply, TimePoint now);
  void record_reading(NodeId node, std::int64_t unix_microseconds, TimePoint now);
  // The age clock starts at the wall clock, so it steps only if the hosts' clocks differ.
  std::int64_t get_age_clock_offset(TimePoint now);
  [[nodiscard]] std::int64_t compute_median_offset() const;

  ActorContext context_;
  std::map<NodeId, TimePoint> next_report_times_;
  std::map<NodeId, ClockOffset> monotonic_offsets_;
  std::map<NodeId, std::string> hosts_;
  std::optional<std::int64_t> median_offset_;
  std::optional<std::int64_t> age_clock_offset_;
  TimePoint next_update_time_ = TimePoint::min();
  Metric& clock_error_;
};

}  // namespace tessdb
