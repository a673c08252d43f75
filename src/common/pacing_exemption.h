#pragma once

#include "common/transfer_window.h"

namespace tessdb {

// Decides when a transfer stops following its TransferWindow. A short delay shows a queue only on a
// slow and otherwise quiet link: elsewhere it is mostly jitter or the load of a host, and yielding
// to it would slow the transfer without a gain. So the pacing ends for good once the link has
// proved fast, or its delays have proved independent of the rate. Not thread-safe.
class PacingExemption {
 public:
  // `sender_count` senders with equal windows share the link.
  explicit PacingExemption(std::size_t sender_count = 1) : sender_count_(sender_count) {}

  // Passes `answer` to `window`, unless the transfer is exempt.
  void record_answer(TransferWindow& window, const TransferWindow::Answer& answer, TimePoint now);
  [[nodiscard]] bool is_exempt() const { return is_exempt_; }

 private:
  std::size_t sender_count_;
  bool is_exempt_ = false;
  bool is_shrinking_ = false;  // Each queue shrinks the window once or several times in a row.
  std::uint32_t queue_count_ = 0;
  std::uint64_t max_queue_size_ = 0;  // Of the window at the start of a queue, except the first.
  TimePoint usual_size_time_;         // When the window last was not far below that size.
};

}  // namespace tessdb
