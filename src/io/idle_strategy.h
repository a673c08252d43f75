#pragma once

#include "common/settings/network.h"
#include "io/poller.h"

namespace tessdb {

class InputSource {
 public:
  virtual ~InputSource() = default;

  // Returns true if there is input. Never blocks.
  virtual bool poll_input() = 0;
  // Called between two calls of poll_input.
  virtual void use_idle_time(TimePoint now) = 0;
  // May return early.
  virtual void sleep_until_input(Duration timeout) = 0;
};

// Decides how a worker waits. Waking a sleeping thread costs tens of microseconds on a virtual
// machine, both in latency and in CPU time.
//
// So a worker polls while frames arrive in quick succession. With a batch_interval, it instead
// sleeps briefly to collect a larger batch, unless they arrive one at a time: their sender is then
// waiting for each answer. See journal/idle_polling.md. Not thread-safe.
class IdleStrategy {
 public:
  // Always sleeps until the next event.
  IdleStrategy() = default;
  explicit IdleStrategy(const NetworkSettings& settings)
      : max_poll_duration_(settings.busy_poll_duration),
        max_batch_interval_(settings.batch_interval),
        mean_wait_(max_poll_duration_) {}

  // Waits until get_next_batch_time. Then waits for input until `deadline`, for at most `max_wait`.
  void wait_for_input(InputSource& source, TimePoint deadline, Duration max_wait);

  void record_batch(TimePoint start_time, std::int64_t frame_count);
  void record_wait(Duration wait);

  [[nodiscard]] bool is_polling() const;
  [[nodiscard]] TimePoint get_next_batch_time() const { return next_batch_time_; }
  [[nodiscard]] Duration get_polling_time() const { return polling_time_; }

 private:
  Duration max_poll_duration_{};
  Duration max_batch_interval_{};
  TimePoint next_batch_time_;
  Duration polling_time_{};
  // Both are exponentially weighted.
  Duration mean_wait_{};
  double mean_frame_count_ = 1;
};

}  // namespace tessdb
