#include "cluster/placement/cpu_wait.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

class CpuWaitDetectorTest : public testing::Test {
 protected:
  CpuShortage record_intervals(int count, CpuWaitReport own,
                               const std::vector<CpuWaitReport>& references) {
    for (; count > 0; --count) {
      detector_.record_interval(own, references);
    }
    return detector_.get_shortage();
  }

  CpuWaitDetector detector_;
};

TEST_F(CpuWaitDetectorTest, IgnoresOnePauseSharedContentionAndUnevenLoad) {
  EXPECT_EQ(record_intervals(3, {0.9, 0.1}, {{0.01, 0.1}}), CpuShortage::kNone);
  EXPECT_EQ(record_intervals(10, {0.4, 0.2}, {{0.3, 0.2}}), CpuShortage::kNone);
  EXPECT_EQ(record_intervals(10, {0.4, 0.4}, {{0.03, 0.02}}), CpuShortage::kNone);
  EXPECT_EQ(record_intervals(10, {0.25, 0.6}, {{0.01, 0.6}}), CpuShortage::kNone);
  EXPECT_EQ(record_intervals(10, {0.5, 0.1}, {}), CpuShortage::kNone);
}

TEST_F(CpuWaitDetectorTest, WorkerThatWakesUpLateHasAShortageUntilThatEnds) {
  record_intervals(2, {0.5, 0.1}, {{0.12, 0.15}});
  record_intervals(1, {0.2, 0.1}, {{0.12, 0.15}});
  EXPECT_EQ(record_intervals(2, {0.5, 0.1}, {{0.6, 0.1}, {0.12, 0.15}}), CpuShortage::kSevere);
  EXPECT_EQ(record_intervals(100, {0.3, 0.05}, {{0.15, 0.25}}), CpuShortage::kSevere);
  for (int count = 0; count < 5; ++count) {
    record_intervals(1, {0.1, 0.05}, {{0.2, 0.25}});
    record_intervals(1, {0.2, 0.05}, {{0.1, 0.25}});
  }
  EXPECT_EQ(detector_.get_shortage(), CpuShortage::kModerate);
  EXPECT_EQ(record_intervals(10, {0.01, 0.1}, {{0.01, 0.2}}), CpuShortage::kNone);
}

}  // namespace
}  // namespace tessdb
