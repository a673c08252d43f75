#include "engine/transaction/replication_window.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

class ReplicationWindowTest : public testing::Test {
 protected:
  // Reports one delay of the epoch. Returns the time until a write may join a long queue.
  Duration measure_refusal_duration() {
    constexpr std::size_t kWaitingCount = 1000;
    for (const TimePoint end_time = now_ + 100ms; now_ < end_time; now_ += 1ms) {
      EXPECT_FALSE(window_.admit_write(kWaitingCount, /*delays_durable_epoch=*/true, now_));
    }
    const TimePoint start_time = now_;
    while (now_ < start_time + 1min &&
           !window_.admit_write(kWaitingCount, /*delays_durable_epoch=*/false, now_)) {
      now_ += 1ms;
    }
    return std::chrono::round<std::chrono::seconds>(now_ - start_time);
  }

  ReplicationWindow window_;
  TimePoint now_{1h};
};

TEST_F(ReplicationWindowTest, LapsesAlthoughItKeepsRefusingAndLastsLongerIfTheDelayReturns) {
  for (const int expected_seconds : {2, 4, 8, 16, 16}) {
    EXPECT_EQ(measure_refusal_duration() / 1s, expected_seconds);
    now_ += 1s;
  }
  now_ += 10s;
  EXPECT_EQ(measure_refusal_duration() / 1s, 2);
}

TEST_F(ReplicationWindowTest, CoversTheRoundTripOfAPathThatHasBecomeLonger) {
  window_.record_confirmation(1, 1ms, now_);
  for (const TimePoint end_time = now_ + 7s; now_ < end_time; now_ += 1ms) {
    window_.record_confirmation(1, 150ms, now_);
  }
  EXPECT_TRUE(window_.admit_write(150, /*delays_durable_epoch=*/true, now_));
  EXPECT_FALSE(window_.admit_write(500, /*delays_durable_epoch=*/true, now_));
}

TEST_F(ReplicationWindowTest, QueueThatItLimitsIsNoLongerPath) {
  window_.record_confirmation(1, 1ms, now_);
  for (const TimePoint end_time = now_ + 20s; now_ < end_time; now_ += 1ms) {
    window_.record_confirmation(1, 80ms, now_);
    ASSERT_FALSE(window_.admit_write(150, /*delays_durable_epoch=*/true, now_));
  }
}

}  // namespace
}  // namespace tessdb
