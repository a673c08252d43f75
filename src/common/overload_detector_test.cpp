#include "common/overload_detector.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

class OverloadDetectorTest : public testing::Test {
 protected:
  // Serves one entry each millisecond, whose delay changes linearly. Returns the refusals.
  int serve_queue(Duration duration, Duration first_delay, Duration last_delay) {
    int refusal_count = 0;
    for (int index = 0; index < duration / 1ms; ++index) {
      const Duration delay = first_delay + (last_delay - first_delay) * index / (duration / 1ms);
      refusal_count += detector_.should_refuse(queue_, delay, now_ += 1ms) ? 1 : 0;
    }
    return refusal_count;
  }

  OverloadDetector detector_;
  OverloadDetector::QueueHistory queue_;
  TimePoint now_{1h};
};

TEST_F(OverloadDetectorTest, BacklogsOfPausesAreServed) {
  for (const Duration pause : {300ms, 1000ms, 3000ms, 4000ms, 5000ms}) {
    now_ += pause;
    EXPECT_EQ(serve_queue(5 * pause, pause, 100ms), 0);
  }
}

TEST_F(OverloadDetectorTest, ConstantBacklogIsServed) {
  EXPECT_EQ(serve_queue(1500ms, 0ms, 1500ms), 0);
  EXPECT_EQ(serve_queue(60s, 1500ms, 1500ms), 0);
}

TEST_F(OverloadDetectorTest, GrowingDelayIsCutToTheTargetUntilTheOverloadEnds) {
  EXPECT_EQ(serve_queue(2s, 0s, 1s), 0);
  EXPECT_GT(serve_queue(200ms, 1s, 1100ms), 0);
  for (int count = 0; count < 100; ++count) {
    EXPECT_EQ(serve_queue(100ms, 0ms, OverloadDetector::kTargetDelay), 0);
    EXPECT_EQ(serve_queue(40ms, 200ms, 100ms), 40);
  }
  OverloadDetector::QueueHistory other_queue;
  EXPECT_FALSE(detector_.should_refuse_arrival(other_queue, now_));
  EXPECT_TRUE(detector_.should_refuse(other_queue, 100ms, now_));
  EXPECT_TRUE(detector_.should_refuse_arrival(queue_, now_));
  EXPECT_EQ(serve_queue(1s, 0ms, 0ms), 0);
  EXPECT_FALSE(detector_.should_refuse_arrival(queue_, now_));
  EXPECT_EQ(serve_queue(1s, 1s, 0ms), 0);
}

TEST_F(OverloadDetectorTest, SmallExcessIsDelayedUntilItsDelayReachesSeconds) {
  EXPECT_EQ(serve_queue(8s, 0s, 1900ms), 0);
  EXPECT_GT(serve_queue(1s, 1900ms, 2200ms), 0);
}

TEST_F(OverloadDetectorTest, FewLateEntriesDoNotProlongAnOverload) {
  EXPECT_GT(serve_queue(3s, 0s, 1500ms), 0);
  for (int index = 0; index < 100; ++index) {
    EXPECT_EQ(serve_queue(90ms, 0ms, 0ms), 0);
    const int refusal_count = serve_queue(10ms, 100ms, 60ms);
    EXPECT_TRUE(index < 20 || refusal_count == 0) << index;
  }
}

TEST_F(OverloadDetectorTest, PausesDoNotProlongAnOverload) {
  EXPECT_GT(serve_queue(3s, 0s, 1500ms), 0);
  for (int index = 0; index < 20; ++index) {
    EXPECT_EQ(serve_queue(300ms, 0ms, 0ms), 0);
    now_ += 100ms;
    const int refusal_count = serve_queue(50ms, 100ms, 0ms);
    EXPECT_TRUE(index < 2 || refusal_count == 0) << index;
  }
}

}  // namespace
}  // namespace tessdb
