#include "cluster/placement/cpu_shortage.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

class CpuShortageDetectorTest : public testing::Test {
 protected:
  CpuShortage record_intervals(int count, CpuUsage usage, double peer_descheduled_share = 0) {
    for (; count > 0; --count) {
      detector_.record_interval(usage, peer_descheduled_share);
    }
    return detector_.get_shortage();
  }

  CpuShortageDetector detector_;
};

TEST_F(CpuShortageDetectorTest, IgnoresOverloadSharedLossSpareTimeAndOnePause) {
  EXPECT_EQ(record_intervals(2, {1, 0.5}), CpuShortage::kNone);
  EXPECT_EQ(record_intervals(10, {1, 0.05}), CpuShortage::kNone);
  EXPECT_EQ(record_intervals(10, {1, 0.4}, 0.3), CpuShortage::kNone);
  EXPECT_EQ(record_intervals(10, {0.7, 0.25}), CpuShortage::kNone);
  EXPECT_EQ(record_intervals(10, {0.1, 0.08}), CpuShortage::kNone);
  EXPECT_EQ(record_intervals(10, {0.6, 0.3}, 0.2), CpuShortage::kNone);
}

TEST_F(CpuShortageDetectorTest, WorkerWithSpareTimeGivesUpItsPrimariesWhileItRunsAtHalfSpeed) {
  EXPECT_EQ(record_intervals(4, {0.4, 0.2}, 0.05), CpuShortage::kNone);
  EXPECT_EQ(record_intervals(1, {0.4, 0.2}, 0.05), CpuShortage::kSevere);
  EXPECT_EQ(record_intervals(100, {0.2, 0.1}, 0.07), CpuShortage::kSevere);
  EXPECT_EQ(record_intervals(20, {0.12, 0.03}, 0.07), CpuShortage::kNone);
}

TEST_F(CpuShortageDetectorTest, RisesWithTheLossAndFallsOnlyAfterItHasEnded) {
  EXPECT_EQ(record_intervals(3, {1, 0.2}), CpuShortage::kModerate);
  EXPECT_EQ(record_intervals(3, {1, 0.4}), CpuShortage::kSevere);
  EXPECT_EQ(record_intervals(100, {0.5, 0.2}), CpuShortage::kSevere);
  EXPECT_EQ(record_intervals(9, {0.3, 0}), CpuShortage::kSevere);
  EXPECT_EQ(record_intervals(1, {0.3, 0}), CpuShortage::kModerate);
  EXPECT_EQ(record_intervals(10, {0.5, 0}), CpuShortage::kNone);
}

}  // namespace
}  // namespace tessdb
