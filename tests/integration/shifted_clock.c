// A preloaded library that adds OFFSET_SECONDS to the wall clock. libfaketime deadlocks with
// jemalloc.

#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = (int)syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) {
    time->tv_sec += OFFSET_SECONDS;
  }
  return result;
}
