#include <gtest/gtest.h>

#include "cluster/membership/adaptive_timeout.h"
#include "cluster/membership/flap_damper.h"
#include "cluster/membership/peer_table.h"
#include "cluster/membership/slowness_detector.h"
#include "cluster/membership/test_peer_reports.h"

namespace tessdb {
namespace {

constexpr TimePoint kStart{1h};

TEST(AdaptiveTimeoutTest, FollowsRecurringJitterButNotPauses) {
  const MembershipSettings settings;
  AdaptiveTimeout timeout(settings);
  TimePoint now = kStart;
  const auto record_window = [&](Duration gap) {
    timeout.advance_window(now += 1s);
    timeout.record_peer_delay(gap);
    return timeout.get_timeout();
  };
  EXPECT_EQ(record_window(300ms), 30ms);
  EXPECT_EQ(record_window(300ms), 30ms);
  EXPECT_EQ(record_window(70ms), 30ms);
  EXPECT_EQ(record_window(15ms), 60ms);
  EXPECT_EQ(record_window(70ms), 75ms);
  for (int window_count = 0; window_count < 30; ++window_count) {
    record_window(1ms);
  }
  EXPECT_EQ(timeout.get_timeout(), 30ms);
}

TEST(AdaptiveTimeoutTest, BrieflyFollowsRecurringDelaysOfTheObserver) {
  const MembershipSettings settings;
  AdaptiveTimeout timeout(settings);
  TimePoint now = kStart;
  const auto record_window = [&](Duration delay) {
    timeout.advance_window(now += 100ms);
    timeout.record_own_delay(delay);
    return timeout.get_timeout();
  };
  EXPECT_EQ(record_window(80ms), settings.min_suspicion_timeout);
  EXPECT_EQ(record_window(25ms), 100ms);
  EXPECT_EQ(record_window(80ms), settings.descheduled_worker_timeout);
  for (int window_count = 0; window_count < 30; ++window_count) {
    record_window(1ms);
  }
  EXPECT_EQ(timeout.get_timeout(), settings.min_suspicion_timeout);
}

TEST(SlownessDetectorTest, NeedsLateAcknowledgementsAndALatePeer) {
  const auto is_slow = [](Duration ack_delay, Duration peer_delay, Duration own_delay,
                          int window_count, Duration round_trip = 100us) {
    SlownessDetector detector;
    detector.record_ack_delay(round_trip);
    for (int index = 0; index < window_count; ++index) {
      detector.record_ack_delay(ack_delay);
      detector.record_peer_scheduling_delay(peer_delay);
      detector.finish_window({}, own_delay, kStart);
    }
    return detector.is_slow(kStart);
  };
  EXPECT_TRUE(is_slow(5ms, 5ms, 100us, 3));
  EXPECT_FALSE(is_slow(5ms, 5ms, 100us, 2));
  EXPECT_FALSE(is_slow(5ms, 100us, 5ms, 3));  // The observer is the slow node.
  EXPECT_FALSE(is_slow(20ms, 8ms, 5ms, 3));   // Both nodes are overloaded.
  EXPECT_FALSE(is_slow(300us, 5ms, 100us, 3));
  EXPECT_FALSE(is_slow(6ms, 3ms, 100us, 3, 1ms));  // The network is about as slow as the peer.
  EXPECT_TRUE(is_slow(12ms, 9ms, 100us, 3, 1ms));
}

TEST(SlownessDetectorTest, ToleratesDelaysThatAreUsualForALoadedNetwork) {
  SlownessDetector detector;
  const auto is_slow_after = [&](Duration ack_delay, Duration peer_delay) {
    for (int index = 0; index < 10; ++index) {
      detector.record_ack_delay(ack_delay);
      detector.record_peer_scheduling_delay(peer_delay);
      detector.finish_window({}, 500us, kStart);
    }
    return detector.is_slow(kStart);
  };
  EXPECT_FALSE(is_slow_after(700us, 100us));
  EXPECT_FALSE(is_slow_after(7ms, 1ms));
  EXPECT_FALSE(is_slow_after(14ms, 8ms));
  EXPECT_TRUE(is_slow_after(70ms, 60ms));
}

TEST(FlapDamperTest, DoublesTheDelayUntilTheNodeIsStable) {
  const MembershipSettings settings{.max_readmission_delay = 500ms};
  FlapDamper damper(settings);
  const NodeId node{2};
  TimePoint now = kStart;
  for (const Duration expected : {0ms, 100ms, 200ms, 400ms, 500ms}) {
    EXPECT_EQ(damper.record_removal(node, now += 1s), expected);
    EXPECT_EQ(damper.get_readmission_time(node), now + expected);
    damper.record_admission(node, now += 5s);
  }
  EXPECT_EQ(damper.record_removal(node, now + 3s), 0ms);
}

// The table of node 1 in a cluster of two nodes.
class PeerTableTest : public testing::Test {
 protected:
  PeerTableTest() { peers_.install_view(peer_reports_.get_view(), kStart); }

  ClusterConfig config_;
  TestPeerReports peer_reports_{1, 2};
  PeerTable peers_{config_, peer_reports_.get_member(1)};
  Member peer_ = peer_reports_.get_member(2);
  Member other_process_{peer_.node, Incarnation{999}};
};

TEST_F(PeerTableTest, OnlyAReplyAfterTheViewProvesARestart) {
  peers_.record_reply(other_process_, kStart - 1ms, kStart - 1ms);
  EXPECT_FALSE(peers_.collect_peer_reports(kStart).has_lost_memory(peer_));
  peers_.record_reply(other_process_, kStart + 1ms, kStart + 1ms);
  EXPECT_TRUE(peers_.collect_peer_reports(kStart).has_lost_memory(peer_));
}

TEST_F(PeerTableTest, SecondProcessCannotDisplaceALiveNode) {
  peers_.record_reply(peer_, kStart, kStart);
  Heartbeat heartbeat{.sequence = 1, .report = {.is_draining = true}};
  peers_.record_report(other_process_, heartbeat, kStart);
  EXPECT_EQ(peers_.get_peer(peer_.node).incarnation, peer_.incarnation);
  EXPECT_FALSE(peers_.get_peer(peer_.node).report.is_draining);
  EXPECT_FALSE(plan_view(peers_.collect_peer_reports(kStart)).has_value());
}

TEST_F(PeerTableTest, QuorumEvidenceDatesFromTheProbe) {
  EXPECT_EQ(peers_.get_quorum_time(kStart), TimePoint::min());
  peers_.record_reply(peer_reports_.get_member(0), kStart + 1s, kStart + 1s);
  peers_.record_reply(other_process_, kStart + 2s, kStart + 2s);
  EXPECT_EQ(peers_.get_quorum_time(kStart + 9s), kStart + 1s);
}

}  // namespace
}  // namespace tessdb
