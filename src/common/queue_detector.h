#pragma once

#include <cstdint>

#include "common/time.h"

namespace tessdb {

// Distinguishes a standing queue from pauses and jitter. A pause delays all messages that are in
// flight, however many, but only a queue also delays those that are sent after their answers.
// Not thread-safe.
class QueueDetector {
 public:
  // Records the answer to a message. Returns true if it starts a further late round trip.
  bool record_answer(bool is_late, TimePoint send_time, TimePoint now) {
    if (!is_late) {
      late_round_count_ = 0;
      return false;
    }
    if (late_round_count_ > 0 && send_time < round_start_time_) {
      return false;
    }
    first_round_time_ = late_round_count_++ == 0 ? now : first_round_time_;
    round_start_time_ = now;
    return true;
  }

  [[nodiscard]] bool is_last_answer_late() const { return late_round_count_ > 0; }
  [[nodiscard]] bool has_queue() const {
    return late_round_count_ >= kMinLateRoundCount &&
           round_start_time_ - first_round_time_ >= kMinQueueDuration;
  }

 private:
  // The work that has accumulated during a pause can delay a second round trip.
  static constexpr std::uint64_t kMinLateRoundCount = 3;
  // Jitter alone often delays several short round trips in a row.
  static constexpr Duration kMinQueueDuration = 20ms;

  std::uint64_t late_round_count_ = 0;
  TimePoint first_round_time_;
  TimePoint round_start_time_;
};

}  // namespace tessdb
