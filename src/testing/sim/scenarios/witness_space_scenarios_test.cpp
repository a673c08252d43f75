// The disks of the witnesses are smaller than the logs of a long absence.

#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

constexpr std::uint64_t kDiskBytes = 4 * kMiB;

class WitnessSpaceScenarioTest : public ScenarioTest {
 protected:
  WitnessSpaceScenarioTest() {
    options_.shape.group_count = 3;
    options_.config.replication.retained_log_bytes = 256;
    options_.config.replication.catch_up_log_bytes = 1 * kKiB;
    options_.config.replication.uncommitted_log_bytes = 32 * kKiB;
    options_.config.durability.checkpoint_log_bytes = 64 * kKiB;
  }

  void set_disk_sizes(const Nodes& nodes) {
    for (const NodeId node : nodes) {
      get_disk(node).get_conditions().total_bytes = kDiskBytes;
    }
  }

  std::int64_t get_usage_percent(NodeId witness) {
    return get_simulation().sum_metrics(witness)["witness_log_usage_percent"];
  }

  // Requires a write in the first and the last group to succeed within 100 ms, all the time.
  void expect_service_until(const std::function<bool()>& condition) {
    for (int count = 0; !condition(); ++count) {
      ASSERT_LT(count, 1200);
      Call write = start_call(
          {{history::StepKind::kSetStamp, key_}, {history::StepKind::kSetStamp, remote_key_}});
      run_for(100ms);
      ASSERT_EQ(write.completion, Completion::kSucceeded) << count;
    }
  }

  void expect_service_for(Duration duration) {
    const TimePoint end_time = get_simulation().get_time() + duration;
    expect_service_until([&] { return get_simulation().get_time() >= end_time; });
  }

  // Returns when the logs of the first rack have exceeded the disk of the arbitrator.
  void overflow_arbitrator() {
    start_cluster();
    set_disk_sizes({kArbitratorId});
    crash_nodes(first_side_);
    wait_until_removed(first_side_);
    run_for(500ms);
    expect_service_until([&] { return get_usage_percent(kArbitratorId) >= 50; });
    EXPECT_EQ(get_counter("witness_log_overflows_total"), 0);
    expect_service_until([&] { return get_usage_percent(kArbitratorId) == 100; });
    EXPECT_GT(get_counter("witness_log_overflows_total"), 0);
  }
};
INSTANTIATE_TEST_SUITE_P(Replicas, WitnessSpaceScenarioTest, testing::Values(2),
                         testing::PrintToStringParamName());

TEST_P(WitnessSpaceScenarioTest, RackOutageOutlastsTheDiskOfTheArbitrator) {
  overflow_arbitrator();
  expect_service_for(20s);
  EXPECT_EQ(get_simulation().sum_metrics(kArbitratorId)["disk_unhealthy"], 0);
  start_nodes(first_side_);
  wait_until_healthy();
  EXPECT_GT(get_counter("replication_copies_total"), 0);
  wait_until("the release of the log", [&] { return get_usage_percent(kArbitratorId) == 0; });
}

TEST_P(WitnessSpaceScenarioTest, RackThatHasMissedDroppedRecordsNeverServesFromItsDisks) {
  overflow_arbitrator();
  expect_service_for(3s);
  Call write = commit_write();
  pause_nodes(second_side_);
  start_nodes(first_side_);
  Call read = start_read();
  EXPECT_NE(wait_for_completion(read), Completion::kSucceeded);
  resume_nodes(second_side_);
  wait_until_healthy();
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  EXPECT_EQ(get_view().get_generation(), 1);
}

TEST_P(WitnessSpaceScenarioTest, OtherFilesThatFillTheDiskDropNoRecordBeforeTheAlert) {
  start_cluster();
  set_disk_sizes({kArbitratorId});
  crash_nodes(first_side_);
  wait_until("a quarter of the limit", [&] { return get_usage_percent(kArbitratorId) >= 25; });
  Disk& disk = get_disk(kArbitratorId);
  disk.add_file("other", std::string(kDiskBytes - disk.count_used_bytes() - 64 * kKiB, 'x'));
  run_for(5s);
  EXPECT_EQ(get_simulation().sum_metrics(kArbitratorId)["disk_unhealthy"], 1);
  EXPECT_EQ(get_counter("witness_log_overflows_total"), 0);
  disk.remove_file("other");
  Call write = commit_write();
  crash_nodes(second_side_);
  start_nodes(first_side_);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  EXPECT_EQ(get_view().get_generation(), 1);
}

TEST_P(WitnessSpaceScenarioTest, LogsMoveFromTheOnlyWholeGroupToTheArbitrator) {
  start_cluster();
  set_disk_sizes(witnesses_);
  crash_nodes({first_side_[0], first_side_[1]});
  run_for(500ms);
  ASSERT_FALSE(is_arbitrator_witness(get_view()));
  expect_service_for(40s);
  EXPECT_TRUE(get_view().groups[0].is_witnessed_by_arbitrator());
  EXPECT_TRUE(get_view().groups[1].is_witnessed_by_arbitrator());
  EXPECT_EQ(get_counter("witness_replacements_total"), 2);
  EXPECT_EQ(get_counter("witness_log_overflows_total"), 0);
  Call write = commit_write();
  crash_nodes(peers_);
  start_nodes({kA});
  wait_until("the promotion", [&] { return is_live(kA) && !get_view().groups[0].is_promoting; });
  run_for(1500ms);  // The client learns the view.
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  EXPECT_EQ(get_view().get_generation(), 1);
}

// The reserve of a data node, half of its free space, would leave the log less than its size limit.
TEST_P(WitnessSpaceScenarioTest, DiskOfTheDocumentedSizeHoldsTheWholeLog) {
  constexpr std::uint64_t kLogBytes = 2 * kMiB;
  options_.shape.group_count = 2;
  options_.config.replication.min_witness_log_bytes = kLogBytes;
  start_cluster();
  for (const NodeId witness : witnesses_) {
    get_disk(witness).get_conditions().total_bytes = kLogBytes * 3 / 2;
  }
  crash_nodes({kA});
  run_for(2500ms);
  EXPECT_GE(get_simulation().sum_metrics(witnesses_.front())["witness_log_disk_limit_bytes"],
            kLogBytes);
}

TEST_P(WitnessSpaceScenarioTest, LogsNeverFillTheDisksOfTheOnlyWholeGroup) {
  start_cluster();
  set_disk_sizes(witnesses_ + Nodes{kArbitratorId});
  crash_nodes({first_side_[0], first_side_[1]});
  run_for(500ms);
  expect_service_until([&] { return get_counter("witness_log_overflows_total") > 0; });
  expect_service_for(20s);
  EXPECT_EQ(get_counter("log_errors_total"), 0);
  EXPECT_LE(get_counter("witness_replacements_total"), 2);
}

}  // namespace
}  // namespace tessdb::sim
