#pragma once

#include <map>

#include "protocol/actor.h"
#include "protocol/clock_messages.h"

namespace tessdb {

// Tells the workers a time that no single wall clock decides: the lower median of the hosts'
// clocks, each of which is the lower median of its processes' clocks. A reading advances with the
// local monotonic clock, so the last one of an unreachable process still counts.
//
// That time can step back, and processes with different readings disagree on it. So the ages of
// transactions use the *age clock*: a monotonic clock that advances to each higher reported value.
class ClusterClock {
 public:
  explicit ClusterClock(const ActorContext& context);

  // Reports this process's clock to `peer` if that is due. Following the peers' own messages opens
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
  // The age clock starts at the wall clock, so it steps only if the hosts' clocks differ.
  std::int64_t get_age_clock_offset(TimePoint now);
  [[nodiscard]] std::int64_t compute_median_offset() const;

  ActorContext context_;
  std::map<NodeId, TimePoint> next_report_times_;
  std::map<NodeId, std::int64_t> monotonic_offsets_;  // Of each last reading, in microseconds.
  std::map<NodeId, std::string> hosts_;
  std::optional<std::int64_t> median_offset_;
  std::optional<std::int64_t> age_clock_offset_;
  TimePoint next_update_time_ = TimePoint::min();
  Metric& clock_error_;
};

}  // namespace tessdb
