// Crashes of all processes of a group, on hosts that keep running, while the last commits are not
// durable.

#include "cluster/durability/epoch_messages.h"
#include "cluster/membership/messages.h"
#include "cluster/replication/messages.h"
#include "cluster/replication/mirror_files.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class CrashScenarioTest : public ScenarioTest {
 protected:
  void start_cluster() {
    ScenarioTest::start_cluster();
    get_simulation().set_keeps_shared_memory(true);
  }

  Nodes get_group() { return Nodes{kA} + peers_; }
  Disk& get_memory(NodeId node) { return get_disk(node).get_shared_memory(); }

  // The commits reach no disk of the group, and no epoch becomes durable until the crash.
  Call commit_volatile_write() {
    stall_disks(get_group(), 200ms);
    return commit_write();
  }
  void expect_no_loss(Call write, NodeId serving_node = kA) {
    wait_until("service", [&] { return get_monitor().is_serving(serving_node); });
    run_for(2s);  // The clients refuse requests until they have reconnected.
    EXPECT_EQ(read_field(key_, history::kStamp), write.id);
    EXPECT_EQ(query_outcome(write), Answer::kCommitted);
    EXPECT_EQ(get_view().get_generation(), 1);
  }
  void expect_no_loss_after_crash_of_group() {
    start_cluster();
    Call write = commit_volatile_write();
    crash_nodes(get_group());
    run_for(1s);
    start_nodes(get_group());
    expect_no_loss(write);
  }
  // Only the memory of the witnesses has the returned write when they crash.
  Call crash_witnesses_of_paused_node(Duration stall_duration = 200ms) {
    start_cluster();
    return crash_witnesses_after_pause(stall_duration);
  }
  Call crash_witnesses_after_pause(Duration stall_duration = 200ms) {
    pause_nodes({kA});
    wait_until_removed({kA});
    run_for(1500ms);  // The client learns the view.
    for (const NodeId witness : witnesses_) {
      get_simulation().pause_thread({witness, kWitnessStoreActor}, kIndefinitely);
    }
    run_for(stall_duration);
    Call write = commit_volatile_write();
    cut_power(peers_);
    crash_nodes(witnesses_);
    return write;
  }
  // The checks after the test require the lost commits to be those of lost epochs.
  void expect_recovery(Call write) {
    start_nodes(get_group());
    wait_until_healthy();
    EXPECT_EQ(get_view().get_generation(), 2);
    EXPECT_NE(read_field(key_, history::kStamp), write.id);
  }
};

INSTANTIATE_TEST_SUITE_P(Replicas, CrashScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

TEST_P(CrashScenarioTest, OneGroupCrashes) { expect_no_loss_after_crash_of_group(); }

// An exit without an error promises that the host may restart.
TEST_P(CrashScenarioTest, SuccessorsExitAtAnyTimeOfTheirRestore) {
  start_cluster();
  get_simulation().set_exit_handler([&](NodeId node, const Status& status) {
    EXPECT_TRUE(status.is_ok()) << status.get_message();
    get_simulation().cut_power(node);
  });
  for (const Duration delay : {0ms, 2ms, 4ms, 6ms, 10ms, 20ms}) {
    Call write = commit_volatile_write();
    crash_nodes(get_group());
    run_for(1s);
    start_nodes(get_group());
    run_for(delay);
    for (const NodeId node : get_group()) {
      cluster_->get_operator().send_exit_signal(node, /*is_repeated=*/true);
    }
    run_for(3s);
    start_nodes(get_group());
    expect_no_loss(write);
    wait_until_healthy();
  }
}

TEST_P(CrashScenarioTest, OnlyGroupCrashes) {
  options_.shape.group_count = 1;
  options_.shape.worker_count = 2;
  expect_no_loss_after_crash_of_group();
}

TEST_P(CrashScenarioTest, AllProcessesCrashTwice) {
  start_cluster();
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
    Call write = commit_volatile_write();
    crash_nodes(cluster_->list_processes());
    start_nodes(cluster_->list_processes());
    expect_no_loss(write);
    wait_until_healthy();
  }
  expect_transfer_count(2);
}

TEST_P(CrashScenarioTest, BackupAloneHasTheCommitsAfterThePowerLossOfThePrimary) {
  start_cluster();
  Call write = commit_volatile_write();
  crash_nodes(peers_);
  cut_power({kA});
  start_nodes(peers_);
  expect_no_loss(write, kB);
}

TEST_P(CrashScenarioTest, BackupCrashesAfterAVoteThatItHasNotSynced) {
  options_.shape.group_count = 1;
  start_cluster();
  Call write = commit_volatile_write();
  const int& vote_count = count_deliveries<ViewVote>([](const FrameEvent& event, const auto& vote) {
    return event.sender.node == kB && vote.kind == ViewVoteKind::kAcceptedInMemory;
  });
  crash_nodes({kA});
  wait_until("a vote", [&] { return vote_count > 0; });
  crash_nodes(peers_);
  start_nodes(get_group());
  expect_no_loss(write);
}

// The files of the nodes that exit name the provisional view, so they wait until it is chosen.
TEST_P(CrashScenarioTest, OtherGroupsExitWhileACrashedLeaderHasLeftAProvisionalView) {
  options_.shape.group_count = 3;
  start_cluster();
  Call write = commit_write();
  intercept_frames<ViewVote>(
      FrameAction::kBreak, [](const FrameEvent& event, const ViewVote& vote) {
        return vote.kind == ViewVoteKind::kAccepted && event.sender.node != event.receiver.node;
      });
  const int& chosen_count = count_deliveries<ChosenView>(
      [](const auto&, const ChosenView& chosen) { return chosen.proposal.view.number.value > 1; });
  crash_nodes({kA});
  wait_for_increment("provisional_views_total");
  run_for(1ms);
  crash_nodes(peers_);
  for (const NodeId node : cluster_->list_processes()) {
    if (get_simulation().is_running(node)) {
      cluster_->get_operator().send_exit_signal(node, /*is_repeated=*/true);
    }
  }
  wait_until("the exits", [&] {
    return std::ranges::none_of(cluster_->list_processes(),
                                [&](NodeId node) { return get_simulation().is_running(node); });
  });
  ASSERT_EQ(chosen_count, 0);
  release_frames();
  cut_power({kA});
  start_nodes(cluster_->list_processes());
  expect_no_loss(write, kB);
}

TEST_P(CrashScenarioTest, SuccessorsCrashAtAnyTimeOfTheirReturn) {
  start_cluster();
  Call write = commit_volatile_write();
  for (Duration duration = 200ms; duration < 260ms; duration += 1ms) {
    crash_nodes(get_group());
    start_nodes(get_group());
    run_for(duration == 200ms ? duration : duration - 200ms);
  }
  expect_no_loss(write);
}

TEST_P(CrashScenarioTest, PausedNodeTakesOverFromWitnessesThatHaveCrashed) {
  options_.shape.worker_count = 2;
  Call write = crash_witnesses_of_paused_node();
  start_nodes(witnesses_ + peers_);
  resume_nodes({kA});
  expect_no_loss(write);
}

TEST_P(CrashScenarioTest, PausedNodeTakesOverFromCrashedWitnessesWithoutPartitions) {
  options_.shape.group_count = 1;
  start_cluster();
  intercept_frames<CopyPiece>(FrameAction::kHold, [](const FrameEvent& /*event*/,
                                                     const CopyPiece& /*piece*/) { return true; });
  witnesses_ = add_group();
  run_for(1s);
  Call write = crash_witnesses_after_pause();
  ASSERT_TRUE(get_view().groups.at(1).primaries.empty());
  ASSERT_NE(find_member(get_view().groups.at(0).witnesses, witnesses_.front()), nullptr);
  release_frames();
  start_nodes(witnesses_ + peers_);
  resume_nodes({kA});
  expect_no_loss(write);
}

TEST_P(CrashScenarioTest, WitnessesCrashWithADiskBacklogAndAtAnyTimeOfTheirReturn) {
  options_.config.replication.retained_log_bytes = 256;
  Call write = crash_witnesses_of_paused_node(/*stall_duration=*/3s);
  for (Duration duration = 1ms; duration < 60ms; duration += 1ms) {
    start_nodes(witnesses_);
    run_for(duration);
    crash_nodes(witnesses_);
  }
  start_nodes(witnesses_);
  resume_nodes({kA});
  expect_no_loss(write);
}

TEST_P(CrashScenarioTest, WitnessesWithoutTheFileOfOneWorkerProveNoEndOfTheirLogs) {
  options_.shape.worker_count = 2;
  Call write = crash_witnesses_of_paused_node();
  for (const NodeId witness : witnesses_) {
    Disk& memory = get_memory(witness);
    memory.remove_file(memory.get_image().begin()->first);
  }
  start_nodes(witnesses_);
  resume_nodes({kA});
  expect_recovery(write);
}

TEST_P(CrashScenarioTest, HostsRestartAfterTheCrash) {
  start_cluster();
  Call write = commit_volatile_write();
  crash_nodes(get_group());
  cut_power(get_group());
  expect_recovery(write);
}

TEST_P(CrashScenarioTest, RecordsDoNotFitInSharedMemory) {
  start_cluster();
  for (const NodeId node : get_group()) {
    get_memory(node).get_conditions().is_full = true;
    get_memory(node).remove_file(format_mirror_name(get_simulation().get_incarnation(node), "0"));
  }
  run_for(1s);
  Call write = commit_volatile_write();
  crash_nodes(get_group());
  EXPECT_GT(get_counter("mirror_overflows_total"), 0);
  expect_recovery(write);
}

TEST_P(CrashScenarioTest, FileOfOneWorkerIsDeletedWhileItRuns) {
  options_.shape.worker_count = 2;
  start_cluster();
  for (const NodeId node : get_group()) {
    get_memory(node).remove_file(format_mirror_name(get_simulation().get_incarnation(node), "1"));
  }
  Call write = commit_volatile_write();
  crash_nodes(get_group());
  expect_recovery(write);
}

TEST_P(CrashScenarioTest, FilesOfAnEarlierProcessProveNothing) {
  start_cluster();
  std::map<NodeId, DiskImage> stale_files;
  crash_nodes(get_group());
  for (const NodeId node : get_group()) {
    stale_files[node] = get_memory(node).get_image();
  }
  start_nodes(get_group());
  wait_until_healthy();
  run_for(2s);
  Call write = commit_volatile_write();
  crash_nodes(get_group());
  for (const NodeId node : get_group()) {
    get_memory(node).set_image(stale_files[node]);
  }
  expect_recovery(write);
}

TEST_P(CrashScenarioTest, OldCopyOfTheMirrorIsShorterThanTheDisk) {
  start_cluster();
  const DiskImage old_copy = get_memory(kA).get_image();
  run_for(2s);
  Call write = commit_volatile_write();
  crash_nodes(get_group());
  get_memory(kA).set_image(old_copy);
  start_nodes({kA});
  run_for(3s);
  EXPECT_FALSE(get_monitor().is_serving(kA));
  start_nodes(peers_);
  expect_no_loss(write, kB);
}

TEST_P(CrashScenarioTest, OldCopyOfTheDirectoryDoesNotReachTheMirroredRecords) {
  start_cluster();
  const DiskImage old_copy = get_disk(kA).get_durable_image();
  run_for(2s);
  Call write = commit_volatile_write();
  crash_nodes(get_group());
  const DiskImage mirrors = get_memory(kA).get_image();
  get_disk(kA).set_image(old_copy);
  get_memory(kA).set_image(mirrors);
  start_nodes({kA});
  run_for(3s);
  EXPECT_FALSE(get_monitor().is_serving(kA));
  start_nodes(peers_);
  expect_no_loss(write, kB);
}

TEST_P(CrashScenarioTest, NoFileRemainsAfterAReturnAndAnOrderlyExit) {
  expect_no_loss_after_crash_of_group();
  wait_until_healthy();
  EXPECT_EQ(get_memory(kA).get_image().size(), 2);  // The votes and one worker's logs.
  cluster_->get_operator().send_exit_signal(kA);
  wait_until("the exit", [&] { return !get_simulation().is_running(kA); });
  EXPECT_TRUE(get_memory(kA).get_image().empty());
}

}  // namespace
}  // namespace tessdb::sim
