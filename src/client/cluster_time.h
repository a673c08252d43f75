#pragma once

#include <atomic>

#include "protocol/admin_messages.h"
#include "tessdb/value.h"

namespace tessdb {

// This host's wall clock, limited to the range in which the cluster's time is known to be. Rows
// expire by the cluster's time, so a wrong local clock must not determine their timestamps.
class ClusterTime {
 public:
  // For the client's thread only. A step of the time counts once another node reports it too, or
  // the same node 2 s later.
  void handle_notification(NodeId sender, const EpochNotification& notification, TimePoint now);
  // Thread-safe. `now` is the monotonic time.
  [[nodiscard]] Timestamp get_time(TimePoint now) const;

 private:
  static constexpr std::int64_t kMaxOffset = INT64_MAX / 2;

  // The range of the offset that one notification allows.
  struct Reading {
    NodeId sender;
    TimePoint time;
    std::int64_t lowest = 0;
    std::int64_t highest = 0;
  };

  std::optional<Reading> unconfirmed_step_;
  // Of the cluster's time from the monotonic clock, in microseconds.
  std::atomic<std::int64_t> min_offset_ = -kMaxOffset;
  std::atomic<std::int64_t> max_offset_ = kMaxOffset;
};

}  // namespace tessdb
