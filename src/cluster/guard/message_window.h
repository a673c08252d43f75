#pragma once

#include <array>

#include "cluster/guard/guard_messages.h"

namespace tessdb {

// Limits the unanswered messages for one thread to kSize. Others answer for a slow thread, so
// nothing else would keep the messages from taking all of its time. Numbers are cumulative, so a
// skipped message loses nothing.
template <std::size_t kSize>
class MessageWindow {
 public:
  // A full window still opens after `retransmit_interval`, because its messages may be lost.
  [[nodiscard]] TimePoint get_open_time(Duration retransmit_interval) const {
    return numbers_[next_index_] <= answered_number_ ? TimePoint::min()
                                                     : send_time_ + retransmit_interval;
  }
  [[nodiscard]] GuardNumber get_last_number() const {
    return numbers_[(next_index_ + kSize - 1) % kSize];
  }
  [[nodiscard]] TimePoint get_send_time() const { return send_time_; }

  void record_send(GuardNumber number, TimePoint now) {
    numbers_[next_index_] = number;
    next_index_ = (next_index_ + 1) % kSize;
    send_time_ = now;
  }
  void record_answer(GuardNumber number) { answered_number_ = std::max(answered_number_, number); }

 private:
  std::array<GuardNumber, kSize> numbers_{};  // Of the last messages.
  std::size_t next_index_ = 0;                // Of the oldest one.
  GuardNumber answered_number_ = 0;
  TimePoint send_time_ = TimePoint::min();
};

}  // namespace tessdb
