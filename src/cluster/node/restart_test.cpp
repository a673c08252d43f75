// Restarted voters, cluster recovery and the administrative commands.

#include <gmock/gmock.h>

#include "cluster/membership/diagnostics.h"
#include "cluster/node/test_cluster.h"

namespace tessdb {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class RestartTest : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, RestartTest, testing::Range<std::uint64_t>(1, 6));

TEST_P(RestartTest, InitNeedsEveryProcessWithAnEmptyDisk) {
  TestCluster cluster(1, 2, GetParam());
  cluster.start_nodes({0, 1});
  EXPECT_EQ(to_string(cluster.run_command(0, InitCommand{}).status),
            "unavailable: no answer from node 2");
  cluster.start_nodes({2});
  cluster.run_for(3s);
  EXPECT_FALSE(cluster.get_status(1).view.has_value());
  EXPECT_EQ(cluster.run_command(1, InitCommand{}).status.get_code(), ErrorCode::kInvalidArgument);
  EXPECT_TRUE(cluster.run_command(0, InitCommand{}).status.is_ok());
  ASSERT_TRUE(cluster.wait_until_serving({1, 2}, 1s));

  cluster.crash_nodes({0});
  cluster.get_disk(0).set_image({});
  cluster.start_nodes({0});
  EXPECT_EQ(cluster.run_command(0, InitCommand{}).status.get_code(), ErrorCode::kAlreadyExists);
}

TEST_P(RestartTest, ClusterRecoversFromRepeatedPowerLoss) {
  TestCluster cluster(3, 2, GetParam());
  cluster.form_cluster();
  for (std::uint32_t generation = 2; generation <= 4; ++generation) {
    const Epoch durable = cluster.get_status(1).durable_epoch;
    cluster.cut_power(cluster.list_processes());
    cluster.start_nodes(cluster.list_processes());
    ASSERT_TRUE(cluster.wait_until_serving(cluster.list_processes(), 1s));
    ASSERT_EQ(cluster.get_view(1).get_generation(), generation);
    EXPECT_GE(cluster.get_view(1).restart_epochs.back(), durable);
    cluster.run_for(300ms);
  }
}

TEST_P(RestartTest, ClusterRecoversWithoutTheLeaderOrWithAnEmptyDisk) {
  TestCluster cluster(3, 2, GetParam());
  cluster.form_cluster();
  cluster.cut_power(cluster.list_processes());
  cluster.get_disk(4).set_image({});
  cluster.start_nodes({0, 2, 3, 4, 5, 6});
  EXPECT_TRUE(cluster.wait_until_serving({2, 3, 4, 5, 6}, 4s));
}

TEST_P(RestartTest, LossOfOneGroupStartsAGeneration) {
  TestCluster cluster(2, 2, GetParam());
  cluster.form_cluster();
  cluster.crash_nodes({3, 4});
  EXPECT_TRUE(cluster.wait_until_refusing({1, 2}, 1100ms));
  cluster.start_nodes({3, 4});
  EXPECT_TRUE(cluster.wait_until_serving({1, 2, 3, 4}, 1s));
  EXPECT_EQ(cluster.get_view(1).get_generation(), 2);
}

TEST_P(RestartTest, ClusterWaitsForAnUnreachableReplicaThatHasItsMemory) {
  TestCluster cluster(3, 2, GetParam());
  cluster.form_cluster();
  cluster.partition_nodes({4}, {0, 1, 2, 3, 5, 6});
  cluster.crash_nodes({3});
  cluster.start_nodes({3});
  cluster.run_for(10s);
  EXPECT_THAT(cluster.get_status(5).awaited_nodes, ElementsAre(NodeId{4}));
  cluster.get_network().heal_partitions();
  EXPECT_TRUE(cluster.wait_until_serving(cluster.list_processes(), 2s));
  EXPECT_EQ(cluster.get_view(1).get_generation(), 1);
}

TEST_P(RestartTest, OutdatedReplicaWaitsForTheLastOne) {
  TestCluster cluster(1, 2, GetParam());
  cluster.form_cluster();
  cluster.crash_nodes({1});
  cluster.run_for(1s);
  const Epoch durable = cluster.get_status(2).durable_epoch;
  cluster.cut_power({0, 2});  // The arbitrator loses the log.
  cluster.start_nodes({0, 1});
  cluster.run_for(5s);
  EXPECT_THAT(cluster.get_status(1).awaited_nodes, ElementsAre(NodeId{2}));
  cluster.start_nodes({2});
  ASSERT_TRUE(cluster.wait_until_serving({1, 2}, 2s));
  EXPECT_GE(cluster.get_view(1).restart_epochs.at(0), durable);
}

TEST_P(RestartTest, OutdatedReplicaServesFromTheLogOfTheArbitratorAfterADeclaration) {
  TestCluster cluster(1, 2, GetParam());
  cluster.form_cluster();
  cluster.crash_nodes({1});
  cluster.run_for(1s);
  const Epoch durable = cluster.get_status(2).durable_epoch;
  cluster.cut_power({2});
  cluster.start_nodes({1});
  cluster.run_for(5s);
  EXPECT_THAT(cluster.get_status(1).awaited_nodes, ElementsAre(NodeId{2}));
  EXPECT_EQ(to_string(cluster.run_command(1, DeclareStoppedCommand{{{2}}}).status), "ok");
  ASSERT_TRUE(cluster.wait_until_serving({1}, 2s));
  EXPECT_EQ(cluster.get_view(1).get_generation(), 1);
  cluster.run_for(1s);
  EXPECT_GT(cluster.get_status(1).durable_epoch, durable);
}

struct Rollback {
  Epoch durable;
  sim::DiskImage current_image;
};

// Reaches the view `groups`, cuts the power of all processes, and gives node 1 an old disk.
Rollback roll_back_last_replica(TestCluster& cluster, const std::string& groups) {
  cluster.form_cluster();
  cluster.crash_nodes({2});
  cluster.run_for(300ms);
  if (groups.ends_with("s4 w0")) {
    cluster.pause_node(4, 2s);
  }
  EXPECT_TRUE(cluster.wait_for_groups(1, groups, 100ms));
  const sim::DiskImage old_image = cluster.get_disk(1).get_image();
  cluster.run_for(1s);
  const Epoch durable = cluster.get_status(1).durable_epoch;
  cluster.cut_power(cluster.list_processes());
  Rollback rollback{durable, cluster.get_disk(1).get_image()};
  cluster.get_disk(1).set_image(old_image);
  return rollback;
}

TEST_P(RestartTest, WitnessFilesRepairARolledBackLastReplicaAfterAPowerLoss) {
  for (const std::string groups : {"1 s2 w0", "1 s2 w3 w4 | 3 4", "1 s2 w0 | 3 s4 w0"}) {
    TestCluster cluster(groups == "1 s2 w0" ? 1 : 2, 2, GetParam());
    const Epoch durable = roll_back_last_replica(cluster, groups).durable;
    cluster.start_nodes(cluster.list_processes());
    ASSERT_TRUE(cluster.wait_until_serving(cluster.list_processes(), 5s)) << groups;
    EXPECT_GE(cluster.get_view(1).restart_epochs.at(0), durable);
  }
}

TEST_P(RestartTest, RolledBackLastReplicaWaitsForItsCurrentDisk) {
  for (const std::string groups : {"1 s2 w0", "1 s2 w3 w4 | 3 4", "1 s2 w0 | 3 s4 w0"}) {
    TestCluster cluster(groups == "1 s2 w0" ? 1 : 2, 2, GetParam());
    const auto [durable, current_image] = roll_back_last_replica(cluster, groups);
    for (const std::uint16_t node : cluster.list_processes()) {
      cluster.get_disk(node).remove_files_with_prefix("witness.");
    }
    cluster.start_nodes(cluster.list_processes());
    cluster.run_for(5s);
    EXPECT_EQ(cluster.get_view(1).get_generation(), 1) << groups;
    EXPECT_THAT(cluster.get_status(1).reason,
                HasSubstr(groups == "1 s2 w0" ? "is an old copy" : "a disk that restores epoch"));

    cluster.crash_nodes({1});
    cluster.get_disk(1).set_image(current_image);
    cluster.start_nodes({1});
    ASSERT_TRUE(cluster.wait_until_serving(cluster.list_processes(), 2s));
    EXPECT_GE(cluster.get_view(1).restart_epochs.at(0), durable);
  }
}

TEST_P(RestartTest, DeclarationAcceptsTheRollbackOfTheOnlyLiveNode) {
  TestCluster cluster(1, 2, GetParam());
  cluster.form_cluster();
  cluster.crash_nodes({2});
  cluster.run_for(300ms);
  const sim::DiskImage old_image = cluster.get_disk(1).get_image();
  cluster.run_for(1s);
  cluster.cut_power({0, 1});
  cluster.get_disk(0).remove_files_with_prefix("witness.");
  cluster.get_disk(1).set_image(old_image);
  cluster.start_nodes({0, 1, 2});
  cluster.run_for(3s);
  EXPECT_THAT(cluster.get_status(1).awaited_nodes, ElementsAre(NodeId{1}));
  EXPECT_EQ(to_string(cluster.run_command(1, DeclareStoppedCommand{{{1}}}).status), "ok");
  EXPECT_TRUE(cluster.wait_until_serving({1, 2}, 1s));
}

TEST_P(RestartTest, ArbitratorLogRepairsTheRollbackOfTheOnlyLiveNode) {
  TestCluster cluster(1, 2, GetParam());
  cluster.form_cluster();
  cluster.crash_nodes({2});
  cluster.run_for(300ms);
  const sim::DiskImage old_image = cluster.get_disk(1).get_image();
  cluster.run_for(1s);
  cluster.crash_nodes({1});
  cluster.get_disk(1).set_image(old_image);
  cluster.start_nodes({1, 2});
  ASSERT_TRUE(cluster.wait_until_serving({1, 2}, 3s));
  EXPECT_EQ(cluster.get_view(1).get_generation(), 1);
}

TEST_P(RestartTest, OnlyLiveNodeNeedsTheArbitratorForDurableEpochs) {
  TestCluster cluster(1, 2, GetParam());
  cluster.form_cluster();
  ASSERT_EQ(to_string(cluster.run_command(2, DrainCommand{}).status), "ok");
  cluster.run_for(300ms);
  cluster.crash_nodes({0});
  const Epoch announced = cluster.get_status(1).announced_epoch;
  const auto is_durable = [&] { return cluster.get_status(1).durable_epoch >= announced; };
  EXPECT_FALSE(cluster.wait_until(is_durable, 2s));
  EXPECT_THAT(cluster.list_serving({1}), IsEmpty());
  EXPECT_THAT(cluster.get_status(1).awaited_nodes, ElementsAre(kArbitratorId));
  cluster.get_disk(0).set_image({});
  cluster.start_nodes({0});
  EXPECT_TRUE(cluster.wait_until(is_durable, 1s));
}

TEST_P(RestartTest, EmptyAndRolledBackVotersChooseNoSecondView) {
  TestCluster cluster(2, 2, GetParam());
  cluster.form_cluster();
  const sim::DiskImage old_image = cluster.get_disk(3).get_image();
  cluster.partition_nodes({0, 1, 3}, {2, 4});
  ASSERT_TRUE(cluster.wait_for_live_nodes({1, 3}, 1s));
  const std::int64_t view_change_count = cluster.get_counter("view_changes_total");
  cluster.cut_power({0, 1, 3});
  cluster.get_disk(1).set_image({});
  cluster.get_disk(3).set_image(old_image);
  cluster.get_network().heal_partitions();
  cluster.start_nodes({1, 3});
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_counter("view_changes_total"), view_change_count);
  EXPECT_THAT(cluster.list_serving({1, 2, 3, 4}), IsEmpty());
}

TEST_P(RestartTest, DeclarationEndsTheWaitForADestroyedNode) {
  TestCluster cluster(1, 2, GetParam());
  cluster.form_cluster();
  EXPECT_THAT(cluster.run_command(1, DeclareStoppedCommand{{{2}}}).status.get_message(),
              HasSubstr("node 2 still answers"));
  cluster.cut_power({0, 1, 2});
  cluster.start_nodes({0, 2});
  cluster.run_for(1s);
  EXPECT_EQ(cluster.run_command(2, DeclareStoppedCommand{{{3}}}).status.get_code(),
            ErrorCode::kInvalidArgument);
  EXPECT_THAT(cluster.run_command(2, DeclareStoppedCommand{{{1}}, true}).text,
              HasSubstr("Group 0 loses 1 of 2 replicas"));
  cluster.run_for(5s);
  EXPECT_THAT(cluster.get_status(2).awaited_nodes, ElementsAre(NodeId{1}));
  EXPECT_EQ(to_string(cluster.run_command(2, DeclareStoppedCommand{{{1}}}).status), "ok");
  EXPECT_TRUE(cluster.wait_until_serving({2}, 1s));
}

TEST_P(RestartTest, ClusterStartsByItselfWithAnyOneEmptyDisk) {
  for (const std::uint16_t group_count : {1, 2, 3}) {
    for (const std::uint16_t emptied_node : {0, 1, 3}) {
      for (const bool has_suspension : {false, true}) {
        if (emptied_node > 2 * group_count || (has_suspension && emptied_node == 1)) {
          continue;
        }
        SCOPED_TRACE(
            fmt::format("{} groups, node {}, {}", group_count, emptied_node, has_suspension));
        TestCluster cluster(group_count, 2, GetParam());
        cluster.form_cluster();
        cluster.pause_node(2, has_suspension ? 1h : 0h);
        cluster.run_for(300ms);
        const Epoch durable = cluster.get_status(1).durable_epoch;
        cluster.cut_power(cluster.list_processes());
        cluster.get_disk(emptied_node).set_image({});
        cluster.start_nodes(cluster.list_processes());
        ASSERT_TRUE(cluster.wait_until_serving(cluster.list_processes(), 4s));
        EXPECT_GE(cluster.get_view(1).restart_epochs.at(0), durable);
      }
    }
  }
}

TEST_P(RestartTest, LossOfTheOnlyLiveDiskNeedsAnOperatorOnlyIfADurableEpochIsLost) {
  for (const bool has_later_epochs : {false, true}) {
    TestCluster cluster(1, 2, GetParam());
    cluster.form_cluster();
    cluster.partition_nodes({2}, {0, 1});
    ASSERT_TRUE(cluster.wait_for_groups(0, "1 s2 w0", 1s));
    cluster.run_for(has_later_epochs ? 1s : 0s);
    const Epoch durable = cluster.get_status(1).durable_epoch;
    cluster.cut_power({0, 1});
    cluster.get_disk(0).remove_files_with_prefix("witness.");
    cluster.get_disk(1).set_image({});
    cluster.get_network().heal_partitions();
    cluster.start_nodes({0, 1});
    ASSERT_EQ(cluster.wait_until_serving({1, 2}, 5s), !has_later_epochs);
    if (has_later_epochs) {
      // Node 2 may have received a later watermark from a delayed announcement.
      EXPECT_THAT(cluster.get_status(1).reason,
                  testing::AnyOf(HasSubstr("is an old copy or damaged"),
                                 HasSubstr("a disk that restores epoch")));
    } else {
      EXPECT_GE(cluster.get_view(1).restart_epochs.at(0), durable);
    }
  }
}

TEST_P(RestartTest, DataNodesWithoutTheirDisksStartNoEmptyDatabase) {
  TestCluster cluster(2, 2, GetParam());
  cluster.form_cluster();
  cluster.cut_power(cluster.list_processes());
  for (const std::uint16_t node : {1, 2, 3, 4}) {
    cluster.get_disk(node).set_image({});
  }
  cluster.start_nodes(cluster.list_processes());
  cluster.run_for(5s);
  EXPECT_THAT(cluster.list_serving({1, 2, 3, 4}), IsEmpty());
}

TEST_P(RestartTest, AdvisedDeclarationEndsEachWait) {
  struct Case {
    TestCluster::Nodes stopped;
    TestCluster::Nodes restarted;
    std::vector<NodeId> expected;
  };
  for (const Case& test_case :
       std::vector<Case>{{{3, 4}, {3}, {{4}}},
                         {{0, 1, 2, 3, 4, 5, 6}, {0, 1, 3, 5}, {{2}, {4}, {6}}},
                         {{0, 1, 2, 3, 4, 5, 6}, {1, 3, 5}, {{0}, {2}, {4}, {6}}},
                         {{3, 4}, {}, {}}}) {
    TestCluster cluster(3, 2, GetParam());
    cluster.form_cluster();
    cluster.cut_power(test_case.stopped);
    cluster.start_nodes(test_case.restarted);
    cluster.run_for(4s);
    std::vector<Member> running_processes;
    for (const std::uint16_t node : cluster.list_processes()) {
      if (cluster.get_simulation().is_running({node})) {
        running_processes.push_back(cluster.get_status(node).process);
      }
    }
    const std::vector<NodeId> nodes =
        list_nodes_to_declare(cluster.get_status(1), running_processes);
    ASSERT_EQ(nodes, test_case.expected);
    if (!nodes.empty()) {
      EXPECT_EQ(to_string(cluster.run_command(1, DeclareStoppedCommand{nodes}).status), "ok");
      EXPECT_TRUE(cluster.wait_until_serving({1, 3, 5}, 1s));
    }
  }
}

TEST_P(RestartTest, DeclarationRecoversTheLatestEpochOfTheRemainingRack) {
  TestCluster cluster(2, 2, GetParam());
  cluster.form_cluster();
  const Epoch durable = cluster.get_status(2).durable_epoch;
  cluster.cut_power({2, 4});
  cluster.run_for(2s);
  cluster.cut_power({0, 1, 3});
  cluster.start_nodes({0, 2, 4});
  cluster.run_for(5s);
  ASSERT_THAT(cluster.get_status(2).awaited_nodes, ElementsAre(NodeId{1}, NodeId{3}));
  EXPECT_TRUE(cluster.get_status(2).allows_declaration);
  const AdminReply reply = cluster.run_command(2, DeclareStoppedCommand{{{1}, {3}}});
  EXPECT_THAT(reply.text, HasSubstr("durable ones too"));
  EXPECT_THAT(reply.text, HasSubstr("has recovered epoch"));
  ASSERT_TRUE(cluster.wait_until_serving({2, 4}, 1s));
  EXPECT_GE(cluster.get_view(2).restart_epochs.at(0), durable);
}

TEST_P(RestartTest, DrainHandsOverAndRefusesTheLastReplica) {
  TestCluster cluster(2, 2, GetParam());
  cluster.form_cluster();
  EXPECT_EQ(to_string(cluster.run_command(1, DrainCommand{}).status), "ok");
  EXPECT_TRUE(cluster.wait_for_groups(2, "2 s1 w3 w4 | 3 4", 5ms));
  EXPECT_EQ(to_string(cluster.run_command(2, DrainCommand{}).status),
            "failed_precondition: node 2 is the last replica of group 0");
  EXPECT_THAT(cluster.list_serving({1, 2}), ElementsAre(2));
  EXPECT_THAT(cluster.run_command(2, DrainCommand{.is_forced = true}).text,
              HasSubstr("is durable"));
  cluster.run_for(20ms);  // The exit follows the reply, once the logs and votes are synced.
  ASSERT_EQ(cluster.get_exit_statuses().size(), 2);
  EXPECT_EQ(to_string(cluster.get_exit_statuses().at(2)), "ok");
}

TEST_P(RestartTest, DrainedNodeStaysUntilItsCommitsAreDurable) {
  for (const bool is_forced : {false, true}) {
    TestCluster cluster(2, 2, GetParam());
    cluster.form_cluster();
    const Epoch announced = cluster.get_status(1).announced_epoch;
    EXPECT_EQ(to_string(cluster.run_command(1, DrainCommand{is_forced}).status), "ok");
    EXPECT_GE(cluster.get_status(2).durable_epoch, announced);
  }
}

TEST_P(RestartTest, DrainedWitnessStaysUntilItsLogIsCopied) {
  for (const bool is_forced : {false, true}) {
    TestCluster cluster(3, 2, GetParam());
    cluster.form_cluster();
    cluster.crash_nodes({1});
    ASSERT_TRUE(cluster.wait_for_groups(2, "2 s1 w3 w4 | 3 4 | 5 6", 1s));
    cluster.run_for(1s);
    std::optional<View> view_at_exit;
    cluster.get_simulation().add_observer([&](const sim::FrameEvent& event) {
      if (!view_at_exit && event.decode_as<AdminReply>()) {
        view_at_exit = cluster.get_view(2);
      }
    });
    EXPECT_EQ(cluster.run_command(3, DrainCommand{is_forced}).text,
              "node 3 holds no live replica and exits");
    EXPECT_EQ(find_member(view_at_exit.value().groups[0].list_log_holders(), NodeId{3}), nullptr);
  }
}

TEST_P(RestartTest, DrainRefusesTheReturningReplicaOfAnOfflineGroup) {
  TestCluster cluster(2, 2, GetParam());
  cluster.form_cluster();
  for (const std::uint16_t node : {3, 4}) {
    cluster.crash_nodes({node});
    cluster.run_for(2s);
  }
  ASSERT_TRUE(cluster.get_view(1).groups[1].is_sealed());
  cluster.start_nodes({4});
  EXPECT_EQ(to_string(cluster.run_command(4, DrainCommand{}).status),
            "failed_precondition: node 4 is the last replica of group 1");
  EXPECT_TRUE(cluster.wait_until_serving({1, 2, 4}, 2s));
}

TEST_P(RestartTest, CleanStopEndsEveryProcess) {
  TestCluster cluster(2, 2, GetParam());
  cluster.form_cluster();
  EXPECT_EQ(to_string(cluster.run_command(4, StopClusterCommand{}).status), "ok");
  cluster.run_for(1s);
  ASSERT_EQ(cluster.get_exit_statuses().size(), 5);
  EXPECT_EQ(cluster.get_counter("view_changes_total"), 0);
  cluster.start_nodes(cluster.list_processes());
  EXPECT_TRUE(cluster.wait_until_serving(cluster.list_processes(), 1s));
}

TEST_P(RestartTest, NodeWithTheDiskOfAnotherNodeOrClusterExits) {
  sim::DiskImage foreign_image;
  {
    TestCluster other(2, 2, GetParam() + 100);
    other.form_cluster();
    foreign_image = other.get_disk(4).get_image();
  }
  TestCluster cluster(2, 2, GetParam());
  cluster.form_cluster();
  cluster.crash_nodes({2, 4});
  cluster.get_disk(2).set_image(cluster.get_disk(1).get_image());
  cluster.get_disk(4).set_image(foreign_image);
  cluster.start_nodes({2, 4});
  cluster.run_for(3s);
  ASSERT_EQ(cluster.get_exit_statuses().size(), 2);
  EXPECT_THAT(cluster.get_exit_statuses().at(2).get_message(), HasSubstr("node 1"));
  EXPECT_THAT(cluster.get_exit_statuses().at(4).get_message(),
              HasSubstr("cannot join the cluster"));
  EXPECT_THAT(cluster.list_serving({1, 3}), ElementsAre(1, 3));
}

}  // namespace
}  // namespace tessdb
