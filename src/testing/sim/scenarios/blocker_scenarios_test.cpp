// A cluster that waits must say why, and the declaration that it advises must end the wait. An exit
// must not wait for a handover that no view can make.

#include <gmock/gmock.h>

#include "cluster/durability/disk_messages.h"
#include "cluster/membership/diagnostics.h"
#include "cluster/replication/messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class BlockerScenarioTest : public ScenarioTest {
 protected:
  void TearDown() override {
    cluster_->set_disabled_nodes({});
    ScenarioTest::TearDown();
  }

  void stop_nodes(const Nodes& nodes, Duration duration) {
    cut_power(nodes);
    run_for(duration);
  }

  // Returns the status of a blocked process, as `tessdb status` selects it.
  std::optional<NodeStatus> find_blocked_status() {
    running_processes_.clear();
    std::optional<NodeStatus> blocked;
    for (const NodeId node : cluster_->list_processes()) {
      if (get_simulation().is_running(node)) {
        const NodeStatus status = cluster_->get_operator().fetch_status(node).value();
        running_processes_.push_back(status.process);
        blocked = status.is_blocked && (!blocked || blocked->awaited_nodes.empty())
                      ? std::optional(status)
                      : blocked;
      }
    }
    return blocked;
  }

  // Runs the advised declaration once, and returns its nodes.
  Nodes run_advised_declaration(NodeId receiver) {
    run_for(5s);
    const NodeStatus status = find_blocked_status().value();
    Nodes nodes = list_nodes_to_declare(status, running_processes_);
    EXPECT_THAT(nodes, testing::Not(testing::IsEmpty())) << status.reason;
    EXPECT_EQ(to_string(cluster_->get_operator().run_command(receiver, DeclareStoppedCommand{nodes},
                                                             30s)),
              "ok");
    return nodes;
  }

  void expect_service_with(Call write) {
    run_for(3s);
    EXPECT_EQ(read_field(key_, history::kStamp), write.id);
    EXPECT_EQ(to_string(cluster_->write_all_keys()), "ok");
  }

  // Only the last node of group 1, a witness of both other groups, keeps its memory.
  Call restart_all_but_one_witness() {
    options_.shape.group_count = 3;
    start_cluster();
    stop_nodes({kB, witnesses_.back()}, 3s);
    Call write = commit_write();
    const Nodes restarted_nodes = first_side_ + Nodes{kArbitratorId};
    stop_nodes(restarted_nodes, 1500ms);
    start_nodes(restarted_nodes);
    return write;
  }

  // Group 1 is offline, and A is the only live node. Then all processes lose power.
  Call stop_site_with_offline_group() {
    start_cluster();
    Call write = commit_write({.is_durable = true});
    stop_nodes({witnesses_.front()}, 1500ms);
    stop_nodes({witnesses_.back()}, 2s);
    EXPECT_EQ(to_string(cluster_->get_operator().run_command(kB, DrainCommand{}, 30s)), "ok");
    run_for(1s);
    cut_power(cluster_->list_processes());
    return write;
  }

  // The witnesses of group 0 lack the log that the disk of A needs. Only their hosts keep running.
  Call lose_group_before_first_backfill() {
    start_cluster();
    get_simulation().set_keeps_shared_memory(true);
    Call write = commit_write({.is_durable = true});
    intercept_frames<BackfillResponse>(FrameAction::kBreak,
                                       [](const FrameEvent&, const auto&) { return true; });
    intercept_frames<AppendEntry>(FrameAction::kHold, match_receiver(kA));
    run_for(30ms);
    pause_nodes({kB});
    wait_until_removed({kB});
    run_for(20ms);
    cut_power({kA, kB, witnesses_.back()});
    crash_nodes({kArbitratorId, witnesses_.front()});
    release_frames();
    start_nodes({kArbitratorId, kA, witnesses_.front()});
    return write;
  }

  void expect_exit_beside_full_disk(NodeId node, NodeId node_with_full_disk) {
    get_disk(node_with_full_disk).get_conditions().is_full = true;
    run_for(5s);
    Call write = commit_write();
    cluster_->get_operator().send_exit_signal(node);
    wait_until(
        "the exit", [&] { return !get_simulation().is_running(node); }, 3s);
    cluster_->end_faults();
    wait_until_healthy();
    expect_service_with(write);
  }

  std::vector<Member> running_processes_;
};
INSTANTIATE_TEST_SUITE_P(Replicas, BlockerScenarioTest, testing::Values(2),
                         testing::PrintToStringParamName());

TEST_P(BlockerScenarioTest, RestartedNodesRestoreWithOnlyARecoveryQuorum) {
  Call write = restart_all_but_one_witness();
  expect_service_with(write);
  EXPECT_EQ(get_view().get_generation(), 1);
}

TEST_P(BlockerScenarioTest, WaitForTheRestoreOfRestartedNodesIsReported) {
  Call write = restart_all_but_one_witness();
  intercept_frames<RestoreEnded>(FrameAction::kHold,
                                 [](const FrameEvent&, const auto&) { return true; });
  run_for(3s);
  const NodeStatus status = find_blocked_status().value();
  EXPECT_THAT(status.reason, testing::HasSubstr("group 0, 2"));
  EXPECT_THAT(status.awaited_nodes, testing::Contains(kA));
  EXPECT_THAT(list_nodes_to_declare(status, running_processes_), testing::IsEmpty());
  release_frames();
  expect_service_with(write);
}

TEST_P(BlockerScenarioTest, AdviceNamesTheAwaitedNodeOfAnOfflineGroup) {
  Call write = stop_site_with_offline_group();
  start_nodes({kArbitratorId, kA, witnesses_.back()});
  EXPECT_EQ(run_advised_declaration(kA), (Nodes{kB, witnesses_.front()}));
  expect_service_with(write);
}

TEST_P(BlockerScenarioTest, AdviceIsGivenIfOnlyANodeOfAnOfflineGroupIsAwaited) {
  Call write = stop_site_with_offline_group();
  start_nodes({kArbitratorId, kA, kB, witnesses_.back()});
  EXPECT_EQ(run_advised_declaration(kA), Nodes{witnesses_.front()});
  expect_service_with(write);
}

TEST_P(BlockerScenarioTest, DeclaredNodeOfAnOfflineGroupStillBringsItBack) {
  Call write = stop_site_with_offline_group();
  start_nodes({kArbitratorId, kA});
  EXPECT_EQ(run_advised_declaration(kA), Nodes{kB} + witnesses_);
  run_for(3s);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  start_nodes({witnesses_.back()});
  expect_service_with(write);
}

TEST_P(BlockerScenarioTest, DeclarationHoldsUntilAFailedPromotionHasEndedInARecovery) {
  Call write = lose_group_before_first_backfill();
  EXPECT_EQ(run_advised_declaration(kA), second_side_);
  expect_service_with(write);
  EXPECT_GT(get_view().get_generation(), 1);
}

TEST_P(BlockerScenarioTest, ExitDoesNotWaitForAPeerWithAFullDisk) {
  start_cluster();
  expect_exit_beside_full_disk(kA, kB);
}

TEST_P(BlockerScenarioTest, ExitOfAWitnessDoesNotWaitForAnArbitratorWithAFullDisk) {
  start_cluster();
  stop_nodes({kB}, 1s);
  expect_exit_beside_full_disk(witnesses_.back(), kArbitratorId);
}

}  // namespace
}  // namespace tessdb::sim
