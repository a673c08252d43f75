#pragma once

#include <ctime>

#include "common/time.h"

namespace tessdb {

// Returns the CPU time that the calling thread has used.
inline Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace tessdb
