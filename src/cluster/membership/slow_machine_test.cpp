// A slow machine gets the blame for what it causes, and keeps it while it is slow.

#include <gtest/gtest.h>

#include "cluster/membership/adaptive_timeout.h"
#include "cluster/membership/link_congestion_detector.h"
#include "cluster/membership/slow_link_detector.h"
#include "cluster/membership/test_peer_reports.h"

namespace tessdb {
namespace {

TEST(LinkCongestionDetectorTest, NeedsLateRepliesOfTwoProcessesAndNoPunctualOne) {
  const MembershipSettings settings;
  LinkCongestionDetector detector(settings);
  TimePoint now{1h};
  const auto record_interval = [&](Duration first, Duration second, Duration usual) {
    now += kControlHeartbeatInterval;
    detector.record_reply(NodeId{1}, now, usual, now + first);
    detector.record_reply(NodeId{2}, now, usual, now + second);
    detector.finish_interval();
    return detector.is_congested();
  };
  EXPECT_FALSE(record_interval(1ms, 90ms, 100us));
  EXPECT_FALSE(record_interval(40ms, 40ms, 20ms));
  EXPECT_TRUE(record_interval(40ms, 40ms, 100us));
  EXPECT_FALSE(detector.is_often_congested());
  for (int count = 0; count < 10; ++count) {
    record_interval(40ms, 40ms, 100us);
    EXPECT_FALSE(record_interval(1ms, 1ms, 100us));
  }
  EXPECT_TRUE(detector.is_often_congested());
  for (int count = 0; count < 30; ++count) {
    record_interval(1ms, 1ms, 100us);
  }
  EXPECT_FALSE(detector.is_often_congested());
}

class SlowLinkDetectorTest : public testing::Test {
 protected:
  // The round trips repeat. Returns true if the link is slow afterwards.
  bool record_round_trips(Duration duration, const std::vector<Duration>& round_trips) {
    for (std::int64_t index = 0; index < duration / kControlHeartbeatInterval; ++index) {
      detector_.record_reply(NodeId{1}, round_trips[index % round_trips.size()], 100us);
      detector_.finish_interval({}, !detector_.is_slow(), now_ += kControlHeartbeatInterval);
    }
    return detector_.is_slow();
  }

  MembershipSettings settings_;
  SlowLinkDetector detector_{settings_};
  TimePoint now_{1h};
};

TEST_F(SlowLinkDetectorTest, LinkStaysSlowWhileItsHostDelaysSomePacketsWithoutLoad) {
  ASSERT_FALSE(record_round_trips(5s, {100us}));
  ASSERT_TRUE(record_round_trips(5s, {4ms}));
  EXPECT_TRUE(record_round_trips(60s, {100us, 1500us, 300us, 100us, 1800us}));
  EXPECT_FALSE(record_round_trips(5s, {100us}));
}

TEST_F(SlowLinkDetectorTest, LinkRecoversWithItsUsualDistanceAndJitter) {
  const std::vector<Duration> usual_round_trips{800us, 1900us};
  ASSERT_FALSE(record_round_trips(120s, usual_round_trips));
  ASSERT_TRUE(record_round_trips(5s, {9ms}));
  EXPECT_FALSE(record_round_trips(5s, usual_round_trips));
}

TEST(SlownessDetectorTest, PeerStaysSlowWhileItsTimersAreLateWithoutLoad) {
  SlownessDetector detector;
  TimePoint now{1h};
  const auto record_windows = [&](int count, Duration ack_delay, Duration peer_delay) {
    for (; count > 0; --count) {
      detector.record_ack_delay(ack_delay);
      detector.record_peer_scheduling_delay(peer_delay);
      detector.finish_window({}, 100us, now += 1s);
    }
    return detector.is_slow(now);
  };
  ASSERT_FALSE(record_windows(5, 200us, 100us));
  ASSERT_TRUE(record_windows(3, 5ms, 5ms));
  EXPECT_TRUE(record_windows(60, {}, 1200us));
  EXPECT_FALSE(record_windows(10, {}, 200us));
}

TEST(AdaptiveTimeoutTest, AllowsForTheTailOfANetworkThatIsLateInMostSeconds) {
  const MembershipSettings settings;
  AdaptiveTimeout timeout(settings);
  TimePoint now{1h};
  const auto record_windows = [&](int count, Duration delay) {
    for (; count > 0; --count) {
      timeout.advance_window(now += 1s);
      timeout.record_peer_delay(delay);
    }
    return timeout.get_timeout();
  };
  EXPECT_EQ(record_windows(10, 20ms), 75ms);
  EXPECT_EQ(record_windows(10, 20ms), 160ms);
  EXPECT_EQ(record_windows(20, 60ms), settings.descheduled_worker_timeout);
  EXPECT_EQ(record_windows(30, 3ms), settings.min_suspicion_timeout);
}

TEST(SlowMachinePlannerTest, CongestedNodeIsSuspendedInsteadOfThePeerThatItSuspects) {
  for (const std::uint16_t node : {3, 4}) {
    TestPeerReports peer_reports(3, 2);
    const std::uint16_t peer = 7 - node;
    peer_reports.get_report(node).has_congested_link = true;
    peer_reports.report_suspicion(node, peer, Fault::kSilent);
    EXPECT_EQ(peer_reports.change_view(), fmt::format("1 2 | {} s{} w5 w6 | 5 6", peer, node));
  }
}

TEST(SlowMachinePlannerTest, CongestedNodeStillReplacesAPeerThatDoesNotAnswer) {
  TestPeerReports peer_reports(3, 2);
  peer_reports.get_report(3).has_congested_link = true;
  peer_reports.silence_node(4, 3, Fault::kSilent);
  EXPECT_EQ(peer_reports.change_view(), "1 2 | 3 s4 w5 w6 | 5 6");
}

TEST(SlowMachinePlannerTest, NodeWithACpuShortageLosesAMutualSuspicion) {
  TestPeerReports peer_reports(3, 2);
  peer_reports.get_report(3).has_cpu_shortage = true;
  peer_reports.report_suspicion(3, 4, Fault::kSilent);
  peer_reports.report_suspicion(4, 3, Fault::kSilent);
  EXPECT_EQ(peer_reports.change_view(), "1 2 | 4 s3 w5 w6 | 5 6");
}

TEST(SlowMachinePlannerTest, GroupWithACpuShortageIsNotChosenAsWitness) {
  TestPeerReports peer_reports(3, 2);
  peer_reports.get_report(6).has_cpu_shortage = true;
  peer_reports.silence_node(4, 3, Fault::kSilent);
  EXPECT_EQ(peer_reports.change_view(), "1 2 | 3 s4 w1 w2 | 5 6");
}

TEST(SlowMachinePlannerTest, WitnessDoesNotGetABusyReplicaSuspendedAsSlow) {
  TestPeerReports peer_reports(2, 3);
  peer_reports.silence_node(3, 1, Fault::kSilent);
  ASSERT_EQ(peer_reports.change_view(), "1 2 s3 w4 w5 w6 | 4 5 6");
  peer_reports.report_suspicion(4, 2, Fault::kSlow);
  EXPECT_EQ(peer_reports.change_view(), "unchanged");
  peer_reports.report_suspicion(1, 2, Fault::kSlow);
  EXPECT_EQ(peer_reports.change_view(), "1 s3 s2 w4 w5 w6 | 4 5 6");
}

// Node 3 is the last replica of group 1, and its link is congested. Nodes 5 and 6 witness for it.
class CongestedLastReplicaTest : public testing::Test {
 protected:
  CongestedLastReplicaTest() {
    peer_reports_.silence_node(4, 3, Fault::kSilent);
    EXPECT_EQ(peer_reports_.change_view(), "1 2 | 3 s4 w5 w6 | 5 6");
    peer_reports_.get_report(3).has_congested_link = true;
  }

  void add_congested_candidate() {
    peer_reports_.report_log_state(4, LogState::kCurrent);
    peer_reports_.get_report(4).has_congested_link = true;
  }

  TestPeerReports peer_reports_{3, 2};
};

TEST_F(CongestedLastReplicaTest, ItsSuspicionOfAWitnessMustLast) {
  peer_reports_.report_suspicion(3, 5, Fault::kUnreachable);
  EXPECT_EQ(peer_reports_.change_view(), "unchanged");
  peer_reports_.get_report(3).confirmed_suspects = {NodeId{5}};
  EXPECT_EQ(peer_reports_.change_view(), "1 2 | 3 s4 w1 w2 | 6 s5 w1 w2");
}

TEST_F(CongestedLastReplicaTest, AsProposerItLeavesASilentWitnessToThePeerOfThatNode) {
  peer_reports_.silence_node(5, 3, Fault::kUnreachable);
  EXPECT_EQ(peer_reports_.change_view(3), "unchanged");
  peer_reports_.report_suspicion(6, 5, Fault::kSilent);
  EXPECT_EQ(peer_reports_.change_view(3), "1 2 | 3 s4 w1 w2 | 6 s5 w1 w2");
}

TEST_F(CongestedLastReplicaTest, WitnessThatItsOwnPeerSuspectsIsSuspended) {
  peer_reports_.report_suspicion(3, 5, Fault::kSilent);
  peer_reports_.report_suspicion(6, 5, Fault::kSilent);
  EXPECT_EQ(peer_reports_.change_view(), "1 2 | 3 s4 w1 w2 | 6 s5 w1 w2");
}

TEST_F(CongestedLastReplicaTest, GroupGoesOfflineInsteadOfPromotingAnotherCongestedNode) {
  add_congested_candidate();
  peer_reports_.report_suspicion(5, 3, Fault::kUnreachable);
  EXPECT_EQ(peer_reports_.change_view(), "unchanged");
  peer_reports_.report_suspicion(6, 3, Fault::kUnreachable);
  EXPECT_EQ(peer_reports_.change_view(), "1 2 | sealing 3 s4 w5 w6 | 5 6");
}

TEST_F(CongestedLastReplicaTest, HealthyPeerReplacesIt) {
  peer_reports_.report_log_state(4, LogState::kCurrent);
  peer_reports_.report_suspicion(5, 3, Fault::kUnreachable);
  EXPECT_EQ(peer_reports_.change_view(), "1 2 | 4 s3 w5 w6 | 5 6");
}

TEST_F(CongestedLastReplicaTest, CongestedPeerReplacesItAfterALastingSilence) {
  add_congested_candidate();
  peer_reports_.report_suspicion(5, 3, Fault::kUnreachable);
  peer_reports_.get_report(5).confirmed_suspects = {NodeId{3}};
  EXPECT_EQ(peer_reports_.change_view(), "1 2 | 4 s3 w5 w6 | 5 6");
}

TEST_F(CongestedLastReplicaTest, CongestedPeerReplacesItWhenItsWorkerStalls) {
  add_congested_candidate();
  peer_reports_.get_report(3).has_stalled_worker = true;
  peer_reports_.report_suspicion(5, 3, Fault::kUnreachable);
  EXPECT_EQ(peer_reports_.change_view(), "1 2 | 4 s3 w5 w6 | 5 6");
}

TEST_F(CongestedLastReplicaTest, CongestedPeerReplacesItWhenItEnds) {
  add_congested_candidate();
  peer_reports_.set_refusing(3);
  peer_reports_.report_suspicion(5, 3, Fault::kStopped);
  EXPECT_EQ(peer_reports_.change_view(), "1 2 | 4 s3 w5 w6 | 5 6");
}

}  // namespace
}  // namespace tessdb
