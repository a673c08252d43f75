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
  IdleStrategy strategy(500us);
  EXPECT_FALSE(strategy.is_polling());
  record_waits(strategy, 50, 100us);
  EXPECT_TRUE(strategy.is_polling());
  record_waits(strategy, 3, 10ms);
  EXPECT_FALSE(strategy.is_polling());
}

TEST(IdleStrategyTest, HeartbeatBurstsDoNotStartPolling) {
  IdleStrategy strategy(500us);
  for (int heartbeat = 0; heartbeat < 100; ++heartbeat) {
    record_waits(strategy, 1, 10ms);
    record_waits(strategy, 4, 20us);
    ASSERT_FALSE(strategy.is_polling());
  }
}

}  // namespace
}  // namespace tessdb
