#include "testing/sim_kernel/scheduler.h"

namespace tessdb::sim {

void Scheduler::schedule_at(TimePoint time, Action action) {
  if (free_action_indexes_.empty()) {
    free_action_indexes_.push_back(actions_.size());
    actions_.emplace_back();
  }
  const std::uint32_t index = free_action_indexes_.back();
  free_action_indexes_.pop_back();
  actions_[index] = std::move(action);
  events_.push({std::max(time, now_), next_sequence_++, index});
}

void Scheduler::run_for(Duration duration) {
  const TimePoint deadline = now_ + duration;
  while (run_next_event(deadline)) {
  }
}

bool Scheduler::run_until(const std::function<bool()>& condition, Duration timeout) {
  const TimePoint deadline = now_ + timeout;
  while (!condition()) {
    if (!run_next_event(deadline)) {
      return false;
    }
  }
  return true;
}

bool Scheduler::run_next_event(TimePoint deadline) {
  if (events_.empty() || events_.top().time > deadline) {
    now_ = deadline;
    return false;
  }
  const Event event = events_.top();
  events_.pop();
  now_ = event.time;
  const Action action = std::move(actions_[event.action_index]);
  free_action_indexes_.push_back(event.action_index);
  action();
  return true;
}

}  // namespace tessdb::sim
