#include "common/transfer_window.h"

#include <algorithm>
#include <utility>

namespace tessdb {
namespace {

// The relative growth in one period. It starts at the minimum after a queue, and has quadrupled
// after kGrowthPeriodCount periods, at about which the window reaches its earlier size.
constexpr double kMinWindowGrowth = 0.005;
constexpr double kGrowthPeriodCount = 32;
// A queue leaves this share of the window that just fits the tolerance.
constexpr double kDrainFactor = 0.7;
constexpr double kMinWindowFactor = 0.5;
// The bursts of other traffic on a busy link queue for a smaller share of the time.
constexpr double kMaxBlockedShare = 2.0 / 3;
constexpr Duration kToleranceInterval = 2s;
constexpr Duration kToleranceDuration = 16s;

}  // namespace

void TransferWindow::record_message(std::uint64_t byte_count, TimePoint now) {
  // A late poll shortens the next delay, but no credit accumulates for a burst.
  send_time_ = std::max(send_time_, now - get_period() / 4) +
               std::chrono::duration_cast<Duration>(get_period() *
                                                    (static_cast<double>(byte_count) / size_));
  is_rate_limiting_ = send_time_ > now;
}

void TransferWindow::record_answer(const Answer& answer, TimePoint now) {
  const Duration delay = now - answer.send_time;
  base_delay_ = answer.base_delay;
  update_tolerance(delay, now);
  const bool is_late = delay > get_period();
  const bool had_queue = queue_detector_.has_queue();
  const bool is_new_round = queue_detector_.record_answer(is_late, answer.send_time, now);
  if (!is_late) {
    grow_window(answer);
  } else if (is_new_round && queue_detector_.has_queue()) {
    shrink_window(delay, had_queue);
  }
}

void TransferWindow::grow_window(const Answer& answer) {
  // An unused window would allow a burst.
  if (!is_rate_limiting_ && 2 * answer.sent_bytes < get_size()) {
    return;
  }
  const double period_count =
      std::min(static_cast<double>(answer.acked_bytes) / size_, options_.max_windows_per_message);
  if (size_ < slow_start_end_size_) {
    // The growth in a given time is the same at any distance, up to a doubling in each period.
    const double growth =
        std::min(options_.max_growth * std::max(1.0 * base_delay_ / tolerance_, 1.0), 1.0);
    size_ = std::min(size_ * (1 + growth * period_count), slow_start_end_size_);
    return;
  }
  growth_period_count_ += period_count;
  const double age = 1 + growth_period_count_ / kGrowthPeriodCount;
  // The constant term makes the windows of several senders on one link converge.
  size_ += period_count * std::min(kMinWindowGrowth * age * age, options_.max_growth) *
           (size_ + static_cast<double>(options_.min_bytes));
}

void TransferWindow::shrink_window(Duration delay, bool had_queue) {
  size_ = std::max(size_ * std::max(kDrainFactor * get_period() / delay, kMinWindowFactor),
                   static_cast<double>(options_.min_bytes));
  growth_period_count_ = 0;
  // If this does not end the queue, other traffic has caused it, and may end soon.
  if (!had_queue) {
    slow_start_end_size_ = size_;
  }
}

void TransferWindow::update_tolerance(Duration delay, TimePoint now) {
  const Duration elapsed =
      std::min(now - std::exchange(last_answer_time_, now), kToleranceInterval / 10);
  observed_time_ += elapsed;
  if (queue_detector_.has_queue() && is_at_minimum() && delay > get_period()) {
    blocked_time_ += elapsed;
    min_blocked_delay_ = std::min(min_blocked_delay_, delay);
  }
  if (observed_time_ < kToleranceInterval) {
    return;
  }
  if (blocked_time_ > kMaxBlockedShare * observed_time_) {
    // With a multiple of the delay, two senders on one link would outbid each other without end.
    tolerance_ =
        std::min(min_blocked_delay_ - base_delay_ + options_.min_tolerance, options_.max_tolerance);
    tolerance_end_time_ = now + kToleranceDuration;
  } else if (now >= tolerance_end_time_) {
    tolerance_ = std::max(tolerance_ / 2, options_.min_tolerance);
    tolerance_end_time_ = now + kToleranceDuration;
  }
  observed_time_ = blocked_time_ = {};
  min_blocked_delay_ = Duration::max();
}

}  // namespace tessdb
