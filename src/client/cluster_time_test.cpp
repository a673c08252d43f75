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
  time.handle_notification(make_time_notification(100s, 1s), TimePoint(1s));
  time.handle_notification(make_time_notification(699s, 1s), TimePoint(3601s));
  EXPECT_EQ(time.get_time(TimePoint(3601s)), Timestamp(3700s + 250ms));
}

TEST(ClusterTimeTest, FollowsAStepOfTheClusterTime) {
  ClusterTime time;
  for (const std::chrono::seconds cluster_time : {100s, 900s, 50s}) {
    time.handle_notification(make_time_notification(cluster_time, 1s), TimePoint(1s));
    EXPECT_EQ(time.get_time(TimePoint(1s)), Timestamp(cluster_time + 250ms));
  }
}

}  // namespace
}  // namespace tessdb
