#include "io/congestion_pacer.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

class CongestionPacerTest : public testing::Test {
 protected:
  static constexpr int kLinkCount = 80;

  // Without pacing, the process would make `demand` writes a second. Returns the interval in ms.
  double run_load(Duration duration, double demand, Duration link_delay) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      const double rate = 1 / (1 / demand + pacer_.get_interval() / 1.0s / kLinkCount);
      pacer_.add_paced_flushes(static_cast<std::int64_t>(rate / 10));
      pacer_.adjust_interval(link_delay, now_);
    }
    return pacer_.get_interval() / 1.0ms;
  }

  NetworkSettings settings_{.congested_flush_rate = 4000};
  CongestionPacer pacer_{settings_};
  TimePoint now_{1h};
};

TEST_F(CongestionPacerTest, QueueAtTheHostLimitsTheWriteRate) {
  EXPECT_EQ(run_load(2s, 100, 1200us), 0);
  EXPECT_NEAR(run_load(2s, 20'000, 6ms), 16, 1);
  EXPECT_NEAR(run_load(3s, 20'000, 1500us), 16, 1);
  EXPECT_EQ(run_load(2s, 2000, 6ms), 0);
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

TEST_F(CongestionPacerTest, BusyCoresOnAFastNetworkCauseNoPacing) {
  run_load(2s, 100, 60us);
  EXPECT_EQ(run_load(5s, 100'000, 5ms), 0);
}

}  // namespace
}  // namespace tessdb
