// Faults that arrive while the cluster still handles an earlier one.

#include "cluster/guard/guard_messages.h"
#include "cluster/membership/messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class OverlapScenarioTest : public ScenarioTest {
 protected:
  void expect_write_without_recovery(Call write) {
    wait_until_healthy();
    run_for(1s);  // The client learns the view.
    EXPECT_EQ(get_view().get_generation(), 1);
    EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  }

  void wait_for_arbitrator_as_witness() {
    wait_until("the witness", [&] { return is_arbitrator_witness(get_view()); });
  }

  void start_with_arbitrator_as_witness_of_last_group() {
    start_cluster();
    const Nodes absent_nodes = cluster_->list_peers(witnesses_.front());
    pause_nodes(absent_nodes + Nodes{kB});
    wait_for_arbitrator_as_witness();
    resume_nodes({kB});
    wait_until("the return", [&] { return is_live(kB); });
  }
};
INSTANTIATE_TEST_SUITE_P(Replicas, OverlapScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

class OverlapOfTwoScenarioTest : public OverlapScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Replicas, OverlapOfTwoScenarioTest, testing::Values(2),
                         testing::PrintToStringParamName());

class OverlapOfThreeScenarioTest : public OverlapScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Replicas, OverlapOfThreeScenarioTest, testing::Values(3),
                         testing::PrintToStringParamName());

TEST_P(OverlapOfTwoScenarioTest, NodeThatIsDrainedWithoutTheArbitratorTakesOverFromItsMemory) {
  options_.shape.group_count = 1;
  start_cluster();
  pause_nodes({kArbitratorId});
  Call write = commit_write();
  cluster_->get_operator().send_command(kB, DrainCommand{/*is_forced=*/true});
  wait_until_removed({kB});
  crash_nodes({kA, kArbitratorId});
  start_nodes({kA, kArbitratorId});
  run_for(3s);
  cluster_->end_faults();
  expect_write_without_recovery(write);
}

TEST_P(OverlapOfTwoScenarioTest, DrainWaitsForAnArbitratorThatIsNotSuspectedYet) {
  options_.shape.group_count = 1;
  start_cluster();
  pause_nodes({kArbitratorId});
  Call write = commit_write();
  cluster_->get_operator().send_command(kB, DrainCommand{});
  run_for(300ms);
  crash_nodes({kA, kArbitratorId});
  start_nodes({kA, kArbitratorId});
  run_for(3s);
  cluster_->end_faults();
  expect_write_without_recovery(write);
}

TEST_P(OverlapOfTwoScenarioTest, RecoveryAdoptsAProvisionalViewFromAVoterWithAStalledDisk) {
  start_cluster();
  const NodeId survivor = witnesses_.back();
  for (const NodeId node : cluster_->list_processes()) {
    get_simulation().pause_thread({node, kVoterStoreActor}, 3s);
  }
  pause_nodes({kB});
  run_for(500ms);  // A group that stops before the first backfill needs a recovery.
  Call write = commit_write();
  Nodes others = cluster_->list_processes();
  std::erase(others, survivor);
  crash_nodes(others);
  start_nodes(others);
  expect_write_without_recovery(write);
}

// The leader's side has no node of the last group, and the arbitrator reaches both sides.
TEST_P(OverlapScenarioTest, SideWithoutAWholeGroupDoesNotCommitBetweenCommitsOfTheOther) {
  start_with_arbitrator_as_witness_of_last_group();
  // Only the leader proposes in time.
  intercept_frames<VoteRequest>(FrameAction::kBreak, [&](const FrameEvent& event, const auto&) {
    return event.sender.node != kA && event.receiver.node != event.sender.node;
  });
  ASSERT_TRUE(get_view().get_group(witnesses_.front()).is_witnessed_by_arbitrator());
  ASSERT_EQ(get_view().leader, kA);
  get_network().partition_hosts({kA, clients_[0]}, peers_ + witnesses_ + Nodes{clients_[1]});
  Call first_write = start_call({{history::StepKind::kSetStamp, remote_key_}}, {}, 1);
  Call minority_write = start_write();
  run_for(300ms);
  release_frames();
  run_for(2s);
  EXPECT_EQ(first_write.completion, Completion::kSucceeded);
  EXPECT_NE(minority_write.completion, Completion::kSucceeded);
  EXPECT_EQ(wait_for_completion(start_write(1)), Completion::kSucceeded);
}

TEST_P(OverlapScenarioTest, ReducedAckSetCommitsAsSoonAsTheOtherAckSetsReply) {
  start_with_arbitrator_as_witness_of_last_group();
  ASSERT_TRUE(get_view().get_group(witnesses_.front()).is_witnessed_by_arbitrator());
  cluster_->set_load(0);
  intercept_frames<GuardEcho>(FrameAction::kHold, match_receiver(kA));
  crash_nodes({kB});
  Call write = start_write();
  run_for(15ms);
  ASSERT_NE(write.completion, Completion::kSucceeded);
  release_frames();
  run_for(2ms);
  EXPECT_EQ(write.completion, Completion::kSucceeded);
}

TEST_P(OverlapScenarioTest, EitherRackServesAfterTheLastNodesOfAllGroupsStopInTurn) {
  options_.shape.group_count = 3;
  start_cluster();
  for (const Nodes& returning_nodes : {first_side_, second_side_}) {
    crash_nodes(second_side_);
    run_for(1s);
    Call write = commit_write();
    for (const NodeId node : first_side_) {
      crash_nodes({node});
      run_for(500ms);
    }
    start_nodes(returning_nodes);
    run_for(3s);
    EXPECT_EQ(read_field(key_, history::kStamp), write.id);
    cluster_->end_faults();
    expect_write_without_recovery(write);
  }
}

TEST_P(OverlapOfThreeScenarioTest, GroupWithAnExcludedDiskDropsItsStoppedWitness) {
  options_.shape.group_count = 1;
  options_.config.replication.retained_log_bytes = 256;
  start_cluster();
  stall_disks({kA}, 15s);
  wait_for_arbitrator_as_witness();
  crash_nodes({kArbitratorId});
  commit_write({.is_durable = true});
  EXPECT_FALSE(is_arbitrator_witness(get_view()));
}

TEST_P(OverlapScenarioTest, GroupsThatEachHaveAFailedDiskKeepCommitting) {
  options_.config.replication.retained_log_bytes = 256;
  options_.config.replication.catch_up_log_bytes = 4 * kKiB;
  options_.config.replication.uncommitted_log_bytes = 16 * kKiB;
  start_cluster();
  for (const NodeId node : first_side_) {
    get_disk(node).get_conditions().is_failing = true;
  }
  run_for(3s);
  commit_write({.is_durable = true});
  get_disk(kArbitratorId).set_observer([&](DiskOperation, const std::string& name) {
    get_disk(kArbitratorId).get_conditions().is_full = name.starts_with("witness.");
  });
  run_for(6s);
  commit_write({.is_durable = true});
}

}  // namespace
}  // namespace tessdb::sim
