// The arbitrator has the only copy of the log that a paused rack lacks, and its files are hard to
// reach or damaged.

#include "cluster/durability/witness_file.h"
#include "cluster/replication/messages.h"
#include "protocol/local_messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"
#include "testing/sim/scenarios/unreadable_files.h"

namespace tessdb::sim {
namespace {

class ArbitratorRestartScenarioTest : public ScenarioTest {
 protected:
  Disk& get_files() { return get_disk(kArbitratorId); }

  void pause_rack(Duration duration = 3s) {
    start_cluster();
    pause_nodes(first_side_);
    wait_until_removed(first_side_);
    run_for(duration);
    ASSERT_TRUE(get_view().get_group(kA).is_witnessed_by_arbitrator());
  }
  void exit_arbitrator() {
    cluster_->get_operator().send_exit_signal(kArbitratorId, /*is_repeated=*/true);
    wait_until(
        "the exit", [&] { return !get_simulation().is_running(kArbitratorId); }, 30s);
  }
  void hold_admission(Member process) {
    intercept_frames<InstallView>(
        FrameAction::kHold, [=](const FrameEvent& event, const InstallView& install) {
          return event.receiver.node == kArbitratorId && install.view.arbitrator == process;
        });
  }
  // Starts a process whose workers never learn of its admission. It runs when this returns.
  void start_arbitrator_without_admission() {
    release_frames();
    start_nodes({kArbitratorId});
    const Member process{kArbitratorId, get_simulation().get_incarnation(kArbitratorId)};
    hold_admission(process);
    wait_until("the admission", [&] { return get_view().arbitrator == process; });
  }
  // B has lost its memory, so the write survives only in the arbitrator's log.
  void expect_takeover(Call write) {
    release_frames();
    start_nodes(cluster_->list_processes());
    resume_nodes(first_side_);
    wait_until_healthy();
    run_for(2s);  // The clients refuse requests until they have reconnected.
    ASSERT_EQ(get_view().get_generation(), 1);
    EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  }

  void remove_witness_files() {
    for (const auto& [name, contents] : get_files().get_image()) {
      if (name.starts_with(kWitnessFilePrefix)) {
        get_files().remove_file(name);
      }
    }
  }
  // Only the arbitrator's files are left of the records that the rack has missed.
  void expect_takeover_from_files() {
    Call write = commit_write();
    exit_arbitrator();
    cut_power({kArbitratorId, kB});
    get_disk(kB).set_image({});
    expect_takeover(write);
  }
};

INSTANTIATE_TEST_SUITE_P(Replicas, ArbitratorRestartScenarioTest, testing::Values(2),
                         testing::PrintToStringParamName());

TEST_P(ArbitratorRestartScenarioTest, ServiceResumesWithoutTheMirrorsOfTheDataNodes) {
  options_.config.durability.max_mirror_bytes = 0;
  pause_rack();
  crash_nodes({kArbitratorId});
  run_for(1s);
  start_nodes({kArbitratorId});
  run_for(3s);
  commit_write();
}

TEST_P(ArbitratorRestartScenarioTest, DeletedFilesOfSharedMemoryAreCreatedAgain) {
  options_.config.replication.copy_piece_bytes = kMiB;
  pause_rack();
  Disk& memory = get_files().get_shared_memory();
  for (const auto& [name, contents] : memory.get_image()) {
    memory.remove_file(name);
  }
  run_for(1s);
  Call write = commit_write();
  crash_nodes({kArbitratorId, kB});
  expect_takeover(write);
}

TEST_P(ArbitratorRestartScenarioTest, WritesWaitForItsDiskWhileItsSharedMemoryIsShort) {
  pause_rack();
  Disk& memory = get_files().get_shared_memory();
  memory.get_conditions().total_bytes = memory.count_used_bytes() + 64 * kKiB;
  get_simulation().pause_thread({kArbitratorId, kWitnessStoreActor}, kIndefinitely);
  cluster_->set_load(0);
  for (int count = 0; count < 2000; ++count) {
    start_call({{history::StepKind::kSetStamp, key_}}, {.timeout = 20ms});
    run_for(500us);
  }
  crash_nodes({kArbitratorId, kB});
  memory.get_conditions() = {};
  resume_nodes(first_side_);
  start_nodes({kArbitratorId, kB});
  wait_until_healthy();
  EXPECT_EQ(get_view().get_generation(), 1);
}

TEST_P(ArbitratorRestartScenarioTest, RecoveryWaitsForFilesThatCannotBeReadYet) {
  pause_rack();
  Call write = commit_write();
  exit_arbitrator();
  cut_power({kB});
  make_witness_files_unreadable(get_files());
  start_nodes({kArbitratorId, kB});
  resume_nodes(first_side_);
  run_for(4s);
  get_files().set_observer(nullptr);
  get_files().get_conditions() = {};
  expect_takeover(write);
}

TEST_P(ArbitratorRestartScenarioTest, ServiceResumesFromThePrimariesWhileAFileCannotBeRead) {
  pause_rack();
  crash_nodes({kArbitratorId});
  make_witness_files_unreadable(get_files());
  start_nodes({kArbitratorId});
  run_for(3s);
  Call write = commit_write();
  run_for(2s);
  cut_power({kB});
  expect_takeover(write);
}

TEST_P(ArbitratorRestartScenarioTest, MirrorIsUsedWhileTheDiskIsFullAndSavedAfterwards) {
  pause_rack();
  get_files().get_conditions().is_full = true;
  Call write = commit_write();
  crash_nodes({kArbitratorId, kB});
  start_nodes({kArbitratorId});
  run_for(1s);
  get_files().get_conditions().is_full = false;
  run_for(1s);
  cut_power({kArbitratorId});
  expect_takeover(write);
}

TEST_P(ArbitratorRestartScenarioTest, RackTakesOverWhileTheDiskIsFull) {
  pause_rack();
  get_files().get_conditions().is_full = true;
  Call write = commit_write();
  crash_nodes({kArbitratorId, kB});
  expect_takeover(write);
}

TEST_P(ArbitratorRestartScenarioTest, ExitFailsUntilTheMirrorIsOnDisk) {
  pause_rack();
  std::vector<bool> results;
  get_simulation().set_exit_handler(
      [&](NodeId /*node*/, const Status& status) { results.push_back(status.is_ok()); });
  get_files().get_conditions().is_full = true;
  Call write = commit_write();
  crash_nodes({kArbitratorId, kB});
  start_nodes({kArbitratorId});
  run_for(1s);
  exit_arbitrator();
  get_files().get_conditions().is_full = false;
  start_nodes({kArbitratorId});
  exit_arbitrator();
  EXPECT_EQ(results, (std::vector{false, true}));
  cut_power({kArbitratorId});
  expect_takeover(write);
}

TEST_P(ArbitratorRestartScenarioTest, SeveralProcessesMissTheirAdmissions) {
  pause_rack();
  Call write = commit_write();
  for (int count = 0; count < 3; ++count) {
    crash_nodes({kArbitratorId});
    start_arbitrator_without_admission();
  }
  crash_nodes({kArbitratorId, kB});
  expect_takeover(write);
}

TEST_P(ArbitratorRestartScenarioTest, SuccessorOfAnIdleProcessMissesItsAdmission) {
  start_cluster();
  Call write = commit_write();
  intercept_frames<InstallView>(FrameAction::kHold, match_receiver(kArbitratorId));
  pause_nodes(first_side_);
  wait_until("the witness", [&] { return get_view().get_group(kA).is_witnessed_by_arbitrator(); });
  crash_nodes({kArbitratorId});
  start_arbitrator_without_admission();
  crash_nodes({kArbitratorId, kB});
  expect_takeover(write);
}

// The first successor has the log only from the primary, and its disk has not synced that.
TEST_P(ArbitratorRestartScenarioTest, ProcessThatFollowedThePrimaryMissesItsAdmission) {
  pause_rack();
  Call write = commit_write();
  cut_power({kArbitratorId});
  start_nodes({kArbitratorId});
  const Member process{kArbitratorId, get_simulation().get_incarnation(kArbitratorId)};
  const int& report_count =
      count_deliveries<WorkerReport>([](const FrameEvent& event, const WorkerReport& report) {
        return event.sender.node == kArbitratorId && report.restored_groups.size() == 2;
      });
  wait_until("the restored logs", [&] { return report_count > 0; });
  get_simulation().pause_thread({kArbitratorId, kWitnessStoreActor}, kIndefinitely);
  hold_admission(process);
  resume_nodes(first_side_);
  wait_until("the admission", [&] { return get_view().arbitrator == process; });
  crash_nodes({kArbitratorId, kB});
  expect_takeover(write);
}

TEST_P(ArbitratorRestartScenarioTest, DamagedPieceIsCopiedAgainFromThePrimary) {
  pause_rack();
  for (const auto& [name, contents] : get_files().get_image()) {
    if (name.starts_with(kWitnessFilePrefix) && contents.size() > 4 * kDiskBlockSize) {
      get_files().overwrite_file(name, 2 * kDiskBlockSize, std::string(kDiskBlockSize, 'x'));
    }
  }
  run_for(20s);
  EXPECT_GT(get_counter("damaged_files_total"), 0);
  expect_takeover_from_files();
}

TEST_P(ArbitratorRestartScenarioTest, DeletedFilesAreCopiedAgainFromThePrimary) {
  pause_rack();
  remove_witness_files();
  run_for(8s);
  EXPECT_GT(get_counter("damaged_files_total"), 0);
  expect_takeover_from_files();
}

TEST_P(ArbitratorRestartScenarioTest, LossThatNoProcessCanRepairIsReported) {
  options_.config.replication.retained_log_bytes = 256;
  options_.config.replication.catch_up_log_bytes = kKiB;
  pause_rack(/*duration=*/6s);
  bool is_incomplete = false;
  count_deliveries<WorkerReport>([&](const FrameEvent& event, const WorkerReport& report) {
    if (event.sender.node == kArbitratorId) {
      is_incomplete = !report.incomplete_groups.empty();
    }
    return false;
  });
  run_for(1s);
  ASSERT_FALSE(is_incomplete);
  remove_witness_files();
  run_for(5s);
  EXPECT_TRUE(is_incomplete);
}

}  // namespace
}  // namespace tessdb::sim
