// The peers of A stop first, and later A, whose disk is lost. Around the seal of their group, the
// site loses power, so only the witnesses' files lead from the disk of B to the durable epoch.

#include "cluster/durability/disk_summary.h"
#include "protocol/seal_messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class SealRecoveryScenarioTest : public ScenarioTest {
 protected:
  const std::optional<Seal>& get_seal() { return get_view().get_group(kA).seal; }

  // Returns a durable write that the disks of `absent_nodes` lack.
  Call seal_group_after_absence(const Nodes& absent_nodes) {
    crash_nodes(absent_nodes);
    wait_until_removed(absent_nodes);
    run_for(3s);
    Call write = commit_write({.is_durable = true});
    crash_nodes({kA});
    get_disk(kA).set_image({});
    wait_until("the seal", [&] { return get_view().get_group(kA).is_sealed(); });
    return write;
  }

  void restart_site_without(const Nodes& absent_nodes) {
    cut_power(cluster_->list_processes());
    release_frames();
    cluster_->set_disabled_nodes(absent_nodes);
    start_nodes(cluster_->list_processes());
  }

  void expect_service_with(Call write) {
    wait_until("the service of a peer", [&] {
      return get_view().get_generation() > 1 && !get_view().get_group(kA).is_offline();
    });
    run_for(1500ms);  // The client learns the view.
    EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  }

  void expect_recovery_below_seal(const Nodes& absent_nodes, const Nodes& lost_nodes) {
    Call write = seal_group_after_absence(absent_nodes);
    const Epoch seal_epoch = get_seal().value().epoch;
    restart_site_without(lost_nodes);
    expect_service_with(write);
    EXPECT_LT(get_last_restart_epoch(get_view()), seal_epoch);
  }

  void expect_return_without_copies_of_holders(int power_loss_count) {
    Call write = seal_group_after_absence(peers_);
    intercept_frames<WitnessTailResponse>(FrameAction::kBreak,
                                          [](const FrameEvent&, const auto&) { return true; });
    run_for(1s);
    ASSERT_GE(get_monitor().get_durable_epoch(), get_seal().value().epoch);
    for (int count = 1; count < power_loss_count; ++count) {
      const std::uint32_t generation = get_view().get_generation();
      restart_site_without(peers_ + Nodes{kA});
      wait_until("the recovery", [&] { return get_view().get_generation() > generation; });
      run_for(1s);
    }
    restart_site_without({kA});
    expect_service_with(write);
  }

  void TearDown() override {
    cluster_->set_disabled_nodes({});
    ScenarioTest::TearDown();
  }
};
INSTANTIATE_TEST_SUITE_P(Replicas, SealRecoveryScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

TEST_P(SealRecoveryScenarioTest, RecoveryBelowTheSealFetchesFromTheWitnesses) {
  options_.shape.group_count = 3;
  start_cluster();
  expect_recovery_below_seal(peers_, {kA});
}

TEST_P(SealRecoveryScenarioTest, RecoveryBelowTheSealFetchesBesideAnEmptyDisk) {
  start_cluster();
  expect_recovery_below_seal(peers_, {});
}

TEST_P(SealRecoveryScenarioTest, RecoveryBelowTheSealFetchesFromTheArbitrator) {
  start_cluster();
  expect_recovery_below_seal(second_side_, {});
}

TEST_P(SealRecoveryScenarioTest, DeclarationTakesEffectOnceTheEarlierReplicaIsAtTheSeal) {
  start_cluster();
  Call write = seal_group_after_absence(peers_);
  const Nodes lost_nodes = {kA, witnesses_.back()};
  run_for(60ms);  // The witnesses sync their files.
  ASSERT_LT(get_monitor().get_durable_epoch(), get_seal().value().epoch);
  restart_site_without(lost_nodes);
  run_for(2s);
  EXPECT_EQ(
      to_string(cluster_->get_operator().run_command(kB, DeclareStoppedCommand{lost_nodes}, 20s)),
      "ok");
  expect_service_with(write);
}

TEST_P(SealRecoveryScenarioTest, EarlierReplicaFetchesWhatTheHoldersHaveNotCopied) {
  options_.shape.group_count = 4;
  start_cluster();
  expect_return_without_copies_of_holders(/*power_loss_count=*/1);
}

TEST_P(SealRecoveryScenarioTest, WitnessFilesOfAnOfflineGroupOutlastSeveralRecoveries) {
  options_.shape.group_count = 3;
  start_cluster();
  expect_return_without_copies_of_holders(/*power_loss_count=*/3);
}

}  // namespace
}  // namespace tessdb::sim
