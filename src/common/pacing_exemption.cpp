#include "common/pacing_exemption.h"

#include <algorithm>
#include <utility>

#include "common/buffer.h"

namespace tessdb {

// The queues of a slow link all start at about the same rate. After many of them, a short period of
// other delays must not end the pacing.
void PacingExemption::record_answer(TransferWindow& window, const TransferWindow::Answer& answer,
                                    TimePoint now) {
  // The windows of all senders together: 20 MB/s with a period of 6 ms.
  constexpr std::uint64_t kFastLinkWindowSize = 128 * kKiB;
  constexpr std::uint32_t kSlowLinkQueueCount = 8;
  constexpr Duration kMaxForeignDelayDuration = 5s;
  if (is_exempt_) {
    return;
  }
  const std::uint64_t previous_size = window.get_size();
  window.record_answer(answer, now);
  const std::uint64_t size = window.get_size();
  bool has_foreign_delay = window.is_at_minimum();
  if (size < previous_size && !std::exchange(is_shrinking_, true) && ++queue_count_ > 1) {
    max_queue_size_ = std::max(max_queue_size_, previous_size);
    has_foreign_delay |= 2 * previous_size < max_queue_size_;
  }
  is_shrinking_ &= window.is_last_answer_late();
  if (queue_count_ <= kSlowLinkQueueCount || 3 * size >= max_queue_size_) {
    usual_size_time_ = now;
  }
  is_exempt_ = size * sender_count_ >= kFastLinkWindowSize ||
               (has_foreign_delay && (queue_count_ <= kSlowLinkQueueCount ||
                                      now - usual_size_time_ > kMaxForeignDelayDuration));
}

}  // namespace tessdb
