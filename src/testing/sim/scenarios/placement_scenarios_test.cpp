#include "cluster/replication/messages.h"
#include "protocol/local_messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class PlacementScenarioTest : public ScenarioTest {
 protected:
  // Starts the nodes of a new group, and asks the cluster to add them.
  Nodes add_group() {
    ClusterConfig config = get_simulation().get_config();
    const GroupId group{config.topology.group_count++};
    std::vector<NodePlacement> desired_nodes = get_view().topology.nodes;
    Nodes nodes;
    while (nodes.size() < GetParam()) {
      nodes.push_back({static_cast<std::uint16_t>(desired_nodes.size())});
      desired_nodes.push_back({.group = group, .description = {.worker_count = 1}});
      config.topology.nodes.push_back(desired_nodes.back());
    }
    get_simulation().set_config(std::move(config));
    start_nodes(nodes);
    cluster_->get_operator().send_command(kB, ReconfigureCommand{std::move(desired_nodes)});
    return nodes;
  }

  void retire_group(GroupId group) {
    std::vector<NodePlacement> desired_nodes = get_view().topology.nodes;
    for (const NodeId node : cluster_->list_group(group)) {
      desired_nodes[node.value].stage = NodeStage::kRetired;
    }
    cluster_->get_operator().send_command(kB, ReconfigureCommand{std::move(desired_nodes)});
  }

  Nodes add_group_and_wait_for_copy() {
    const Nodes nodes = add_group();
    const int& piece_count = count_deliveries<CopyPiece>(match_receiver(nodes.front()));
    wait_until("the first copy", [&] { return piece_count > 0; });
    return nodes;
  }

  std::int64_t count_running_moves() {
    return std::ranges::count_if(get_view().topology.partitions, [](const auto& partition) {
      return partition.move_target.has_value();
    });
  }

  void expect_durable_commit() {
    Call write = commit_write({.is_durable = true});
    EXPECT_EQ(read_field(key_, history::kStamp), write.id);
    EXPECT_EQ(get_view().get_generation(), 1);
  }
};

INSTANTIATE_TEST_SUITE_P(Replicas, PlacementScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

TEST_P(PlacementScenarioTest, NewGroupDiesDuringItsFirstCopy) {
  start_cluster();
  crash_nodes(add_group_and_wait_for_copy());
  run_for(3s);
  expect_durable_commit();
  EXPECT_EQ(get_counter("write_refusal_periods_total"), 0);
}

TEST_P(PlacementScenarioTest, NewGroupOfOneGroupClusterLosesPowerDuringItsFirstCopy) {
  options_.shape.group_count = 1;
  start_cluster();
  cut_power(add_group_and_wait_for_copy());
  run_for(3s);
  expect_durable_commit();
  EXPECT_EQ(get_counter("write_refusal_periods_total"), 0);
}

TEST_P(PlacementScenarioTest, NewGroupRestartsDuringItsFirstCopy) {
  start_cluster();
  const Nodes nodes = add_group_and_wait_for_copy();
  cut_power(nodes);
  start_nodes(nodes);
  wait_until("a partition of the new group",
             [&] { return !get_view().get_group(nodes.front()).primaries.empty(); });
  wait_until_healthy();
  expect_durable_commit();
}

TEST_P(PlacementScenarioTest, LeadersGroupDiesAfterItsLastMove) {
  start_cluster();
  const GroupId group = get_view().topology.get_group(get_view().leader);
  const Nodes nodes = cluster_->list_group(group);
  retire_group(group);
  // A process of another group must know the view, because its predecessor needs the group's vote.
  const int& install_count =
      count_deliveries<InstallView>([&](const FrameEvent& event, const InstallView& install) {
        return install.view.groups[group.value].primaries.empty() &&
               std::ranges::count(nodes, event.receiver.node) == 0;
      });
  wait_until(
      "the last move", [&] { return install_count > 0; }, 60s);
  cut_power(nodes);
  wait_until("the retirement", [&] { return cluster_->is_retired(nodes.front()); });
  expect_durable_commit();
  EXPECT_EQ(get_counter("write_refusal_periods_total"), 0);
}

TEST_P(PlacementScenarioTest, CopySurvivesTheSuspensionOfItsReceiver) {
  options_.config.replication.max_copy_bytes_per_second = 16 * kKiB;
  start_cluster();
  const NodeId receiver = add_group_and_wait_for_copy().front();
  pause_nodes({receiver}, 300ms);
  wait_until_removed({receiver});
  wait_until_healthy();
  EXPECT_EQ(get_counter("cancelled_partition_moves_total"), 0);
  EXPECT_GT(get_counter("partition_moves_total"), 0);
  EXPECT_EQ(get_counter("replication_copies_total"),
            GetParam() * get_counter("partition_moves_total"));
}

TEST_P(PlacementScenarioTest, CancelledMovesBackOff) {
  options_.config.replication.max_copy_bytes_per_second = 16 * kKiB;
  start_cluster();
  const NodeId receiver = add_group_and_wait_for_copy().front();
  for (const Duration min_delay : {1s, 2s, 4s}) {
    crash_nodes({receiver});
    start_nodes({receiver});
    const TimePoint crash_time = get_simulation().get_time();
    wait_until("the cancellation", [&] { return count_running_moves() == 0; });
    wait_until("the next move", [&] { return count_running_moves() > 0; });
    EXPECT_GE(get_simulation().get_time() - crash_time, min_delay);
  }
}

TEST_P(PlacementScenarioTest, CopiesOfOneNodeShareOneRate) {
  constexpr std::size_t kBytesPerSecond = 16 * kKiB;
  options_.config.replication.max_copy_bytes_per_second = kBytesPerSecond;
  options_.shape.partitions_per_worker = 2;
  options_.workload.key_count = 2048;
  start_cluster();
  std::size_t copied_bytes = 0;
  const NodeId receiver = add_group_and_wait_for_copy().front();
  run_for(200ms);
  count_deliveries<CopyPiece>([&](const FrameEvent& event, const CopyPiece& piece) {
    copied_bytes += event.receiver.node == receiver ? piece.piece.bytes.size() : 0;
    return true;
  });
  run_for(1s);
  EXPECT_EQ(count_running_moves(), 2);
  // Each of the two senders divides its rate among the nodes of the new group.
  EXPECT_NEAR(copied_bytes, 2.0 * kBytesPerSecond / GetParam(), 0.1 * kBytesPerSecond);
}

}  // namespace
}  // namespace tessdb::sim
