// A is absent for longer than its peers keep the log, so only the witnesses' files have it.

#include <set>

#include "cluster/durability/disk_messages.h"
#include "cluster/replication/idle_marker.h"
#include "cluster/replication/messages.h"
#include "cluster/replication/mirror_files.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class WitnessLogScenarioTest : public ScenarioTest {
 protected:
  WitnessLogScenarioTest() {
    options_.shape.group_count = 3;
    options_.config.replication.retained_log_bytes = 256;
    options_.config.replication.catch_up_log_bytes = 1 * kKiB;
  }

  // The second group becomes the witnesses.
  void commit_transfer_without_a() {
    pause_nodes({kA});
    ASSERT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
  }

  void expect_promotion_without_loss() {
    Call write = commit_write();
    crash_nodes(peers_);
    resume_nodes({kA});
    EXPECT_EQ(read_field(key_, history::kStamp), write.id);
    expect_transfer_count(1);
    EXPECT_EQ(get_view().get_generation(), 1);
  }

  std::size_t count_witness_files(NodeId node) {
    return std::ranges::count_if(get_disk(node).get_image(), [](const auto& file) {
      return file.first.starts_with("witness.");
    });
  }

  DiskImage list_tail_mirrors() {
    DiskImage files = get_disk(kArbitratorId).get_shared_memory().get_image();
    std::erase_if(files, [](const auto& file) {
      return is_idle_marker(file.first) || file.first.starts_with(kMirrorFilePrefix);
    });
    return files;
  }

  void wait_for_promotion() {
    wait_until("the promotion",
               [&] { return is_live(kA) && !get_view().get_group(kA).is_promoting; });
  }

  void lose_backfill_requests() {
    intercept_frames<BackfillRequest>(FrameAction::kBreak,
                                      [](const FrameEvent& event, const auto&) {
                                        return event.sender.node != event.receiver.node;
                                      });
  }

  Nodes list_witnesses() {
    Nodes nodes;
    for (const Member witness : get_view().get_group(kA).witnesses) {
      nodes.push_back(witness.node);
    }
    return nodes;
  }

  void pause_witness_stores(const Nodes& nodes, Duration duration) {
    for (const NodeId node : nodes) {
      get_simulation().pause_thread({node, kWitnessStoreActor}, duration);
    }
  }

  // The peers of A have stopped, and the group may go offline first.
  void expect_takeover(Call write, std::uint32_t generation = 1) {
    wait_for_promotion();
    run_for(1500ms);  // The client learns the view.
    EXPECT_EQ(read_field(key_, history::kStamp), write.id);
    expect_transfer_count(1);
    EXPECT_EQ(get_view().get_generation(), generation);
  }

  void expect_takeover_after_power_loss_of_a() {
    cut_power({kA});
    run_for(1s);
    release_frames();
    run_for(2s);
    Call write = commit_write();
    crash_nodes(peers_);
    start_nodes({kA});
    expect_takeover(write);
  }

  void expect_takeover_after_recovery() {
    Nodes processes = cluster_->list_processes();
    cut_power(processes);
    std::erase(processes, kA);
    start_nodes(processes);
    wait_until(
        "the recovery", [&] { return get_view().get_generation() == 2; }, 1min);
    run_for(3s);
    Call write = commit_write();
    crash_nodes(peers_);
    start_nodes({kA});
    expect_takeover(write, 2);
  }

  // Returns the last write before the stop.
  Call stop_cluster_without_a() {
    commit_transfer_without_a();
    crash_nodes({kA});
    run_for(2s);
    Call write = commit_write();
    cluster_->get_operator().send_command(kB, StopClusterCommand{});
    wait_until("the stop", [&] {
      return std::ranges::none_of(cluster_->list_processes(),
                                  [&](NodeId node) { return get_simulation().is_running(node); });
    });
    return write;
  }

  void terminate_process(NodeId node) {
    cluster_->get_operator().send_command(node, DrainCommand{true});
    wait_until(
        "the exit", [&] { return !get_simulation().is_running(node); }, 1min);
  }

  void restart_witnesses_without_backfill(bool is_clean) {
    start_cluster();
    commit_transfer_without_a();
    run_for(3s);
    // Only the records after the transfer are copied.
    const Nodes witnesses = list_witnesses();
    std::map<PartitionId, Lsn> first_lsns;
    intercept_frames<BackfillRequest>(
        FrameAction::kBreak, [&](const FrameEvent& event, const BackfillRequest& request) {
          return event.sender.node != event.receiver.node &&
                 2 * request.base.lsn <
                     first_lsns.emplace(request.partition, request.base.lsn).first->second;
        });
    for (const NodeId witness : witnesses) {
      is_clean ? terminate_process(witness) : cut_power({witness});
      run_for(200ms);
      start_nodes({witness});
      wait_until("the rejoin", [&] { return is_live(witness); });
      run_for(1s);
    }
    Call write = commit_write();
    crash_nodes(peers_);
    release_frames();
    resume_nodes({kA});
    expect_takeover(write);
  }

  void wait_for_overflow() {
    wait_until("an overflow", [&] { return get_counter("witness_log_overflows_total") > 0; });
  }
};
INSTANTIATE_TEST_SUITE_P(Replicas, WitnessLogScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

TEST_P(WitnessLogScenarioTest, ReturningNodeCatchesUpWithoutACopyAndTheFilesAreRemoved) {
  start_cluster();
  commit_transfer_without_a();
  run_for(3s);
  EXPECT_GT(count_witness_files(first_side_[1]), 0);
  resume_nodes({kA});
  wait_until_healthy();
  EXPECT_EQ(get_counter("replication_copies_total"), 0);
  EXPECT_EQ(count_witness_files(first_side_[1]), 0);
}

// After the loss of a piece, the requester would conclude that the witness lacks its records.
TEST_P(WitnessLogScenarioTest, OnlyTheFirstPieceOfAWindowNamesTheTailOfTheRequester) {
  options_.config.replication.copy_piece_bytes = 256;
  start_cluster();
  commit_transfer_without_a();
  run_for(1s);
  const int& continued_count = count_deliveries<FetchResponse>(
      [](const FrameEvent&, const FetchResponse& response) { return response.has_next_piece; });
  const int& gap_count = count_deliveries<FetchResponse>([](const FrameEvent&,
                                                            const FetchResponse& response) {
    return response.requester_tail.lsn > 0 && response.piece.base.lsn > response.requester_tail.lsn;
  });
  crash_nodes(cluster_->list_peers(kA));
  resume_nodes({kA});
  wait_for_promotion();
  EXPECT_GT(continued_count, 0);
  EXPECT_EQ(gap_count, 0);
}

TEST_P(WitnessLogScenarioTest, LostPieceOfAWindowDoesNotMakeTheReplicaUnusable) {
  options_.shape.group_count = 1;
  start_cluster();
  pause_nodes({kA});
  run_for(1s);
  Call write = commit_write();
  const int& lost_count = intercept_first_frame<FetchResponse>(
      FrameAction::kBreak, [](const FrameEvent&, const FetchResponse& response) {
        return response.has_next_piece && !response.piece.records.empty();
      });
  const int& unusable_count =
      count_deliveries<WorkerReport>([](const FrameEvent&, const WorkerReport& report) {
        return report.log_state == LogState::kUnusable;
      });
  crash_nodes(peers_);
  resume_nodes({kA});
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  wait_for_promotion();
  EXPECT_EQ(lost_count, 1);
  EXPECT_EQ(unusable_count, 0);
  EXPECT_EQ(get_view().get_generation(), 1);
}

TEST_P(WitnessLogScenarioTest, SuspendedNodeThatMissedTheLastCommitLsnNeedsNoBackfill) {
  start_cluster();
  lose_backfill_requests();
  StreamHeader last_write;
  count_deliveries<LogBatch>([&](const FrameEvent& event, const LogBatch& batch) {
    if (event.receiver.node == kA && !batch.records.bytes.empty()) {
      last_write = batch.header;
    }
    return true;
  });
  bool is_paused = false;
  count_deliveries<StreamAck>([&](const FrameEvent& event, const StreamAck& ack) {
    if (event.sender.node == kA && ack.header.stream == last_write.stream &&
        ack.header.sequence == last_write.sequence && !std::exchange(is_paused, true)) {
      get_network().partition_hosts({kA}, peers_);
      pause_nodes({kA});
    }
    return true;
  });
  wait_until_removed({kA});
  ASSERT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
  run_for(2s);
  ASSERT_GT(count_witness_files(first_side_[1]), 0);
  expect_promotion_without_loss();
  wait_for_promotion();
  EXPECT_EQ(get_counter("replication_backfilled_pieces_total"), 0);
}

TEST_P(WitnessLogScenarioTest, BackfillExtendsTheStalledDiskOfACrashedNode) {
  start_cluster();
  stall_disks({kA}, 1s);
  ASSERT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
  run_for(500ms);
  cut_power({kA});
  run_for(1s);
  Call write = commit_write();
  crash_nodes(peers_);
  start_nodes({kA});
  wait_for_promotion();
  run_for(10ms);  // The client learns the view.
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  expect_transfer_count(1);
  EXPECT_EQ(get_view().get_generation(), 1);
}

TEST_P(WitnessLogScenarioTest, BackfillExtendsTheExcludedDiskOfACrashedNode) {
  start_cluster();
  stall_disks({kA}, kIndefinitely);
  ASSERT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
  wait_until("the exclusion", [&] { return has_bad_disk(kA); });
  run_for(1s);
  expect_takeover_after_power_loss_of_a();
}

TEST_P(WitnessLogScenarioTest, PrimaryKeepsItsLogUntilADelayedFirstBackfill) {
  start_cluster();
  stall_disks({kA}, kIndefinitely);
  ASSERT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
  run_for(500ms);
  lose_backfill_requests();
  expect_takeover_after_power_loss_of_a();
}

TEST_P(WitnessLogScenarioTest, NodeThatCrashesBeforeItsDiskHasCaughtUpTakesOver) {
  start_cluster();
  commit_transfer_without_a();
  run_for(2s);
  resume_nodes({kA});
  get_simulation().pause_thread({kA, kLogActor}, kIndefinitely);
  run_for(1s);
  expect_takeover_after_power_loss_of_a();
}

// The log of B starts at its copy, so only the witnesses have the records before that.
TEST_P(WitnessLogScenarioTest, AdmissionOfACopyKeepsTheWitnessesOfALaggingDisk) {
  start_cluster();
  crash_nodes({kB});
  wait_until_removed({kB});
  run_for(1s);
  get_simulation().pause_thread({kA, kLogActor}, kIndefinitely);
  ASSERT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
  get_disk(kB).set_image({});
  start_nodes({kB});
  wait_until("the admission", [&] { return is_live(kB); });
  run_for(5ms);
  expect_takeover_after_power_loss_of_a();
}

TEST_P(WitnessLogScenarioTest, LogSurvivesManyPausesOfAWitnessDuringTheBackfill) {
  options_.shape.group_count = 2;
  start_cluster();
  commit_transfer_without_a();
  run_for(3s);
  intercept_frames<BackfillRequest>(FrameAction::kBreak, [&](const FrameEvent& event, const auto&) {
    return event.sender.node != event.receiver.node &&
           std::ranges::count(peers_, event.receiver.node) == 0;
  });
  for (int count = 0; count < 6; ++count) {
    pause_nodes({first_side_[1]}, 400ms);
    run_for(500ms);
    wait_until(
        "the return of the witnesses", [&] { return list_witnesses() == witnesses_; }, 1min);
    run_for(200ms);
  }
  release_frames();
  run_for(3s);
  Call write = commit_write();
  crash_nodes(peers_);
  resume_nodes({kA});
  expect_takeover(write);
}

TEST_P(WitnessLogScenarioTest, NewWitnessWithAFullDiskDoesNotReleaseTheFormerOnes) {
  options_.shape.group_count = 2;
  start_cluster();
  commit_transfer_without_a();
  run_for(3s);
  Disk& disk = get_disk(kArbitratorId);
  int operation_count = 0;
  disk.set_observer([&](DiskOperation, const std::string& name) {
    disk.get_conditions().is_full = name.starts_with("witness.") && ++operation_count > 20;
  });
  pause_nodes({first_side_[1]}, 2s);
  run_for(2s);
  disk.set_observer(nullptr);
  disk.get_conditions().is_full = false;
  run_for(3s);
  Call write = commit_write();
  crash_nodes(peers_);
  resume_nodes({kA});
  expect_takeover(write);
}

TEST_P(WitnessLogScenarioTest, GroupThatStopsBeforeItsBackfillIsNotSealedBeyondItsLastDisk) {
  start_cluster();
  lose_backfill_requests();
  stall_disks({kA}, 200ms);
  run_for(150ms);
  cut_power({kA});
  run_for(1s);
  crash_nodes(peers_);
  run_for(1s);
  EXPECT_FALSE(get_view().get_group(kA).is_sealed());
}

TEST_P(WitnessLogScenarioTest, RestartedWitnessKeepsItsFilesUntilTheReplicaReturns) {
  start_cluster();
  const NodeId witness = first_side_[1];
  commit_transfer_without_a();
  run_for(1s);
  crash_nodes({witness});
  start_nodes({witness});
  run_for(2s);
  EXPECT_GT(count_witness_files(witness), 0);
  resume_nodes({kA});
  wait_until("the removal of the files", [&] { return count_witness_files(witness) == 0; });
}

TEST_P(WitnessLogScenarioTest, LogSurvivesARollingRestartThatDoesNotWaitForTheBackfill) {
  restart_witnesses_without_backfill(/*is_clean=*/true);
}

TEST_P(WitnessLogScenarioTest, LogSurvivesAPowerLossOfEachWitnessDuringTheBackfill) {
  restart_witnesses_without_backfill(/*is_clean=*/false);
}

TEST_P(WitnessLogScenarioTest, LogSurvivesAFullDiskOfEveryPossibleWitness) {
  start_cluster();
  commit_transfer_without_a();
  run_for(2s);
  for (const bool is_full : {true, false}) {
    for (const NodeId node : Nodes{kArbitratorId} + cluster_->list_group({1}) + witnesses_) {
      get_disk(node).get_conditions().is_full = is_full;
    }
    run_for(1s);
  }
  expect_promotion_without_loss();
  EXPECT_EQ(get_counter("witness_log_overflows_total"), 0);
}

TEST_P(WitnessLogScenarioTest, LogSurvivesFailedReadsOfEveryWitness) {
  start_cluster();
  commit_transfer_without_a();
  run_for(2s);
  Call write = commit_write();
  const Nodes witnesses = list_witnesses();
  crash_nodes(peers_);
  resume_nodes({kA});
  for (const bool is_failing : {true, false}) {
    for (const NodeId witness : witnesses) {
      get_disk(witness).get_conditions().is_failing = is_failing;
    }
    run_for(500ms);
  }
  expect_takeover(write);
}

TEST_P(WitnessLogScenarioTest, AnotherWitnessReplacesOneWithUnreadableFiles) {
  start_cluster();
  commit_transfer_without_a();
  run_for(1s);
  // The promotion must not end before a read has failed.
  const Endpoint intact_store{first_side_[1], kWitnessStoreActor};
  for (const NodeId witness : cluster_->list_peers(first_side_[1])) {
    Disk& disk = get_disk(witness);
    disk.set_observer(
        [this, &disk, intact_store](DiskOperation operation, const std::string& name) {
          if (operation == DiskOperation::kRead && name.starts_with("witness.")) {
            disk.get_conditions().is_failing = true;
            get_simulation().pause_thread(intact_store, {});
          }
        });
  }
  get_simulation().pause_thread(intact_store, kIndefinitely);
  expect_promotion_without_loss();
  EXPECT_TRUE(std::ranges::any_of(cluster_->list_peers(first_side_[1]), [&](NodeId witness) {
    return get_disk(witness).get_conditions().is_failing;
  }));
}

TEST_P(WitnessLogScenarioTest, WitnessesWithStalledDisksBoundTheirMemoryAndDropNothing) {
  options_.config.replication.uncommitted_log_bytes = 16 * kKiB;
  start_cluster();
  commit_transfer_without_a();
  pause_witness_stores(cluster_->list_processes(), kIndefinitely);
  run_for(8s);
  EXPECT_NE(
      wait_for_completion(start_call({{history::StepKind::kSetStamp, key_}}, {.timeout = 500ms})),
      Completion::kSucceeded);
  pause_witness_stores(cluster_->list_processes(), {});
  run_for(3s);
  expect_promotion_without_loss();
  EXPECT_EQ(get_counter("witness_log_overflows_total"), 0);
}

TEST_P(WitnessLogScenarioTest, OnePartitionCanUseTheWholeLimit) {
  constexpr std::size_t kLimitBytes = 256 * kKiB;
  options_.config.replication.min_witness_log_bytes = kLimitBytes;
  options_.shape.worker_count = 2;
  start_cluster();
  cluster_->set_load(0);
  commit_transfer_without_a();
  std::size_t witnessed_bytes = 0;
  count_deliveries<LogBatch>([&](const FrameEvent& event, const LogBatch& batch) {
    if (event.receiver.node == first_side_[1] &&
        std::ranges::count(peers_, event.sender.node) > 0) {
      witnessed_bytes += batch.records.bytes.size();
    }
    return true;
  });
  while (witnessed_bytes < kLimitBytes * 8 / 10) {
    commit_write();
  }
  run_for(500ms);
  expect_promotion_without_loss();
  EXPECT_EQ(get_counter("witness_log_overflows_total"), 0);
}

TEST_P(WitnessLogScenarioTest, NodeThatIsAbsentDuringARecoveryTakesOverAfterIt) {
  start_cluster();
  commit_transfer_without_a();
  run_for(2s);
  crash_nodes(witnesses_);
  start_nodes(witnesses_);
  wait_until("the recovery", [&] { return get_view().get_generation() == 2; });
  run_for(3s);
  Call write = commit_write();
  crash_nodes(peers_);
  resume_nodes({kA});
  expect_takeover(write, 2);
}

TEST_P(WitnessLogScenarioTest, NodeThatIsAbsentDuringAPowerLossTakesOverAfterIt) {
  options_.config.replication.retained_log_bytes = 1 * kMiB;
  start_cluster();
  commit_transfer_without_a();
  run_for(3500ms);
  expect_takeover_after_recovery();
}

TEST_P(WitnessLogScenarioTest, AbsentNodeTakesOverFromTheFirstCommitAfterARecovery) {
  options_.config.replication.retained_log_bytes = 1 * kMiB;
  start_cluster();
  commit_transfer_without_a();
  run_for(1s);
  Nodes processes = cluster_->list_processes();
  cut_power(processes);
  lose_backfill_requests();
  std::erase(processes, kA);
  start_nodes(processes);
  wait_until(
      "the recovery", [&] { return get_view().get_generation() == 2; }, 1min);
  run_for(1500ms);  // The client learns the view.
  Call write = start_write();
  run_for(1s);
  if (write.completion != Completion::kSucceeded) {
    release_frames();
  }
  ASSERT_EQ(wait_for_completion(write), Completion::kSucceeded);
  crash_nodes(peers_);
  release_frames();
  start_nodes({kA});
  expect_takeover(write, 2);
}

TEST_P(WitnessLogScenarioTest, AbsentNodeStartsNoCopyWhileTheWitnessesOfARecoveryBackfill) {
  options_.shape.group_count = 1;
  options_.config.durability.checkpoint_interval = 100ms;
  start_cluster();
  pause_nodes({kA});
  Call write = commit_write();
  run_for(3500ms);
  cut_power(cluster_->list_processes());
  intercept_frames<StreamStart>(FrameAction::kHold, match_receiver(kArbitratorId));
  const std::int64_t copy_count = get_counter("replication_copies_total");
  start_nodes(cluster_->list_processes());
  wait_until(
      "the recovery", [&] { return get_view().get_generation() == 2; }, 1min);
  run_for(300ms);
  release_frames();
  wait_until_healthy();
  EXPECT_EQ(get_counter("replication_copies_total"), copy_count);
  run_for(1500ms);  // The client learns the view.
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

// The witness answers the last probe during its backfill, and afterwards sends only pieces.
TEST_P(WitnessLogScenarioTest, FetchThatFallsBehindAfterARecoveryBecomesACopy) {
  options_.shape.group_count = 1;
  options_.config.durability.checkpoint_interval = 100ms;
  // One round trip then fetches less than the load writes meanwhile.
  options_.config.replication.copy_piece_bytes = 64;
  options_.config.replication.learner_window_bytes = 128;
  start_cluster();
  pause_nodes({kA});
  run_for(3500ms);
  cut_power(cluster_->list_processes());
  const DurationRange latency =
      std::exchange(get_network().get_conditions().latency, DurationRange{6ms, 6ms});
  cluster_->set_load(600);
  start_nodes(cluster_->list_processes());
  wait_for_increment("replication_copies_total", get_counter("replication_copies_total"));
  get_network().get_conditions().latency = latency;
}

// The witness answers every probe, so the time between its pieces is no pause.
TEST_P(WitnessLogScenarioTest, FetchWithSecondsBetweenItsPiecesBecomesACopy) {
  options_.shape.group_count = 1;
  start_cluster();
  pause_nodes({kA});
  run_for(3s);
  resume_nodes({kA});
  for (int count = 0; count < 8 && get_counter("replication_copies_total") == 0; ++count) {
    pause_witness_stores({kArbitratorId}, 1200ms);
    run_for(1205ms);
  }
  EXPECT_GT(get_counter("replication_copies_total"), 0);
}

TEST_P(WitnessLogScenarioTest, SlowFetchContinuesIfACopyMayTakeLonger) {
  options_.shape.group_count = 1;
  options_.config.replication.min_copy_bytes_per_second = 16;
  start_cluster();
  pause_nodes({kA});
  run_for(3s);
  resume_nodes({kA});
  for (int count = 0; count < 8; ++count) {
    pause_witness_stores({kArbitratorId}, 1200ms);
    run_for(1205ms);
  }
  wait_until("the admission", [&] { return is_live(kA); });
  EXPECT_EQ(get_counter("replication_copies_total"), 0);
}

TEST_P(WitnessLogScenarioTest, LongCopySurvivesAPauseOfItsSource) {
  options_.shape.group_count = 1;
  options_.workload.key_count = 256;
  options_.config.replication.max_copy_bytes_per_second = 2 * kKiB;
  start_cluster();
  pause_nodes({kA});
  run_for(3s);
  resume_nodes({kA});
  for (int count = 0; count < 8 && get_counter("replication_copies_total") == 0; ++count) {
    pause_witness_stores({kArbitratorId}, 1200ms);
    run_for(1205ms);
  }
  cluster_->set_load(0);
  run_for(3s);
  const std::int64_t copy_count = get_counter("replication_copies_total");
  ASSERT_GT(copy_count, 0);
  ASSERT_FALSE(is_live(kA));
  // The arbitrator pauses too, so no view changes the primary.
  pause_nodes(peers_ + Nodes{kArbitratorId}, 1500ms);
  run_for(1400ms);
  EXPECT_EQ(get_simulation().sum_metrics(kA)["restored_bytes_total"], 0);
  wait_until(
      "the admission", [&] { return is_live(kA); }, 5min);
}

TEST_P(WitnessLogScenarioTest, AbsentNodeReplacesItsErasedPeersAfterAClusterStop) {
  start_cluster();
  Call write = stop_cluster_without_a();
  for (const NodeId peer : peers_) {
    get_disk(peer).set_image({});
  }
  start_nodes(cluster_->list_processes());
  expect_takeover(write, 2);
}

TEST_P(WitnessLogScenarioTest, AbsentNodeReplacesPeersThatAreErasedAsTheyRestore) {
  start_cluster();
  Call write = stop_cluster_without_a();
  intercept_frames<StreamRequest>(FrameAction::kHold, [&](const FrameEvent& event, const auto&) {
    return std::ranges::count(peers_, event.receiver.node) > 0;
  });
  Nodes processes = cluster_->list_processes();
  std::erase(processes, kA);
  start_nodes(processes);
  wait_until(
      "the recovery", [&] { return get_view().get_generation() == 2; }, 1min);
  run_for(20ms);
  crash_nodes(peers_);
  release_frames();
  for (const NodeId peer : peers_) {
    get_disk(peer).set_image({});
  }
  start_nodes(Nodes{kA} + peers_);
  expect_takeover(write, 2);
}

TEST_P(WitnessLogScenarioTest, AbsentNodeReplacesItsDeclaredPeersAfterAClusterStop) {
  options_.shape.group_count = 1;
  start_cluster();
  Call write = stop_cluster_without_a();
  start_nodes({kArbitratorId, kA});
  run_for(2s);
  cluster_->get_operator().send_command(kA, DeclareStoppedCommand{peers_});
  wait_for_promotion();
  run_for(1500ms);  // The client learns the view.
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

TEST_P(WitnessLogScenarioTest, CheckpointWaitsForTheStalledDisksOfTheWitnesses) {
  options_.config.durability.checkpoint_interval = 100ms;
  start_cluster();
  commit_transfer_without_a();
  pause_witness_stores(cluster_->list_processes(), kIndefinitely);
  run_for(3500ms);
  expect_takeover_after_recovery();
}

TEST_P(WitnessLogScenarioTest, DrainedNodeTakesOverAfterAPowerLoss) {
  options_.config.replication.retained_log_bytes = 1 * kMiB;
  start_cluster();
  terminate_process(kA);
  ASSERT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
  run_for(1s);
  expect_takeover_after_recovery();
}

TEST_P(WitnessLogScenarioTest, LogSurvivesCrashesOfTheWitnessesOfAnOfflineGroup) {
  options_.config.replication.retained_log_bytes = 1 * kMiB;
  start_cluster();
  commit_transfer_without_a();
  run_for(1s);
  const Nodes witnesses = list_witnesses();
  crash_nodes(peers_);
  wait_until("the seal", [&] { return get_view().get_group(kA).is_sealed(); });
  for (const NodeId node : witnesses + Nodes{kB}) {
    crash_nodes({node});
    wait_until_removed({node});
    start_nodes({node});
    wait_until("the rejoin", [&] { return is_live(node); });
    run_for(2s);
  }
  Call write = commit_write();
  crash_nodes({kB});
  resume_nodes({kA});
  expect_takeover(write);
}

TEST_P(WitnessLogScenarioTest, BackfillEndsAlthoughNewRecordsAlwaysWaitForTheDisk) {
  options_.config.replication.learner_window_bytes = 160;
  options_.config.replication.copy_piece_bytes = 75;
  start_cluster();
  commit_transfer_without_a();
  for (const NodeId node : cluster_->list_processes()) {
    get_disk(node).get_conditions().sync_latency = {10ms, 10ms};
  }
  const NodeId witness = list_witnesses().front();
  crash_nodes({witness});
  wait_until_removed({witness});
  wait_until("the release of the former witnesses",
             [&] { return get_view().get_group(kA).former_witnesses.empty(); });
}

TEST_P(WitnessLogScenarioTest, WitnessesKeepTheLogOfAnExcludedDiskBeyondTheMemoryOfItsPeers) {
  options_.config.replication.uncommitted_log_bytes = 32 * kKiB;
  start_cluster();
  stall_disks({kA}, kIndefinitely);
  ASSERT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
  run_for(12s);
  expect_takeover_after_power_loss_of_a();
}

TEST_P(WitnessLogScenarioTest, WitnessesOfAnExcludedDiskAreReleasedWhenItIsComplete) {
  options_.config.durability.disk_backlog_bytes = 1 * kKiB;
  start_cluster();
  stall_disks({kA}, 4s);
  wait_until("the witnesses", [&] { return !list_witnesses().empty(); });
  wait_until("their release", [&] { return list_witnesses().empty(); });
  EXPECT_GT(get_counter("log_gaps_total"), 0);
  cut_power({kA});
  ASSERT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
  expect_takeover_after_power_loss_of_a();
}

TEST_P(WitnessLogScenarioTest, WitnessesOfAnIncompleteDiskStayThroughAPause) {
  options_.config.durability.disk_backlog_bytes = 1 * kKiB;
  start_cluster();
  stall_disks({kA}, 4s);
  get_simulation().pause_thread({kA, kFirstCheckpointActor}, 10s);
  run_for(6s);
  pause_nodes({kB}, 500ms);
  wait_until_removed({kB});
  wait_until("the return", [&] { return is_live(kB); });
  EXPECT_FALSE(list_witnesses().empty());
}

TEST_P(WitnessLogScenarioTest, NodeThatIsAbsentDuringACleanStopTakesOverAfterTheStart) {
  start_cluster();
  commit_transfer_without_a();
  crash_nodes({kA});
  run_for(2s);
  cluster_->get_operator().send_command(kB, StopClusterCommand{});
  Nodes processes = cluster_->list_processes();
  std::erase(processes, kA);
  wait_until("the stop", [&] {
    return std::ranges::none_of(processes,
                                [&](NodeId node) { return get_simulation().is_running(node); });
  });
  cut_power(processes);
  start_nodes(processes);
  wait_until(
      "the recovery", [&] { return get_view().get_generation() == 2; }, 1min);
  run_for(3s);
  Call write = commit_write();
  crash_nodes(peers_);
  start_nodes({kA});
  expect_takeover(write, 2);
}

TEST_P(WitnessLogScenarioTest, NodeThatPausesWhileItFetchesKeepsItsState) {
  start_cluster();
  commit_transfer_without_a();
  run_for(12s);
  const int& piece_count =
      count_deliveries<FetchResponse>([](const FrameEvent&, const FetchResponse& response) {
        return !response.piece.records.empty();
      });
  resume_nodes({kA});
  wait_until("some pieces", [&] { return piece_count > 20; });
  pause_nodes({kA}, 6s);
  wait_until("the return", [&] { return is_live(kA); });
  EXPECT_EQ(get_counter("replication_copies_total"), 0);
}

TEST_P(WitnessLogScenarioTest, NodeThatLosesTheSourceOfItsCopyRestoresItsEarlierState) {
  options_.shape.group_count = 1;
  options_.config.replication.max_copy_bytes_per_second = 64;
  start_cluster();
  pause_nodes({kA});
  run_for(12s);
  pause_witness_stores({kArbitratorId}, kIndefinitely);
  resume_nodes({kA});
  wait_for_increment("replication_copies_total");
  pause_witness_stores({kArbitratorId}, {});
  run_for(2s);
  Call write = commit_write();
  ASSERT_FALSE(is_live(kA));
  crash_nodes(peers_);
  wait_for_promotion();
  run_for(1500ms);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  EXPECT_EQ(get_view().get_generation(), 1);
}

TEST_P(WitnessLogScenarioTest, FetchIgnoresTheCopyRateWhileNoLiveReplicaRuns) {
  options_.shape.group_count = 1;
  options_.config.replication.max_copy_bytes_per_second = 64 * kKiB;
  start_cluster();
  pause_nodes({kA});
  run_for(12s);
  Call write = commit_write();
  crash_nodes(peers_);
  resume_nodes({kA});
  wait_until(
      "the promotion", [&] { return is_live(kA); }, 1500ms);
  wait_for_promotion();
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

TEST_P(WitnessLogScenarioTest, LearnerMayBeAsSlowAsTheWitnesses) {
  options_.config.replication.learner_timeout = 1ms;
  start_cluster();
  commit_transfer_without_a();
  get_network().get_conditions().latency = {4ms, 4ms};
  resume_nodes({kA});
  wait_until("the return", [&] { return is_live(kA); });
  EXPECT_EQ(get_counter("replication_learner_stalls_total"), 0);
}

TEST_P(WitnessLogScenarioTest, DelayedPieceIsNotRequestedAgain) {
  start_cluster();
  commit_transfer_without_a();
  run_for(12s);
  std::map<std::tuple<NodeId, PartitionId, Lsn>, int> send_counts;
  const int& piece_count = intercept_frames<FetchResponse>(
      FrameAction::kHold, [&](const FrameEvent& event, const FetchResponse& response) {
        if (response.piece.records.empty()) {
          return false;
        }
        ++send_counts[{event.sender.node, response.partition, response.piece.last_lsn}];
        return true;
      });
  resume_nodes({kA});
  wait_until("a piece", [&] { return piece_count > 0; });
  run_for(800ms);
  EXPECT_EQ(piece_count, std::ssize(send_counts));
  release_frames();
  wait_until_healthy();
  EXPECT_EQ(get_counter("replication_copies_total"), 0);
}

TEST_P(WitnessLogScenarioTest, NodeThatMissedMoreThanTheLimitIsCopiedAndNeverPromotedWithAGap) {
  options_.config.replication.min_witness_log_bytes = 1 * kKiB;
  start_cluster();
  commit_transfer_without_a();
  wait_for_overflow();
  run_for(5s);
  Call write = commit_write();
  crash_nodes(peers_);
  resume_nodes({kA});
  wait_until("the seal", [&] { return get_view().get_group(kA).is_sealed(); });
  run_for(1s);
  EXPECT_FALSE(is_live(kA));
  start_nodes(peers_);
  wait_until_healthy();
  EXPECT_GT(get_counter("replication_copies_total"), 0);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  EXPECT_EQ(get_view().get_generation(), 1);
}

TEST_P(WitnessLogScenarioTest, WitnessLogSurvivesTheRestartOfEveryWitnessInTurn) {
  start_cluster();
  commit_transfer_without_a();
  for (NodeId node = first_side_[1]; node.value <= 3 * GetParam(); ++node.value) {
    crash_nodes({node});
    run_for(100ms);
    start_nodes({node});
    wait_until("the release of the former witnesses",
               [&] { return is_live(node) && get_view().get_group(kA).former_witnesses.empty(); });
  }
  expect_promotion_without_loss();
  EXPECT_GT(get_counter("replication_backfilled_pieces_total"), 0);
}

TEST_P(WitnessLogScenarioTest, WitnessesThatReturnAfterAGapKeepTheOnlyCopyOfTheOlderLog) {
  start_cluster();
  for (const NodeId node : witnesses_) {
    get_simulation().pause_thread({node, kWitnessStoreActor}, kIndefinitely);
  }
  commit_transfer_without_a();
  // The primary forgets the transfer before the first replacement.
  run_for(2s);
  for (const NodeId witness : {first_side_[1], first_side_[2]}) {
    ASSERT_NE(find_member(get_view().get_group(kA).witnesses, witness), nullptr);
    pause_nodes({witness}, 100ms);
    run_for(1s);
    ASSERT_EQ(find_member(get_view().get_group(kA).witnesses, witness), nullptr);
  }
  expect_promotion_without_loss();
}

TEST_P(WitnessLogScenarioTest, OtherGroupsKeepWritingWhileAPromotedNodeHasALongBacklog) {
  options_.config.replication.copy_piece_bytes = 64;
  options_.config.replication.learner_window_bytes = 64;
  options_.config.durability.disk_timeout = 200ms;
  options_.config.durability.max_durable_lag = 600ms;
  start_cluster();
  pause_nodes({kA});
  run_for(40s);
  Call write = commit_write();
  crash_nodes(peers_);
  resume_nodes({kA});
  wait_until("the end of the backlog",
             [&] { return is_live(kA) && !get_view().get_group(kA).is_promoting; });
  run_for(10ms);  // The client learns the view.
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  EXPECT_EQ(get_counter("node_promotions_total"), 1);
  std::set<Term> seal_terms;
  for (const auto& [number, view] : get_monitor().get_views()) {
    if (const std::optional<Seal>& seal = view.get_group(kA).seal) {
      seal_terms.insert(seal->term);
    }
  }
  EXPECT_EQ(seal_terms.size(), 1);
  EXPECT_EQ(get_counter("write_refusal_periods_total"), 0);
}

TEST_P(WitnessLogScenarioTest, OtherGroupsKeepWritingWhileAPromotedNodeGetsNoAnswer) {
  start_cluster();
  pause_nodes({kA});
  run_for(1s);
  Call write = commit_write();
  intercept_frames<FetchResponse>(FrameAction::kHold, match_receiver(kA));
  crash_nodes(peers_);
  resume_nodes({kA});
  wait_until("the promotion", [&] { return get_view().get_group(kA).is_promoting; });
  wait_until(
      "the offline group", [&] { return get_view().get_group(kA).is_offline(); }, 2s);
  run_for(options_.config.durability.max_durable_lag);
  commit_steps({{history::StepKind::kInsertItem, remote_key_}}, {.is_durable = true});
  release_frames();
  wait_until("the return", [&] { return is_live(kA) && get_view().get_group(kA).has_ack_set(); });
  run_for(1500ms);  // The client learns the view.
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

// The rack of A is absent, so the arbitrator is the only witness.
class ArbitratorLogScenarioTest : public WitnessLogScenarioTest {
 protected:
  Call commit_without_rack(std::uint16_t group_count) {
    options_.shape.group_count = group_count;
    start_cluster();
    pause_nodes(first_side_);
    wait_until_removed(first_side_);
    run_for(12s);
    return commit_write();
  }

  void expect_service_with(Call write, bool is_new_generation_expected = false) {
    wait_for_promotion();
    run_for(2s);
    EXPECT_EQ(read_field(key_, history::kStamp), write.id);
    EXPECT_EQ(get_view().get_generation() > 1, is_new_generation_expected);
  }

  // A has every commit in its memory. No primary is left that the next arbitrator could follow.
  void expect_takeover_from_memory() {
    Call write = commit_write();
    pause_nodes({kA});
    wait_until_removed({kA});
    run_for(5ms);
    ASSERT_TRUE(get_view().get_group(kA).is_witnessed_by_arbitrator());
    crash_nodes({kB, kArbitratorId});
    release_frames();
    start_nodes({kB, kArbitratorId});
    resume_nodes(first_side_);
    run_for(3s);
    ASSERT_EQ(get_view().get_generation(), 1);
    EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  }

  void declare_serving_rack_stopped() {
    run_for(3s);
    EXPECT_EQ(to_string(cluster_->get_operator().run_command(
                  kA, DeclareStoppedCommand{second_side_}, 30s)),
              "ok");
  }

  void expect_takeover_after_power_loss(std::uint16_t group_count) {
    Call write = commit_without_rack(group_count);
    cut_power({kArbitratorId});
    start_nodes({kArbitratorId});
    run_for(1s);
    cut_power(second_side_);
    resume_nodes(first_side_);
    declare_serving_rack_stopped();
    expect_service_with(write);
  }
};
INSTANTIATE_TEST_SUITE_P(Replicas, ArbitratorLogScenarioTest, testing::Values(2),
                         testing::PrintToStringParamName());

TEST_P(ArbitratorLogScenarioTest, RackTakesOverAfterAPowerLossOfTheArbitrator) {
  expect_takeover_after_power_loss(2);
}

TEST_P(ArbitratorLogScenarioTest, NodeOfTheOnlyGroupTakesOverAfterAPowerLossOfTheArbitrator) {
  expect_takeover_after_power_loss(1);
}

TEST_P(ArbitratorLogScenarioTest, RestartedRackTakesOverAfterTwoRestartsOfTheArbitrator) {
  Call write = commit_without_rack(2);
  crash_nodes(Nodes{kArbitratorId} + first_side_);
  // With its votes, service would resume, and the power loss would end the proof of the new
  // commits.
  get_disk(kArbitratorId)
      .get_shared_memory()
      .remove_file(format_mirror_name(get_view().arbitrator.incarnation, "votes"));
  start_nodes({kArbitratorId});
  run_for(1s);
  cut_power(Nodes{kArbitratorId} + second_side_);
  start_nodes(Nodes{kArbitratorId} + first_side_);
  declare_serving_rack_stopped();
  expect_service_with(write);
}

TEST_P(ArbitratorLogScenarioTest, RestartsOfTheArbitratorAndThenOfALiveNodeNeedNoRecovery) {
  Call write = commit_without_rack(2);
  crash_nodes({kArbitratorId});
  start_nodes({kArbitratorId});
  run_for(1s);
  crash_nodes({kB});
  resume_nodes(first_side_);
  run_for(1s);
  start_nodes({kB});
  expect_service_with(write);
}

TEST_P(ArbitratorLogScenarioTest, RackTakesOverFromTheLogThatTheArbitratorClosedAtItsExit) {
  Call write = commit_without_rack(2);
  terminate_process(kArbitratorId);
  cut_power(Nodes{kArbitratorId} + second_side_);
  start_nodes({kArbitratorId});
  resume_nodes(first_side_);
  declare_serving_rack_stopped();
  // The arbitrator's exit ended the votes of the absent nodes, so the declared ones were a quorum.
  expect_service_with(write, /*is_new_generation_expected=*/true);
}

TEST_P(ArbitratorLogScenarioTest, RackTakesOverAfterTheArbitratorCrashesTogetherWithTheOtherRack) {
  Call write = commit_without_rack(2);
  crash_nodes(Nodes{kArbitratorId} + second_side_);
  start_nodes({kArbitratorId});
  run_for(1s);
  EXPECT_TRUE(list_tail_mirrors().empty());
  cut_power({kArbitratorId});
  start_nodes({kArbitratorId});
  resume_nodes(first_side_);
  declare_serving_rack_stopped();
  expect_service_with(write);
}

TEST_P(ArbitratorLogScenarioTest, CrashedArbitratorKeepsTheRecordsThatItsDiskHadNotWritten) {
  commit_without_rack(1);
  get_disk(kArbitratorId).get_conditions().is_full = true;
  // The retry after this error creates a file that starts with the unwritten pieces.
  for (const bool is_full : {true, false}) {
    get_disk(kArbitratorId).get_shared_memory().get_conditions().is_full = is_full;
    run_for(1s);
  }
  Call write = commit_write();
  crash_nodes(Nodes{kArbitratorId} + second_side_);
  get_disk(kArbitratorId).get_conditions().is_full = false;
  start_nodes({kArbitratorId});
  resume_nodes(first_side_);
  declare_serving_rack_stopped();
  expect_service_with(write);
}

TEST_P(ArbitratorLogScenarioTest, ArbitratorWithFullSharedMemoryProvesNoEndOfItsLog) {
  commit_without_rack(2);
  get_disk(kArbitratorId).get_shared_memory().get_conditions().is_full = true;
  Call write = commit_write();
  run_for(1s);
  crash_nodes(Nodes{kArbitratorId} + second_side_);
  start_nodes(Nodes{kArbitratorId} + second_side_);
  resume_nodes(first_side_);
  wait_until_healthy();
  EXPECT_EQ(get_view().get_generation(), 2);
  run_for(2s);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

TEST_P(ArbitratorLogScenarioTest, FilesOfAReleasedLogDoNotInvalidateAnEmptyTail) {
  commit_without_rack(1);
  get_simulation().pause_thread({kArbitratorId, kWitnessStoreActor}, kIndefinitely);
  resume_nodes({kA});
  wait_until("the release", [&] { return list_witnesses().empty(); });
  run_for(1s);
  ASSERT_GT(count_witness_files(kArbitratorId), 0);
  intercept_frames<StreamStart>(FrameAction::kHold, match_receiver(kArbitratorId));
  expect_takeover_from_memory();
}

TEST_P(ArbitratorLogScenarioTest, HolderOfOneLogProvesThatItAcknowledgedNothingOfAnotherGroup) {
  commit_without_rack(2);
  lose_backfill_requests();
  resume_nodes({kA});
  wait_until("the release", [&] { return list_witnesses().empty(); });
  run_for(1s);
  ASSERT_TRUE(contains_member(get_view().groups[1].list_log_holders(), get_view().arbitrator));
  intercept_frames<InstallView>(FrameAction::kHold, match_receiver(kArbitratorId));
  expect_takeover_from_memory();
}

TEST_P(ArbitratorLogScenarioTest, RackTakesOverAfterACrashOfAnArbitratorThatMissedItsAdmission) {
  Call write = commit_without_rack(2);
  const Member first_process = get_view().arbitrator;
  intercept_frames<InstallView>(
      FrameAction::kHold, [=](const FrameEvent& event, const InstallView& install) {
        return event.receiver.node == kArbitratorId && install.view.arbitrator != first_process;
      });
  crash_nodes({kArbitratorId});
  start_nodes({kArbitratorId});
  wait_until("the admission", [&] { return get_view().arbitrator != first_process; });
  crash_nodes({kB, kArbitratorId});
  release_frames();
  start_nodes({kB, kArbitratorId});
  resume_nodes(first_side_);
  run_for(3s);
  ASSERT_EQ(get_view().get_generation(), 1);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

TEST_P(ArbitratorLogScenarioTest, AdmittedArbitratorRemovesItsAdmissionMarker) {
  commit_without_rack(2);
  const auto has_admission_marker = [&] {
    return std::ranges::any_of(
        get_disk(kArbitratorId).get_shared_memory().get_image(),
        [](const auto& file) { return file.first.find(".replaces.") != std::string::npos; });
  };
  crash_nodes({kArbitratorId});
  start_nodes({kArbitratorId});
  wait_until("the admission marker", has_admission_marker);
  commit_write();
  EXPECT_FALSE(has_admission_marker());
}

TEST_P(ArbitratorLogScenarioTest, MalformedSharedMemoryIsDiscarded) {
  commit_without_rack(1);
  crash_nodes({kArbitratorId});
  Disk& shared_memory = get_disk(kArbitratorId).get_shared_memory();
  const std::string records(64, 'x');
  for (const auto& [name, contents] : shared_memory.get_image()) {
    shared_memory.overwrite_file(name, contents.size(),
                                 encode_to_string(get_view().number, Lsn{1}, records));
  }
  start_nodes({kArbitratorId});
  wait_until("the removal of the files", [&] { return list_tail_mirrors().empty(); });
}

TEST_P(ArbitratorLogScenarioTest, SharedMemoryStaysSmallAndIsFreedWhenTheRackReturns) {
  commit_without_rack(2);
  EXPECT_EQ(list_tail_mirrors().size(), get_view().topology.get_partition_count());
  for (const auto& [name, contents] : get_disk(kArbitratorId).get_shared_memory().get_image()) {
    EXPECT_LT(contents.size(), 32 * kKiB) << name;
  }
  resume_nodes(first_side_);
  wait_until("the removal of the files", [&] { return list_tail_mirrors().empty(); });
}

TEST_P(ArbitratorLogScenarioTest, ReturnedRackIsCopiedAfterACrashOfTheArbitrator) {
  Call write = commit_without_rack(3);
  crash_nodes({kArbitratorId});
  resume_nodes(first_side_);
  expect_service_with(write);
  EXPECT_GT(get_counter("replication_copies_total"), 0);
}

using WitnessLogOfThreeScenarioTest = WitnessLogScenarioTest;
INSTANTIATE_TEST_SUITE_P(Replicas, WitnessLogOfThreeScenarioTest, testing::Values(3),
                         testing::PrintToStringParamName());

TEST_P(WitnessLogOfThreeScenarioTest, ArbitratorWithAFullDiskIsNotChosenAgainAtOnce) {
  options_.shape.group_count = 1;
  start_cluster();
  get_disk(kArbitratorId).set_observer([&](DiskOperation, const std::string& name) {
    get_disk(kArbitratorId).get_conditions().is_full = name.starts_with("witness.");
  });
  get_simulation().pause_thread({kA, kLogActor}, 8s);
  run_for(8s);
  EXPECT_LE(get_view().number.value, 12);
  get_disk(kArbitratorId).set_observer(nullptr);
  get_disk(kArbitratorId).get_conditions().is_full = false;
}

TEST_P(WitnessLogOfThreeScenarioTest, BackupSuppliesTheBackfillAfterARecovery) {
  options_.config.replication.retained_log_bytes = 1 * kMiB;
  start_cluster();
  commit_transfer_without_a();
  run_for(1s);
  Nodes processes = cluster_->list_processes();
  cut_power(processes);
  lose_backfill_requests();
  std::erase(processes, kA);
  start_nodes(processes);
  wait_until(
      "the recovery", [&] { return get_view().get_generation() == 2; }, 1min);
  run_for(1s);
  crash_nodes({kB});
  release_frames();
  run_for(3s);
  Call write = commit_write();
  crash_nodes(peers_);
  start_nodes({kA});
  expect_takeover(write, 2);
}

class ArbitratorLogOfThreeScenarioTest : public ArbitratorLogScenarioTest {
 protected:
  void expect_takeover_after_restarts(bool erases_disks) {
    options_.shape.group_count = 1;
    options_.config.replication.copy_piece_bytes = options_.config.replication.retained_log_bytes =
        kMiB;
    options_.config.durability = {};  // No checkpoint starts.
    start_cluster();
    commit_transfer_without_a();
    for (const NodeId peer : peers_) {
      terminate_process(peer);
      erases_disks ? restart_with_empty_disk(peer) : start_nodes({peer});
      wait_until("the rejoin", [&] { return is_live(peer); });
      run_for(500ms);
    }
    Call write = commit_write();
    cut_power({kArbitratorId});
    start_nodes({kArbitratorId});
    run_for(1s);
    crash_nodes(peers_);
    resume_nodes({kA});
    run_for(3s);
    std::ignore = cluster_->get_operator().run_command(kA, DeclareStoppedCommand{peers_}, 5s);
    expect_service_with(write);
  }
};
INSTANTIATE_TEST_SUITE_P(Replicas, ArbitratorLogOfThreeScenarioTest, testing::Values(3),
                         testing::PrintToStringParamName());

TEST_P(ArbitratorLogOfThreeScenarioTest,
       LogSurvivesRestartsOfThePeersAndAPowerLossOfTheArbitrator) {
  expect_takeover_after_restarts(/*erases_disks=*/false);
}

TEST_P(ArbitratorLogOfThreeScenarioTest, LogSurvivesCopiesOfThePeersAndAPowerLossOfTheArbitrator) {
  expect_takeover_after_restarts(/*erases_disks=*/true);
}

}  // namespace
}  // namespace tessdb::sim
