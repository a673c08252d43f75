#include "io/congestion_pacer.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

class CongestionPacerTest : public testing::Test {
 protected:
  static constexpr int kLinkCount = 80;

  // Without pacing, the process would make `demand` writes a second.
  [[nodiscard]] double compute_write_rate(double demand) const {
    return 1 / (1 / demand + pacer_.get_interval() / 1.0s / kLinkCount);
  }

  // Returns the interval in ms.
  double run_load(Duration duration, double demand, Duration link_delay) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      pacer_.add_paced_flushes(static_cast<std::int64_t>(compute_write_rate(demand) / 10));
      pacer_.add_worker_time(busy_percent_ * 1ms, 100ms);
      pacer_.adjust_interval(link_delay, now_);
    }
    return pacer_.get_interval() / 1.0ms;
  }

  NetworkSettings settings_{.congested_flush_rate = 4000};
  CongestionPacer pacer_{settings_};
  TimePoint now_{1h};
  int busy_percent_ = 90;
};

TEST_F(CongestionPacerTest, QueueAtTheHostLimitsTheWriteRate) {
  EXPECT_EQ(run_load(2s, 100, 1200us), 0);
  EXPECT_NEAR(run_load(2s, 20'000, 6ms), 16, 1);
  EXPECT_NEAR(run_load(3s, 20'000, 1500us), 16, 1);
  EXPECT_EQ(run_load(2s, 2000, 6ms), 0);
}

TEST_F(CongestionPacerTest, BudgetFollowsTheUtilizationOfTheWorkers) {
  run_load(2s, 100, 1200us);
  for (const auto& [busy_percent, expected_rate, expected_reply_factor] :
       {std::tuple(20, 16'000, 0.5), {90, 4000, 1.5}, {60, 10'000, 1.0}, {40, 16'000, 0.5}}) {
    busy_percent_ = busy_percent;
    run_load(4s, 50'000, 6ms);
    EXPECT_NEAR(compute_write_rate(50'000), expected_rate, 200);
    EXPECT_NEAR(1.0 * pacer_.get_reply_interval() / pacer_.get_interval(), expected_reply_factor,
                0.01);
  }
}

TEST_F(CongestionPacerTest, PacingEndsWithTheQueue) {
  run_load(2s, 100, 1200us);
  run_load(2s, 20'000, 6ms);
  EXPECT_EQ(run_load(60s, 20'000, 1300us), 0);
}

TEST_F(CongestionPacerTest, DistanceAloneCausesNoPacing) {
  run_load(2s, 100, 5ms);
  EXPECT_EQ(run_load(5s, 100'000, 5200us), 0);
}

TEST_F(CongestionPacerTest, PacingEndsOnAPathThatHasBecomeLonger) {
  run_load(2s, 20'000, 1200us);
  for (const Duration link_delay : {1900us, 6000us}) {
    EXPECT_GT(run_load(5s, 20'000, link_delay), 0);
    EXPECT_EQ(run_load(115s, 20'000, link_delay), 0);
  }
  EXPECT_NEAR(run_load(2s, 20'000, 11ms), 16, 1);
}

TEST_F(CongestionPacerTest, DelayWithoutLoadIsTheLengthOfThePath) {
  run_load(2s, 100, 1200us);
  run_load(120s, 100, 2ms);
  EXPECT_NEAR(run_load(2s, 20'000, 2600us), 16 * 0.3, 0.1);
}

TEST_F(CongestionPacerTest, QueueThatThePacingLimitsDoesNotGrowForAnHour) {
  run_load(2s, 100, 1200us);
  const auto compute_link_delay = [&] {
    return std::chrono::duration_cast<Duration>(1200us + compute_write_rate(20'000) * 400ns);
  };
  for (const TimePoint start_time = now_; now_ < start_time + 1h;) {
    run_load(100ms, 20'000, compute_link_delay());
    ASSERT_LT(compute_link_delay(), now_ < start_time + 2s ? 10ms : 4ms);
  }
}

TEST_F(CongestionPacerTest, BusyCoresOnAFastNetworkCauseNoPacing) {
  run_load(2s, 100, 60us);
  EXPECT_EQ(run_load(5s, 100'000, 5ms), 0);
}

}  // namespace
}  // namespace tessdb
