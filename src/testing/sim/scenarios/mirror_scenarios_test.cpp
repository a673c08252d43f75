// Crashes on running hosts after shared memory was short, full or emptied, and after failed exits.

#include "cluster/durability/disk_messages.h"
#include "cluster/membership/messages.h"
#include "cluster/replication/messages.h"
#include "cluster/replication/witness_store_messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"
#include "testing/sim/scenarios/unreadable_files.h"

namespace tessdb::sim {
namespace {

class MirrorScenarioTest : public ScenarioTest {
 protected:
  static constexpr std::size_t kSmallMirrorBytes = 32 * kKiB;
  static constexpr std::size_t kMetadataBytes = 16 * kKiB;  // The votes and the slots.

  void start_cluster() {
    options_.config.durability.checkpoint_interval = 1h;
    ScenarioTest::start_cluster();
    get_simulation().set_keeps_shared_memory(true);
  }

  Nodes get_group() { return Nodes{kA} + peers_; }
  Disk& get_memory(NodeId node) { return get_disk(node).get_shared_memory(); }
  void set_memory_full(const Nodes& nodes, bool is_full) {
    for (const NodeId node : nodes) {
      get_memory(node).get_conditions().is_full = is_full;
    }
  }
  void limit_memory(const Nodes& nodes) {
    for (const NodeId node : nodes) {
      Disk& memory = get_memory(node);
      memory.get_conditions().total_bytes = memory.count_used_bytes() + kSmallMirrorBytes;
    }
  }
  void set_disks_full(const Nodes& nodes, bool is_full) {
    for (const NodeId node : nodes) {
      get_disk(node).get_conditions().is_full = is_full;
    }
  }

  // Offers several times kSmallMirrorBytes of log to A's partition. Returns the number of commits.
  std::ptrdiff_t offer_writes(int batch_size = 30) {
    cluster_->set_load(0);
    std::vector<const history::Operation*> writes;
    for (int batch = 0; batch < 100; ++batch) {
      for (int index = 0; index < batch_size; ++index) {
        writes.push_back(&start_call({{history::StepKind::kSetStamp, key_}}, {.timeout = 20ms}));
      }
      run_for(10ms);
    }
    run_for(30ms);
    return std::ranges::count(writes, Completion::kSucceeded, &history::Operation::completion);
  }
  Call commit_volatile_write() {
    stall_disks(get_group(), 200ms);
    return commit_write();
  }
  void send_exit_signals(const Nodes& nodes) {
    for (const NodeId node : nodes) {
      cluster_->get_operator().send_exit_signal(node, /*is_repeated=*/true);
    }
    wait_until(
        "the exits",
        [&] {
          return std::ranges::none_of(
              nodes, [&](NodeId node) { return get_simulation().is_running(node); });
        },
        30s);
  }
  // An exit with code 0 allows the restart of the host.
  void restart_hosts_after_exits() {
    get_simulation().set_exit_handler([this](NodeId node, const Status& status) {
      if (status.is_ok()) {
        get_simulation().cut_power(node);
      }
      ++(status.is_ok() ? clean_exit_count_ : failed_exit_count_);
    });
  }

  // Starts `node`, and lets every access of its disk fail from the first read of its restore on.
  void start_with_failing_restore(NodeId node, Duration duration) {
    const int& plan_count = count_deliveries<RestorePlanned>(match_receiver(node));
    start_nodes({node});
    wait_until("the restore", [&] { return plan_count > 0; });
    get_disk(node).get_conditions().is_failing = true;
    run_for(duration);
    get_disk(node).get_conditions().is_failing = false;
  }

  // The checks after the test require every acknowledged commit of a generation that goes on.
  void expect_no_recovery() {
    start_nodes(cluster_->list_processes());
    wait_until_healthy();
    run_for(2s);  // The clients refuse requests until they have reconnected.
    EXPECT_EQ(get_view().get_generation(), 1);
  }
  void expect_no_loss_after_crash_of_group() {
    Call write = commit_volatile_write();
    crash_nodes(get_group());
    expect_no_recovery();
    EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  }

  int clean_exit_count_ = 0;
  int failed_exit_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Replicas, MirrorScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

TEST_P(MirrorScenarioTest, WritesWaitForTheDisksOfAGroupWithFullMirrors) {
  options_.config.durability.max_mirror_bytes = kSmallMirrorBytes;
  start_cluster();
  stall_disks(get_group(), 1200ms);
  EXPECT_GT(offer_writes(), 0);
  EXPECT_LE(get_memory(kA).count_used_bytes(), kSmallMirrorBytes + kMetadataBytes);
  crash_nodes(get_group());
  EXPECT_GT(get_counter("mirror_refusals_total"), 0);
  expect_no_recovery();
}

TEST_P(MirrorScenarioTest, WritesResumeWhenTheDisksDo) {
  options_.config.durability.max_mirror_bytes = kSmallMirrorBytes;
  start_cluster();
  stall_disks(get_group(), 1200ms);
  offer_writes();
  commit_write({.timeout = 1s});
  EXPECT_EQ(get_counter("mirror_overflows_total"), 0);
}

TEST_P(MirrorScenarioTest, WritesWaitForABackupWithASmallSharedMemory) {
  options_.config.durability.max_mirror_bytes = kMiB;
  start_cluster();
  limit_memory({kB});
  stall_disks({kB}, 1200ms);
  EXPECT_GT(offer_writes(), 0);
  EXPECT_GT(get_counter("mirror_refusals_total"), 0);
  crash_nodes({kB});
  cut_power(cluster_->list_peers(kB));
  get_memory(kB).get_conditions() = {};
  start_nodes({kB});
  wait_until("service", [&] { return get_monitor().is_serving(kB); });
  expect_no_recovery();
}

TEST_P(MirrorScenarioTest, WritesDoNotWaitForAnExcludedDisk) {
  options_.config.durability.max_mirror_bytes = kSmallMirrorBytes;
  start_cluster();
  stall_disks({kB}, 10s);
  wait_until("the exclusion", [&] { return has_bad_disk(kB); });
  run_for(200ms);
  EXPECT_EQ(offer_writes(/*batch_size=*/10), 1000);
  EXPECT_LE(get_memory(kB).count_used_bytes(), kSmallMirrorBytes + kMetadataBytes);
}

TEST_P(MirrorScenarioTest, WritesWaitForWitnessesWithFullMirrors) {
  options_.config.durability.max_mirror_bytes = kSmallMirrorBytes;
  start_cluster();
  key_ = find_key(kB);
  pause_nodes({kA});
  wait_until_removed({kA});
  run_for(1500ms);  // The client learns the view.
  for (const NodeId witness : witnesses_) {
    get_simulation().pause_thread({witness, kWitnessStoreActor}, kIndefinitely);
  }
  EXPECT_GT(offer_writes(), 0);
  EXPECT_LE(get_memory(witnesses_.front()).count_used_bytes(), kSmallMirrorBytes + kMetadataBytes);
  EXPECT_EQ(get_counter("mirror_overflows_total"), 0);
  cut_power(peers_);
  crash_nodes(witnesses_);
  start_nodes(witnesses_);
  resume_nodes({kA});
  wait_until("service", [&] { return get_monitor().is_serving(kA); });
  expect_no_recovery();
}

TEST_P(MirrorScenarioTest, StalledDiskOfAnotherGroupRefusesNoWrite) {
  options_.config.durability.max_mirror_bytes = kSmallMirrorBytes;
  start_cluster();
  stall_disks({witnesses_.front()}, 1500ms);
  EXPECT_EQ(offer_writes(/*batch_size=*/10), 1000);
  crash_nodes(get_group());
  EXPECT_EQ(get_counter("mirror_refusals_total"), 0);
  EXPECT_EQ(get_counter("mirror_overflows_total"), 0);
  expect_no_recovery();
}

// A's mirror has dropped what its own disk has synced, and its peers' disks lack that.
TEST_P(MirrorScenarioTest, SuccessorSuppliesThePeersWithRecordsFromItsDisk) {
  options_.config.durability.max_mirror_bytes = kSmallMirrorBytes;
  start_cluster();
  stall_disks(peers_, 1200ms);
  offer_writes();
  crash_nodes({kA});
  cut_power(peers_);
  start_nodes({kA});
  wait_until("service", [&] { return get_monitor().is_serving(kA); });
  expect_no_recovery();
  EXPECT_EQ(get_counter("replication_copies_total"), 0);
}

TEST_P(MirrorScenarioTest, NodesThatStartedWithFullSharedMemoryCreateTheirMirrorsLater) {
  options_.shape.worker_count = 2;
  start_cluster();
  for (const NodeId node : get_group()) {
    send_exit_signals({node});
    set_memory_full({node}, true);
    start_nodes({node});
    wait_until_healthy();
  }
  run_for(2s);
  set_memory_full(get_group(), false);
  run_for(1s);
  expect_no_loss_after_crash_of_group();
}

TEST_P(MirrorScenarioTest, VotesThatDidNotFitAreWrittenAgain) {
  start_cluster();
  set_memory_full(get_group(), true);
  crash_nodes({kArbitratorId});
  start_nodes({kArbitratorId});
  wait_until_healthy();
  run_for(1s);
  set_memory_full(get_group(), false);
  run_for(1s);
  expect_no_loss_after_crash_of_group();
}

TEST_P(MirrorScenarioTest, DeletedFilesAreCreatedAgain) {
  options_.shape.worker_count = 2;
  start_cluster();
  for (const NodeId node : get_group()) {
    for (const auto& [name, contents] : get_memory(node).get_image()) {
      get_memory(node).remove_file(name);
    }
  }
  run_for(1s);
  expect_no_loss_after_crash_of_group();
}

TEST_P(MirrorScenarioTest, SuccessorsOfAFailedExitSaveItsRecordsAtAnyTimeOfTheirRestore) {
  start_cluster();
  restart_hosts_after_exits();
  for (const Duration delay : {0ms, 3ms, 6ms, 12ms}) {
    set_disks_full(get_group(), true);
    Call write = commit_write();
    failed_exit_count_ = 0;
    send_exit_signals(get_group());
    ASSERT_EQ(failed_exit_count_, GetParam());
    set_disks_full(get_group(), false);
    start_nodes(get_group());
    run_for(delay);
    send_exit_signals(get_group());
    EXPECT_EQ(failed_exit_count_, GetParam());
    expect_no_recovery();
    EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  }
}

TEST_P(MirrorScenarioTest, SuccessorsThatCannotSaveTheMirrorExitWithAnError) {
  start_cluster();
  restart_hosts_after_exits();
  Call write = commit_volatile_write();
  crash_nodes(get_group());
  run_for(1s);
  set_disks_full(get_group(), true);
  start_nodes(get_group());
  send_exit_signals(get_group());
  EXPECT_EQ(clean_exit_count_, 0);
  set_disks_full(get_group(), false);
  expect_no_recovery();
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

TEST_P(MirrorScenarioTest, SuccessorWaitsForADiskThatFailsDuringItsRestore) {
  start_cluster();
  Call write = commit_volatile_write();
  crash_nodes({kB});
  cut_power(cluster_->list_peers(kB));
  run_for(1s);
  start_nodes(cluster_->list_peers(kB));
  start_with_failing_restore(kB, 12s);
  expect_no_recovery();
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

TEST_P(MirrorScenarioTest, OfflineGroupReturnsAfterDiskErrorsDuringARestore) {
  start_cluster();
  cut_power(peers_);
  wait_until_removed(peers_);
  run_for(2s);
  cut_power({kA});
  wait_until("the seal", [&] { return get_view().get_group(kA).is_sealed(); });
  start_with_failing_restore(kB, 12s);
  wait_until("the return", [&] { return !get_view().get_group(kA).is_offline() && is_live(kB); });
}

TEST_P(MirrorScenarioTest, CrashLoopOfALearnerLeavesNoFilesBehind) {
  start_cluster();
  cut_power({kB});
  wait_until_removed({kB});
  intercept_frames<StreamAck>(FrameAction::kBreak, [](const FrameEvent& event, const auto&) {
    return event.sender.node == kB;
  });
  for (int count = 0; count < 8; ++count) {
    start_nodes({kB});
    run_for(300ms);
    crash_nodes({kB});
  }
  // The last process and at most two predecessors each have the votes and one worker's logs.
  EXPECT_LE(get_memory(kB).get_image().size(), 6);
}

TEST_P(MirrorScenarioTest, SuspendedNodeRejoinsAlthoughItCannotReadItsLastRecords) {
  start_cluster();
  send_exit_signals({kB});
  wait_until_removed({kB});
  make_witness_files_unreadable(get_disk(kB));
  start_nodes({kB});
  wait_until("the admission", [&] { return is_live(kB); });
}

TEST_P(MirrorScenarioTest, LiveNodesWaitUntilTheyCanReadTheirLastRecords) {
  start_cluster();
  restart_hosts_after_exits();
  Call write = commit_volatile_write();
  crash_nodes(cluster_->list_processes());
  start_nodes(get_group());
  send_exit_signals(get_group());
  ASSERT_EQ(clean_exit_count_, GetParam());
  for (const NodeId node : get_group()) {
    make_witness_files_unreadable(get_disk(node));
  }
  start_nodes(cluster_->list_processes());
  run_for(8s);
  for (const NodeId node : get_group()) {
    get_disk(node).set_observer(nullptr);
    get_disk(node).get_conditions() = {};
  }
  expect_no_recovery();
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

class WitnessMirrorScenarioTest : public MirrorScenarioTest {
 protected:
  // Only the mirrors of the witnesses have the returned write.
  Call fail_exits_of_witnesses() {
    start_cluster();
    restart_hosts_after_exits();
    pause_nodes({kA});
    wait_until_removed({kA});
    run_for(1500ms);               // The client learns the view.
    crash_nodes({kArbitratorId});  // It cannot replace the witnesses.
    set_disks_full(witnesses_, true);
    Call write = commit_volatile_write();
    send_exit_signals(witnesses_);
    cut_power(peers_);
    EXPECT_EQ(clean_exit_count_, 0);
    set_disks_full(witnesses_, false);
    return write;
  }
  void expect_takeover(Call write) {
    resume_nodes({kA});
    expect_no_recovery();
    EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  }
};

INSTANTIATE_TEST_SUITE_P(Replicas, WitnessMirrorScenarioTest, testing::Values(2),
                         testing::PrintToStringParamName());

TEST_P(WitnessMirrorScenarioTest, FailedExitKeepsTheLogs) {
  expect_takeover(fail_exits_of_witnesses());
}

TEST_P(WitnessMirrorScenarioTest, SuccessorsThatExitAtOnceSaveTheLogs) {
  Call write = fail_exits_of_witnesses();
  start_nodes(witnesses_);
  send_exit_signals(witnesses_);
  EXPECT_EQ(clean_exit_count_, 2);
  expect_takeover(write);
}

TEST_P(WitnessMirrorScenarioTest, LearnerThatCrashesBeforeItLearnsOfItsAdmissionKeepsItsLog) {
  start_cluster();
  cut_power({kB});
  wait_until_removed({kB});
  // The crash of this learner gives the next one an exit record.
  intercept_frames<StreamAck>(FrameAction::kBreak, [](const FrameEvent& event, const auto&) {
    return event.sender.node == kB;
  });
  start_nodes({kB});
  run_for(1s);
  crash_nodes({kB});
  release_frames();
  start_nodes({kB});
  const Member learner{kB, get_simulation().get_incarnation(kB)};
  const auto admits_learner = [=](const FrameEvent& event, const View& view) {
    return event.receiver.node == kB && contains_member(view.get_group(kB).live, learner);
  };
  intercept_frames<ChosenView>(FrameAction::kHold, [=](const auto& event, const auto& chosen) {
    return admits_learner(event, chosen.proposal.view);
  });
  wait_until("the admission", [&] { return is_live(kB); });
  run_for(10ms);
  crash_nodes({kB});
  cut_power({kA});
  release_frames();
  expect_no_recovery();
}

}  // namespace
}  // namespace tessdb::sim
