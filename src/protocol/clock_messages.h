#pragma once

#include "protocol/frame.h"

namespace tessdb {

// Between control threads: a reading of the sender's wall clock.
struct ClockReport {
  static constexpr MessageType kType = make_message_type(MessageFamily::kMembership, 64);
  std::int64_t unix_microseconds = 0;       // An encoded Duration holds only 36 years.
  std::int64_t age_clock_microseconds = 0;  // See ClusterClock.
  Duration request_send_time{};             // On the monotonic clock of the process that has asked.
  bool is_reply = false;                    // Otherwise it asks for one.
};

// Control to workers: the cluster's time since 1970, minus the monotonic clock of this process.
struct ClusterTimeUpdate {
  static constexpr MessageType kType = make_message_type(MessageFamily::kLocal, 64);
  std::int64_t offset_microseconds = 0;
  std::int64_t age_clock_offset_microseconds = 0;  // Likewise for the age clock.
};

}  // namespace tessdb
