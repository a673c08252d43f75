#pragma once

#include <atomic>
#include <map>
#include <vector>

#include "common/time.h"

namespace tessdb::bench {

// Arrivals per second, by the time from which each rate applies.
using RateChanges = std::map<Duration, double>;

// One Poisson process, whose arrivals go to whichever thread asks first. The arrival times depend
// only on the constructor's arguments. Thread-safe and lock-free, so a stalled thread delays only
// the arrivals that it has taken.
class ArrivalSchedule {
 public:
  // `rate` is in arrivals per second. The times of `changes` count from `start_time`.
  ArrivalSchedule(TimePoint start_time, double rate, std::uint64_t seed, RateChanges changes = {});

  // Returns the time of the first arrival that no thread has taken.
  [[nodiscard]] TimePoint get_next_time() const { return next_time_; }

  // Replaces `times` with the oldest arrivals up to `due_time`, at most `max_count` of them.
  void take_arrivals(TimePoint due_time, std::size_t max_count, std::vector<TimePoint>& times);

 private:
  [[nodiscard]] TimePoint draw_successor(TimePoint time) const;

  const TimePoint start_time_;
  const double initial_rate_;
  const RateChanges changes_;
  const std::uint64_t seed_;
  std::atomic<TimePoint> next_time_;
};

}  // namespace tessdb::bench
