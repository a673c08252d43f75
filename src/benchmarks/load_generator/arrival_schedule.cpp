#include "benchmarks/load_generator/arrival_schedule.h"

#include "benchmarks/load_generator/random.h"

namespace tessdb::bench {

ArrivalSchedule::ArrivalSchedule(TimePoint start_time, double rate, std::uint64_t seed,
                                 RateChanges changes)
    : start_time_(start_time),
      initial_rate_(rate),
      changes_(std::move(changes)),
      seed_(seed),
      next_time_(draw_successor(start_time)) {}

void ArrivalSchedule::take_arrivals(TimePoint due_time, std::size_t max_count,
                                    std::vector<TimePoint>& times) {
  TimePoint first_time = next_time_;
  TimePoint time;
  do {
    times.clear();
    for (time = first_time; time <= due_time && times.size() < max_count;
         time = draw_successor(time)) {
      times.push_back(time);
    }
  } while (!times.empty() && !next_time_.compare_exchange_strong(first_time, time));
}

// The gap is a function of the time, which makes that time the whole state of the process.
TimePoint ArrivalSchedule::draw_successor(TimePoint time) const {
  Random random(seed_ + (time - start_time_).count());
  const auto next_change = changes_.upper_bound(time - start_time_);
  const double rate =
      next_change == changes_.begin() ? initial_rate_ : std::prev(next_change)->second;
  return time + std::max(1ns, Duration(std::llrint(random.generate_exponential(1e9 / rate))));
}

}  // namespace tessdb::bench
