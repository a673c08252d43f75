#include "cluster/durability/disk_messages.h"
#include "cluster/durability/entry_compression.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

// Returns the uncompressed records of the readable entries of `segment`.
std::string read_segment_records(FileSystem& files, std::uint64_t segment) {
  SegmentReader reader = *SegmentReader::open(files, segment);
  std::string records;
  Buffer storage;
  for (auto located = reader.read_entry(kDiskBlockSize, 0); located.is_ok();
       located = reader.read_entry(located->location.next_offset, 0)) {
    records += *decompress_records(located->entry, storage);
  }
  return records;
}

// Returns true if the redo log in `image` holds the stamp of `write`.
bool contains_write(const DiskImage& image, const history::Operation& write) {
  Disk disk(0);
  disk.set_image(image);
  return std::any_of(image.begin(), image.end(), [&](const auto& file) {
    const std::optional<std::uint64_t> segment = parse_segment_name(file.first);
    return segment &&
           read_segment_records(*disk.mount(), *segment).find(encode_to_string(write.id)) !=
               std::string::npos;
  });
}

class DiskScenarioTest : public ScenarioTest {
 protected:
  // Returns when A starts a checkpoint of the partition of `key_`.
  void wait_for_checkpoint_start() {
    bool has_started = false;
    get_disk(kA).set_observer([&](DiskOperation operation, const std::string& name) {
      has_started |= operation == DiskOperation::kOpen && name == "checkpoint-0.partial";
    });
    wait_until("a checkpoint", [&] { return has_started; });
    get_disk(kA).set_observer(nullptr);
  }

  void start_cluster_with_slow_checkpoints() {
    options_.config.durability.checkpoint_bytes_per_second = 20 * kKiB;
    options_.config.durability.checkpoint_max_bytes_per_second = 20 * kKiB;
    start_cluster();
  }
};

INSTANTIATE_TEST_SUITE_P(Replicas, DiskScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

TEST_P(DiskScenarioTest, Case19LastReplicaStanding) {
  start_cluster();
  for (const bool restarts_b_first : {false, true}) {
    serve_from(kB);
    Call durable_write = commit_write({.is_durable = true});
    stall_disks({kB}, kIndefinitely);
    ASSERT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
    run_for(100ms);
    cut_power(witnesses_ + Nodes{kB});
    // With the witnesses' files, the disk of A would not be outdated.
    for (const NodeId witness : witnesses_) {
      get_disk(witness).remove_files_with_prefix("witness.");
    }
    start_nodes(witnesses_);
    start_nodes(restarts_b_first ? Nodes{kB} : cluster_->list_peers(kB));
    run_for(5s);
    EXPECT_FALSE(is_live(kA));
    EXPECT_EQ(is_live(kB), restarts_b_first);

    cluster_->end_faults();
    wait_until_healthy();
    EXPECT_EQ(read_field(key_, history::kStamp), durable_write.id);
    expect_transfer_count(0);
  }
}

TEST_P(DiskScenarioTest, Case20LogDivergence) {
  start_cluster();
  const Nodes others = peers_ + witnesses_ + Nodes{kArbitratorId};
  stall_disks(others, kIndefinitely);
  Call lost_write = commit_steps({{history::StepKind::kInsertItem, key_}});
  run_for(200ms);
  cut_power(cluster_->list_processes());
  ASSERT_TRUE(contains_write(get_disk(kA).get_image(), lost_write));
  ASSERT_FALSE(contains_write(get_disk(kB).get_image(), lost_write));

  for (const std::uint32_t generation : {2, 3}) {
    cut_power(others);
    start_nodes(others);
    wait_until("the same epoch number in a new generation", [&] {
      return get_monitor().get_durable_epoch() > Epoch{generation, lost_write.epoch.number};
    });
    commit_write({.is_durable = true});
  }
  start_nodes({kA});
  serve_from(kA);
  EXPECT_EQ(read_field(key_, history::kFirstItem), 0);
  power_cycle_cluster();
  EXPECT_EQ(read_field(key_, history::kFirstItem), 0);
}

TEST_P(DiskScenarioTest, Case21CheckpointAheadOfEpoch) {
  start_cluster_with_slow_checkpoints();
  Call durable_write = commit_write({.is_durable = true});
  wait_for_checkpoint_start();
  stall_disks(witnesses_, kIndefinitely);
  Call lost_write = start_write();
  const int& piece_count = count_checkpoint_pieces(kA, lost_write);
  wait_until("a piece with the write", [&] { return piece_count > 0; });
  run_for(500ms);
  ASSERT_LT(get_monitor().get_durable_epoch(), lost_write.epoch);
  power_cycle_cluster();
  serve_from(kA);
  EXPECT_EQ(read_field(key_, history::kStamp), durable_write.id);
}

TEST_P(DiskScenarioTest, Case22DiskStall) {
  start_cluster();
  const Duration disk_timeout = options_.config.durability.disk_timeout;
  stall_disks({kA}, 3 * disk_timeout);
  Call write = commit_write();
  run_for(disk_timeout / 2);
  EXPECT_TRUE(is_live(kA));
  EXPECT_LT(get_monitor().get_durable_epoch(), write.epoch);
  wait_until(
      "a durable epoch", [&] { return get_monitor().get_durable_epoch() >= write.epoch; },
      disk_timeout);
  EXPECT_TRUE(is_live(kA));
  EXPECT_TRUE(has_bad_disk(kA));
}

TEST_P(DiskScenarioTest, Case23SyncError) {
  start_cluster();
  Call write = start_write();
  bool has_failed = false;
  Disk& disk = get_disk(kA);
  disk.set_observer([&](DiskOperation operation, const std::string& name) {
    if (!has_failed && operation == DiskOperation::kSync && parse_segment_name(name) &&
        contains_write(disk.get_image(), write)) {
      has_failed = true;
      disk.get_conditions().failing_sync_count = 1;
    }
  });
  wait_until("the exclusion of the disk", [&] { return has_bad_disk(kA); });
  ASSERT_TRUE(has_failed);
  ASSERT_FALSE(contains_write(disk.get_durable_image(), write));

  // Only A's disk can restore the group afterwards.
  serve_from(kA);
  commit_steps({{history::StepKind::kInsertItem, key_}}, {.is_durable = true});
  power_cycle_cluster();
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

TEST_P(DiskScenarioTest, Case24CheckpointOfARevokedWrite) {
  start_cluster_with_slow_checkpoints();
  wait_for_checkpoint_start();
  isolate_nodes({kA});
  Call write = start_call({{history::StepKind::kSetStamp, key_}}, {.timeout = 5ms});
  const int& piece_count = count_checkpoint_pieces(kA, write);
  wait_until("a piece with the write", [&] { return piece_count > 0 && !is_live(kA); });
  run_for(300ms);
  get_network().heal_partitions();
  wait_for_increment("replication_revocations_total");
  serve_from(kA);
  commit_steps({{history::StepKind::kInsertItem, key_}}, {.is_durable = true});
  power_cycle_cluster();
  EXPECT_EQ(read_field(key_, history::kStamp), 0);
}

TEST_P(DiskScenarioTest, Case29PowerLossBeforeTheJoinersFirstCheckpoint) {
  start_cluster();
  Call durable_write = commit_write({.is_durable = true});
  get_disk(kB).set_observer([&](DiskOperation operation, const std::string& name) {
    if (operation == DiskOperation::kSync && name.starts_with("checkpoint")) {
      get_simulation().pause_thread({kB, kFirstCheckpointActor}, kIndefinitely);
    }
  });
  restart_with_empty_disk(kB);
  wait_until("the admission", [&] { return is_live(kB); });
  run_for(10ms);
  crash_nodes(cluster_->list_peers(kB));
  Call lost_write = commit_write();
  run_for(300ms);
  ASSERT_FALSE(cluster_->get_operator().fetch_status(kB).value().has_complete_disk);
  EXPECT_LT(get_monitor().get_durable_epoch(), lost_write.epoch);

  get_disk(kB).set_observer(nullptr);
  power_cycle_cluster();
  EXPECT_EQ(read_field(key_, history::kStamp), durable_write.id);
}

TEST_P(DiskScenarioTest, Case30ResendAfterTheEpochWasLost) {
  start_cluster();
  stall_disks(witnesses_, kIndefinitely);
  const int& lost_reply_count = lose_replies();
  Call write = start_write();
  wait_until("the commit", [&] { return lost_reply_count > 0; });
  // The client learns no view, so it resends the ID to the new generation.
  intercept_frames<ViewNotification>(FrameAction::kHold, [&](const FrameEvent& event, const auto&) {
    return event.receiver.node == clients_[0];
  });
  const int& resend_count =
      count_deliveries<ExecuteRequest>([&](const FrameEvent& event, const auto&) {
        return event.sender.node == clients_[0] && get_view().get_generation() == 2;
      });
  cut_power(cluster_->list_processes());
  start_nodes(cluster_->list_processes());
  wait_until_healthy();
  wait_until("a resend", [&] { return resend_count > 0; });
  release_frames();
  EXPECT_EQ(wait_for_completion(write), Completion::kUnknown);
  EXPECT_EQ(query_outcome(write), Answer::kAborted);
  EXPECT_EQ(read_field(key_, history::kStamp), 0);
}

TEST_P(DiskScenarioTest, LearnerIsAdmittedOnlyWithAWatermark) {
  start_cluster();
  crash_nodes({kB});
  wait_until_removed({kB});
  const auto is_for_b = [](const FrameEvent& event, const auto&) {
    return event.receiver.node == kB;
  };
  intercept_frames<SyncWatermark>(FrameAction::kHold, is_for_b);
  intercept_frames<AppendEntry>(FrameAction::kHold, is_for_b);  // The first one creates the file.
  restart_with_empty_disk(kB);
  run_for(500ms);
  EXPECT_FALSE(is_live(kB));
  release_frames();
  wait_until("the admission", [&] { return is_live(kB); });
}

TEST_P(DiskScenarioTest, StalledDiskSkipsRecordsAndIsRepairedByACheckpoint) {
  options_.shape.group_count = 1;
  options_.config.durability.disk_backlog_bytes = 4 * kKiB;
  start_cluster();
  stall_disks({kB}, 4s);
  Call first_write = commit_write({.is_durable = true});
  EXPECT_TRUE(is_live(kB));
  EXPECT_EQ(read_field(key_, history::kStamp), first_write.id);
  wait_until("a gap in the log", [&] { return get_counter("log_gaps_total") > 0; });
  wait_until_healthy();
  EXPECT_EQ(get_counter("replication_copies_total"), 0);
  serve_from(kB);
  Call write = commit_write({.is_durable = true});
  cut_power(cluster_->list_processes());
  start_nodes(cluster_->list_processes());
  wait_until_healthy();
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

TEST_P(DiskScenarioTest, LearnerWaitsForItsDiskAndSkipsNoRecord) {
  options_.config.durability.disk_backlog_bytes = 4 * kKiB;
  options_.config.replication.catch_up_log_bytes = 4 * kKiB;
  options_.config.replication.uncommitted_log_bytes = 8 * kKiB;
  options_.config.replication.retained_log_bytes = 4 * kKiB;
  start_cluster();
  pause_nodes({kB}, 4s);
  get_simulation().pause_thread({kB, kLogActor}, 5s);
  run_for(4900ms);
  EXPECT_FALSE(is_live(kB));
  wait_until_healthy();
  EXPECT_EQ(get_counter("log_gaps_total"), 0);
  EXPECT_EQ(get_counter("replication_copies_total"), 0);
}

TEST_P(DiskScenarioTest, RecoveryWaitsForANodeThatStillReadsItsDisk) {
  start_cluster();
  cut_power(cluster_->list_processes());
  start_nodes(cluster_->list_processes());
  get_simulation().pause_thread({kB, kLogActor}, 500ms);
  wait_until("the recovery", [&] { return get_view().get_generation() == 2; });
  EXPECT_TRUE(is_live(kB));
}

class LostWatermarkScenarioTest : public DiskScenarioTest {
 protected:
  // Restarts `nodes`, which include the last replica B, and erases the disk of A.
  void restart_after_admission(const Nodes& nodes) {
    options_.shape.group_count = 1;
    start_cluster();
    crash_nodes({kB});
    wait_until_removed({kB});
    start_nodes({kB});
    wait_until("the admission", [&] { return is_live(kB); });
    // B becomes the last replica before its watermark covers the admission.
    get_simulation().pause_thread({kB, kLogActor}, kIndefinitely);
    run_for(20ms);  // B learns that it is a voter.
    crash_nodes(cluster_->list_peers(kB));
    wait_until_removed(cluster_->list_peers(kB));
    run_for(20ms);  // B syncs that view to its voter state.
    crash_nodes(nodes);
    if (!get_simulation().is_running(kArbitratorId)) {
      get_disk(kArbitratorId).get_shared_memory().set_image({});  // Its host restarts.
    }
    restart_with_empty_disk(kA);
    start_nodes(cluster_->list_processes());
    run_for(3s);
  }
};
INSTANTIATE_TEST_SUITE_P(Replicas, LostWatermarkScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

TEST_P(LostWatermarkScenarioTest, ArbitratorHasTheWatermarkThatAFailedNodeHasLost) {
  restart_after_admission({kB, kArbitratorId});
  EXPECT_EQ(get_view().get_generation(), 2);
}

TEST_P(LostWatermarkScenarioTest, ArbitratorThatKeepsItsLogAvoidsTheRecovery) {
  restart_after_admission({kB});
  EXPECT_TRUE(get_monitor().is_serving(kB));
  EXPECT_EQ(get_view().get_generation(), 1);
}

}  // namespace
}  // namespace tessdb::sim
