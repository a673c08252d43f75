#include "engine/transaction/admission_window.h"

#include <utility>

namespace tessdb {
namespace {

// A vote under the reply rule takes two round trips, and may wait for one more to be replicated.
constexpr int kRoundTripsPerAnswer = 3;
// Keeps a first answer during an overload from being taken for distance.
constexpr Duration kMaxShortestRoundTrip = 100ms;
// An answer after this multiple of the target delay counts only in part.
constexpr int kLateAnswerFactor = 2;
// Answers arrive in bursts, so the target allows this multiple of the transit delay.
constexpr int kTransitDelayFactor = 2;
// A saturated network also delays the answers of idle workers. This limits the queue in it.
constexpr Duration kMaxTransitDelay = 200ms;
// The transit delay is a mean over this time, and over at least a few answers.
constexpr Duration kTransitDelayPeriod = 200ms;
constexpr double kMaxAnswerWeight = 0.25;
// While one of the workers is saturated, at most this many shortest round trips count as transit.
constexpr int kBusyTransitRoundTripCount = 12;
// The allowances may add this much to the target delay. An epoch waits for a worker's backlog
// several times until it is durable, so the second value applies while that is late.
constexpr Duration kMaxAllowanceDelay = 600ms;
constexpr Duration kMaxAllowanceDelayOfLateEpoch = 200ms;
constexpr double kMinShareAfterPause = 0.5;
constexpr Duration kMinPauseInterval = 1s;
constexpr double kAllowanceGrowthPerAnswer = 0.25;

}  // namespace

std::uint32_t AdmissionWindow::record_progress(TimePoint send_time) {
  std::uint32_t count = 0;
  for (; !abandoned_send_times_.empty() && abandoned_send_times_.front() <= send_time; ++count) {
    abandoned_send_times_.pop_front();
  }
  return count;
}

void AdmissionWindow::record_answer(const Answer& answer, TimePoint now) {
  const Duration delay = now - answer.send_time;
  shortest_round_trip_ = std::min({shortest_round_trip_, delay, kMaxShortestRoundTrip});
  if (now != last_answer_time_) {
    update_target_delay(answer, now);
  }
  step_size_.record_size(answer.byte_count);
  update_allowance(delay);
  // A worker answers a whole backlog in one iteration, however long that takes. If each of those
  // answers counted fully, the next backlog would be longer still.
  const Duration max_delay = kLateAnswerFactor * target_delay_;
  recent_answer_count_ +=
      (1 + record_progress(answer.send_time)) * (delay <= max_delay ? 1 : 1.0 * max_delay / delay);
}

Duration AdmissionWindow::get_max_transit_delay(bool is_receiver_idle) const {
  if (is_receiver_idle && limits_.has_idle_time) {
    return Duration::max();
  }
  return (is_receiver_idle || limits_.has_idle_time) && !limits_.is_durable_epoch_late
             ? std::min(kBusyTransitRoundTripCount * shortest_round_trip_, kMaxTransitDelay / 2)
             : 0ns;
}

void AdmissionWindow::update_target_delay(const Answer& answer, TimePoint now) {
  const Duration elapsed = now - std::exchange(last_answer_time_, now);
  mean_delay_ += (now - answer.send_time - mean_delay_) / 4;
  if (answer.has_idle_time.has_value()) {
    const Duration sample =
        std::min(now - answer.send_time, get_max_transit_delay(*answer.has_idle_time));
    const double weight = std::min(1.0 * elapsed / kTransitDelayPeriod, kMaxAnswerWeight);
    transit_delay_ = std::min(
        transit_delay_ + std::chrono::duration_cast<Duration>(weight * (sample - transit_delay_)),
        kMaxTransitDelay);
  }
  target_delay_ = limits_.queue_delay +
                  std::max(kRoundTripsPerAnswer * shortest_round_trip_ + limits_.pacing_delay,
                           kTransitDelayFactor * transit_delay_);
  double share = std::max(1 - 1.0 * elapsed / target_delay_, 0.0);
  // A single pause must not close the window for the backlog that it leaves.
  if (share < kMinShareAfterPause && answer.send_time <= now - elapsed &&
      std::exchange(last_pause_time_, now) < now - kMinPauseInterval) [[unlikely]] {
    share = kMinShareAfterPause;
  }
  recent_answer_count_ *= share;
}

// The answers of a whole allowance scale it by the ratio of the maximum delay to theirs.
void AdmissionWindow::update_allowance(Duration delay) {
  const Duration max_delay = get_max_delay();
  if (delay > max_delay || allowance_share_ < 1) [[unlikely]] {
    const double change =
        delay > max_delay ? 1.0 * max_delay / delay - 1 : kAllowanceGrowthPerAnswer;
    allowance_share_ =
        std::clamp(allowance_share_ + change / limits_.burst_count, 1.0 / limits_.burst_count, 1.0);
  }
}

Duration AdmissionWindow::get_max_delay() const {
  return target_delay_ +
         (limits_.is_durable_epoch_late ? kMaxAllowanceDelayOfLateEpoch : kMaxAllowanceDelay);
}

double AdmissionWindow::count_free_steps(double queue_share, TimePoint now) const {
  if (now - last_answer_time_ >= target_delay_) {
    return 0;
  }
  const double backlog_share = std::min(1.0 * limits_.queue_delay / target_delay_, 1.0);
  return recent_answer_count_ * (1 - (1 - queue_share) * backlog_share) - outstanding_count_;
}

}  // namespace tessdb
