#include "io/idle_strategy.h"

#include <sched.h>

namespace tessdb {

std::span<const epoll_event> IdleStrategy::wait_for_events(Poller& poller, TimePoint now,
                                                           Duration timeout) {
  if (max_poll_duration_ == 0ns) {
    return poller.wait_for_events(timeout);
  }
  const Duration poll_duration = is_polling() ? std::min(timeout, max_poll_duration_) : 0ns;
  std::span<const epoll_event> events;
  Duration wait{};
  while (wait < poll_duration && (events = poller.wait_for_events(0ns)).empty()) {
    sched_yield();  // Any other runnable thread takes precedence over polling.
    wait = read_clock() - now;
  }
  polling_time_ += wait;
  if (events.empty()) {
    events = poller.wait_for_events(timeout - wait);
    wait = read_clock() - now;
  }
  record_wait(wait);
  return events;
}

void IdleStrategy::record_wait(Duration wait) {
  constexpr int kWeight = 16;
  constexpr int kOutlierFactor = 4;
  mean_wait_ += (std::min(wait, kOutlierFactor * max_poll_duration_) - mean_wait_) / kWeight;
}

}  // namespace tessdb
