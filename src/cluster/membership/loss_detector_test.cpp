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

  // A late reply is the result of a loss.
  void probe_peer(NodeId peer, Duration round_trip = 1ms) {
    exchange_probe(peer, round_trip, round_trip > 1ms);
  }

  void exchange_probe(NodeId peer, Duration round_trip, bool has_loss) {
    run_for(1ms);
    const TimePoint probe_time = now_;
    run_for(round_trip);
    lost_packet_counts_[peer] += has_loss ? 1 : 0;
    detector_.record_reply(
        peer, {probe_time, lost_packet_counts_[peer], false, peer.value <= diagnosed_peer_count_},
        now_);
  }

  // Each of the first `lossy_path_count` paths has one quickly repaired loss in 100 probes.
  void sample_peers(Duration duration, int lossy_path_count = 0) {
    detector_.set_sampled_peers({kPeers.begin(), kPeers.end()});
    const TimePoint end_time = now_ + duration;
    for (int round = 1; now_ < end_time; ++round) {
      for (const NodeId peer : kPeers) {
        exchange_probe(peer, 1ms, round % 100 == 10 * peer.value && peer.value <= lossy_path_count);
      }
    }
  }

  int diagnosed_peer_count_ = 0;
  std::map<NodeId, std::uint32_t> lost_packet_counts_;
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
  EXPECT_FALSE(detector_.is_lossy());
}

TEST_F(LossDetectorTest, DelaysSoonAfterAStallOfTheThreadAreNoEvidence) {
  now_ += 100ms;
  for (const NodeId peer : kPeers) {
    probe_peer(peer);
    probe_peer(peer, 100ms);
  }
  EXPECT_FALSE(detector_.is_lossy());
}

TEST_F(LossDetectorTest, LongDelaysShowLossOnlyInQuickSuccession) {
  for (const Duration interval : {2s, 0s}) {
    for (const NodeId peer : kPeers) {
      run_for(interval);
      probe_peer(peer);
      probe_peer(peer, 600ms);
    }
    EXPECT_EQ(detector_.is_lossy(), interval == 0s);
  }
  sample_peers(settings_.max_readmission_delay);
  EXPECT_FALSE(detector_.is_lossy());
}

TEST_F(LossDetectorTest, SeriesOfDelaysShowsLossHoweverLongEachTakes) {
  for (const NodeId peer : kPeers) {
    probe_peer(peer);
    probe_peer(peer, 1200ms);
  }
  EXPECT_TRUE(detector_.is_lossy());
}

TEST_F(LossDetectorTest, DelaysWithoutALossAreNoEvidence) {
  for (const NodeId peer : kPeers) {
    probe_peer(peer);
  }
  for (const NodeId peer : kPeers) {
    probe_peer(peer, 100ms);  // One split.
  }
  for (const NodeId peer : kPeers) {
    probe_peer(peer);
    exchange_probe(peer, 100ms, /*has_loss=*/false);
  }
  sample_peers(1s, 1);
  EXPECT_FALSE(detector_.is_lossy());
}

TEST_F(LossDetectorTest, LossesWithoutADelayAreEvidenceOnThreePaths) {
  for (const int lossy_path_count : {2, 3}) {
    sample_peers(3s, lossy_path_count);
    EXPECT_EQ(detector_.is_lossy(), lossy_path_count == 3);
  }
}

TEST_F(LossDetectorTest, PathsToDiagnosedPeersCountOnlyIfNoPathIsLossless) {
  diagnosed_peer_count_ = 2;
  for (const int lossy_path_count : {2, 3}) {
    sample_peers(3s, lossy_path_count);
    EXPECT_EQ(detector_.is_lossy(), lossy_path_count == 3);
  }
}

TEST_F(LossDetectorTest, OnlyLosslessRepliesEndADiagnosis) {
  sample_peers(3s, 3);
  run_for(2 * settings_.max_readmission_delay);
  sample_peers(1s);
  EXPECT_TRUE(detector_.is_lossy());
  sample_peers(settings_.max_readmission_delay, 1);
  EXPECT_FALSE(detector_.is_lossy());
}

}  // namespace
}  // namespace tessdb
