#include "engine/partition/switch_gate.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

constexpr Duration kTimeout = 10s;
constexpr TimePoint kStart(1h);

TEST(SwitchGateTest, RefusesNewScansUntilTheOpenOneEnds) {
  SwitchGate gate;
  ASSERT_TRUE(gate.admit_scan(kTimeout, kStart));
  EXPECT_FALSE(gate.update_readiness(true, kStart));
  EXPECT_FALSE(gate.admit_scan(kTimeout, kStart + 10ms));
  gate.set_oldest_scan_times(kNever, kNever);
  EXPECT_TRUE(gate.update_readiness(true, kStart + 20ms));
}

TEST(SwitchGateTest, AdmitsScansBesideALongOne) {
  SwitchGate gate;
  ASSERT_TRUE(gate.admit_scan(kTimeout, kStart));
  EXPECT_FALSE(gate.update_readiness(true, kStart + 1min));
  EXPECT_TRUE(gate.admit_scan(kTimeout, kStart + 1min));
}

TEST(SwitchGateTest, WithoutAViewAdmitsAScanOnlyAfterItsReportHasExpired) {
  SwitchGate gate;
  TimePoint now = kStart;
  for (; gate.update_readiness(true, now); now += 10ms) {
    ASSERT_FALSE(gate.admit_scan(kTimeout, now));
    ASSERT_LT(now, kStart + SwitchGate::kSwitchTimeout);
  }
  EXPECT_FALSE(gate.admit_scan(kTimeout, now));
  EXPECT_TRUE(gate.admit_scan(kTimeout, now + SwitchGate::kReportLifetime));
  gate.set_oldest_scan_times(kNever, kNever);
  EXPECT_TRUE(gate.update_readiness(true, now + SwitchGate::kRetryInterval));
}

TEST(SwitchGateTest, GatesRetryTogetherAfterTimeoutsAtDifferentTimes) {
  for (const TimePoint refusal_time : {kStart - 1s, kStart + 1500ms}) {
    SwitchGate gate;
    ASSERT_TRUE(gate.update_readiness(true, refusal_time));
    ASSERT_FALSE(gate.admit_scan(kTimeout, refusal_time));
    EXPECT_FALSE(gate.update_readiness(true, kStart + SwitchGate::kRetryInterval - 1ms));
    EXPECT_TRUE(gate.update_readiness(true, kStart + SwitchGate::kRetryInterval));
  }
}

TEST(SwitchGateTest, ScanWithAShortTimeoutOpensInTimeButOnlyAfterTheReadinessHasEnded) {
  constexpr TimePoint kDeadline = kStart + 300ms;
  SwitchGate gate;
  TimePoint now = kStart;
  for (; gate.update_readiness(true, now); now += 1ms) {
    ASSERT_FALSE(gate.admit_scan(kDeadline - now, now));
  }
  for (const TimePoint end_time = now + 50ms; now < end_time; now += 1ms) {
    ASSERT_FALSE(gate.update_readiness(true, now));
    ASSERT_FALSE(gate.admit_scan(kDeadline - now, now));
  }
  EXPECT_TRUE(gate.admit_scan(200ms, kStart + 100ms));
  gate.set_oldest_scan_times(kNever, kNever);
  EXPECT_TRUE(gate.update_readiness(true, kDeadline));
}

}  // namespace
}  // namespace tessdb
