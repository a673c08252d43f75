#include <gmock/gmock.h>

#include "cluster/placement/reconfiguration.h"

namespace tessdb {
namespace {

using ::testing::HasSubstr;

constexpr std::uint64_t kPartitionBytes = 60 * kMiB;

Topology make_cluster(std::uint16_t group_count, std::uint16_t worker_count = 1) {
  return Topology::make_uniform({group_count, 2, worker_count, 6});
}

Topology resize_cluster(const Topology& topology, std::uint16_t group_count) {
  return *apply_desired_nodes(topology, make_cluster(group_count).nodes);
}

ClusterLoad make_load(const Topology& topology) {
  return {std::vector<PartitionLoad>(topology.partitions.size(), {0, kPartitionBytes}),
          std::vector<std::uint64_t>(topology.nodes.size())};
}

// Applies changes until there are none. Returns the number of moves between groups.
int balance_cluster(Topology& topology, const ClusterLoad& load) {
  int move_count = 0;
  for (int round = 0; round < 200; ++round) {
    const auto changes = plan_placement_changes(topology, load, topology.list_groups(), {});
    if (changes.empty()) {
      return move_count;
    }
    for (const auto [partition, primary] : changes) {
      move_count += topology.get_group(primary) == topology.get_group(partition) ? 0 : 1;
      topology.assign_partition(partition, primary);
    }
  }
  ADD_FAILURE() << "balancing does not end";
  return move_count;
}

TEST(BalancerTest, ResizingMovesTheMinimumAndSpreadsPrimaries) {
  for (const auto& [from, to, minimum] : {std::tuple(6, 12, 36), {12, 4, 96}, {2, 12, 20}}) {
    Topology topology = resize_cluster(make_cluster(from), to);
    EXPECT_EQ(balance_cluster(topology, make_load(topology)), minimum);
    for (NodeId node{1}; node.value <= 2 * to; ++node.value) {
      EXPECT_EQ(
          std::ranges::count(topology.partitions, node, &PartitionPlacement::preferred_primary),
          6 * from / to);
    }
  }
}

TEST(BalancerTest, UnevenRequestRatesChangeNothing) {
  const Topology topology = make_cluster(3);
  ClusterLoad load = make_load(topology);
  load.partitions[0].request_rate = load.partitions[2].request_rate = 100'000;
  EXPECT_TRUE(plan_placement_changes(topology, load, topology.list_groups(), {}).empty());
}

TEST(BalancerTest, NodeWithACpuShortageGivesUpPrimariesUntilItEnds) {
  constexpr NodeId kNode{1};
  for (const std::uint16_t replica_count : {2, 3}) {
    Topology topology = Topology::make_uniform({2, replica_count, 1, 2});
    ClusterLoad load = make_load(topology);
    for (const auto& [shortage, expected_count] : {std::pair(CpuShortage::kModerate, 1),
                                                   {CpuShortage::kSevere, 0},
                                                   {CpuShortage::kNone, 2}}) {
      load.cpu_shortages[kNode] = shortage;
      EXPECT_EQ(balance_cluster(topology, load), 0);
      EXPECT_EQ(
          std::ranges::count(topology.partitions, kNode, &PartitionPlacement::preferred_primary),
          expected_count);
    }
  }
}

TEST(BalancerTest, ChangesNothingInIncompleteGroups) {
  const Topology topology = make_cluster(3);
  ClusterLoad load = make_load(topology);
  load.partitions[0].bytes = 9 * kPartitionBytes;
  EXPECT_TRUE(plan_placement_changes(topology, load, {{1}, {2}}, {}).empty());
  EXPECT_FALSE(plan_placement_changes(topology, load, topology.list_groups(), {}).empty());
}

TEST(BalancerTest, ANewGroupGetsAPartitionOfAGroupWithMoreWorkers) {
  Topology topology = Topology::make_uniform({2, 2, 1, 1});
  topology = resize_cluster(topology, 4);
  for (const NodeId node : topology.list_members(GroupId{1})) {
    topology.nodes[node.value].description.worker_count = 3;
  }
  balance_cluster(topology, make_load(topology));
  for (const GroupId group : topology.list_groups()) {
    EXPECT_EQ(topology.list_partitions(group).size(), 1U);
  }
}

TEST(BalancerTest, MovesPartitionsAwayFromALargeOne) {
  Topology topology = make_cluster(2);
  ClusterLoad load = make_load(topology);
  load.partitions[0].bytes = 9 * kPartitionBytes;
  balance_cluster(topology, load);
  EXPECT_EQ(topology.list_partitions({0}).size(), 9);
}

TEST(BalancerTest, GrowthPostponesMovesToALaggingGroupUntilTheSourceIsNearlyFull) {
  Topology topology = make_cluster(2);
  ClusterLoad load = make_load(topology);
  load.is_growing = true;
  for (const PartitionId partition : topology.list_partitions({1})) {
    load.partitions[partition.value].bytes = kPartitionBytes / 2;
  }
  EXPECT_EQ(balance_cluster(topology, load), 0);
  load.memory_limits.assign(topology.nodes.size(), 13 * kPartitionBytes);
  EXPECT_EQ(balance_cluster(topology, load), 1);
}

TEST(BalancerTest, GrowthDoesNotPostponeAResize) {
  Topology topology = resize_cluster(make_cluster(6), 12);
  ClusterLoad load = make_load(topology);
  load.is_growing = true;
  EXPECT_EQ(balance_cluster(topology, load), 36);
}

TEST(ReconfigurationTest, RefusesRowsThatDoNotFit) {
  const Topology topology = resize_cluster(make_cluster(3), 1);
  ClusterLoad load = make_load(topology);
  load.memory_limits.assign(topology.nodes.size(), 36 * kPartitionBytes);
  EXPECT_THAT(check_memory(topology, load).get_message(), HasSubstr("6 partitions with 360 MiB"));
  load.memory_limits.assign(topology.nodes.size(), 43 * kPartitionBytes);
  EXPECT_TRUE(check_memory(topology, load).is_ok());
}

TEST(ReconfigurationTest, RefusesInvalidNodes) {
  Topology topology = make_cluster(2);
  const auto get_error = [&](const std::vector<NodePlacement>& desired) {
    return apply_desired_nodes(topology, desired).get_status().get_message();
  };
  std::vector<NodePlacement> desired = topology.nodes;
  desired.pop_back();
  EXPECT_THAT(get_error(desired), HasSubstr("group 1 has the nodes 3; expected 2 or 3"));
  desired = topology.nodes;
  desired[3].group = {0};
  EXPECT_THAT(get_error(desired), HasSubstr("group of node 3 is 0; expected 1"));

  for (NodeId node; node.value < topology.nodes.size(); ++node.value) {
    topology.nodes[node.value].description.failure_domain = fmt::format("rack{}", node);
  }
  desired = topology.nodes;
  desired[2].stage = NodeStage::kRetired;
  desired.push_back(desired[1]);
  EXPECT_THAT(get_error(desired), HasSubstr("\"rack1\" for nodes 1 and 5"));

  desired = topology.nodes;
  topology.nodes[4].stage = NodeStage::kRetired;
  EXPECT_THAT(get_error(desired), HasSubstr("node 4 is retired"));
}

TEST(ReconfigurationTest, TheEarlierNodesCancelARetirement) {
  const Topology topology = make_cluster(2);
  EXPECT_EQ(resize_cluster(resize_cluster(topology, 1), 2), topology);
}

}  // namespace
}  // namespace tessdb
