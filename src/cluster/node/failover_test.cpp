// View changes after crashes, pauses and partitions. Each test runs with several seeds.

#include <gmock/gmock.h>

#include "cluster/node/test_cluster.h"

namespace tessdb {
namespace {

using testing::ElementsAre;

class FailoverTest : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, FailoverTest, testing::Range<std::uint64_t>(1, 6));

TEST_P(FailoverTest, IdleClusterKeepsItsView) {
  TestCluster cluster(2, 3, GetParam());
  cluster.form_cluster();
  cluster.run_for(10s);
  EXPECT_EQ(cluster.get_counter("view_ballots_total"), 0);
  EXPECT_EQ(cluster.get_counter("service_interruptions_total"), 0);
  EXPECT_TRUE(cluster.get_status(4).has_complete_memory);
  EXPECT_TRUE(cluster.get_status(4).has_complete_disk);
}

TEST_P(FailoverTest, SlowFirstConnectionChangesNoView) {
  TestCluster cluster(3, 2, GetParam());
  cluster.partition_nodes({1}, {5});
  cluster.start_nodes(cluster.list_processes());
  ASSERT_EQ(to_string(cluster.run_command(0, InitCommand{}).status), "ok");
  cluster.run_for(700ms);
  cluster.get_network().heal_partitions();
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_counter("view_changes_total"), 0);
}

TEST_P(FailoverTest, KilledNodeIsSuspendedAtOnceAndRejoins) {
  TestCluster cluster(3, 2, GetParam());
  cluster.form_cluster();
  cluster.crash_nodes({4});
  EXPECT_TRUE(cluster.wait_for_groups(3, "1 2 | 3 s4 w5 w6 | 5 6", 10ms));
  cluster.start_nodes({4});
  EXPECT_TRUE(cluster.wait_for_groups(3, "1 2 | 3 4 | 5 6", 500ms));
  EXPECT_THAT(cluster.get_view(3).groups[1].primaries,
              ElementsAre(NodeId{3}, NodeId{4}, NodeId{3}, NodeId{4}));
}

TEST_P(FailoverTest, KilledLeaderIsReplacedAtOnce) {
  TestCluster cluster(2, 3, GetParam());
  cluster.form_cluster();
  cluster.crash_nodes({1});
  EXPECT_TRUE(cluster.wait_for_groups(3, "2 3 s1 w4 w5 w6 | 4 5 6", 10ms));
  EXPECT_EQ(cluster.get_view(3).leader, NodeId{2});
}

TEST_P(FailoverTest, AllButOneNodeOfEachGroupAreKilled) {
  TestCluster cluster(4, 3, GetParam());
  cluster.form_cluster();
  cluster.crash_nodes({1, 2, 4, 6, 8, 9, 10, 11});
  EXPECT_TRUE(
      cluster.wait_for_groups(12, "3 s1 s2 w0 | 5 s4 s6 w0 | 7 s8 s9 w0 | 12 s10 s11 w0", 50ms));
}

TEST_P(FailoverTest, PausedLeaderIsSuspendedAndResumes) {
  TestCluster cluster(3, 2, GetParam());
  cluster.form_cluster();
  cluster.pause_node(1, 300ms);
  EXPECT_TRUE(cluster.wait_for_groups(2, "2 s1 w3 w4 | 3 4 | 5 6", 45ms));
  EXPECT_TRUE(cluster.wait_for_groups(2, "1 2 | 3 4 | 5 6", 400ms));
  EXPECT_EQ(cluster.get_counter("view_changes_total"), 2);
}

TEST_P(FailoverTest, StalledWorkerSuspendsItsNode) {
  TestCluster cluster(2, 2, GetParam());
  cluster.form_cluster();
  cluster.get_simulation().pause_thread(get_worker_endpoint({4}, 1), 1s);
  EXPECT_TRUE(cluster.wait_for_groups(3, "1 2 | 3 s4 w1 w2", 45ms));
}

TEST_P(FailoverTest, WorkerThatIsNotStoppedIsSuspendedOnlyAfterALongerTimeout) {
  const MembershipSettings settings;
  for (const auto& [kind, timeout] :
       {std::pair(sim::PauseKind::kDescheduled, settings.descheduled_worker_timeout),
        std::pair(sim::PauseKind::kComputing, settings.busy_worker_timeout)}) {
    SCOPED_TRACE(timeout / 1ms);
    TestCluster cluster(2, 2, GetParam());
    cluster.form_cluster();
    cluster.get_simulation().pause_thread(get_worker_endpoint({4}, 1), 2 * timeout, kind);
    cluster.run_for(timeout);
    EXPECT_EQ(cluster.get_counter("view_changes_total"), 0);
    EXPECT_TRUE(cluster.wait_for_groups(3, "1 2 | 3 s4 w1 w2", 45ms));
  }
}

TEST_P(FailoverTest, DescheduledWorkerDoesNotDelayTheDetectionOfALaterPause) {
  TestCluster cluster(2, 2, GetParam());
  cluster.form_cluster();
  for (std::uint32_t index = 0; index < 8; ++index) {
    cluster.get_simulation().pause_thread(get_worker_endpoint({4}, index % 2), 60ms,
                                          sim::PauseKind::kDescheduled);
    cluster.run_for(1s);
  }
  EXPECT_EQ(cluster.get_counter("view_changes_total"), 0);
  cluster.pause_node(4, 300ms);
  EXPECT_TRUE(cluster.wait_for_groups(3, "1 2 | 3 s4 w1 w2", 45ms));
}

TEST_P(FailoverTest, StalledControlThreadOfTheLeaderSuspendsIt) {
  TestCluster cluster(2, 2, GetParam());
  cluster.form_cluster();
  cluster.get_simulation().pause_thread(get_control_endpoint({1}), 3s);
  EXPECT_TRUE(cluster.wait_for_groups(3, "2 s1 w3 w4 | 3 4", 700ms));
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_counter("service_interruptions_total"), 0);
}

TEST_P(FailoverTest, SuspensionHasNoTimeLimit) {
  TestCluster cluster(2, 2, GetParam());
  cluster.form_cluster();
  cluster.pause_node(3, 20s);
  cluster.run_for(19900ms);
  EXPECT_EQ(format_groups(cluster.get_view(1)), "1 2 | 4 s3 w1 w2");
  EXPECT_TRUE(cluster.wait_for_groups(1, "1 2 | 3 4", 600ms));
  EXPECT_EQ(cluster.get_counter("view_changes_total"), 2);
}

TEST_P(FailoverTest, RestartedLastReplicaIsPromotedFromItsDisk) {
  TestCluster cluster(2, 2, GetParam());
  cluster.form_cluster();
  cluster.crash_nodes({2});
  cluster.run_for(1s);
  cluster.cut_power({1});
  cluster.start_nodes({1});
  EXPECT_TRUE(cluster.wait_until_serving({1, 3, 4}, 500ms));
  EXPECT_EQ(cluster.get_counter("node_promotions_total"), 1);
  EXPECT_EQ(cluster.get_view(1).get_generation(), 1);
}

TEST_P(FailoverTest, SplitBetweenLastReplicasLeavesOnlyTheLeaderServing) {
  TestCluster cluster(2, 2, GetParam());
  cluster.form_cluster();
  cluster.crash_nodes({2, 4});
  ASSERT_TRUE(cluster.wait_for_groups(1, "1 s2 w0 | 3 s4 w0", 50ms));
  cluster.partition_nodes({1}, {3});
  EXPECT_TRUE(cluster.wait_until_refusing({3}, 1200ms));
  cluster.run_for(3s);
  EXPECT_EQ(format_groups(cluster.get_view(0)), "1 s2 w0 | offline s3 s4");
  EXPECT_EQ(cluster.list_serving({1, 3}), TestCluster::Nodes{1});
  cluster.get_network().heal_partitions();
  EXPECT_TRUE(cluster.wait_until_serving({1, 3}, 1s));
}

TEST_P(FailoverTest, SideWithoutAGroupRefusesWhileTheArbitratorWitnesses) {
  TestCluster cluster(3, 2, GetParam());
  cluster.form_cluster();
  cluster.partition_nodes({1, 3, 5}, {2, 4, 6});
  cluster.run_for(500ms);
  cluster.get_network().heal_partitions();
  cluster.partition_nodes({1, 2, 5}, {3, 4, 6});
  cluster.run_for(2s);
  EXPECT_FALSE(cluster.wait_until(
      [&] {
        return !cluster.list_serving({1, 2, 5}).empty() && !cluster.list_serving({3, 4, 6}).empty();
      },
      3s));
}

TEST_P(FailoverTest, LastOnlineGroupSurvivesASplitAndOnlyOneSideServes) {
  TestCluster cluster(2, 2, GetParam());
  cluster.form_cluster();
  cluster.crash_nodes({3});
  cluster.run_for(500ms);
  cluster.crash_nodes({4});
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_view(1).groups[1].is_sealed(); }, 1s));
  cluster.partition_nodes({1}, {2});
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_view(0).groups[0].live.size(), 1);
  EXPECT_EQ(cluster.list_serving({1, 2}).size(), 1);
}

TEST_P(FailoverTest, SideWithALiveNodeOfEveryGroupWinsASplit) {
  TestCluster cluster(3, 2, GetParam());
  cluster.form_cluster();
  cluster.crash_nodes({1});
  ASSERT_TRUE(cluster.wait_for_groups(2, "2 s1 w3 w4 | 3 4 | 5 6", 50ms));
  cluster.run_for(500ms);
  cluster.partition_nodes({3, 5}, {2, 4, 6});
  EXPECT_TRUE(cluster.wait_for_live_nodes({2, 4, 6}, 150ms));
}

TEST_P(FailoverTest, SuspendedNodeServesLongAfterItsPeerDied) {
  TestCluster cluster(2, 2, GetParam());
  cluster.form_cluster();
  cluster.pause_node(2, 8s);
  ASSERT_TRUE(cluster.wait_for_groups(3, "1 s2 w3 w4 | 3 4", 50ms));
  cluster.crash_nodes({1});
  cluster.run_for(7s);
  EXPECT_THAT(list_offline_groups(cluster.get_view(3)), ElementsAre(GroupId{0}));
  EXPECT_TRUE(cluster.wait_until_serving({2, 3, 4}, 2s));
  EXPECT_EQ(cluster.get_counter("group_returns_total"), 1);
  EXPECT_EQ(cluster.get_view(2).get_generation(), 1);
}

TEST_P(FailoverTest, OneGroupSuspendsAPausedNodeOntoTheArbitrator) {
  TestCluster cluster(1, 2, GetParam());
  cluster.form_cluster();
  cluster.pause_node(1, 300ms);
  EXPECT_TRUE(cluster.wait_for_groups(2, "2 s1 w0", 60ms));
  EXPECT_TRUE(cluster.wait_for_groups(2, "1 2", 400ms));
  EXPECT_EQ(cluster.get_counter("view_changes_total"), 2);
}

TEST_P(FailoverTest, PauseOfEveryProcessChangesNoView) {
  TestCluster cluster(3, 2, GetParam());
  cluster.form_cluster();
  for (const std::uint16_t node : cluster.list_processes()) {
    cluster.pause_node(node, 30s + node * 1ms);
  }
  cluster.run_for(30100ms);
  EXPECT_TRUE(cluster.wait_until_serving(cluster.list_processes(), 200ms));
  EXPECT_EQ(cluster.get_counter("view_changes_total"), 0);
}

// In this idle cluster, a period of 10 ms can be in phase with all batches and so delay none.
// ScenarioTest.NodeThrottledInPhaseWithTheEpochsIsRemovedUnderLoad covers that period.
TEST_P(FailoverTest, NodeThatRunsATenthOfTheTimeIsRemovedUntilItRecovers) {
  for (const Duration period : {11ms, 20ms, 40ms, 110ms}) {
    SCOPED_TRACE(period / 1ms);
    TestCluster cluster(2, 2, GetParam());
    cluster.form_cluster();
    const auto throttle_node = [&](Duration duration) {
      for (; duration > Duration{}; duration -= period) {
        cluster.pause_node(3, period * 9 / 10);
        cluster.run_for(period);
      }
    };
    throttle_node(5s);
    EXPECT_TRUE(cluster.wait_for_live_nodes({1, 2, 4}, 0ms));
    const Term last_admission = cluster.get_view(1).live_since[3];
    throttle_node(20s);
    EXPECT_EQ(cluster.get_view(1).live_since[3], last_admission);
    EXPECT_EQ(format_groups(cluster.get_view(1)), "1 2 | 4 s3 w1 w2");
    EXPECT_TRUE(cluster.wait_for_groups(1, "1 2 | 3 4", 12s));
  }
}

TEST_P(FailoverTest, FlappingNodeIsReadmittedWithBackoff) {
  const auto count_delayed_readmissions = [](Duration pause, Duration period) {
    TestCluster cluster(2, 2, GetParam());
    cluster.form_cluster();
    for (int pause_count = 0; pause_count < 40; ++pause_count) {
      cluster.pause_node(3, pause);
      cluster.run_for(period);
    }
    EXPECT_LE(cluster.get_counter("node_suspensions_total"), 10);
    EXPECT_TRUE(cluster.wait_for_groups(1, "1 2 | 3 4", 11s));
    return cluster.get_counter("delayed_readmissions_total");
  };
  EXPECT_GE(count_delayed_readmissions(100ms, 700ms), 5);
  count_delayed_readmissions(250ms, 400ms);  // This node is also held back as a slow one.
}

TEST_P(FailoverTest, ArbitratorDecidesAnEvenSplit) {
  TestCluster cluster(4, 2, GetParam());
  cluster.form_cluster();
  const TestCluster::Nodes left{1, 3, 6, 8};
  const TestCluster::Nodes right{2, 4, 5, 7};
  cluster.partition_nodes(left, right);
  cluster.run_for(1s);
  const std::string groups = format_groups(cluster.get_view(0));
  ASSERT_THAT(groups, testing::AnyOf("1 s2 w0 | 3 s4 w0 | 6 s5 w0 | 8 s7 w0",
                                     "2 s1 w0 | 4 s3 w0 | 5 s6 w0 | 7 s8 w0"));
  EXPECT_EQ(cluster.list_serving({1, 2, 3, 4, 5, 6, 7, 8}), groups[0] == '1' ? left : right);
  cluster.run_for(1s);
  cluster.get_network().heal_partitions();
  EXPECT_TRUE(cluster.wait_for_groups(0, "1 2 | 3 4 | 5 6 | 7 8", 1s));
}

TEST_P(FailoverTest, SmallerSideWinsWithTheArbitrator) {
  TestCluster cluster(2, 3, GetParam());
  cluster.form_cluster();
  cluster.partition_nodes({0, 3, 5}, {1, 2, 4, 6});
  const TimePoint refusal_deadline = cluster.get_simulation().get_time() + 1100ms;
  EXPECT_TRUE(cluster.wait_for_groups(5, "3 s1 s2 w0 | 5 s4 s6 w0", 150ms));
  EXPECT_EQ(cluster.get_counter("view_changes_total"), 1);
  EXPECT_TRUE(cluster.wait_until_refusing({1, 2, 4, 6},
                                          refusal_deadline - cluster.get_simulation().get_time()));
  EXPECT_EQ(cluster.get_counter("service_interruptions_total"), 4);
}

TEST_P(FailoverTest, SplitWithoutAQuorumRefusesAndResumesInTheSameView) {
  TestCluster cluster(2, 2, GetParam());
  cluster.form_cluster();
  cluster.partition_nodes({0, 1, 3}, {2, 4});
  cluster.partition_nodes({0}, {1, 3});
  EXPECT_TRUE(cluster.wait_until_refusing({1, 2, 3, 4}, 1100ms));
  cluster.run_for(3s);
  EXPECT_THAT(cluster.get_status(3).awaited_nodes, ElementsAre(NodeId{0}, NodeId{2}, NodeId{4}));
  cluster.get_network().heal_partitions();
  EXPECT_TRUE(cluster.wait_until_serving({1, 2, 3, 4}, 1s));
  cluster.run_for(1s);
  EXPECT_EQ(cluster.get_counter("view_changes_total"), 0);
}

TEST_P(FailoverTest, SplitBetweenGroupsRefusesAlthoughTheArbitratorReachesBothSides) {
  TestCluster cluster(2, 2, GetParam());
  cluster.form_cluster();
  cluster.partition_nodes({1, 2}, {3, 4});
  EXPECT_TRUE(cluster.wait_until_refusing({1, 2, 3, 4}, 1100ms));
  EXPECT_FALSE(cluster.wait_until([&] { return !cluster.list_serving({1, 2, 3, 4}).empty(); }, 4s));
  cluster.get_network().heal_partitions();
  EXPECT_TRUE(cluster.wait_until_serving({1, 2, 3, 4}, 1s));
}

// The other nodes take turns to supervise, so some start just before the heal.
TEST_P(FailoverTest, HealOfASplitBetweenManyGroupsRemovesNoNode) {
  TestCluster cluster(8, 2, GetParam());
  cluster.form_cluster();
  for (Duration duration = 1200ms; duration < 2200ms; duration += 100ms) {
    cluster.partition_nodes({1, 2, 3, 4, 5, 6, 7, 8}, {9, 10, 11, 12, 13, 14, 15, 16});
    cluster.run_for(duration);
    cluster.get_network().heal_partitions();
    cluster.run_for(3s - duration);
  }
  EXPECT_EQ(cluster.get_counter("view_changes_total"), 0);
}

TEST_P(FailoverTest, BrokenLinkBetweenAnyTwoNodesRemovesOneOfThem) {
  for (const auto& [sender, receiver] : std::vector<std::pair<std::uint16_t, std::uint16_t>>{
           {1, 2}, {3, 4}, {1, 5}, {6, 2}, {4, 6}}) {
    SCOPED_TRACE(fmt::format("node {} cannot send to node {}", sender, receiver));
    TestCluster cluster(3, 2, GetParam());
    cluster.form_cluster();
    cluster.get_network().block_direction({sender}, {receiver});
    cluster.run_for(8s);
    const View settled = cluster.get_view(0);
    EXPECT_EQ(list_voters(settled).size(), 6);
    EXPECT_EQ(cluster.list_serving({sender, receiver}).size(), 1);
    cluster.run_for(5s);
    EXPECT_EQ(cluster.get_view(0).number, settled.number);
    cluster.get_network().heal_partitions();
    EXPECT_TRUE(cluster.wait_for_groups(0, "1 2 | 3 4 | 5 6", 1s));
  }
}

TEST_P(FailoverTest, ArbitratorIsReplacedOnline) {
  TestCluster cluster(2, 2, GetParam());
  cluster.form_cluster();
  cluster.crash_nodes({0, 2});
  EXPECT_TRUE(cluster.wait_for_groups(1, "1 s2 w3 w4 | 3 4", 10ms));
  cluster.get_disk(0).set_image({});
  cluster.start_nodes({0});
  EXPECT_TRUE(cluster.wait_until_serving({0, 1, 3, 4}, 500ms));
  cluster.crash_nodes({3});
  EXPECT_TRUE(cluster.wait_for_groups(1, "1 s2 w0 | 4 s3 w0", 10ms));
  EXPECT_EQ(cluster.get_counter("service_interruptions_total"), 0);
}

TEST_P(FailoverTest, NodeWithAStalledDiskStaysLiveAndStopsCountingForDurability) {
  TestCluster cluster(2, 2, GetParam());
  cluster.form_cluster();
  cluster.get_disk(1).get_conditions().stalled_until = cluster.get_simulation().get_time() + 6s;
  EXPECT_TRUE(cluster.wait_for_groups(3, "b1 2 | 3 4", 4s));
  const Epoch durable_epoch = cluster.get_status(3).durable_epoch;
  cluster.run_for(500ms);
  EXPECT_GT(cluster.get_status(3).durable_epoch, durable_epoch);
  EXPECT_FALSE(cluster.get_status(1).has_complete_disk);
  EXPECT_TRUE(cluster.wait_for_groups(3, "1 2 | 3 4", 8s));
}

TEST(ControlTrafficTest, GrowsLinearlyWithTheNodeCount) {
  const auto count_heartbeats_per_node = [](std::uint16_t group_count, Duration warm_up) {
    TestCluster cluster(group_count, 2, 1);
    cluster.form_cluster();
    cluster.run_for(warm_up);
    const std::int64_t initial_count = cluster.get_counter("control_heartbeats_total");
    cluster.run_for(1s);
    return (cluster.get_counter("control_heartbeats_total") - initial_count) / (2 * group_count);
  };
  // Ten times per second: a probe and a reply for two supervisors, the leader and one more peer,
  // which probes back on first contact.
  EXPECT_LE(count_heartbeats_per_node(3, 0s), 85);
  EXPECT_LE(count_heartbeats_per_node(72, 0s), 105);
  EXPECT_LE(count_heartbeats_per_node(24, 5s), 85);
}

}  // namespace
}  // namespace tessdb
