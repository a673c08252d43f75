#include "cluster/membership/loss_detector.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

class LossDetectorTest : public testing::Test {
 protected:
  static constexpr std::array kPeers = {NodeId{1}, NodeId{2}, NodeId{3}};

  LossDetectorTest() { run_for(3s); }

  void run_for(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      detector_.record_run(now_);
    }
  }

  void probe_peer(NodeId peer, Duration round_trip = 1ms) {
    run_for(1ms);
    const TimePoint probe_time = now_;
    run_for(round_trip);
    detector_.record_reply(peer, probe_time, now_);
  }

  MembershipSettings settings_;
  LossDetector detector_{settings_, kPeers.size()};
  TimePoint now_ = TimePoint() + 1h;
};

TEST_F(LossDetectorTest, PathsThatLeaveTheBackoffOfOneSplitInTurnAreNotLossy) {
  for (const Duration round_trip : {1ms, 100ms}) {
    for (const NodeId peer : kPeers) {
      probe_peer(peer, round_trip);
    }
  }
  EXPECT_FALSE(detector_.is_lossy(now_));
}

TEST_F(LossDetectorTest, DelaysSoonAfterAStallOfTheThreadAreNoEvidence) {
  now_ += 100ms;
  for (const NodeId peer : kPeers) {
    probe_peer(peer);
    probe_peer(peer, 100ms);
  }
  EXPECT_FALSE(detector_.is_lossy(now_));
}

TEST_F(LossDetectorTest, LongDelaysShowLossOnlyInQuickSuccession) {
  for (const Duration interval : {2s, 0s}) {
    for (const NodeId peer : kPeers) {
      run_for(interval);
      probe_peer(peer);
      probe_peer(peer, 600ms);
    }
    EXPECT_EQ(detector_.is_lossy(now_), interval == 0s);
  }
  run_for(settings_.max_readmission_delay);
  EXPECT_FALSE(detector_.is_lossy(now_));
}

TEST_F(LossDetectorTest, SeriesOfDelaysShowsLossHoweverLongEachTakes) {
  for (const NodeId peer : kPeers) {
    probe_peer(peer);
    probe_peer(peer, 1200ms);
  }
  EXPECT_TRUE(detector_.is_lossy(now_));
}

}  // namespace
}  // namespace tessdb
