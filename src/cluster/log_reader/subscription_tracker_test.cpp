#include "cluster/log_reader/subscription_tracker.h"

#include <gtest/gtest.h>

#include "engine/transaction/test_cluster.h"

namespace tessdb {
namespace {

// Node 1 is the leader of a cluster in which node 2 retires. The standby protects no epoch.
class SubscriptionTrackerTest : public testing::Test {
 protected:
  SubscriptionTrackerTest() {
    view_.number = {9};
    view_.leader = {1};
    view_.active_version = kVersion6;
    view_.topology = config_.topology;
    view_.topology.nodes[2].stage = NodeStage::kRetiring;
  }

  static ClusterConfig make_config() {
    ClusterConfig config;
    config.topology = Topology::make_uniform({.group_count = 1, .replica_count = 2});
    return config;
  }

  [[nodiscard]] Epoch make_epoch(std::uint64_t number) const {
    return {view_.get_generation(), number};
  }

  void send_summary(const SubscriptionSummary& summary) {
    const std::string payload = encode_to_string(summary);
    ASSERT_TRUE(tracker_.handle_message({.type = SubscriptionSummary::kType, .payload = payload}));
  }

  void poll_tracker(std::uint64_t durable_number) {
    tracker_.poll(&view_, make_epoch(durable_number + 2), make_epoch(durable_number), Epoch{});
  }

  const ClusterConfig config_ = make_config();
  transaction_testing::TestNode node_{config_, NodeId{1}};
  SubscriptionTracker tracker_{{config_, node_.endpoint, {}, 0, node_, node_.metrics, node_}};
  View view_;
};

TEST_F(SubscriptionTrackerTest, FirstSummaryOfAGenerationNeedsNoStandbyWithoutSubscriptions) {
  for (int generation = 0; generation < 2; ++generation) {
    send_summary({.epoch = make_epoch(20)});
    poll_tracker(18);
    EXPECT_LT(tracker_.get_released_term(), view_.number);
    poll_tracker(20);
    EXPECT_EQ(tracker_.get_released_term(), view_.number);
    view_.restart_epochs.push_back(make_epoch(20));
    ++view_.number.value;
  }
}

TEST_F(SubscriptionTrackerTest, SummaryThatReleasesLogNeedsTheStandby) {
  tracker_.merge_summary({.epoch = make_epoch(10), .retained_epoch = make_epoch(5), .count = 1});
  send_summary({.epoch = make_epoch(20)});
  poll_tracker(18);
  poll_tracker(20);
  EXPECT_EQ(tracker_.get_summary().retained_epoch, make_epoch(5));
  EXPECT_LT(tracker_.get_released_term(), view_.number);
}

TEST_F(SubscriptionTrackerTest, NewLeaderIgnoresEpochsFromItsTimeAsAFollower) {
  view_.active_version = ProtocolVersion{5};
  view_.leader = {2};
  tracker_.merge_summary({.epoch = make_epoch(10), .retained_epoch = make_epoch(5), .count = 1});
  poll_tracker(1);
  view_.leader = {1};
  ++view_.number.value;
  poll_tracker(20);
  EXPECT_EQ(tracker_.get_released_term(), Term{});
}

}  // namespace
}  // namespace tessdb
