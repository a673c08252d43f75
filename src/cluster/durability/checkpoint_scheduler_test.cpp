#include "cluster/durability/checkpoint_scheduler.h"

#include <random>

#include "cluster/durability/test_cluster.h"

namespace tessdb {
namespace {

constexpr NodeId kFirstNode{1};
constexpr NodeId kSecondNode{2};
constexpr std::size_t kRowBytes = 10'000;
constexpr DurabilitySettings kSlowSettings{.log_segment_bytes = 64 * kKiB,
                                           .checkpoint_log_bytes = 4 * kMiB,
                                           .checkpoint_bytes_per_second = 100 * kKiB,
                                           .checkpoint_max_bytes_per_second = 512 * kKiB,
                                           .disk_io_bytes = 32 * kKiB};

// Both nodes of one group get each write that the first one accepts.
class LogAllowanceTest : public testing::Test, protected DurabilityTestCluster {
 protected:
  struct LoadResult {
    std::size_t max_disk_bytes = 0;
    Duration max_refusal_duration{};
    int write_count = 0;
  };

  explicit LogAllowanceTest(const DurabilitySettings& settings = kSlowSettings)
      : DurabilityTestCluster(1, settings) {
    start_nodes();
    run_for(200ms);
  }

  void write_row(int key, std::size_t partition_index) {
    std::string value(kRowBytes, '\0');
    std::ranges::generate(value, [&] { return static_cast<char>(generator_()); });
    for (const NodeId node : {kFirstNode, kSecondNode}) {
      get_partition(partition_index, node).write_row(key, value);
    }
  }
  void load_rows(std::array<int, 2> row_counts) {
    row_counts_ = row_counts;
    for (std::size_t index = 0; index < row_counts.size(); ++index) {
      for (int key = 0; key < row_counts[index]; ++key) {
        write_row(key, index);
      }
    }
    run_for(40s);
  }
  // Offers 1 MB/s of overwrites, and measures the disk of the second node.
  LoadResult offer_writes(Duration duration) {
    LoadResult result;
    Duration refusal_duration{};
    for (int step = 0; step < duration / 10ms; ++step) {
      refusal_duration = get_worker().accepts_writes() ? 0ms : refusal_duration + 10ms;
      result.max_refusal_duration = std::max(result.max_refusal_duration, refusal_duration);
      if (get_worker().accepts_writes()) {
        const std::size_t index = row_counts_[1] == 0 ? 0 : step % 2;
        write_row(result.write_count++ % row_counts_[index], index);
      }
      run_for(10ms);
      result.max_disk_bytes = std::max(result.max_disk_bytes, step % 7 == 0 ? sum_disk_bytes() : 0);
    }
    return result;
  }
  std::size_t sum_disk_bytes() {
    std::size_t disk_bytes = 0;
    for (const auto& [name, content] : simulation.get_disk(kSecondNode).get_image()) {
      disk_bytes += content.size();
    }
    return disk_bytes;
  }
  // The bound of docs/design/durability.md, for two partitions.
  [[nodiscard]] std::size_t get_bound() const {
    const DurabilitySettings& settings = simulation.get_config().durability;
    return 2 * ((row_counts_[0] + row_counts_[1]) * kRowBytes + settings.checkpoint_log_bytes +
                settings.log_segment_bytes) +
           4 * 3 * (settings.epoch_interval / 10ms) * kRowBytes;
  }

  std::array<int, 2> row_counts_{};
  std::minstd_rand generator_;
};

TEST_F(LogAllowanceTest, WritesFollowSlowCheckpointsOfADominantPartition) {
  load_rows({400, 0});
  const LoadResult result = offer_writes(40s);
  EXPECT_LE(result.max_disk_bytes, get_bound());
  EXPECT_LT(result.max_refusal_duration, 4s);  // A checkpoint takes 8 s.
  EXPECT_GT(result.write_count, 200);
}

TEST_F(LogAllowanceTest, WritesFollowSlowCheckpointsOfEqualPartitions) {
  load_rows({200, 200});
  const LoadResult result = offer_writes(40s);
  EXPECT_LE(result.max_disk_bytes, get_bound());
  EXPECT_LT(result.max_refusal_duration, 4s);
  EXPECT_GT(result.write_count, 400);
}

TEST_F(LogAllowanceTest, FailingCheckpointsDoNotStopWrites) {
  load_rows({400, 0});
  for (const NodeId node : {kFirstNode, kSecondNode}) {
    get_partition(0, node).write_row(1, "");
    get_partition(0, node).write_row(2, TestState::kUndecodableValue);
    get_partition(1, node).write_row(0, std::string(kRowBytes, 'v'));
  }
  row_counts_[0] = 1;
  offer_writes(8s);
  EXPECT_EQ(offer_writes(10s).write_count, 1000);
  EXPECT_GT(get_metric("checkpoint_errors_total"), 2);
}

class FastCheckpointTest : public LogAllowanceTest {
 protected:
  FastCheckpointTest()
      : LogAllowanceTest({.log_segment_bytes = 64 * kKiB,
                          .checkpoint_log_bytes = 1 * kMiB,
                          .checkpoint_bytes_per_second = 100 * kKiB,
                          .checkpoint_max_bytes_per_second = 4 * kMiB,
                          .disk_io_bytes = 32 * kKiB}) {}
};

TEST_F(FastCheckpointTest, NoWriteWaitsAtAQuarterOfTheHighestRate) {
  load_rows({400, 0});
  const LoadResult result = offer_writes(30s);
  EXPECT_LE(result.max_disk_bytes, get_bound());
  EXPECT_EQ(result.write_count, 3000);
}

TEST_F(FastCheckpointTest, WritesFollowTheSlowDiskOfAPeer) {
  load_rows({400, 0});
  simulation.get_disk(kSecondNode).get_conditions().access_latency = {10ms, 10ms};
  const LoadResult result = offer_writes(30s);
  EXPECT_LE(result.max_disk_bytes, get_bound());
  EXPECT_GT(result.write_count, 500);
  EXPECT_LT(result.write_count, 2500);
}

TEST_F(FastCheckpointTest, ExcludedDiskLimitsNoWrite) {
  load_rows({400, 0});
  simulation.get_disk(kSecondNode).get_conditions().access_latency = {10ms, 10ms};
  view.groups[0].bad_disks = {view.groups[0].live.back()};
  install_view();
  EXPECT_EQ(offer_writes(10s).write_count, 1000);
}

TEST(CheckpointRoundTest, SteadyStateWritesTheDataOnceForMostOfTheLogLimit) {
  constexpr std::uint64_t kPartitionBytes = 200 * kMiB;
  constexpr std::uint64_t kStepBytes = kMiB;
  std::vector<CheckpointRound::Item> items(12, {0, kPartitionBytes, kPartitionBytes});
  std::uint64_t log_bytes = 0;
  std::uint64_t checkpoint_bytes = 0;
  const auto append_log = [&](std::uint64_t byte_count) {
    log_bytes += byte_count;
    for (CheckpointRound::Item& item : items) {
      item.log_bytes += byte_count;
    }
  };
  while (log_bytes < 100 * kGiB) {
    const CheckpointRound round(items, kGiB);
    ASSERT_GT(round.compute_available_bytes(), round.get_log_limit() / 8 - 2 * kStepBytes);
    if (!round.is_due()) {
      append_log(kStepBytes);
      continue;
    }
    const auto scan_bytes =
        static_cast<std::uint64_t>(round.compute_scan_log_bytes(kPartitionBytes));
    append_log(scan_bytes);
    std::ranges::max_element(items, {}, &CheckpointRound::Item::log_bytes)->log_bytes = scan_bytes;
    checkpoint_bytes += kPartitionBytes;
  }
  // The limit is 4,110 MiB for 2,400 MiB of data.
  EXPECT_LT(checkpoint_bytes, log_bytes * 3 / 4);
}

TEST(LogClockTest, CountsAtMostAQuarterOfTheCheckpointRateAndAtLeastOneWorkersShare) {
  const auto count_mebibytes = [](std::uint32_t worker_count, std::uint64_t mebibytes_per_second) {
    LogClock clock(DurabilitySettings{}, worker_count);
    for (std::uint64_t epoch = 0; epoch <= 2500; ++epoch) {
      clock.advance(epoch * mebibytes_per_second * kMiB / 25, TimePoint() + epoch * 40ms);
    }
    return static_cast<double>(clock.get_counted_bytes()) / kMiB / 100;
  };
  EXPECT_NEAR(count_mebibytes(6, 60), 60, 0.01);
  EXPECT_NEAR(count_mebibytes(6, 200), 64, 1);
  EXPECT_NEAR(count_mebibytes(6, 600), 100, 1);
  EXPECT_NEAR(count_mebibytes(1, 200), 200, 0.01);
}

}  // namespace
}  // namespace tessdb
