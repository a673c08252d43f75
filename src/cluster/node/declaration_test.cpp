// Waits that only a declaration ends, and the views that it discards.

#include <gmock/gmock.h>

#include "cluster/durability/disk_messages.h"
#include "cluster/membership/diagnostics.h"
#include "cluster/node/test_cluster.h"

namespace tessdb {
namespace {

class DeclarationTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  static std::vector<NodeId> get_advice(TestCluster& cluster, std::uint16_t receiver) {
    std::vector<Member> running_processes;
    for (const std::uint16_t node : cluster.list_processes()) {
      if (cluster.get_simulation().is_running({node})) {
        running_processes.push_back(cluster.get_status(node).process);
      }
    }
    return list_nodes_to_declare(cluster.get_status(receiver), running_processes);
  }

  // Expects the cluster to wait until the processes `expected`, such as "0,2", are declared.
  static void follow_advice(TestCluster& cluster, std::uint16_t receiver,
                            const std::string& expected) {
    cluster.run_for(5s);
    ASSERT_THAT(cluster.list_serving({receiver}), testing::IsEmpty());
    const std::vector<NodeId> nodes = get_advice(cluster, receiver);
    ASSERT_EQ(fmt::format("{}", fmt::join(nodes, ",")), expected);
    ASSERT_EQ(to_string(cluster.run_command(receiver, DeclareStoppedCommand{nodes}).status), "ok");
    ASSERT_TRUE(cluster.wait_until_serving({receiver}, 2s));
  }

  static void drain_nodes(TestCluster& cluster, const TestCluster::Nodes& nodes) {
    for (const std::uint16_t node : nodes) {
      ASSERT_EQ(to_string(cluster.run_command(node, DrainCommand{}).status), "ok");
      cluster.run_for(1s);
    }
  }

  // Starts a generation on `nodes`, which include node 2, while the others are down.
  static void recover_without_other_nodes(TestCluster& cluster, const TestCluster::Nodes& nodes) {
    cluster.cut_power(nodes);
    cluster.start_nodes(nodes);
    if (!cluster.wait_until_serving({2}, 5s)) {
      ASSERT_EQ(
          to_string(cluster.run_command(2, DeclareStoppedCommand{get_advice(cluster, 2)}).status),
          "ok");
    }
    cluster.run_for(3s);
    ASSERT_EQ(cluster.get_status(2).durable_epoch.generation, 2);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, DeclarationTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(DeclarationTest, NumbersOfDiscardedViewsAndGenerationsAreNotReused) {
  TestCluster cluster(2, 2, GetParam());
  cluster.form_cluster();
  cluster.cut_power({1, 3});
  cluster.run_for(2s);
  recover_without_other_nodes(cluster, {0, 2, 4});
  const NodeStatus discarded = cluster.get_status(2);
  cluster.cut_power({0, 2, 4});
  cluster.start_nodes({1, 3});
  follow_advice(cluster, 1, "0,2,4");
  const View view = cluster.get_view(1);
  EXPECT_GT(view.number, discarded.view.value().number);
  EXPECT_TRUE(is_epoch_lost(view.restart_epochs, discarded.durable_epoch));

  // Their own recovery needed the opposite declaration, so only empty disks can rejoin.
  cluster.start_nodes({0, 2, 4});
  cluster.run_for(3s);
  for (const std::uint16_t node : {0, 2, 4}) {
    ASSERT_TRUE(cluster.get_exit_statuses().contains(node));
    cluster.get_disk(node).set_image({});
  }
  cluster.start_nodes({0, 2, 4});
  EXPECT_TRUE(cluster.wait_until_serving(cluster.list_processes(), 5s));
  EXPECT_EQ(cluster.get_view(2).restart_epochs, view.restart_epochs);
}

TEST_P(DeclarationTest, PowerLossDuringADeclarationRecoversOnlyTheRemainingHistory) {
  TestCluster cluster(2, 2, GetParam());
  cluster.form_cluster();
  const Epoch common_epoch = cluster.get_status(2).durable_epoch;
  cluster.partition_nodes({0, 1, 3}, {2, 4});
  cluster.run_for(3s);
  const Epoch discarded_epoch = cluster.get_status(1).durable_epoch;
  cluster.cut_power({0, 1, 3});
  cluster.run_for(3s);
  // The nodes cannot sync the kept epoch, so the declaration stays incomplete.
  for (const std::uint16_t node : {2, 4}) {
    cluster.get_simulation().pause_thread({{node}, kLogActor}, 1h);
  }
  EXPECT_FALSE(
      cluster.run_command(2, DeclareStoppedCommand{get_advice(cluster, 2)}).status.is_ok());
  ASSERT_TRUE(cluster.get_view(2).last_kept_epoch);
  cluster.cut_power({2, 4});
  cluster.get_network().heal_partitions();
  cluster.start_nodes(cluster.list_processes());
  ASSERT_TRUE(cluster.wait_until_serving(cluster.list_processes(), 10s));
  const View view = cluster.get_view(2);
  EXPECT_FALSE(is_epoch_lost(view.restart_epochs, common_epoch));
  EXPECT_TRUE(is_epoch_lost(view.restart_epochs, discarded_epoch));
  EXPECT_THAT(view.diverged_disks, testing::ElementsAre(NodeId{1}, NodeId{3}));
}

TEST_P(DeclarationTest, HistoriesOfOppositeDeclarationsDoNotMerge) {
  TestCluster cluster(1, 2, GetParam());
  cluster.form_cluster();
  cluster.cut_power({0, 1, 2});
  const std::uint16_t first = 1 + GetParam() % 2;
  const std::uint16_t second = 3 - first;
  cluster.start_nodes({first});
  follow_advice(cluster, first, fmt::format("0,{}", second));
  const std::uint32_t first_generation = cluster.get_view(first).get_generation();
  cluster.run_for(1s);
  cluster.cut_power({first});
  cluster.run_for(30s);  // No frame with that view is in flight afterwards.
  cluster.start_nodes({second});
  follow_advice(cluster, second, fmt::format("0,{}", first));
  const std::uint32_t generation = cluster.get_view(second).get_generation();
  EXPECT_NE(generation, first_generation);

  cluster.start_nodes({first});
  cluster.run_for(3s);
  ASSERT_TRUE(cluster.get_exit_statuses().contains(first));
  EXPECT_THAT(cluster.get_exit_statuses().at(first).get_message(), testing::HasSubstr("erase"));
  EXPECT_TRUE(cluster.get_status(second).is_serving);
  EXPECT_EQ(cluster.get_view(second).get_generation(), generation);

  // After a power loss, nothing shows which of the two is current.
  cluster.cut_power({second});
  cluster.run_for(30s);  // No heartbeat of the process that served is in flight afterwards.
  cluster.start_nodes({0, 1, 2});
  cluster.run_for(5s);
  EXPECT_THAT(cluster.list_serving({1, 2}), testing::IsEmpty());
  EXPECT_THAT(cluster.get_status(second).reason, testing::HasSubstr("different histories"));
  EXPECT_EQ(cluster.get_view(first).get_generation(), first_generation);
  EXPECT_EQ(cluster.get_view(second).get_generation(), generation);
}

TEST_P(DeclarationTest, DrainedNodeOfTheOnlyGroupCanBeDeclared) {
  TestCluster cluster(1, 2, GetParam());
  cluster.form_cluster();
  drain_nodes(cluster, {1});
  cluster.cut_power({0, 2});
  cluster.start_nodes({0, 2});
  follow_advice(cluster, 2, "1");
}

TEST_P(DeclarationTest, DrainedRackRecoversWithoutAnyVoter) {
  TestCluster cluster(2, 2, GetParam());
  cluster.form_cluster();
  const Epoch durable = cluster.get_status(1).durable_epoch;
  drain_nodes(cluster, {1, 3});
  cluster.cut_power({0, 2, 4});
  cluster.start_nodes({1, 3});
  follow_advice(cluster, GetParam() % 2 == 0 ? 1 : 3, "0,2,4");
  EXPECT_GE(get_last_restart_epoch(cluster.get_view(1)), durable);
}

TEST_P(DeclarationTest, QuorumOfEmptyDisksNeedsADeclaration) {
  TestCluster cluster(1, 2, GetParam());
  cluster.form_cluster();
  cluster.cut_power({1});
  cluster.run_for(1s);
  cluster.cut_power({0, 2});
  cluster.run_for(30s);  // No frame with the last view is in flight afterwards.
  cluster.get_disk(0).set_image({});
  cluster.get_disk(2).set_image({});
  cluster.start_nodes({0, 1, 2});
  follow_advice(cluster, 1, "0,2");
}

TEST_P(DeclarationTest, WaitForTheLogOfTheArbitratorIsReported) {
  TestCluster cluster(3, 2, GetParam());
  cluster.form_cluster();
  cluster.cut_power({1, 3, 5});
  cluster.run_for(2s);
  cluster.cut_power({0, 2, 4, 6});
  cluster.start_nodes({1, 2, 3, 4, 5, 6});
  follow_advice(cluster, 2, "0");
}

TEST_P(DeclarationTest, DeclarationOfTheArbitratorHoldsUntilItIsNoWitness) {
  TestCluster cluster(3, 2, GetParam());
  cluster.form_cluster();
  // The control threads of these nodes still vote, so the data nodes have a quorum.
  for (const std::uint16_t node : {2, 4, 6}) {
    cluster.get_simulation().pause_thread({{node}, kFirstWorkerActor}, 60s);
  }
  cluster.run_for(2s);
  cluster.cut_power({0});
  cluster.run_for(5s);
  ASSERT_TRUE(is_arbitrator_witness(cluster.get_view(1)));
  ASSERT_EQ(to_string(cluster.run_command(1, DeclareStoppedCommand{{kArbitratorId}}).status), "ok");
  EXPECT_FALSE(is_arbitrator_witness(cluster.get_view(1)));
}

TEST_P(DeclarationTest, AdviceIncludesTheNodesThatTheNextStepAwaits) {
  TestCluster cluster(1, 2, GetParam());
  cluster.form_cluster();
  drain_nodes(cluster, {1});
  recover_without_other_nodes(cluster, {0, 2});
  cluster.cut_power({0, 2});
  cluster.start_nodes({2});
  follow_advice(cluster, 2, "0,1");
}

TEST_P(DeclarationTest, RecoveryFallsBackToAnEarlierGeneration) {
  TestCluster cluster(1, 2, GetParam());
  cluster.form_cluster();
  cluster.cut_power({1});
  cluster.run_for(1s);
  const Epoch lost_epoch = cluster.get_status(2).durable_epoch;
  recover_without_other_nodes(cluster, {0, 2});
  cluster.cut_power({0, 2});
  // The arbitrator's log would extend the disk of node 1 beyond `lost_epoch`.
  auto image = cluster.get_disk(0).get_image();
  std::erase_if(image, [](const auto& file) { return file.first.starts_with("witness."); });
  cluster.get_disk(0).set_image(image);
  cluster.start_nodes({0, 1});
  follow_advice(cluster, 1, "2");
  EXPECT_TRUE(is_epoch_lost(cluster.get_view(1).restart_epochs, lost_epoch));
}

}  // namespace
}  // namespace tessdb
