// After a cluster recovery, a group serves before its backups have read their disks.

#include "cluster/durability/disk_messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class RecoveryScenarioTest : public ScenarioTest {
 protected:
  // The backups read their disks after release_frames.
  void recover_without_backups() {
    start_cluster();
    run_for(2s);  // Every partition gets a checkpoint.
    commit_write({.is_durable = true});
    cut_power(cluster_->list_processes());
    intercept_frames<RestorePlanned>(
        FrameAction::kHold, [&](const FrameEvent& event, const RestorePlanned& planned) {
          return event.receiver.actor_index >= kFirstCheckpointActor &&
                 get_view().get_primary(planned.partition) != event.receiver.node;
        });
    start_nodes(cluster_->list_processes());
    wait_until("the recovery", [&] { return get_view().get_generation() == 2; });
    run_for(2s);
    ASSERT_FALSE(cluster_->is_complete(kB));
  }

  void restart_after_stop_without_rack(std::uint16_t group_count) {
    options_.shape.group_count = group_count;
    start_cluster();
    crash_nodes(first_side_);
    for (int round = 0; round < 2; ++round) {
      run_for(500ms);
      Call write = commit_write();
      ASSERT_EQ(to_string(cluster_->get_operator().run_command(kB, StopClusterCommand{}, 5s)),
                "ok");
      run_for(1s);
      start_nodes(second_side_ + Nodes{kArbitratorId});
      wait_until("the recovery", [&] { return get_monitor().is_serving(kB); });
      run_for(500ms);
      EXPECT_EQ(read_field(key_, history::kStamp), write.id);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Replicas, RecoveryScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

TEST_P(RecoveryScenarioTest, RestoringBackupKeepsTheCommitsOfALostPrimary) {
  recover_without_backups();
  Call write = commit_write();
  crash_nodes({kA});
  get_disk(kA).set_image({});
  release_frames();
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  EXPECT_EQ(get_view().get_generation(), 2);
}

TEST_P(RecoveryScenarioTest, RestoringBackupMakesCommitsDurable) {
  recover_without_backups();
  Call write = commit_write({.is_durable = true});
  crash_nodes({kA});
  get_disk(kA).set_image({});
  power_cycle_cluster();
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

TEST_P(RecoveryScenarioTest, BackupWithUnreadableCheckpointsCatchesUp) {
  recover_without_backups();
  Call write = commit_write();
  for (const auto& [name, content] : get_disk(kB).get_image()) {
    if (name.starts_with("checkpoint")) {
      get_disk(kB).make_byte_unreadable(name, 0);
    }
  }
  release_frames();
  serve_from(kB);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  EXPECT_EQ(get_view().get_generation(), 2);
}

TEST_P(RecoveryScenarioTest, BackupWhoseDiskStallsDuringItsRestoreIsSuspended) {
  recover_without_backups();
  stall_disks({kB}, 8s);
  release_frames();
  run_for(4s);
  EXPECT_FALSE(is_live(kB));
  commit_write({.is_durable = true});
}

TEST_P(RecoveryScenarioTest, PeerReplacesAPrimaryWhoseDiskStallsBeforeTheRecovery) {
  start_cluster();
  Call write = commit_write({.is_durable = true});
  cut_power(cluster_->list_processes());
  start_nodes({kA});
  run_for(1s);
  stall_disks({kA}, 12s);
  start_nodes(cluster_->list_processes());
  run_for(6s);
  Call next_write = commit_write({.is_durable = true});
  EXPECT_LT(Duration(next_write.end_time - write.end_time), 8s);
}

TEST_P(RecoveryScenarioTest, PeerReplacesAPrimaryWhoseReadsStall) {
  start_cluster();
  Call write = commit_write({.is_durable = true});
  cut_power(cluster_->list_processes());
  start_nodes(cluster_->list_processes());
  get_simulation().pause_thread({kA, kFirstCheckpointActor}, kIndefinitely);
  run_for(4s);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  commit_write({.is_durable = true});
}

TEST_P(RecoveryScenarioTest, OnlyGroupRecoversWithOneFailedDisk) {
  options_.shape.group_count = 1;
  start_cluster();
  for (const NodeId node : {kA, kArbitratorId}) {
    Call write = commit_write({.is_durable = true});
    cut_power(cluster_->list_processes());
    start_nodes({node});
    run_for(1s);
    get_disk(node).get_conditions().is_failing = true;
    start_nodes(cluster_->list_processes());
    run_for(6s);
    EXPECT_EQ(read_field(key_, history::kStamp), write.id);
    commit_write({.is_durable = true});
    cluster_->end_faults();
    wait_until_healthy();
  }
}

TEST_P(RecoveryScenarioTest, OnlyGroupRecoversWithADiskThatIsStalledOrFailsFromTheStart) {
  options_.shape.group_count = 1;
  start_cluster();
  for (const bool is_stalled : {false, true}) {
    Call write = commit_write({.is_durable = true});
    cut_power(cluster_->list_processes());
    stall_disks({kA}, is_stalled ? 8s : 0s);
    get_disk(kA).get_conditions().is_failing = !is_stalled;
    start_nodes(cluster_->list_processes());
    wait_until(
        "the recovery", [&] { return get_monitor().is_serving(kB); }, 7s);
    run_for(500ms);
    EXPECT_EQ(read_field(key_, history::kStamp), write.id);
    commit_write({.is_durable = true});
    cluster_->end_faults();
    wait_until_healthy();
  }
}

TEST_P(RecoveryScenarioTest, StoppedGroupStartsWithoutTheNodeThatWasAlreadyDead) {
  restart_after_stop_without_rack(1);
}

TEST_P(RecoveryScenarioTest, StoppedClusterStartsWithoutTheRackThatWasAlreadyDead) {
  restart_after_stop_without_rack(2);
}

}  // namespace
}  // namespace tessdb::sim
