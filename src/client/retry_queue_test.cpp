#include "client/retry_queue.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

TEST(RetryQueueTest, HeldWriteReplacesAProbeThatHasTimedOut) {
  constexpr NodeId kNode{1};
  constexpr RequestId kProbeId = 2;
  constexpr RequestId kHeldId = 3;
  const auto is_pending = [](RequestId id) { return id == kHeldId; };
  RetryQueue queue;
  TimePoint now(1s);
  queue.add_refused_write(kNode, {now, 1}, now);
  now += RetryQueue::kMaxHoldDuration;
  queue.add_refused_write(kNode, {now, kProbeId}, now);
  queue.add_refused_write(kNode, {now, kHeldId}, now);
  const TimePoint refusal_time = now;
  while (queue.take_due_request(now) != kHeldId) {
    now = std::max(now, queue.get_next_poll_time());
    queue.release_probes(now, is_pending);
  }
  EXPECT_LE(now - refusal_time, 2 * RetryQueue::kMinRefusalDuration);
}

}  // namespace
}  // namespace tessdb
