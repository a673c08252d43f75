// A is absent, and its peers lose their disks. Only the witnesses' files have the durable epochs.

#include "cluster/replication/messages.h"
#include "protocol/seal_messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"
#include "testing/sim/witnessed_log_check.h"

namespace tessdb::sim {
namespace {

class WitnessFileScenarioTest : public ScenarioTest {
 protected:
  void start_cluster_without_a(std::uint16_t group_count) {
    options_.shape.group_count = group_count;
    // Only the close records make a witness write so short a log.
    options_.config.replication.copy_piece_bytes = kMiB;
    start_cluster();
    crash_nodes({kA});
    cluster_->set_disabled_nodes({kA});
    wait_until_removed({kA});
    run_for(1500ms);  // The client learns the view.
  }

  Call commit_durable_write() {
    Call write = commit_write();
    wait_until("the durable epoch",
               [&] { return get_monitor().get_durable_epoch() >= write.epoch; });
    return write;
  }

  void TearDown() override {
    cluster_->set_disabled_nodes({});
    ScenarioTest::TearDown();
  }

  // No witness gets a stream from the peers of A afterwards.
  void cut_power_and_recover() {
    const std::uint32_t generation = get_view().get_generation();
    if (options_.shape.group_count == 1) {  // Otherwise that group would wait for A.
      cluster_->get_operator().send_command(kB, StopClusterCommand{});
      run_for(3s);
    }
    cut_power(cluster_->list_processes());
    intercept_frames<StreamRequest>(FrameAction::kBreak, [&](const FrameEvent& event, const auto&) {
      return std::ranges::count(peers_, event.receiver.node) > 0;
    });
    start_nodes(cluster_->list_processes());
    wait_until(
        "the recovery", [&] { return get_view().get_generation() > generation; }, 1min);
    run_for(20ms);
  }

  void erase_peers() {
    crash_nodes(peers_);
    release_frames();
    for (const NodeId peer : peers_) {
      get_disk(peer).set_image({});
    }
    cluster_->set_disabled_nodes({});
  }

  void expect_service_with(Call write) {
    wait_until(
        "the service of A", [&] { return is_live(kA) && !get_view().get_group(kA).is_promoting; },
        1min);
    run_for(1500ms);  // The client learns the view.
    EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  }

  // Two empty nodes of the only group may hide a view or a durable epoch.
  void start_all_processes() {
    if (options_.shape.group_count == 1 && peers_.size() > 1) {
      start_nodes({kArbitratorId, kA});
      run_for(3s);
      std::ignore = cluster_->get_operator().run_command(kA, DeclareStoppedCommand{peers_}, 10s);
    }
    start_nodes(cluster_->list_processes());
  }

  void expect_recovery_after_power_losses(std::uint16_t group_count, int recovery_count) {
    start_cluster_without_a(group_count);
    Call write = commit_durable_write();
    for (int count = 0; count < recovery_count; ++count) {
      cut_power_and_recover();
    }
    cut_power(cluster_->list_processes());
    erase_peers();
    start_all_processes();
    expect_service_with(write);
  }

  // Returns the longest time for which the durable epoch stays the same during `duration`.
  Duration measure_durable_stall(Duration duration) {
    Duration stall{};
    Duration max_stall{};
    for (; duration > Duration{}; duration -= 10ms) {
      const Epoch epoch = get_monitor().get_durable_epoch();
      run_for(10ms);
      stall = get_monitor().get_durable_epoch() == epoch ? stall + 10ms : Duration{};
      max_stall = std::max(max_stall, stall);
    }
    return max_stall;
  }

  // Otherwise the only witness has the second disk, for which the durable epoch must wait.
  [[nodiscard]] static bool has_second_live_disk() { return GetParam() > 2; }

  // Stalls the witness files of the arbitrator for 8 s. The durable epoch waits for
  // `second_disk_stall` if they are the second disk, and otherwise for half of disk_timeout.
  void expect_durable_stall_by_arbitrator(Duration second_disk_stall) {
    const auto& settings = options_.config.durability;
    const Duration expected_stall =
        has_second_live_disk() ? settings.disk_timeout / 2 : second_disk_stall;
    get_simulation().pause_thread({kArbitratorId, kWitnessStoreActor}, 8s);
    const Duration stall = measure_durable_stall(10s);
    EXPECT_GE(stall, expected_stall - 400ms);
    EXPECT_LE(stall, expected_stall + 400ms);
    EXPECT_EQ(get_counter("write_refusal_periods_total") > 0,
              expected_stall > settings.max_durable_lag);
    commit_durable_write();
  }

  std::optional<WitnessedLogCheck> log_check_;
};
INSTANTIATE_TEST_SUITE_P(Replicas, WitnessFileScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

using WitnessFileOfThreeScenarioTest = WitnessFileScenarioTest;
INSTANTIATE_TEST_SUITE_P(Replicas, WitnessFileOfThreeScenarioTest, testing::Values(3),
                         testing::PrintToStringParamName());

TEST_P(WitnessFileScenarioTest, PauseOfTheWitnessIsNoReasonToSkipItsDisk) {
  start_cluster_without_a(/*group_count=*/1);
  const Endpoint store{kArbitratorId, kWitnessStoreActor};
  get_simulation().pause_thread(store, kIndefinitely);
  Call write = commit_write();
  run_for(100ms);
  pause_nodes(cluster_->list_processes());
  run_for(2 * options_.config.durability.disk_timeout);
  resume_nodes(cluster_->list_processes());
  get_simulation().pause_thread(store, kIndefinitely);
  run_for(200ms);
  EXPECT_LT(get_monitor().get_durable_epoch(), write.epoch);
  run_for(options_.config.durability.disk_timeout);
  EXPECT_EQ(get_monitor().get_durable_epoch() >= write.epoch, has_second_live_disk());
  get_simulation().pause_thread(store, 0s);
}

TEST_P(WitnessFileScenarioTest, PeersAreErasedInAPowerLoss) {
  expect_recovery_after_power_losses(/*group_count=*/2, /*recovery_count=*/0);
}

TEST_P(WitnessFileScenarioTest, PeersAreErasedAsTheyRestoreAfterAPowerLoss) {
  expect_recovery_after_power_losses(/*group_count=*/2, /*recovery_count=*/1);
}

TEST_P(WitnessFileScenarioTest, PeersOfTheOnlyGroupAreErasedInAPowerLoss) {
  expect_recovery_after_power_losses(/*group_count=*/1, /*recovery_count=*/0);
}

// Only the erased disks have the last views, in which the witness has written its files.
TEST_P(WitnessFileOfThreeScenarioTest, PeersAreErasedWhileTheVoterStateOfTheWitnessLags) {
  start_cluster_without_a(/*group_count=*/1);
  const ViewNumber synced_view = get_view().number;
  get_simulation().pause_thread({kArbitratorId, kVoterStoreActor}, kIndefinitely);
  pause_nodes({peers_.back()}, 150ms);
  wait_until("the later views", [&] {
    return get_view().number.value > synced_view.value + 1 && is_live(peers_.back());
  });
  run_for(500ms);
  Call write = commit_durable_write();
  const ViewNumber last_view = get_view().number;
  cut_power(cluster_->list_processes());
  erase_peers();
  start_all_processes();
  expect_service_with(write);
  EXPECT_GT(get_view().generation_term, last_view);
}

TEST_P(WitnessFileScenarioTest, PeersOfTheOnlyGroupAreErasedAsTheyRestore) {
  expect_recovery_after_power_losses(/*group_count=*/1, /*recovery_count=*/1);
}

TEST_P(WitnessFileScenarioTest, PeersAreErasedAfterThreeInterruptedRecoveries) {
  expect_recovery_after_power_losses(/*group_count=*/3, /*recovery_count=*/3);
}

TEST_P(WitnessFileScenarioTest, AbsentNodeTakesOverFromPeersThatNeverServedAfterARecovery) {
  start_cluster_without_a(2);
  Call write = commit_durable_write();
  cut_power_and_recover();
  erase_peers();
  start_nodes({kA});
  expect_service_with(write);
  EXPECT_EQ(get_view().get_generation(), 2);
}

TEST_P(WitnessFileScenarioTest, EmptyTailOfTheArbitratorDoesNotHideItsEarlierFiles) {
  start_cluster_without_a(1);
  Call write = commit_durable_write();
  cut_power_and_recover();
  erase_peers();
  cluster_->get_operator().send_command(kArbitratorId, DrainCommand{true});
  wait_until(
      "the exit", [&] { return !get_simulation().is_running(kArbitratorId); }, 1min);
  start_all_processes();
  expect_service_with(write);
}

TEST_P(WitnessFileScenarioTest, AbsentNodeReadsTheFilesOfSeveralGenerationsAndWitnesses) {
  start_cluster_without_a(3);
  intercept_frames<BackfillResponse>(FrameAction::kBreak, [&](const FrameEvent& event,
                                                              const BackfillResponse& response) {
    return std::ranges::count(peers_, event.sender.node) == 0 && !response.piece.records.empty();
  });
  for (std::uint32_t generation = 2; generation <= 3; ++generation) {
    run_for(3s);
    cut_power(cluster_->list_processes());
    start_nodes(cluster_->list_processes());
    wait_until(
        "the recovery", [&] { return get_view().get_generation() == generation; }, 1min);
  }
  run_for(1500ms);  // The client learns the view.
  Call write = commit_durable_write();
  cut_power(cluster_->list_processes());
  erase_peers();
  start_all_processes();
  expect_service_with(write);
}

// A view replaces the crashed arbitrator as the witness while its successor reads the files.
TEST_P(WitnessFileScenarioTest, PromotionUsesTheLogOfARestartedArbitratorThatIsAFormerWitness) {
  start_cluster();
  pause_nodes({kA});
  wait_until_removed({kA});
  const NodeId witness = witnesses_.front();
  crash_nodes({witness});
  wait_until_removed({witness});
  run_for(1500ms);  // The client learns the view.
  Call write = commit_write();
  crash_nodes(peers_);
  intercept_frames<FetchRequest>(FrameAction::kBreak, match_receiver(kArbitratorId));
  resume_nodes({kA});
  wait_until("the promotion", [&] { return is_live(kA); });
  start_nodes(peers_ + Nodes{witness});
  wait_until("the votes of the restarted nodes",
             [&] { return get_view().get_group(kA).suspended.empty(); });
  crash_nodes({kArbitratorId});
  start_nodes({kArbitratorId});
  get_simulation().pause_thread({kArbitratorId, kWitnessStoreActor}, 1500ms);
  wait_until("other witnesses",
             [&] { return !get_view().get_group(kA).is_witnessed_by_arbitrator(); });
  ASSERT_TRUE(get_view().get_group(kA).is_promoting);
  release_frames();
  wait_until_healthy();
  run_for(1500ms);  // The client learns the view.
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  EXPECT_EQ(get_view().get_generation(), 1);
}

TEST_P(WitnessFileScenarioTest, StalledWitnessFilesDelayDurableEpochsForHalfTheDiskTimeout) {
  start_cluster_without_a(2);
  for (const NodeId node : cluster_->list_processes()) {
    get_simulation().pause_thread({node, kWitnessStoreActor}, 8s);
  }
  // The arbitrator replaces the stalled group. As the second disk it is not skipped, so that wait
  // ends when a view replaces it too.
  const bool is_second_disk = !has_second_live_disk();
  const Duration timeout = options_.config.durability.disk_timeout;
  const Duration stall = measure_durable_stall(10s);
  EXPECT_GE(stall, is_second_disk ? timeout * 3 / 4 : timeout / 4);
  EXPECT_LE(stall, (is_second_disk ? timeout : timeout / 2) + 100ms);
  EXPECT_EQ(get_counter("write_refusal_periods_total"), 0);
  commit_durable_write();
}

TEST_P(WitnessFileScenarioTest, StalledSecondDiskWithoutAReplacementStopsWritesUntilItRecovers) {
  start_cluster_without_a(1);
  expect_durable_stall_by_arbitrator(/*second_disk_stall=*/8s);
}

TEST_P(WitnessFileScenarioTest, ExcludedDiskAlsoMakesTheArbitratorTheSecondDisk) {
  options_.shape.group_count = 1;
  options_.config.durability.disk_backlog_bytes = 1 * kKiB;
  start_cluster();
  stall_disks({kA}, 30s);
  wait_until("the witness", [&] { return get_view().get_group(kA).is_witnessed_by_arbitrator(); });
  run_for(1500ms);  // The client learns the view.
  ASSERT_TRUE(is_live(kA) && has_bad_disk(kA));
  // With two live replicas, a view can release that witness.
  expect_durable_stall_by_arbitrator(options_.config.durability.disk_timeout);
  stall_disks({kA}, 0s);
}

TEST_P(WitnessFileScenarioTest, FullWitnessDiskDelaysDurableEpochsOnlyIfItIsTheSecondDisk) {
  start_cluster_without_a(1);
  Disk& disk = get_disk(kArbitratorId);
  disk.set_observer([&](DiskOperation, const std::string& name) {
    disk.get_conditions().is_full = name.starts_with("witness.");
  });
  const Duration stall = measure_durable_stall(3s);
  EXPECT_TRUE(has_second_live_disk() ? stall <= 200ms : stall >= 2800ms);
  disk.set_observer(nullptr);
  disk.get_conditions().is_full = false;
  commit_durable_write();
}

TEST_P(WitnessFileScenarioTest, StalledArbitratorHasEveryDurableEpochOfALostLastDisk) {
  start_cluster_without_a(1);
  crash_nodes({peers_.begin() + 1, peers_.end()});
  wait_until_removed({peers_.begin() + 1, peers_.end()});
  run_for(1500ms);  // The client learns the view.
  Call write = commit_durable_write();
  get_simulation().pause_thread({kArbitratorId, kWitnessStoreActor}, kIndefinitely);
  run_for(3s);
  cut_power(cluster_->list_processes());
  erase_peers();
  start_all_processes();
  expect_service_with(write);
}

TEST_P(WitnessFileScenarioTest, FilesOfAnIdleGroupDoNotGrowByABlockInEachEpoch) {
  start_cluster_without_a(1);
  cluster_->set_load(0);
  const Epoch first_epoch = get_monitor().get_durable_epoch();
  run_for(2min);
  std::size_t byte_count = 0;
  for (const auto& [name, contents] : get_disk(kArbitratorId).get_image()) {
    byte_count += name.starts_with("witness.") ? contents.size() : 0;
  }
  const std::uint64_t close_count =
      (get_monitor().get_durable_epoch().number - first_epoch.number) *
      get_view().topology.get_partition_count();
  EXPECT_LT(byte_count, close_count * kDiskBlockSize / 4);
}

// FaultInjector::check_takeover relies on this scope.
TEST_P(WitnessFileScenarioTest, InterruptedWitnessExitExcusesOnlyItsGroupUntilABackfill) {
  options_.shape.group_count = 3;
  start_cluster();
  log_check_.emplace(get_simulation(), get_monitor());
  run_for(200ms);
  crash_nodes({kA});
  cluster_->set_disabled_nodes({kA});
  run_for(2s);
  const GroupId group = get_view().topology.get_group(kA);
  const NodeId witness = get_view().get_group(kA).witnesses.at(0).node;
  // No view replaces the witness before its exit begins.
  for (const NodeId node : cluster_->list_processes()) {
    isolate_nodes({node});
  }
  cluster_->get_operator().send_exit_signal(witness);
  wait_until("the exit", [&] { return get_monitor().has_unsaved_witness_exit(group); });
  cut_power({witness});
  for (GroupId other; other.value < options_.shape.group_count; ++other.value) {
    EXPECT_EQ(get_monitor().has_unsaved_witness_exit(other), other == group);
  }
  cluster_->heal_network();
  start_nodes({witness});
  wait_until("the backfill", [&] { return !get_monitor().has_unsaved_witness_exit(group); });
  EXPECT_TRUE(log_check_.value().is_covered(kA));
  log_check_.value().disable();
}

// The rack of A is absent, so the arbitrator is the only witness.
class SealedWitnessFileScenarioTest : public WitnessFileScenarioTest {
 protected:
  void start_cluster_without_rack() {
    options_.config.replication.retained_log_bytes = 256;
    options_.config.replication.catch_up_log_bytes = kKiB;
    start_cluster();
    log_check_.emplace(get_simulation(), get_monitor());
    run_for(200ms);
    crash_nodes(first_side_);
    cluster_->set_disabled_nodes(first_side_);
    run_for(2s);
  }

  void expect_takeover_after_return() {
    wait_until("the durable return", [&] { return !get_view().get_group(kA).seal; });
    run_for(2s);
    const std::uint32_t generation = get_view().get_generation();
    Call write = commit_write();
    EXPECT_TRUE(log_check_.value().is_covered(kA));
    log_check_.value().disable();
    erase_peers();
    start_nodes({kA});
    expect_service_with(write);
    EXPECT_EQ(get_view().get_generation(), generation);
  }
};
INSTANTIATE_TEST_SUITE_P(Replicas, SealedWitnessFileScenarioTest, testing::Values(2),
                         testing::PrintToStringParamName());

// The arbitrator misses the commit LSN of a close record, and B supplies a longer log to the seal.
TEST_P(SealedWitnessFileScenarioTest, WitnessKeepsTheRecordsThatItAcknowledgedBeforeASeal) {
  options_.config.durability.checkpoint_interval = 100ms;
  start_cluster_without_rack();
  cluster_->set_load(0);
  run_for(500ms);
  intercept_frames<WitnessEndResponse>(
      FrameAction::kHold,
      [](const FrameEvent& event, const auto&) { return event.sender.node == kArbitratorId; });
  commit_write();
  // The checkpoint for that write starts after the next close record.
  const PartitionId partition{0};
  bool is_close_sent = false;
  const auto follows_close = [&](const FrameEvent& event, const auto& message) {
    return event.sender.node == kB && message.header.partition == partition && is_close_sent;
  };
  intercept_frames<StreamProbe>(FrameAction::kBreak, follows_close);
  intercept_frames<LogBatch>(
      FrameAction::kBreak, [&](const FrameEvent& event, const LogBatch& batch) {
        const bool is_lost = follows_close(event, batch);
        ByteView records = batch.header.partition == partition ? batch.records.bytes : ByteView();
        while (const std::optional<LogRecord> record = consume_log_record(records)) {
          is_close_sent |= record->type == RecordType::kEpochClose;
        }
        return is_lost;
      });
  wait_until("the close record", [&] { return is_close_sent; });
  run_for(1ms);
  get_network().partition_hosts({kArbitratorId}, {kB});
  const int& piece_count = count_deliveries<WitnessTailResponse>(
      [](const FrameEvent& event, const auto&) { return event.sender.node == kB; });
  wait_until("a piece from B", [&] { return piece_count > 0; });
  run_for(10ms);
  crash_nodes({kB});
  release_frames();
  wait_until("the seal", [&] { return get_view().get_group(kA).is_sealed(); });
  get_network().heal_partitions();
  start_nodes({kB});
  expect_takeover_after_return();
}

}  // namespace
}  // namespace tessdb::sim
