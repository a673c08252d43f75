#include "client/cluster_time.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

// The cluster's time is in 1970, so the local clock is far ahead.
EpochNotification make_time_notification(Duration cluster_time, Duration request_send_time) {
  return {true, {}, {}, cluster_time / 1us, request_send_time};
}

TEST(ClusterTimeTest, NotificationWithAWideRangeChangesNothing) {
  ClusterTime time;
  time.handle_notification({1}, make_time_notification(100s, 1s), TimePoint(1s));
  time.handle_notification({1}, make_time_notification(699s, 1s), TimePoint(3601s));
  EXPECT_EQ(time.get_time(TimePoint(3601s)), Timestamp(3700s + 250ms));
}

TEST(ClusterTimeTest, FollowsAStepThatTwoNodesReport) {
  ClusterTime time;
  time.handle_notification({1}, make_time_notification(100s, 1s), TimePoint(1s));
  for (const std::chrono::seconds cluster_time : {900s, 50s}) {
    const Timestamp previous_time = time.get_time(TimePoint(1s));
    time.handle_notification({1}, make_time_notification(cluster_time, 1s), TimePoint(1s));
    EXPECT_EQ(time.get_time(TimePoint(1s)), previous_time);
    time.handle_notification({2}, make_time_notification(cluster_time, 1s), TimePoint(1s));
    EXPECT_EQ(time.get_time(TimePoint(1s)), Timestamp(cluster_time + 250ms));
  }
}

TEST(ClusterTimeTest, FollowsALastingStepOfOneNodeUnlessAnotherDisagrees) {
  for (const bool has_second_node : {false, true}) {
    ClusterTime time;
    time.handle_notification({1}, make_time_notification(100s, 0s), TimePoint(0s));
    for (const Duration now : {1s, 2s, 3s, 4s}) {
      if (has_second_node) {
        time.handle_notification({2}, make_time_notification(100s + now, now), TimePoint(now));
      }
      time.handle_notification({1}, make_time_notification(50s + now, now), TimePoint(now));
    }
    EXPECT_EQ(time.get_time(TimePoint(4s)), Timestamp((has_second_node ? 104s : 54s) + 250ms));
  }
}

}  // namespace
}  // namespace tessdb
