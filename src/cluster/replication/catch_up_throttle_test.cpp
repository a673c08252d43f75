#include "cluster/replication/catch_up_throttle.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

class CatchUpThrottleTest : public testing::Test {
 protected:
  CatchUpThrottleTest() { throttle_.record_ack_delay(1ms); }

  // Commits 1,000 bytes every 10 ms. Returns whether the last commit was limited.
  bool run_commits(Duration duration, std::uint64_t learner_bytes, Duration ack_delay,
                   bool is_behind = true) {
    bool is_limited = false;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 10ms) {
      throttle_.record_learner_ack(learner_bytes, is_behind, now_);
      is_limited = throttle_.record_commit(1000, ack_delay, now_).has_value();
    }
    return is_limited;
  }

  CatchUpThrottle throttle_;
  TimePoint now_{1h};
};

TEST_F(CatchUpThrottleTest, LimitsOnlyASaturatedLinkUntilTheLearnerHasCaughtUp) {
  EXPECT_FALSE(run_commits(2s, 100, 2ms));
  EXPECT_FALSE(run_commits(2s, 2000, 50ms));
  EXPECT_TRUE(run_commits(1s, 100, 50ms));
  EXPECT_TRUE(run_commits(5s, 1000, 50ms));
  EXPECT_FALSE(run_commits(1s + 10ms, 1000, 50ms, /*is_behind=*/false));
}

TEST_F(CatchUpThrottleTest, EndsIfTheLearnerStaysSlow) {
  EXPECT_TRUE(run_commits(2s, 100, 50ms));
  EXPECT_FALSE(run_commits(2s, 100, 50ms));
  EXPECT_FALSE(run_commits(8s, 100, 50ms));
}

}  // namespace
}  // namespace tessdb
