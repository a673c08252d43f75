#pragma once

#include <cstdint>
#include <functional>
#include <queue>
#include <vector>

#include "common/time.h"

namespace tessdb::sim {

// The discrete event loop. Simulated time starts at TimePoint{} and advances only between events.
// Events with equal times run in the order in which they were scheduled.
class Scheduler {
 public:
  using Action = std::function<void()>;

  [[nodiscard]] TimePoint get_time() const { return now_; }
  [[nodiscard]] std::uint64_t get_event_count() const { return next_sequence_; }

  // A `time` in the past means now.
  void schedule_at(TimePoint time, Action action);
  void schedule_after(Duration delay, Action action) {
    schedule_at(now_ + delay, std::move(action));
  }

  // Neither may be called from an event.
  void run_for(Duration duration);
  // Evaluates `condition` after each event. Returns false if it is still false after `timeout`.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout);

 private:
  struct Event {
    TimePoint time;
    std::uint64_t sequence = 0;
    std::uint32_t action_index = 0;

    bool operator>(const Event& other) const {
      return time != other.time ? time > other.time : sequence > other.sequence;
    }
  };

  // Returns false, with the time set to `deadline`, if no event is due until then.
  bool run_next_event(TimePoint deadline);

  TimePoint now_;
  std::uint64_t next_sequence_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  // Stored outside the heap, so that sifting moves only plain integers.
  std::vector<Action> actions_;
  std::vector<std::uint32_t> free_action_indexes_;
};

}  // namespace tessdb::sim
