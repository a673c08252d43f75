#pragma once

#include "io/poller.h"

namespace tessdb {

// Decides how an event loop waits. Waking a sleeping thread costs tens of microseconds on a virtual
// machine, so a loop whose waits are short polls first. See journal/idle_polling.md.
class IdleStrategy {
 public:
  // A `max_poll_duration` of zero always sleeps.
  explicit IdleStrategy(Duration max_poll_duration)
      : max_poll_duration_(max_poll_duration), mean_wait_(max_poll_duration) {}

  // Has the contract of Poller::wait_for_events. `now` is the current time.
  std::span<const epoll_event> wait_for_events(Poller& poller, TimePoint now, Duration timeout);

  [[nodiscard]] bool is_polling() const { return mean_wait_ < max_poll_duration_ / 2; }
  void record_wait(Duration wait);
  [[nodiscard]] Duration get_polling_time() const { return polling_time_; }

 private:
  Duration max_poll_duration_;
  Duration mean_wait_;  // Exponentially weighted.
  Duration polling_time_{};
};

}  // namespace tessdb
