#pragma once

#include <limits>

#include "common/queue_detector.h"

namespace tessdb {

// Paces transfers that no request waits for, so that they use most of the spare rate of a link, but
// requests and heartbeats do not queue behind them. They may send one window in each *period*: the
// shortest round trip plus a tolerance. At most one window may be unanswered, which bounds the
// queue. The window shrinks well below the link's rate when a standing queue exceeds the tolerance,
// and then grows slowly, so the link has no queue for most of the time.
//
// A delay that persists at the smallest window has another cause, such as jitter or other traffic.
// The tolerance then rises for a while, so that the transfers end. See journal/transfer_windows.md.
// Not thread-safe.
class TransferWindow {
 public:
  struct Options {
    std::uint64_t min_bytes = 0;
    std::uint64_t initial_bytes = 0;
    Duration min_tolerance{};
    Duration max_tolerance{};
    double max_growth = 0.2;  // Relative, in one period without distance.
    double max_windows_per_message = 1;
  };

  struct Answer {
    TimePoint send_time;    // Of the newest message that it acknowledges.
    Duration base_delay{};  // The shortest round trip to its sender.
    std::uint64_t acked_bytes = 0;
    std::uint64_t sent_bytes = 0;  // In flight before the answer.
  };

  explicit TransferWindow(const Options& options) : options_(options) {}

  // Advances get_send_time.
  void record_message(std::uint64_t byte_count, TimePoint now);
  void record_answer(const Answer& answer, TimePoint now);

  [[nodiscard]] std::uint64_t get_size() const { return static_cast<std::uint64_t>(size_); }
  [[nodiscard]] bool is_last_answer_late() const { return queue_detector_.is_last_answer_late(); }
  [[nodiscard]] bool is_at_minimum() const { return get_size() <= options_.min_bytes; }
  // Returns the earliest time of the next message.
  [[nodiscard]] TimePoint get_send_time() const { return send_time_; }

 private:
  [[nodiscard]] Duration get_period() const { return base_delay_ + tolerance_; }
  void grow_window(const Answer& answer);
  void shrink_window(Duration delay, bool had_queue);
  void update_tolerance(Duration delay, TimePoint now);

  Options options_;
  double size_ = static_cast<double>(options_.initial_bytes);
  // The window grows quickly up to this size.
  double slow_start_end_size_ = std::numeric_limits<double>::max();
  double growth_period_count_ = 0;  // Since it has reached that size.
  TimePoint send_time_ = TimePoint::min();
  bool is_rate_limiting_ = false;  // The last message has postponed the next one.
  QueueDetector queue_detector_;
  Duration base_delay_{};
  Duration tolerance_ = options_.min_tolerance;
  TimePoint tolerance_end_time_;
  TimePoint last_answer_time_;
  // The time of the current interval, and the part of it with a queue at the smallest window.
  Duration observed_time_{};
  Duration blocked_time_{};
  Duration min_blocked_delay_ = Duration::max();
};

}  // namespace tessdb
