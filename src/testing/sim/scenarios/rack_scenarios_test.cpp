// The rack of A has one node of each group. While it is absent, the arbitrator keeps the log.

#include "cluster/membership/messages.h"
#include "cluster/replication/messages.h"
#include "cluster/replication/witness_store_messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class RackScenarioTest : public ScenarioTest {
 protected:
  // Returns a commit that only the other nodes and the arbitrator have.
  Call commit_without_rack() {
    wait_until_removed(first_side_);
    EXPECT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
    return commit_write();
  }

  void expect_service_without_loss(Call write, bool is_new_generation_expected = false) {
    run_for(1500ms);
    EXPECT_EQ(read_field(key_, history::kStamp), write.id);
    const Status status = cluster_->write_all_keys();
    EXPECT_TRUE(status.is_ok()) << status.get_message();
    EXPECT_EQ(get_view().get_generation() > 1, is_new_generation_expected);
  }

  void expect_rack_survival(std::uint16_t group_count) {
    options_.shape.group_count = group_count;
    start_cluster();
    for (const bool is_paused : {true, false}) {
      for (const Duration duration : {0ms, 2000ms}) {
        SCOPED_TRACE(fmt::format("is_paused {}, {} ms", is_paused, duration / 1ms));
        is_paused ? pause_nodes(first_side_) : isolate_nodes(first_side_);
        run_for(duration);
        Call write = commit_without_rack();
        cut_power(second_side_);
        run_for(duration);
        resume_nodes(first_side_);
        get_network().heal_partitions();
        expect_service_without_loss(write);
        start_nodes(second_side_);
        wait_until_healthy();
      }
    }
  }

  void drain_rack() {
    for (const NodeId node : first_side_) {
      EXPECT_EQ(to_string(cluster_->get_operator().run_command(node, DrainCommand{}, 5s)), "ok");
    }
  }

  void restart_arbitrator_during_promotion() {
    start_cluster();
    isolate_nodes(first_side_);
    run_for(12s);
    Call write = commit_without_rack();
    const int& response_count = intercept_frames<FetchResponse>(
        FrameAction::kHold,
        [](const FrameEvent& event, const auto&) { return event.sender.node == kArbitratorId; });
    pause_nodes(second_side_);
    get_network().heal_partitions();
    wait_until("the promotion",
               [&] { return response_count > 0 && get_view().get_group(kA).is_promoting; });
    crash_nodes({kArbitratorId});
    release_frames();
    start_nodes({kArbitratorId});
    resume_nodes(second_side_);
    expect_service_without_loss(write);
  }

  void declare_stopped(NodeId receiver, const Nodes& nodes) {
    run_for(3s);
    const NodeStatus status = cluster_->get_operator().fetch_status(receiver).value();
    EXPECT_FALSE(status.is_serving);
    EXPECT_TRUE(status.allows_declaration);
    EXPECT_EQ(status.awaited_nodes, nodes);
    run_declaration(receiver, nodes);
  }

  void run_declaration(NodeId receiver, const Nodes& nodes) {
    EXPECT_EQ(
        to_string(cluster_->get_operator().run_command(receiver, DeclareStoppedCommand{nodes}, 5s)),
        "ok");
  }
};
INSTANTIATE_TEST_SUITE_P(Replicas, RackScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

TEST_P(RackScenarioTest, RackOfOneGroupServesAfterTheOtherNodesDie) { expect_rack_survival(1); }
TEST_P(RackScenarioTest, RackOfTwoGroupsServesAfterTheOtherNodesDie) { expect_rack_survival(2); }
TEST_P(RackScenarioTest, RackOfThreeGroupsServesAfterTheOtherNodesDie) { expect_rack_survival(3); }

TEST_P(RackScenarioTest, OneWholeGroupWitnessesForFiveGroups) {
  options_.shape.group_count = 6;
  options_.reserved_key_count = 200;
  start_cluster();
  const Nodes paused(first_side_.begin(), first_side_.end() - 1);
  pause_nodes(paused);
  wait_until_removed(paused);
  Call write = commit_write();
  EXPECT_FALSE(is_arbitrator_witness(get_view()));
  crash_nodes(second_side_);
  resume_nodes(paused);
  expect_service_without_loss(write);
}

TEST_P(RackScenarioTest, CrashOfTheArbitratorStopsServiceUntilTheRackReturns) {
  start_cluster();
  pause_nodes(first_side_);
  Call write = commit_without_rack();
  crash_nodes({kArbitratorId});
  run_for(2s);
  EXPECT_FALSE(get_monitor().is_serving(kB));
  resume_nodes(first_side_);
  expect_service_without_loss(write);
}

TEST_P(RackScenarioTest, ArbitratorThatCrashedRepeatedlyRestoresServiceWithoutTheRack) {
  options_.shape.group_count = 3;
  start_cluster();
  pause_nodes(first_side_);
  Call write = commit_without_rack();
  for (const Duration run_time : {5ms, 1000ms, 10ms, 1000ms}) {
    crash_nodes({kArbitratorId});
    start_nodes({kArbitratorId});
    run_for(run_time);
  }
  expect_service_without_loss(write);
  EXPECT_EQ(get_view().get_generation(), 1);
}

// Without its shared memory, its disk may be an old copy that lacks a vote for the other rack.
TEST_P(RackScenarioTest, ArbitratorWhoseHostHasRestartedWaitsForTheRack) {
  options_.shape.group_count = 3;
  start_cluster();
  pause_nodes(first_side_);
  Call write = commit_without_rack();
  cut_power({kArbitratorId});
  start_nodes({kArbitratorId});
  run_for(3s);
  EXPECT_FALSE(get_monitor().is_serving(kB));
  resume_nodes(first_side_);
  expect_service_without_loss(write);
}

// The arbitrator has voted for the promotion of the first rack, which the second does not know.
TEST_P(RackScenarioTest, CrashedArbitratorDoesNotLetAReplacedRackServe) {
  options_.shape.group_count = 3;
  start_cluster();
  pause_nodes(first_side_);
  commit_without_rack();
  const DiskImage old_disk = get_disk(kArbitratorId).get_image();
  pause_nodes(second_side_);
  resume_nodes(first_side_);
  wait_until_removed(second_side_);
  run_for(3s);
  Call write = commit_write();
  pause_nodes(first_side_);
  crash_nodes({kArbitratorId});
  Disk& disk = get_disk(kArbitratorId);
  const DiskImage mirrors = disk.get_shared_memory().get_image();
  disk.set_image(old_disk);
  disk.get_shared_memory().set_image(mirrors);
  start_nodes({kArbitratorId});
  resume_nodes(second_side_);
  run_for(3s);
  EXPECT_FALSE(is_live(kB));
  resume_nodes(first_side_);
  expect_service_without_loss(write);
}

TEST_P(RackScenarioTest, FormerPrimaryReplacesANodeThatStartedACopyBeforeItsPromotionWasChosen) {
  options_.shape.group_count = 1;
  ReplicationSettings& settings = options_.config.replication;
  settings.min_witness_log_bytes = settings.retained_log_bytes = 1 * kKiB;
  settings.catch_up_log_bytes = 4 * kKiB;
  start_cluster();
  isolate_nodes({kA});
  run_for(12s);
  Call write = commit_write();
  bool is_proposed = false;
  intercept_frames<FetchResponse>(FrameAction::kBreak,
                                  [&](const auto&, const auto&) { return !is_proposed; });
  intercept_frames<VoteRequest>(
      FrameAction::kDeliver, [&](const auto&, const VoteRequest& request) {
        return is_proposed |= request.proposal && request.proposal->view.groups[0].is_promoting;
      });
  const auto stall_voter_stores = [&](Duration duration) {
    for (const NodeId node : cluster_->list_group({0})) {
      get_simulation().pause_thread({node, kVoterStoreActor}, duration);
    }
  };
  get_network().heal_partitions();
  wait_until("the vote of A", [&] { return !get_view().absent_voters.empty(); });
  pause_nodes(peers_);
  wait_until("the proposal", [&] { return is_proposed; });
  resume_nodes(peers_);
  stall_voter_stores(kIndefinitely);
  get_simulation().pause_thread({kArbitratorId, kVoterStoreActor}, kIndefinitely);
  intercept_frames<CopyPiece>(FrameAction::kHold, match_receiver(kA));
  wait_for_increment("replication_copies_total");
  crash_nodes({kArbitratorId});
  start_nodes({kArbitratorId});
  stall_voter_stores({});
  wait_until("the promotion", [&] { return is_live(kA); });
  run_for(10ms);
  release_frames();
  expect_service_without_loss(write);
}

TEST_P(RackScenarioTest, RestartedRackEndsTheWaitForACrashedArbitrator) {
  options_.shape.group_count = 3;
  start_cluster();
  for (const bool erases_disks : {false, true}) {
    cut_power(first_side_);
    Call write = commit_without_rack();
    cut_power({kArbitratorId});
    run_for(2s);
    for (const NodeId node : erases_disks ? first_side_ : Nodes{}) {
      DiskImage image = get_disk(node).get_image();
      std::erase_if(image, [](const auto& file) { return !file.first.starts_with("voter."); });
      get_disk(node).set_image(image);
    }
    start_nodes(first_side_);
    run_for(2s);
    expect_service_without_loss(write);
    start_nodes({kArbitratorId});
    wait_until_healthy();
  }
}

TEST_P(RackScenarioTest, SplitWithLiveNodesOnBothSidesSettles) {
  options_.shape.group_count = 3;
  start_cluster();
  const Nodes absent = Nodes{kA, first_side_[1]} + cluster_->list_peers(first_side_[2]);
  pause_nodes(absent);
  wait_until_removed(absent);
  get_network().partition_hosts(first_side_, second_side_);
  resume_nodes(absent);
  run_for(2500ms);
  const ViewNumber view = get_view().number;
  run_for(3s);
  EXPECT_EQ(get_view().number, view);
  EXPECT_NE(get_monitor().is_serving(kA), get_monitor().is_serving(kB));
  EXPECT_EQ(get_monitor().is_serving(kA), get_monitor().is_serving(first_side_[2]));
}

TEST_P(RackScenarioTest, SplitSettlesIfTheArbitratorReachesOnlyTheLiveNodes) {
  start_cluster();
  const Nodes absent = Nodes{kA} + cluster_->list_peers(first_side_[1]);
  pause_nodes(absent);
  wait_until_removed(absent);
  get_network().partition_hosts(first_side_, second_side_);
  get_network().partition_hosts(absent, {kArbitratorId});
  resume_nodes(absent);
  run_for(2500ms);
  const ViewNumber view = get_view().number;
  run_for(3s);
  EXPECT_EQ(get_view().number, view);
  EXPECT_FALSE(get_monitor().is_serving(kB) && get_monitor().is_serving(first_side_[1]));
}

TEST_P(RackScenarioTest, BrokenLinkWithoutTheRackTakesOnlyOneGroupOffline) {
  options_.shape.group_count = 3;
  start_cluster();
  crash_nodes(second_side_);
  run_for(1s);
  for (const NodeId other : {kA, first_side_[1], kArbitratorId}) {
    SCOPED_TRACE(other.value);
    get_network().partition_hosts({first_side_[2]}, {other});
    run_for(2s);
    const ViewNumber view = get_view().number;
    EXPECT_EQ(list_offline_groups(get_view()), std::vector{GroupId{2}});
    commit_write({.is_durable = true});
    run_for(2s);
    EXPECT_EQ(get_view().number.value, view.value);
    get_network().heal_partitions();
    expect_service_without_loss(commit_write());
  }
}

TEST_P(RackScenarioTest, GroupThatHasNeverReachedItsWitnessIsSealedFromItsReplica) {
  start_cluster();
  EXPECT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
  get_network().partition_hosts({first_side_[1]}, {kArbitratorId});
  crash_nodes(second_side_);
  run_for(1s);
  Call write = commit_write({.is_durable = true});
  restart_with_empty_disk(first_side_[1]);
  cluster_->end_faults();
  expect_service_without_loss(write);
  expect_transfer_count(1);
}

TEST_P(RackScenarioTest, ViewKeepsTheLogThatARestartedArbitratorIsReading) {
  start_cluster();
  pause_nodes(first_side_);
  Call write = commit_without_rack();
  cluster_->get_operator().send_command(kArbitratorId, DrainCommand{.is_forced = true});
  wait_until(
      "the exit", [&] { return !get_simulation().is_running(kArbitratorId); }, 1min);
  crash_nodes(peers_);
  start_nodes({kArbitratorId});
  get_simulation().pause_thread({kArbitratorId, kWitnessStoreActor}, 1s);
  run_for(300ms);
  resume_nodes(first_side_);
  run_for(300ms);
  start_nodes(peers_);
  expect_service_without_loss(write);
}

TEST_P(RackScenarioTest, GroupStaysOnlineForAReplicaWhoseControlThreadHasReturned) {
  start_cluster();
  pause_nodes(first_side_);
  run_for(1s);
  Call write = commit_without_rack();
  crash_nodes(peers_);
  run_for(300ms);
  resume_nodes(first_side_);
  get_simulation().pause_thread(get_worker_endpoint(kA, 0), 300ms);
  expect_service_without_loss(write);
  for (const auto& [number, view] : get_monitor().get_views()) {
    EXPECT_FALSE(view.get_group(kA).is_offline()) << number.value;
  }
}

TEST_P(RackScenarioTest, DeclarationOfTheRackAndTheArbitratorLosesNothing) {
  start_cluster();
  cut_power(first_side_);
  Call write = commit_without_rack();
  cut_power({kArbitratorId});
  declare_stopped(kB, Nodes{kArbitratorId} + first_side_);
  expect_service_without_loss(write, /*is_new_generation_expected=*/true);
}

TEST_P(RackScenarioTest, DrainedRackTakesOverAfterACrashOfTheArbitrator) {
  start_cluster();
  drain_rack();
  run_for(500ms);
  crash_nodes({kArbitratorId});
  Call write = start_write();
  run_for(500ms);
  EXPECT_EQ(write.end_time, history::kNoCompletion);
  start_nodes({kArbitratorId});
  EXPECT_EQ(wait_for_completion(write), Completion::kSucceeded);
  run_for(1s);
  cut_power(second_side_);
  start_nodes(first_side_);
  declare_stopped(kA, second_side_);
  expect_service_without_loss(write, /*is_new_generation_expected=*/true);
}

TEST_P(RackScenarioTest, DeclarationOfTheArbitratorEndsTheWaitAfterADrainOfTheRack) {
  start_cluster();
  drain_rack();
  Call write = commit_without_rack();
  crash_nodes({kArbitratorId});
  declare_stopped(kB, {kArbitratorId});
  expect_service_without_loss(write);
}

TEST_P(RackScenarioTest, DrainOfTheLastWholeGroupIsRefusedWithoutTheArbitrator) {
  start_cluster();
  crash_nodes({kA});
  run_for(500ms);
  crash_nodes({kArbitratorId});
  run_for(1s);
  EXPECT_EQ(cluster_->get_operator().run_command(first_side_[1], DrainCommand{}, 5s).get_code(),
            ErrorCode::kFailedPrecondition);
  commit_write();
}

TEST_P(RackScenarioTest, NodesThatMissedARecoveryReplaceTheirErasedPeers) {
  options_.shape.group_count = 3;
  start_cluster();
  const Nodes absent{kA, first_side_[1]};
  crash_nodes(absent);
  run_for(1s);
  const Nodes others = second_side_ + Nodes{first_side_[2], kArbitratorId};
  cut_power(others);
  start_nodes(others);
  wait_until("the recovery", [&] { return get_view().get_generation() == 2; });
  run_for(1s);
  pause_nodes({first_side_[2]});
  run_for(1s);
  Call write = commit_write();
  for (const NodeId node : peers_ + cluster_->list_peers(first_side_[1])) {
    restart_with_empty_disk(node);
  }
  cluster_->end_faults();
  wait_until_healthy();
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

TEST_P(RackScenarioTest, WatermarksOfErasedDisksDoNotStartARecoveryFromAnOutdatedRack) {
  options_.config.replication.min_witness_log_bytes = 4 * kKiB;
  options_.config.replication.retained_log_bytes = 256;
  start_cluster();
  crash_nodes(first_side_);
  run_for(10s);
  Call write = commit_write({.is_durable = true});
  crash_nodes(second_side_);
  std::map<NodeId, DiskImage> images;
  for (const NodeId node : second_side_) {
    images[node] = get_disk(node).get_image();
    restart_with_empty_disk(node);
  }
  start_nodes(first_side_);
  run_for(5s);
  ASSERT_EQ(get_view().get_generation(), 1);
  crash_nodes(second_side_);
  for (const auto& [node, image] : images) {
    get_disk(node).set_image(image);
  }
  start_nodes(second_side_);
  wait_until_healthy();
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

TEST_P(RackScenarioTest, DrainedRackTakesOverFromTheArbitratorAfterADeclaration) {
  start_cluster();
  drain_rack();
  run_for(2s);
  Call write = commit_without_rack();
  cut_power(second_side_);
  start_nodes(first_side_);
  declare_stopped(kA, second_side_);
  expect_service_without_loss(write, /*is_new_generation_expected=*/true);
}

TEST_P(RackScenarioTest, RackReturnsFromAPowerLossAfterTheOtherNodesHaveDied) {
  start_cluster();
  cut_power(first_side_);
  run_for(2s);
  Call write = commit_without_rack();
  cut_power(second_side_);
  start_nodes(first_side_);
  expect_service_without_loss(write);
}

TEST_P(RackScenarioTest, CrashedRackReturnsAfterAPauseOfTheArbitratorAndTheDeathOfTheOthers) {
  start_cluster();
  crash_nodes(first_side_);
  run_for(1s);
  Call write = commit_without_rack();
  pause_nodes({kArbitratorId}, 2s);
  run_for(1s);
  cut_power(second_side_);
  run_for(1s);
  start_nodes(first_side_);
  expect_service_without_loss(write);
}

TEST_P(RackScenarioTest, PromotionContinuesFromTheFormerPrimary) {
  restart_arbitrator_during_promotion();
}

TEST_P(RackScenarioTest, FormerPrimaryReturnsIfItCannotExtendThePromotedLog) {
  options_.config.replication.retained_log_bytes = 256;
  options_.config.replication.catch_up_log_bytes = 1 * kKiB;
  restart_arbitrator_during_promotion();
}

TEST_P(RackScenarioTest, OnlyGroupBackfillsTheArbitratorAfterItsDrain) {
  options_.shape.group_count = 1;
  start_cluster();
  pause_nodes(first_side_);
  commit_without_rack();
  ASSERT_EQ(to_string(cluster_->get_operator().run_command(kArbitratorId, DrainCommand{true}, 5s)),
            "ok");
  run_for(1s);
  start_nodes({kArbitratorId});
  run_for(1s);
  Call write = commit_write();
  cut_power(second_side_);
  resume_nodes(first_side_);
  expect_service_without_loss(write);
}

TEST_P(RackScenarioTest, ArbitratorHandsTheLogOfADeclaredRackOverBeforeItExits) {
  options_.shape.group_count = 3;
  start_cluster();
  crash_nodes(first_side_);
  wait_until_removed(first_side_);
  run_declaration(kB, first_side_);
  Call write = commit_without_rack();
  cluster_->get_operator().send_command(kArbitratorId, DrainCommand{.is_forced = true});
  wait_until(
      "the exit", [&] { return !get_simulation().is_running(kArbitratorId); }, 1s);
  expect_service_without_loss(write);
  EXPECT_EQ(get_counter("service_interruptions_total"), 0);
}

TEST_P(RackScenarioTest, CommitsWaitForTheRestartOfATerminatedArbitrator) {
  options_.shape.group_count = 3;
  start_cluster();
  pause_nodes(first_side_);
  commit_without_rack();
  cluster_->get_operator().send_command(kArbitratorId, DrainCommand{.is_forced = true});
  wait_until(
      "the exit", [&] { return !get_simulation().is_running(kArbitratorId); }, 1min);
  Call write = start_write();
  run_for(500ms);
  EXPECT_EQ(write.end_time, history::kNoCompletion);
  start_nodes({kArbitratorId});
  EXPECT_EQ(wait_for_completion(write), Completion::kSucceeded);
  run_for(1s);
  cut_power(second_side_);
  resume_nodes(first_side_);
  expect_service_without_loss(write);
}

TEST_P(RackScenarioTest, OnlyLiveNodeRestartsAfterTheDrainOfItsPeers) {
  options_.shape.group_count = 1;
  start_cluster();
  for (const NodeId node : peers_) {
    ASSERT_EQ(to_string(cluster_->get_operator().run_command(node, DrainCommand{}, 5s)), "ok");
  }
  run_for(1s);
  Call write = commit_write();
  crash_nodes({kA});
  start_nodes(Nodes{kA} + peers_);
  expect_service_without_loss(write);
}

TEST_P(RackScenarioTest, CrashOfThePeersJustAfterADrainLosesNothing) {
  options_.shape.group_count = 1;
  start_cluster();
  intercept_frames<BackfillResponse>(FrameAction::kHold, match_receiver(kArbitratorId));
  Call write = commit_write();
  cluster_->get_operator().send_command(kA, DrainCommand{.is_forced = true});
  std::ignore = cluster_->run_until([&] { return !get_simulation().is_running(kA); }, 300ms);
  crash_nodes(peers_);
  release_frames();
  start_nodes(Nodes{kA} + peers_);
  run_for(1500ms);
  start_nodes({kA});
  expect_service_without_loss(write);
}

TEST_P(RackScenarioTest, EmptyPeerEndsTheWaitOfTheOnlyLiveNodeForTheArbitrator) {
  options_.shape.group_count = 1;
  options_.config.replication.retained_log_bytes = 256;
  options_.config.replication.catch_up_log_bytes = 16 * kKiB;
  start_cluster();
  run_for(1s);
  for (const NodeId node : peers_) {
    ASSERT_EQ(to_string(cluster_->get_operator().run_command(node, DrainCommand{}, 5s)), "ok");
  }
  Call write = commit_write();
  crash_nodes({kArbitratorId});
  run_for(500ms);
  for (const NodeId node : peers_) {
    restart_with_empty_disk(node);
  }
  run_for(2s);
  expect_service_without_loss(write);
}

// The leader's ballot is open when the last witness crashes, so some voters accept the next plan
// without a quorum. A node that reaches the arbitrator then completes it.
TEST_P(RackScenarioTest, CrashOfTheLastWitnessDoesNotLeaveTheCommitsOnOneRack) {
  options_.shape.group_count = 3;
  start_cluster();
  const Nodes paused{first_side_[0], first_side_[2]};
  const NodeId last_witness = first_side_[1];
  const Nodes drained = cluster_->list_peers(last_witness);
  pause_nodes(paused);
  wait_until_removed(paused);
  run_for(1s);
  isolate_nodes({kArbitratorId});
  for (const NodeId node : drained) {
    cluster_->get_operator().send_command(node, DrainCommand{.is_forced = true});
  }
  wait_until_removed(drained);
  EXPECT_TRUE(get_view().groups[0].is_witnessed_by_arbitrator());
  run_for(20ms);
  crash_nodes(drained + Nodes{last_witness});
  run_for(1s);
  get_network().heal_partitions();
  get_network().partition_hosts({kArbitratorId},
                                cluster_->list_group({0}) + cluster_->list_group({2}));
  start_nodes(drained);
  run_for(6s);
  EXPECT_EQ(to_string(get_monitor().get_violation()), "ok");
}

}  // namespace
}  // namespace tessdb::sim
