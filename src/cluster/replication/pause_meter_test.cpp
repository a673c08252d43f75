#include "cluster/replication/pause_meter.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

// Returns the tolerance of a worker that stops for `pause` in each `period`.
Duration measure_tolerance(Duration pause, Duration period) {
  PauseMeter meter;
  for (TimePoint now; now < TimePoint(10s + period / 2);) {
    now = meter.poll(now);
    now += now.time_since_epoch() % period == 0ns ? pause : 0ns;
  }
  return meter.get_tolerance();
}

TEST(PauseMeterTest, ToleranceFollowsTheShareOfPauses) {
  EXPECT_EQ(measure_tolerance(0ms, 100ms), 0ns);
  EXPECT_LT(measure_tolerance(100ms, 5s), 1ms);
  EXPECT_NEAR(measure_tolerance(70ms, 100ms) / 1ms, 45, 5);
}

}  // namespace
}  // namespace tessdb
