// View changes while the voters' disks do not sync.

#include "cluster/membership/messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class VoterScenarioTest : public ScenarioTest {
 protected:
  void stall_voter_stores(const Nodes& nodes) {
    for (const NodeId node : nodes) {
      get_simulation().pause_thread({node, kVoterStoreActor}, kIndefinitely);
    }
  }

  Duration measure_write_latency() {
    Call write = commit_write();
    return Duration(write.end_time - write.start_time);
  }

  // Suspends B in a view that B, the arbitrator and the disks do not know, and commits in it.
  Call commit_in_provisional_view() {
    options_.shape.group_count = 3;
    start_cluster();
    stall_voter_stores(cluster_->list_processes());
    intercept_frames<VoteRequest>(FrameAction::kHold, [](const FrameEvent& event, const auto&) {
      return event.sender.node == kA &&
             (event.receiver.node == kB || event.receiver.node == kArbitratorId);
    });
    pause_nodes({kB});
    return commit_write();
  }
};
INSTANTIATE_TEST_SUITE_P(Replicas, VoterScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

TEST_P(VoterScenarioTest, FailoverAfterAKillWaitsForNoDisk) {
  start_cluster();
  stall_voter_stores(cluster_->list_processes());
  crash_nodes({kA});
  EXPECT_LT(measure_write_latency(), 15ms);
}

TEST_P(VoterScenarioTest, FailoverAfterAPauseWaitsForNoDisk) {
  start_cluster();
  stall_voter_stores(cluster_->list_processes());
  pause_nodes({kA});
  EXPECT_LT(measure_write_latency(), 50ms);
}

TEST_P(VoterScenarioTest, ProvisionalViewSurvivesItsProposer) {
  Call write = commit_in_provisional_view();
  cut_power(cluster_->list_peers(kB));
  cluster_->end_faults();
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  EXPECT_EQ(get_view().get_generation(), 1);
}

TEST_P(VoterScenarioTest, RecoverySupersedesAProvisionalViewThatOnlyAnAbsentNodeKnows) {
  commit_in_provisional_view();
  const ViewNumber provisional_view = get_view().number;
  isolate_nodes({kA});
  Nodes others = cluster_->list_processes();
  std::erase(others, kA);
  cut_power(others);
  start_nodes(others);
  wait_until("the recovery", [&] { return get_view().get_generation() == 2; });
  EXPECT_EQ(get_counter("node_suspensions_total"), 0);
  EXPECT_GT(get_view().number, provisional_view);
}

TEST_P(VoterScenarioTest, RestartedVotersDoNotReplaceAProvisionalViewWithinItsGeneration) {
  Call write = commit_in_provisional_view();
  const ViewNumber provisional_view = get_view().number;
  // In groups of 3, B, the arbitrator and the restarted nodes are a recovery quorum.
  Nodes restarted_nodes = second_side_;
  std::erase(restarted_nodes, kB);
  isolate_nodes(first_side_);
  cut_power(restarted_nodes);
  start_nodes(restarted_nodes);
  resume_nodes({kB});
  run_for(3s);
  EXPECT_EQ(get_view().number, provisional_view);
  EXPECT_EQ(get_counter("view_changes_total"), 0);
  cluster_->end_faults();
  wait_until_healthy();
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

TEST_P(VoterScenarioTest, LastReplicaWithAStalledDiskAdmitsItsPeerAndStopsCounting) {
  start_cluster();
  crash_nodes(peers_);
  wait_until_removed(peers_);
  stall_disks({kA}, 10s);
  start_nodes(peers_);
  wait_until(
      "the replacement", [&] { return is_live(kB) && has_bad_disk(kA); }, 5s);
}

TEST_P(VoterScenarioTest, RestartedRackRejoinsAlthoughAnotherDiskHasFailed) {
  start_cluster();
  for (const NodeId node : {kA, kArbitratorId}) {
    get_disk(node).get_conditions().is_failing = true;
    run_for(500ms);
    crash_nodes(second_side_);
    run_for(1s);
    start_nodes(second_side_);
    run_for(2s);
    commit_write({.is_durable = true});
    cluster_->end_faults();
    wait_until_healthy();
  }
  EXPECT_EQ(get_view().get_generation(), 1);
}

TEST_P(VoterScenarioTest, StatusNamesTheDiskThatBlocksTheFailoverOfARack) {
  start_cluster();
  stall_disks({kArbitratorId}, 8s);
  crash_nodes(second_side_);
  run_for(4s);
  const NodeStatus status = cluster_->get_operator().fetch_status(kA).value();
  EXPECT_TRUE(status.is_blocked);
  EXPECT_EQ(status.reason,
            "the next view waits for the disk of the arbitrator; repair that disk, or start the "
            "absent processes");
  start_nodes(second_side_);
  wait_until(
      "the admission", [&] { return is_live(kB) && get_monitor().is_serving(kB); }, 3s);
}

}  // namespace
}  // namespace tessdb::sim
