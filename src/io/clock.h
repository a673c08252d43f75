#pragma once

#include <ctime>

#include "common/time.h"

namespace tessdb {

struct ProcessClock {
  clockid_t id = CLOCK_MONOTONIC;
  Duration offset{};
};

inline ProcessClock process_clock;

// Returns the time of std::chrono::steady_clock, plus any suspensions that
// include_suspended_time has added. So never pass the result to a function of the standard library.
inline TimePoint read_clock() {
  timespec time{};
  clock_gettime(process_clock.id, &time);
  return TimePoint(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec) +
                   process_clock.offset);
}

// Makes each later suspension of the host equal to a pause of the process, so that it ends leases.
// Call it before other threads start, and only in a process without a Client, whose time points are
// those of std::chrono::steady_clock.
inline void include_suspended_time() {
  const TimePoint now = read_clock();
  process_clock = {CLOCK_BOOTTIME};
  process_clock.offset = now - read_clock();
}

}  // namespace tessdb
