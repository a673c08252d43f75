// Commits arrive faster than the disks take them, and the memory for logs is small.

#include "cluster/durability/disk_messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class LogMemoryScenarioTest : public ScenarioTest {
 protected:
  LogMemoryScenarioTest() {
    options_.config.replication.retained_log_bytes = 256;
    options_.config.replication.catch_up_log_bytes = 8 * kKiB;
    options_.config.replication.uncommitted_log_bytes = 8 * kKiB;
  }

  // Starts a write each millisecond for a second. Returns the number of commits until then.
  std::ptrdiff_t run_write_burst() {
    std::vector<const history::Operation*> writes;
    for (int index = 0; index < 1000; ++index) {
      writes.push_back(&start_call({{history::StepKind::kSetStamp, key_}}, {.timeout = 20ms}));
      run_for(1ms);
    }
    return std::ranges::count(writes, Completion::kSucceeded, &history::Operation::completion);
  }

  void expect_promotion_without_recovery() {
    wait_until("the promotion",
               [&] { return is_live(kB) && !get_view().get_group(kB).is_promoting; });
    commit_write();
    EXPECT_EQ(get_view().get_generation(), 1);
  }
};
INSTANTIATE_TEST_SUITE_P(Replicas, LogMemoryScenarioTest, testing::Values(2),
                         testing::PrintToStringParamName());

TEST_P(LogMemoryScenarioTest, PrimaryRefusesWritesInsteadOfDroppingRecordsThatNoDiskHas) {
  start_cluster();
  cluster_->set_load(0);
  get_simulation().pause_thread({kB, kLogActor}, kIndefinitely);
  EXPECT_LT(run_write_burst(), 100);
  crash_nodes({kB});
  run_for(500ms);
  crash_nodes({kA});
  start_nodes({kB});
  expect_promotion_without_recovery();
}

TEST_P(LogMemoryScenarioTest, WitnessesDelayCommitsInsteadOfDroppingRecordsDuringAShortStall) {
  start_cluster();
  cluster_->set_load(0);
  pause_nodes({kB});
  commit_write();
  for (const NodeId witness : witnesses_) {
    get_simulation().pause_thread({witness, kWitnessStoreActor}, 1s);
  }
  EXPECT_LT(run_write_burst(), 100);
  run_for(500ms);
  commit_write();
  EXPECT_EQ(get_counter("witness_log_overflows_total"), 0);
  crash_nodes({kA});
  resume_nodes({kB});
  expect_promotion_without_recovery();
}

TEST_P(LogMemoryScenarioTest, WriteOfAllKeysCommitsWhileTheLoadKeepsTheMemoryFull) {
  options_.shape.group_count = 6;
  options_.workload.key_count = 256;
  options_.config.replication.catch_up_log_bytes = 2 * kKiB;
  options_.config.replication.uncommitted_log_bytes = 2 * kKiB;
  start_cluster();
  cluster_->set_load(1500);
  run_for(500ms);
  for (int index = 0; index < 3; ++index) {
    const Status status = cluster_->write_all_keys();
    ASSERT_TRUE(status.is_ok()) << status.get_message();
  }
  cluster_->set_load(0);
}

}  // namespace
}  // namespace tessdb::sim
