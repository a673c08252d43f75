#include "engine/transaction/maintenance/expiry_throttle.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

TEST(ExpiryThrottleTest, PauseIsAMultipleOfTheDurationOfTheBatch) {
  const TimePoint start_time = TimePoint() + 1s;
  ExpiryThrottle throttle({.max_row_count = 8, .pause_factor = 40}, start_time);
  EXPECT_FALSE(throttle.is_ready(start_time - 1ms));
  ASSERT_TRUE(throttle.try_add_row(1, start_time));
  EXPECT_FALSE(throttle.is_ready(start_time + 1h));
  throttle.finish_batch(true, start_time + 10ms, 77);
  EXPECT_FALSE(throttle.is_ready(start_time + 200ms));
  EXPECT_TRUE(throttle.is_ready(start_time + 610ms));
}

TEST(ExpiryThrottleTest, OnlyARowThatFailsAloneIsDelayed) {
  const TimePoint now = TimePoint() + 1s;
  ExpiryThrottle throttle({.max_row_count = 8, .min_retry_delay = 1s}, now);
  ASSERT_TRUE(throttle.try_add_row(1, now) && throttle.try_add_row(2, now));
  throttle.finish_batch(false, now, 0);
  EXPECT_EQ(throttle.get_max_row_count(), 1U);
  ASSERT_TRUE(throttle.try_add_row(1, now));
  throttle.finish_batch(false, now, 0);
  throttle.start_pass();
  EXPECT_FALSE(throttle.try_add_row(1, now));
  EXPECT_TRUE(throttle.try_add_row(2, now));
  EXPECT_TRUE(throttle.try_add_row(1, now + 1s));
}

}  // namespace
}  // namespace tessdb
