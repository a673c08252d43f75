#include "cluster/durability/log_throttle.h"

#include <gtest/gtest.h>

#include "cluster/durability/log_rate_meter.h"

namespace tessdb {
namespace {

TEST(LogThrottleTest, LimitsFollowADiskThatWritesLessThanOneBatchEachSecond) {
  const DurabilitySettings settings;
  LogRateMeter meter(settings, 1);
  const TimePoint start;
  meter.record_batch(kKiB, start, start + 500ms);
  EXPECT_EQ(meter.get_backlog_limit(start + 500ms), settings.log_batch_bytes);
  meter.record_batch(512 * kKiB, start + 500ms, start + 1s);
  EXPECT_EQ(meter.get_backlog_limit(start + 1s), kMiB);
  EXPECT_EQ(meter.get_batch_limit(start + 1s), kMiB);
  meter.record_batch(kMiB, start + 1s, start + 1010ms);
  EXPECT_GT(meter.get_backlog_limit(start + 1010ms), 99 * kMiB);
  EXPECT_EQ(meter.get_batch_limit(start + 1010ms), settings.log_batch_bytes);
}

TEST(LogThrottleTest, OneSlowSyncLeavesEachWorkerABatch) {
  const DurabilitySettings settings;
  LogRateMeter meter(settings, 6);
  const TimePoint start;
  meter.record_write(4 * kMiB, start, start + 5ms);
  EXPECT_EQ(LogRateMeter::estimate_stall_limit(settings, 6, meter.get_peak_limit(start), 1s),
            6 * settings.log_batch_bytes);
  meter.record_batch(kKiB, start + 5ms, start + 305ms);
  EXPECT_EQ(meter.get_backlog_limit(start + 305ms), 6 * settings.log_batch_bytes);
  EXPECT_EQ(meter.get_batch_limit(start + 305ms), 6 * settings.log_batch_bytes);
}

TEST(LogThrottleTest, WritesKeepAQuarterOfTheRateWhileALongBacklogShrinks) {
  constexpr std::uint64_t kEpochBytes = 1000;
  LogThrottle throttle;
  Epoch announced{1, 0};
  std::uint64_t logged_bytes = 0;
  const auto offer_writes = [&] {
    ++announced.number;
    logged_bytes += throttle.check_backlog({announced}, logged_bytes).is_ok() ? kEpochBytes : 0;
  };
  while (announced.number < 100) {
    offer_writes();
  }
  for (Epoch closed{1, 1}; closed.number <= 40; ++closed.number) {
    throttle.set_limit({closed, 5 * kEpochBytes});
    offer_writes();
  }
  EXPECT_EQ(logged_bytes, 110 * kEpochBytes);
}

}  // namespace
}  // namespace tessdb
