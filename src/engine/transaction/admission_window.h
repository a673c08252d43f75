#pragma once

#include <algorithm>
#include <deque>
#include <optional>

#include "common/time.h"
#include "engine/transaction/traffic_class.h"

namespace tessdb {

// Bounds the steps and handoffs of one TrafficClass that a worker has outstanding at one other
// worker, by what that worker completes. Not thread-safe.
//
// The size is a burst allowance plus the number of answers in the last target delay. By Little's
// law the window is never full while answers take less than that delay, and otherwise keeps the
// other worker busy with a backlog of that length. The allowance makes the senders converge on
// equal shares. It shrinks for large or very late answers, so it too is bounded in bytes and time.
//
// The target has two parts. The *queue delay* is the accepted backlog. The *transit delay* is what
// no backlog causes: the network, the backups, and hosts that withhold a core. It is learned from
// the answers between workers that have idle time, and fades while both are saturated.
//
// A slower worker completes more with longer batches, so the window tolerates its delay until the
// durable epoch is late. See journal/flow_control.md.
class AdmissionWindow {
 public:
  // What all windows of a worker share.
  struct Limits {
    std::uint32_t burst_count = 1;  // The full allowance.
    std::size_t byte_count = 0;
    Duration queue_delay{};
    Duration pacing_delay{};
    bool has_idle_time = false;  // That of the sender.
    bool is_durable_epoch_late = false;
  };

  struct Answer {
    TimePoint send_time;
    std::size_t byte_count = 0;  // Of the step and its answer.
    // That of the receiver. Absent if another worker has answered for it.
    std::optional<bool> has_idle_time;
  };

  // `limits` must outlive this object. `initial_step_size` applies until answers arrive.
  AdmissionWindow(const Limits& limits, std::size_t initial_step_size)
      : limits_(limits), step_size_(initial_step_size) {}

  void add_step() { ++outstanding_count_; }
  void remove_step() { --outstanding_count_; }
  // Keeps counting a step whose attempt has ended, because the receiver still has to handle it.
  void add_abandoned_step(TimePoint send_time) { abandoned_send_times_.push_back(send_time); }
  // Records that the receiver has handled all steps up to `send_time`. Returns the number of
  // abandoned ones among them.
  std::uint32_t record_progress(TimePoint send_time);
  void record_answer(const Answer& answer, TimePoint now);

  // One step always fits, because only an answer ends the counting of abandoned ones.
  [[nodiscard]] bool has_capacity() const {
    const auto count = static_cast<double>(outstanding_count_ + abandoned_send_times_.size());
    const auto step_size = static_cast<double>(step_size_.get_mean_size());
    return outstanding_count_ == 0 ||
           (count < get_allowance() * std::min(1.0, kAllowedStepSize / (step_size + 1)) +
                        recent_answer_count_ &&
            count * step_size < static_cast<double>(limits_.byte_count));
  }
  // Returns true if the receiver has stopped answering, or answers very late.
  [[nodiscard]] bool is_slow(TimePoint now) const {
    return allowance_share_ < 1 || now - last_answer_time_ > get_max_delay();
  }
  // Returns the time that a new step would probably take, or 0 without a backlog that is served.
  [[nodiscard]] Duration estimate_delay(TimePoint now) const {
    return outstanding_count_ > 0 && now - last_answer_time_ < mean_delay_ ? mean_delay_ : 0ns;
  }
  // Returns the free part of the window without its allowance, of which only `queue_share` of the
  // accepted backlog counts. It is 0 for a stalled receiver.
  [[nodiscard]] double count_free_steps(double queue_share, TimePoint now) const;
  [[nodiscard]] double get_allowance_share() const { return allowance_share_; }
  [[nodiscard]] Duration get_transit_delay() const { return transit_delay_; }

 private:
  // The allowance has this many bytes for each of its steps.
  static constexpr double kAllowedStepSize = kMaxNormalTrafficSize / 2.0;

  [[nodiscard]] double get_allowance() const { return allowance_share_ * limits_.burst_count; }
  // Returns the delay above which an answer shrinks the allowance.
  [[nodiscard]] Duration get_max_delay() const;
  [[nodiscard]] Duration get_max_transit_delay(bool is_receiver_idle) const;
  void update_target_delay(const Answer& answer, TimePoint now);
  void update_allowance(Duration delay);

  const Limits& limits_;
  std::uint32_t outstanding_count_ = 0;
  double allowance_share_ = 1;
  double recent_answer_count_ = 0;  // As of `last_answer_time_`, so a pause does not lower it.
  TransferSizeMeter step_size_;
  TimePoint last_answer_time_;
  TimePoint last_pause_time_ = TimePoint::min();
  Duration shortest_round_trip_ = Duration::max();
  Duration mean_delay_{};
  Duration transit_delay_{};
  Duration target_delay_{};
  std::deque<TimePoint> abandoned_send_times_;
};

}  // namespace tessdb
