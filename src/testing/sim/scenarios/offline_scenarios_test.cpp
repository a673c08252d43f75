// The peers of A stop, and later A. The other groups must keep serving, and the final check of the
// history finds any commit that the return loses.

#include <gmock/gmock.h>

#include "cluster/durability/disk_messages.h"
#include "cluster/membership/messages.h"
#include "cluster/replication/messages.h"
#include "engine/transaction/transaction_messages.h"
#include "protocol/seal_messages.h"
#include "testing/history/workload_schema.h"
#include "testing/sim/scenarios/scenario_fixture.h"
#include "testing/sim/transient_faults.h"

namespace tessdb::sim {
namespace {

using testing::HasSubstr;

class OfflineScenarioTest : public ScenarioTest {
 protected:
  OfflineScenarioTest() {
    options_.shape.group_count = 4;
    options_.config.membership = {};
  }

  const GroupView& get_group(NodeId node = kA) { return get_view().get_group(node); }

  void stop_peers(NodeId node) {
    crash_nodes(cluster_->list_peers(node));
    wait_until_removed(cluster_->list_peers(node));
    run_for(500ms);
  }

  void wait_for_state(SealState state, NodeId node = kA) {
    wait_until(fmt::format("seal state {}", static_cast<int>(state)),
               [&] { return get_group(node).seal && get_group(node).seal->state == state; });
  }

  void take_offline(NodeId last_node) {
    stop_peers(last_node);
    crash_nodes({last_node});
    wait_for_state(SealState::kSealed, last_node);
  }

  // The transfer's home is A, and its participant does not receive the decision from there.
  void commit_transfer_without_resolution() {
    cluster_->set_load(0);  // Its resolutions would break the link before the transfer's prepare.
    run_for(50ms);
    intercept_frames<Resolution>(FrameAction::kBreak, [&](const FrameEvent& event, const auto&) {
      return event.sender.node == kA && event.receiver.node == witnesses_.front();
    });
    ASSERT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
    cluster_->set_load(200);
  }

  void start_outage(const std::function<void()>& stop_last_node) {
    start_cluster();
    stop_peers(kA);
    commit_transfer_without_resolution();
    stop_last_node();
  }
  void start_outage() {
    start_outage([&] { crash_nodes({kA}); });
  }

  void expect_service_without_group() {
    commit_steps({{history::StepKind::kSetStamp, remote_key_}}, {.is_durable = true});
    EXPECT_EQ(read_field(remote_key_, history::kBalance), history::kInitialBalance + kAmount);
    for (const auto* call : {&start_read(), &start_write()}) {
      EXPECT_EQ(wait_for_completion(*call), Completion::kFailed);
      EXPECT_THAT(call->error, HasSubstr("group 0 is offline"));
      EXPECT_LT(Duration(call->end_time - call->start_time), 50ms);
    }
  }

  void expect_return(std::uint32_t generation = 1) {
    release_frames();
    wait_until("the return", [&] { return !get_group().seal; });
    run_for(10ms);  // The clients receive the view.
    expect_transfer_count(1);
    commit_write({.is_durable = true});
    EXPECT_EQ(get_view().get_generation(), generation);
  }

  void expect_stable_view() {
    run_for(2s);
    const ViewNumber view = get_view().number;
    run_for(4s);
    EXPECT_EQ(get_view().number.value, view.value);
  }

  Nodes list_other_processes() {
    Nodes nodes = cluster_->list_processes();
    std::erase_if(nodes,
                  [&](NodeId node) { return node == kA || std::ranges::count(peers_, node); });
    return nodes;
  }
};
INSTANTIATE_TEST_SUITE_P(Replicas, OfflineScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

TEST_P(OfflineScenarioTest, LastReplicaReturnsWithItsDisk) {
  start_outage([&] { cut_power({kA}); });
  expect_service_without_group();
  run_for(6s);
  expect_service_without_group();
  EXPECT_GT(get_counter("sealed_commits_total"), 0);
  start_nodes({kA});
  expect_return();
}

TEST_P(OfflineScenarioTest, ReferenceTableIsReadWhicheverGroupIsOffline) {
  start_cluster();
  for (const NodeId node : first_side_) {
    take_offline(node);
    run_for(10ms);
    EXPECT_EQ(read_field(history::kReferenceKey, history::kStamp), 0);
    start_nodes(cluster_->list_processes());
    wait_until_healthy();
  }
}

TEST_P(OfflineScenarioTest, EarlierReplicaReturnsAfterTheLastDiskIsDestroyed) {
  start_outage();
  get_disk(kA).set_image({});
  expect_service_without_group();
  start_nodes({kA, kB});
  expect_return();
}

TEST_P(OfflineScenarioTest, PausedReplicaReturnsWithItsMemory) {
  start_outage([&] { pause_nodes({kA}); });
  const TimePoint start_time = get_simulation().get_time();
  wait_for_state(SealState::kSealed);
  EXPECT_LT(get_simulation().get_time() - start_time, 500ms);
  expect_service_without_group();
  resume_nodes({kA});
  expect_return();
}

TEST_P(OfflineScenarioTest, RequestsWaitWhileAReplicaRestoresItsDisk) {
  start_outage();
  expect_service_without_group();
  intercept_frames<RestoreEnded>(FrameAction::kHold, match_receiver(kA));
  start_nodes({kA});
  run_for(500ms);
  Call write = start_write();
  run_for(4s);
  commit_steps({{history::StepKind::kSetStamp, remote_key_}}, {.is_durable = true});
  release_frames();
  EXPECT_EQ(wait_for_completion(write), Completion::kSucceeded);
}

TEST_P(OfflineScenarioTest, RequestsWaitWhileASuccessorRestoresItsDisk) {
  start_outage();
  get_simulation().set_keeps_shared_memory(true);
  expect_service_without_group();
  intercept_frames<RestoreEnded>(FrameAction::kHold, match_receiver(kA));
  start_nodes({kA});
  run_for(500ms);
  Call write = start_write();
  run_for(4s);
  release_frames();
  EXPECT_EQ(wait_for_completion(write), Completion::kSucceeded);
}

TEST_P(OfflineScenarioTest, WaitingRequestsFailWhenTheRestoringReplicaStops) {
  start_outage();
  wait_for_state(SealState::kSealed);
  intercept_frames<RestoreEnded>(FrameAction::kHold, match_receiver(kA));
  start_nodes({kA});
  run_for(500ms);
  Call write = start_write();
  run_for(3s);
  EXPECT_EQ(write.end_time, history::kNoCompletion);
  crash_nodes({kA});
  run_for(200ms);
  EXPECT_EQ(write.completion, Completion::kFailed);
}

TEST_P(OfflineScenarioTest, IsolatedReplicaCommitsNothing) {
  start_outage([&] { isolate_nodes({kA}); });
  Call write = start_write();
  EXPECT_EQ(wait_for_completion(write), Completion::kUnknown);
  expect_service_without_group();
  get_network().heal_partitions();
  expect_return();
  EXPECT_EQ(query_outcome(write), Answer::kAborted);
}

TEST_P(OfflineScenarioTest, ShortPauseOfTheLastReplicaCausesNoError) {
  start_outage([&] { pause_nodes({kA}, 300ms); });
  commit_write();
  EXPECT_EQ(get_counter("sealed_logs_total"), 0);
}

TEST_P(OfflineScenarioTest, ReplicaThatAnswersCancelsTheSeal) {
  start_outage([&] { pause_nodes({kA}); });
  intercept_frames<WitnessTailRequest>(FrameAction::kHold,
                                       [](const auto&, const auto&) { return true; });
  wait_for_state(SealState::kSealing);
  resume_nodes({kA});
  wait_until("the cancellation", [&] { return !get_group().seal; });
  expect_return();
}

TEST_P(OfflineScenarioTest, GroupStaysOfflineWhileItsReplicaCannotReachTheArbitrator) {
  start_outage([&] { crash_nodes(second_side_); });
  run_for(1s);
  ASSERT_TRUE(get_group().is_witnessed_by_arbitrator());
  get_network().partition_hosts({kA}, {kArbitratorId});
  expect_stable_view();
  expect_service_without_group();
  get_network().heal_partitions();
  expect_return();
}

TEST_P(OfflineScenarioTest, StalledWorkerOfTheLastReplicaTakesItsGroupOffline) {
  start_outage([&] { get_simulation().pause_thread(get_worker_endpoint(kA, 0), kIndefinitely); });
  expect_stable_view();
  expect_service_without_group();
  resume_nodes({kA});
  expect_return();
}

TEST_P(OfflineScenarioTest, BadDiskOfTheLastReplicaTakesOnlyItsGroupOffline) {
  start_outage([&] { get_disk(kA).get_conditions().is_failing = true; });
  run_for(3s);
  expect_stable_view();
  expect_service_without_group();
  get_disk(kA).get_conditions() = {};
  expect_return();
}

TEST_P(OfflineScenarioTest, EmptyPeerCopiesFromAnOfflineReplicaWithABadDisk) {
  start_outage([&] { get_disk(kA).get_conditions().is_failing = true; });
  wait_for_state(SealState::kSealed);
  restart_with_empty_disk(kB);
  expect_return();
}

TEST_P(OfflineScenarioTest, OtherEndOfABrokenLinkIsSuspendedForAReturningReplica) {
  start_outage([&] { cut_power({kA}); });
  wait_for_state(SealState::kSealed);
  const NodeId holder = get_view().get_primary(get_group().seal.value().partitions[0].holder);
  get_network().partition_hosts({kA}, {holder});
  start_nodes({kA});
  expect_return();
  expect_stable_view();
  EXPECT_FALSE(is_live(holder));
}

TEST_P(OfflineScenarioTest, WitnessStaysSuspendedWhileItsWorkerCannotReachTheLastReplica) {
  start_cluster();
  stop_peers(kA);
  const NodeId witness = get_group().witnesses.front().node;
  intercept_frames<WorkerHeartbeat>(FrameAction::kHold, [&](const FrameEvent& event, const auto&) {
    return std::minmax(event.sender.node, event.receiver.node) == std::minmax(kA, witness);
  });
  expect_stable_view();
  EXPECT_FALSE(is_live(witness));
  commit_write({.is_durable = true});
}

TEST_P(OfflineScenarioTest, SealTakesTheLogFromAFormerWitness) {
  start_outage([] {});
  const std::vector<Member> former = get_group().witnesses;
  intercept_frames<StreamStart>(FrameAction::kBreak, [](const FrameEvent& event, const auto&) {
    return event.sender.node == kA;
  });
  crash_nodes({former.front().node});
  wait_until("new witnesses",
             [&] { return !contains_member(get_group().witnesses, former.back()); });
  run_for(5ms);
  cut_power({kA});
  wait_for_state(SealState::kSealed);
  expect_service_without_group();
  start_nodes({kA});
  expect_return();
}

TEST_P(OfflineScenarioTest, GroupStaysOfflineThroughTwoPowerLosses) {
  start_outage([&] { cut_power({kA}); });
  for (const std::uint32_t generation : {2, 3}) {
    expect_service_without_group();
    cut_power(list_other_processes());
    start_nodes(list_other_processes());
    wait_until("the recovery", [&] { return get_view().get_generation() == generation; });
    run_for(500ms);
  }
  expect_service_without_group();
  start_nodes({kA});
  expect_return(3);
  EXPECT_GT(get_counter("replication_sealed_fetches_total"), 0);
}

TEST_P(OfflineScenarioTest, EarlierReplicaReturnsAfterAPowerLoss) {
  start_outage([&] {
    run_for(5s);
    cut_power({kA});
  });
  get_disk(kA).set_image({});
  run_for(1s);
  expect_service_without_group();
  cut_power(list_other_processes());
  start_nodes(list_other_processes() + Nodes{kB});
  wait_until("the recovery", [&] { return get_view().get_generation() == 2; });
  expect_return(2);
}

// The prepare of a handoff survives in the seal, and the recovery discards its decision.
TEST_P(OfflineScenarioTest, DelayedDecisionOfALostEpochCommitsNothing) {
  start_cluster();
  stop_peers(kA);
  cluster_->set_load(0);
  run_for(50ms);
  std::string handoff;
  std::string resolution;
  intercept_frames<Handoff>(FrameAction::kBreak, [&](const FrameEvent& event, const auto&) {
    handoff = event.frame.payload;
    return true;
  });
  intercept_frames<Resolution>(FrameAction::kBreak, [&](const FrameEvent& event, const auto& sent) {
    if (sent.decision) {
      resolution = event.frame.payload;
    }
    return event.receiver.node == kA;
  });
  Call transfer = start_call({{history::StepKind::kDebit, key_, kAmount},
                              {.kind = history::StepKind::kCredit,
                               .key = remote_key_,
                               .value = kAmount,
                               .has_derived_key = true}});
  wait_until("the handoff", [&] { return !handoff.empty(); });
  isolate_nodes({kA});
  get_simulation().pause_process(clients_.front(), kIndefinitely);  // It would resend the call.
  wait_for_state(SealState::kSealed);
  run_for(500ms);

  stall_disks(list_other_processes(), 1s);
  run_for(200ms);
  const AttemptId attempt = decode<Handoff>(handoff).value().attempt;
  const Endpoint initiator = get_worker_endpoint(kA, 0);
  const Endpoint decider = get_worker_endpoint(witnesses_.front(), 0);
  get_simulation().inject_message(initiator, decider, decode<Handoff>(handoff).value());
  run_for(20ms);
  get_simulation().inject_message(initiator, decider,
                                  ResolutionRequest{attempt, attempt.initiator.value()});
  wait_until("the decision", [&] { return !resolution.empty(); });
  cut_power(list_other_processes());
  start_nodes(list_other_processes());
  wait_until("the recovery", [&] { return get_view().get_generation() == 2; });
  ASSERT_TRUE(get_group().is_sealed());

  get_network().heal_partitions();
  wait_for_state(SealState::kResumed);
  run_for(50ms);
  get_simulation().inject_message(decider, initiator, decode<Resolution>(resolution).value());
  run_for(10ms);
  release_frames();
  run_for(500ms);
  get_simulation().pause_process(clients_.front(), {});
  const bool has_committed = wait_for_completion(transfer) == Completion::kSucceeded;
  run_for(1500ms);  // The client learns the view.
  expect_transfer_count(has_committed ? 1 : 0);
}

TEST_P(OfflineScenarioTest, PowerFailsInEveryState) {
  start_cluster();
  for (const SealState state :
       {SealState::kSealing, SealState::kSealed, SealState::kReturning, SealState::kResumed}) {
    for (const Duration delay : {0ms, 60ms, 100ms, 140ms}) {
      stop_peers(kA);
      Call write = commit_write({.is_durable = true});
      crash_nodes({kA});
      if (state > SealState::kSealed) {
        run_for(500ms);
        start_nodes({kA});
      }
      wait_for_state(state);
      run_for(delay);
      power_cycle_cluster();
      run_for(200ms);  // Until then a client relies on the last confirmation of its view.
      EXPECT_EQ(read_field(key_, history::kStamp), write.id);
    }
  }
}

TEST_P(OfflineScenarioTest, GroupGoesOfflineAgainBeforeItsReturnIsDurable) {
  start_outage([&] { cut_power({kA}); });
  for (const Duration delay : {0ms, 1ms, 5ms, 40ms}) {
    expect_service_without_group();
    start_nodes({kA});
    wait_for_state(SealState::kResumed);
    run_for(delay);
    cut_power({kA});
    wait_for_state(SealState::kSealed);
    EXPECT_EQ(get_group().earlier_seals.size(), 1);
    wait_until("a durable seal", [&] { return get_group().earlier_seals.empty(); });
  }
  start_nodes({kA});
  expect_return();
}

TEST_P(OfflineScenarioTest, RecoveryReturnsToTheEarlierSeal) {
  start_outage([&] { cut_power({kA}); });
  expect_service_without_group();
  const Term first_term = get_group().seal.value().term;
  start_nodes({kA});
  wait_for_state(SealState::kResumed);
  cut_power({kA});
  wait_for_state(SealState::kSealed);
  cut_power(list_other_processes());
  start_nodes(list_other_processes());
  wait_until("the recovery", [&] { return get_view().get_generation() == 2; });
  EXPECT_EQ(get_group().seal.value().term, first_term);
  start_nodes({kA});
  expect_return(2);
}

TEST_P(OfflineScenarioTest, ReturnSurvivesTheLossOfTheWitnessesAndTheHolders) {
  start_outage([&] { cut_power({kA}); });
  wait_for_state(SealState::kSealed);
  const NodeId witness = get_group().list_log_holders().front().node;
  const NodeId holder = get_view().get_primary(get_group().seal.value().partitions[0].holder);
  take_offline(witness);
  take_offline(holder);
  release_frames();
  start_nodes({kA});
  run_for(1s);
  EXPECT_TRUE(get_group().is_offline());
  start_nodes({holder});
  wait_until("the return", [&] { return !get_group().seal; });
  start_nodes(cluster_->list_processes());
  wait_until_healthy();
  expect_return();
}

TEST_P(OfflineScenarioTest, CopyMovesToReplacedHolders) {
  start_outage([&] { cut_power({kA}); });
  wait_for_state(SealState::kSealed);
  for (const NodeId node : list_other_processes()) {
    if (node != kArbitratorId) {
      restart_with_empty_disk(node);
      wait_until("a complete node", [&] { return is_live(node); });
      run_for(500ms);
    }
  }
  start_nodes({kA});
  expect_return();
}

TEST_P(OfflineScenarioTest, ParticipantReturnsWhileTheHomeIsOffline) {
  start_cluster();
  const NodeId participant = witnesses_.front();
  stop_peers(participant);
  stop_peers(kA);
  commit_transfer_without_resolution();
  crash_nodes({participant});
  // Only the close records of A then show the decision.
  run_for(2s);
  crash_nodes({kA});
  wait_for_state(SealState::kSealed);
  start_nodes({participant});
  wait_until("the return", [&] { return !get_group(participant).seal; });
  expect_service_without_group();
  start_nodes({kA});
  expect_return();
}

TEST_P(OfflineScenarioTest, LastOnlineGroupSettlesASplit) {
  options_.shape.group_count = 2;
  start_outage();
  expect_service_without_group();
  // Both sides reach the arbitrator.
  get_network().partition_hosts({witnesses_.front()}, cluster_->list_peers(witnesses_.front()));
  run_for(3s);
  EXPECT_NE(get_monitor().is_serving(witnesses_.front()),
            get_monitor().is_serving(witnesses_.back()));
  expect_service_without_group();
  start_nodes({kA});
  get_network().heal_partitions();
  expect_return();
}

TEST_P(OfflineScenarioTest, ThreeGroupsOfAStoppedRackGoOffline) {
  options_.shape = {.group_count = 6, .replica_count = GetParam()};
  options_.reserved_key_count = 128;
  start_outage([&] { crash_nodes(second_side_); });
  run_for(500ms);
  const Nodes last_nodes(first_side_.begin(), first_side_.begin() + 3);
  for (const NodeId node : last_nodes) {
    crash_nodes({node});
    wait_for_state(SealState::kSealed, node);
    run_for(300ms);
    expect_service_without_group();
  }
  EXPECT_EQ(list_offline_groups(get_view()).size(), 3);
  start_nodes(last_nodes);
  expect_return();
}

TEST_P(OfflineScenarioTest, LossOfAllReplicasAtOnceDiscardsAtMost300Milliseconds) {
  start_cluster();
  // The first group has the leader.
  for (const NodeId node : {witnesses_.front(), kA}) {
    const std::uint32_t generation = get_view().get_generation();
    const Nodes group = cluster_->list_peers(node) + Nodes{node};
    cut_power(group);
    run_for(2s);
    start_nodes(group);
    wait_until_healthy();
    ASSERT_EQ(get_view().get_generation(), generation + 1);
    std::set<history::Timestamp> times;
    for (const history::Operation& operation : cluster_->get_history().operations) {
      if (operation.completion == Completion::kSucceeded && !operation.writes.empty() &&
          operation.epoch.generation == generation &&
          is_epoch_lost(get_view().restart_epochs, operation.epoch)) {
        times.insert(operation.end_time);
      }
    }
    EXPECT_LE(Duration(times.empty() ? 0 : *times.rbegin() - *times.begin()), 300ms);
  }
}

}  // namespace
}  // namespace tessdb::sim
