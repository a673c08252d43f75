#include "io/idle_strategy.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

void record_waits(IdleStrategy& strategy, int count, Duration wait) {
  for (int index = 0; index < count; ++index) {
    strategy.record_wait(wait);
  }
}

TEST(IdleStrategyTest, PollsOnlyWhileWaitsAreShort) {
  IdleStrategy strategy({.busy_poll_duration = 500us});
  EXPECT_FALSE(strategy.is_polling());
  record_waits(strategy, 50, 100us);
  EXPECT_TRUE(strategy.is_polling());
  record_waits(strategy, 3, 10ms);
  EXPECT_FALSE(strategy.is_polling());
}

TEST(IdleStrategyTest, PollsForConcurrentFramesByDefault) {
  IdleStrategy strategy(NetworkSettings{});
  for (TimePoint now{1h}; now < TimePoint{1h + 10ms}; now += 100us) {
    strategy.record_wait(10us);
    strategy.record_batch(now, 10);
  }
  EXPECT_TRUE(strategy.is_polling());
}

TEST(IdleStrategyTest, HeartbeatBurstsDoNotStartPolling) {
  IdleStrategy strategy({.busy_poll_duration = 500us});
  for (int heartbeat = 0; heartbeat < 100; ++heartbeat) {
    record_waits(strategy, 1, 10ms);
    record_waits(strategy, 4, 20us);
    ASSERT_FALSE(strategy.is_polling());
  }
}

TEST(IdleStrategyTest, BatchesConcurrentFramesAndPollsForSequentialOnes) {
  const NetworkSettings settings{.batch_interval = 100us};
  IdleStrategy strategy(settings);
  TimePoint now{1h};
  const auto record_batches = [&](std::int64_t frame_count) {
    for (int index = 0; index < 100; ++index) {
      strategy.record_wait(10us);
      strategy.record_batch(now += 1ms, frame_count);
    }
  };
  record_batches(10);
  EXPECT_FALSE(strategy.is_polling());
  EXPECT_EQ(strategy.get_next_batch_time(), now + settings.batch_interval);
  record_batches(1);
  EXPECT_TRUE(strategy.is_polling());
  EXPECT_LE(strategy.get_next_batch_time(), now);
}

}  // namespace
}  // namespace tessdb
