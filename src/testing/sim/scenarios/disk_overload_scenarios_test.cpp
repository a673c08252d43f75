// Clients offer several times the log that a disk can write.

#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class DiskOverloadScenarioTest : public ScenarioTest {
 protected:
  // Each of those disks then writes at most 4 KiB of log in 100 ms.
  void start_cluster_with_slow_disks(const Nodes& nodes) {
    options_.config.durability.log_batch_bytes = 4 * kKiB;
    options_.config.durability.log_entry_bytes = kKiB;
    start_cluster();
    cluster_->set_load(0);
    for (const NodeId node : nodes) {
      get_disk(node).get_conditions().sync_latency = {100ms, 100ms};
    }
  }

  // Starts two writes each millisecond. Returns the longest time without a commit.
  Duration measure_commit_gap(Duration duration) {
    std::vector<const history::Operation*> writes;
    std::ptrdiff_t commit_count = 0;
    Duration gap{}, max_gap{};
    for (Duration elapsed{}; elapsed < duration; elapsed += 10ms) {
      for (int index = 0; index < 20; ++index) {
        writes.push_back(&start_call({{history::StepKind::kSetStamp, key_}}, {.timeout = 20ms}));
      }
      run_for(10ms);
      const std::ptrdiff_t count =
          std::ranges::count(writes, Completion::kSucceeded, &history::Operation::completion);
      gap = std::exchange(commit_count, count) == count ? gap + 10ms : Duration{};
      max_gap = std::max(max_gap, gap);
    }
    return max_gap;
  }
};
INSTANTIATE_TEST_SUITE_P(Replicas, DiskOverloadScenarioTest, testing::Values(2),
                         testing::PrintToStringParamName());

TEST_P(DiskOverloadScenarioTest, GroupCommitsAtTheRateOfItsDisks) {
  start_cluster_with_slow_disks({kA, kB});
  EXPECT_LE(measure_commit_gap(15s) / 1ms, 2000);
  EXPECT_EQ(get_counter("write_refusal_periods_total"), 0);
  EXPECT_GT(get_counter("disk_overload_refusals_total"), 0);
}

TEST_P(DiskOverloadScenarioTest, WritesAreLimitedBeforeTheFirstSlowBatchEnds) {
  start_cluster_with_slow_disks({});
  stall_disks({kA, kB}, 1500ms);
  EXPECT_GT(measure_commit_gap(1400ms) / 1ms, 100);
  EXPECT_GT(get_counter("disk_overload_refusals_total"), 0);
  commit_write();
}

TEST_P(DiskOverloadScenarioTest, OneSlowDiskLimitsNoWrite) {
  start_cluster_with_slow_disks({kA});
  EXPECT_LE(measure_commit_gap(4s) / 1ms, 200);
  EXPECT_EQ(get_counter("disk_overload_refusals_total"), 0);
}

}  // namespace
}  // namespace tessdb::sim
