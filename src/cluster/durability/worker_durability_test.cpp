#include "cluster/durability/worker_durability.h"

#include <random>

#include "cluster/durability/data_directory.h"
#include "cluster/durability/test_cluster.h"

namespace tessdb {
namespace {

constexpr NodeId kNode{1};
constexpr DurabilitySettings kSettings{.log_segment_bytes = 32 * kKiB,
                                       .log_entry_bytes = 2 * kKiB,
                                       .checkpoint_interval = 300ms,
                                       .checkpoint_log_bytes = 128 * kKiB,
                                       .checkpoint_bytes_per_second = 100 * kKiB,
                                       .disk_io_bytes = 8 * kKiB,
                                       .disk_backlog_bytes = 64 * kKiB,
                                       .restore_window_bytes = 4 * kKiB};

class WorkerDurabilityTest : public testing::Test, protected DurabilityTestCluster {
 protected:
  explicit WorkerDurabilityTest(const DurabilitySettings& settings = kSettings)
      : DurabilityTestCluster(1, settings) {
    view.groups[0].live.pop_back();
    start_nodes();
    wait_for_restore();
  }

  const TestState::Rows& get_rows() { return get_partition().state.get_rows(); }
  sim::Disk& get_disk() { return simulation.get_disk(kNode); }

  void write_rows(int first_key, int count, std::size_t partition_index = 0) {
    for (int key = first_key; key < first_key + count; ++key) {
      std::string incompressible_value(1000, '\0');
      std::generate(incompressible_value.begin(), incompressible_value.end(),
                    [&] { return static_cast<char>(value_generator_()); });
      get_partition(partition_index).write_row(key, incompressible_value);
    }
  }
  void wait_for_restore() {
    ASSERT_TRUE(run_until([&] {
      return get_partition(0).state.get_epoch().generation == view.get_generation() &&
             get_partition(0).restore_result && get_partition(1).restore_result;
    }));
  }
  void wait_for_metric(const std::string& name, std::int64_t value) {
    ASSERT_TRUE(run_until([&] { return get_metric(name) == value; })) << name;
  }
  DiskSummary cut_power() {
    simulation.cut_power(kNode);
    const auto files = get_disk().mount();
    const auto directory = *DataDirectory::open(*files, simulation.get_config(), kNode);
    directory->set_stored_partitions(view.topology.list_stored_partitions(kNode), {});
    return directory->summarize();
  }
  // Cuts the power, starts the next generation and returns its restart epoch.
  Epoch start_recovery() {
    view.restart_epochs.push_back(choose_restart_epoch(view, {{kNode, cut_power()}}));
    start_nodes();
    return view.restart_epochs.back();
  }
  void copy_rows(int count) {
    TestWorker::Partition& partition = get_partition();
    partition.position.lsn += 1000;
    partition.store->start_copy(view, partition.position);
    for (int key = 0; key < count; ++key) {
      const std::string piece = encode_to_string(key, std::string(1000, 'c'));
      EXPECT_TRUE(partition.state.install_piece(piece).is_ok());
      partition.store->append_copy_piece(piece);
    }
  }
  void expect_restore_to_find_damage(const sim::DiskImage& image) {
    get_disk().set_image(image);
    start_nodes();
    run_for(1s);
    EXPECT_EQ(get_partition().restore_result.value_or(LogPosition{}).get_code(),
              ErrorCode::kNotFound);
    EXPECT_TRUE(get_rows().empty());
    EXPECT_GE(get_metric("damaged_files_total"), 1);
    EXPECT_FALSE(get_control().is_durable_replica(kNode));
  }
  void expect_rows_to_survive_recovery() {
    const TestState::Rows expected = get_rows();
    start_recovery();
    wait_for_restore();
    EXPECT_TRUE(get_rows() == expected);
  }

  // Returns the first file whose name starts with `prefix`, or an empty string.
  std::string find_file(std::string_view prefix) {
    const sim::DiskImage image = get_disk().get_image();
    const auto file = image.lower_bound(std::string(prefix));
    return file != image.end() && file->first.starts_with(prefix) ? file->first : "";
  }
  // Overwrites the first chunk after the header, without stopping the node.
  void damage_file(const std::string& name) {
    get_disk().overwrite_file(name, kDiskBlockSize, "damage");
  }
  void expect_repair() {
    ASSERT_TRUE(run_until([&] { return get_metric("damaged_files_total") > 0; }));
    const Epoch epoch = get_control().get_epochs().announced;
    ASSERT_TRUE(run_until([&] { return get_durable_epoch() >= epoch; }));
    expect_rows_to_survive_recovery();
  }

  std::minstd_rand value_generator_;
};

TEST_F(WorkerDurabilityTest, RestoresExactlyTheRestartEpochThroughRepeatedPowerLosses) {
  std::map<Epoch, TestState::Rows> rows_by_epoch{{Epoch{}, {}}};
  sim::Random& random = simulation.get_random();
  for (int round = 0; round < 200; ++round) {
    for (auto step = random.draw_below(80); step > 0; --step) {
      write_rows(static_cast<int>(random.draw_below(20)), 1);
      rows_by_epoch[get_partition().state.get_epoch()] = get_rows();
      run_for(std::chrono::microseconds(random.draw_below(30000)));
    }
    const Epoch durable = get_durable_epoch();
    Epoch restart_epoch = start_recovery();
    while (random.draw_bool(0.3)) {  // The recovery itself is interrupted.
      run_for(std::chrono::microseconds(random.draw_below(20000)));
      restart_epoch = start_recovery();
    }
    ASSERT_GE(restart_epoch, durable);
    wait_for_restore();
    rows_by_epoch.erase(rows_by_epoch.upper_bound(restart_epoch), rows_by_epoch.end());
    ASSERT_TRUE(get_rows() == rows_by_epoch.rbegin()->second) << round;
  }
  EXPECT_GT(simulation.sum_counters()["checkpoints_total"], 100);
  EXPECT_EQ(simulation.sum_counters()["damaged_files_total"], 0);
}

TEST_F(WorkerDurabilityTest, RejoinsFromTheEndOfItsOwnLog) {
  write_rows(0, 20);
  wait_for_metric("checkpoints_total", 1);
  write_rows(10, 20);
  run_for(100ms);
  const TestState::Rows expected = get_rows();
  simulation.crash_process(kNode);
  start_nodes(RestoreTarget::kEndOfLog);
  wait_for_restore();
  EXPECT_TRUE(get_rows() == expected);
  EXPECT_GE(get_metric(R"(restores_total{reason="rejoin",base="checkpoint"})"), 1);
}

TEST_F(WorkerDurabilityTest, PacesACheckpoint) {
  write_rows(0, 10);
  wait_for_metric("checkpoints_active", 1);
  const TimePoint start_time = simulation.get_time();
  wait_for_metric("checkpoints_total", 1);
  EXPECT_NEAR((simulation.get_time() - start_time) / 1ms, 100, 15);  // 10 KB at 100 KiB/s.
}

TEST_F(WorkerDurabilityTest, SlowsACheckpointAfterTheLogWasDelayed) {
  write_rows(0, 50);  // 500 ms at the normal rate.
  wait_for_metric("checkpoints_active", 1);
  get_disk().get_conditions().stalled_until = simulation.get_time() + 400ms;
  run_for(650ms);
  EXPECT_EQ(get_metric("checkpoints_total"), 0);
  run_for(1s);
  EXPECT_GE(get_metric("checkpoints_total"), 1);
}

TEST_F(WorkerDurabilityTest, CompletesNoCheckpointThatHasReadUncommittedRecords) {
  write_rows(0, 10);
  wait_for_metric("checkpoints_active", 1);
  get_partition().holds_commits = true;
  write_rows(9, 1);
  run_for(1s);
  EXPECT_EQ(get_metric("checkpoints_total"), 0);
  get_partition().store->handle_revocation();
  EXPECT_EQ(get_metric("checkpoints_cancelled_total"), 1);
}

TEST_F(WorkerDurabilityTest, BoundsDiskUseWhenTheLogOutrunsTheNormalCheckpointRate) {
  constexpr int kRowCount = 1000;
  std::size_t max_disk_bytes = 0;
  for (int step = 0; step < 4000; ++step) {  // 1 MB/s, ten times the normal checkpoint rate.
    write_rows(step / 2 * 10 % kRowCount, 10, step % 2);
    run_for(10ms);
    std::size_t disk_bytes = 0;
    for (const auto& [name, content] : step % 7 == 0 ? get_disk().get_image() : sim::DiskImage{}) {
      disk_bytes += content.size();
    }
    max_disk_bytes = std::max(max_disk_bytes, disk_bytes);
  }
  const std::size_t data_bytes = 2 * get_partition().state.estimate_snapshot_bytes();
  // The retained log spans three checkpoint completions, and each waits up to four epochs.
  const std::size_t waiting_log_bytes = 3 * 4 * (kSettings.epoch_interval / 10ms) * 10000;
  EXPECT_LT(max_disk_bytes,
            2 * (data_bytes + kSettings.checkpoint_log_bytes + kSettings.log_segment_bytes) +
                waiting_log_bytes);
}

TEST_F(WorkerDurabilityTest, CheckpointOvertakesInsertsAheadOfItsCursor) {
  // The log stays far below its limit, so it requires no progress.
  DurabilitySettings settings = kSettings;
  settings.checkpoint_log_bytes = kGiB;
  DurabilityTestCluster cluster(1, settings);
  cluster.start_nodes();
  cluster.run_for(100ms);
  for (int key = 0; key < 1000; ++key) {  // Twice the normal checkpoint rate.
    cluster.get_partition().write_row(key, std::string(1000, 'v'));
    cluster.run_for(5ms);
  }
  EXPECT_GE(cluster.get_metric("checkpoints_total"), 1);
}

TEST_F(WorkerDurabilityTest, CompletesACheckpointThatIsCancelledRepeatedly) {
  write_rows(0, 100);
  wait_for_metric("checkpoints_total", 1);
  run_for(200ms);
  const std::string first_name = find_file("checkpoint-0-");
  // An attempt takes 1 s at the normal rate, and is cancelled within 100 ms.
  for (int step = 0; step < 100; ++step) {
    write_rows(0, 1);
    run_for(100ms);
    get_partition().store->handle_revocation();
  }
  EXPECT_GT(get_metric("checkpoints_cancelled_total"), 0);
  EXPECT_NE(find_file("checkpoint-0-"), first_name);
}

TEST_F(WorkerDurabilityTest, ACopyCountsOnlyOnceItIsComplete) {
  write_rows(100, 5);
  copy_rows(10);
  write_rows(5, 10);
  run_for(1s);
  const Epoch stalled_epoch = get_durable_epoch();
  EXPECT_LT(stalled_epoch.number, 5);
  get_partition().store->finish_copy();
  run_for(200ms);
  EXPECT_GT(get_durable_epoch().number, 20);
  expect_rows_to_survive_recovery();
  EXPECT_EQ(get_rows().size(), 15);
}

TEST_F(WorkerDurabilityTest, TakesACheckpointIfTheCopyCouldNotBeWritten) {
  get_disk().get_conditions().is_full = true;
  copy_rows(10);
  run_for(100ms);
  get_disk().get_conditions().is_full = false;
  get_partition().store->finish_copy();
  run_for(2s);
  EXPECT_EQ(get_metric("checkpoint_errors_total"), 1);
  expect_rows_to_survive_recovery();
}

TEST_F(WorkerDurabilityTest, IsBackloggedWhileTheDiskStalls) {
  get_disk().get_conditions().stalled_until = simulation.get_time() + 1s;
  copy_rows(100);
  run_for(900ms);
  EXPECT_TRUE(get_partition().store->is_backlogged());
  run_for(200ms);
  EXPECT_FALSE(get_partition().store->is_backlogged());
}

TEST_F(WorkerDurabilityTest, ADamagedOnlyCheckpointFailsTheRestoreAndIsKept) {
  write_rows(0, 20);
  run_for(2s);
  view.restart_epochs = {cut_power().watermark};
  sim::DiskImage image = get_disk().get_image();
  std::vector<std::string> damaged_names;
  for (auto& [name, content] : image) {
    if (name.starts_with("checkpoint-0-")) {
      content[content.size() / 2] ^= 1;
      damaged_names.push_back(name);
    }
  }
  expect_restore_to_find_damage(image);
  EXPECT_TRUE(get_disk().get_image().contains(damaged_names.at(0)));
}

TEST_F(WorkerDurabilityTest, ACheckpointThatDoesNotDecodeReplacesNoFile) {
  write_rows(0, 20);
  wait_for_metric("checkpoints_total", 1);
  const auto list_checkpoints = [&] {
    std::vector<std::string> names;
    for (const auto& [name, content] : get_disk().get_image()) {
      if (name.starts_with("checkpoint-0-")) {
        names.push_back(name);
      }
    }
    return names;
  };
  const std::vector<std::string> expected_names = list_checkpoints();
  ASSERT_EQ(expected_names.size(), 1);
  get_partition().write_row(5, TestState::kUndecodableValue);
  write_rows(20, 200);
  wait_for_metric("checkpoint_errors_total", 3);
  run_for(1s);
  EXPECT_EQ(list_checkpoints(), expected_names);
  expect_rows_to_survive_recovery();
}

TEST_F(WorkerDurabilityTest, ADamagedEntryOfAnIndexedSegmentFailsTheRestore) {
  write_rows(0, 50);
  run_for(280ms);  // Less than checkpoint_interval.
  view.restart_epochs = {cut_power().watermark};
  sim::DiskImage image = get_disk().get_image();
  ASSERT_TRUE(image.contains(format_segment_name(2)));
  image.at(format_segment_name(1))[30 * kKiB] ^= 1;
  expect_restore_to_find_damage(image);
}

TEST_F(WorkerDurabilityTest, ACheckpointThatTheDiskDamagesReplacesNoFile) {
  write_rows(0, 40);
  ASSERT_TRUE(run_until([&] { return get_metric("checkpoint_written_bytes_total") > 20000; }));
  damage_file(format_partial_checkpoint_name({0}));
  wait_for_metric("checkpoint_errors_total", 1);
  EXPECT_EQ(get_metric("checkpoints_total"), 0);
  expect_repair();
}

class LargePartitionTest : public WorkerDurabilityTest {
 protected:
  LargePartitionTest()
      : WorkerDurabilityTest({.log_segment_bytes = 32 * kKiB, .checkpoint_log_bytes = 128 * kKiB}) {
  }
};

// The old and the new checkpoint alone take twice the data.
TEST_F(LargePartitionTest, LogDoesNotGrowWithTheOnlyLargePartition) {
  write_rows(0, 8000);
  run_for(5s);
  std::int64_t max_log_bytes = 0;
  for (int step = 0; step < 200; ++step) {
    write_rows(step, 5);
    run_for(50ms);
    std::int64_t log_bytes = 0;
    for (const auto& [name, content] : step % 7 == 0 ? get_disk().get_image() : sim::DiskImage{}) {
      log_bytes += name.starts_with("log-") ? std::ssize(content) : 0;
    }
    max_log_bytes = std::max(max_log_bytes, log_bytes);
  }
  constexpr std::int64_t kWaitingLogBytes = 3 * 4 * (4000 + kDiskBlockSize);
  EXPECT_LE(max_log_bytes, 2 * (128 + 32) * kKiB + kWaitingLogBytes);
}

class DominantPartitionTest : public WorkerDurabilityTest {
 protected:
  DominantPartitionTest()
      : WorkerDurabilityTest({.log_segment_bytes = 32 * kKiB,
                              .checkpoint_log_bytes = 128 * kKiB,
                              .checkpoint_bytes_per_second = 100 * kKiB,
                              .checkpoint_max_bytes_per_second = 512 * kKiB}) {}
};

// At the highest rate of the settings, each checkpoint would take 4 s, or 400 KiB of log.
TEST_F(DominantPartitionTest, CheckpointExceedsItsRateToKeepTheBoundOnDiskUse) {
  write_rows(0, 2000);
  run_for(15s);
  const std::int64_t initial_count = get_metric("checkpoints_total");
  for (int step = 0; step < 200; ++step) {
    write_rows(step, 5);
    run_for(50ms);
  }
  EXPECT_GE(get_metric("checkpoints_total") - initial_count, 14);
}

// Only a repair causes a checkpoint after the first ones.
class FileRepairTest : public WorkerDurabilityTest {
 protected:
  FileRepairTest()
      : WorkerDurabilityTest({.log_segment_bytes = 64 * kKiB, .checkpoint_interval = 70s}) {
    write_rows(0, 20);
    run_for(72s);
    write_rows(20, 20);
    run_for(2s);
  }
};

TEST_F(FileRepairTest, ReplacesADamagedCheckpoint) {
  damage_file(find_file("checkpoint-0-"));
  expect_repair();
}

TEST_F(FileRepairTest, ReplacesADamagedSegment) {
  damage_file(find_file("log-"));
  expect_repair();
}

TEST_F(FileRepairTest, ReplacesAnUnreadableCheckpoint) {
  get_disk().make_byte_unreadable(find_file("checkpoint-0-"), kDiskBlockSize);
  expect_repair();
}

TEST_F(FileRepairTest, ReportsNoLaterEpochAsDurableUntilDeletedFilesAreReplaced) {
  for (const char* prefix : {"checkpoint-", "log-"}) {
    for (std::string name; !(name = find_file(prefix)).empty();) {
      get_disk().remove_file(name);
    }
    write_rows(static_cast<int>(get_rows().size()), 1);
    const Epoch epoch = get_control().get_epochs().announced;
    ASSERT_TRUE(run_until([&] { return get_durable_epoch() >= epoch; }));
    EXPECT_GE(get_metric("damaged_files_total"), 1);
    expect_rows_to_survive_recovery();
  }
}

}  // namespace
}  // namespace tessdb
