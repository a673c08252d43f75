#include "server/memory_limit.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

TEST(MemoryLimitTest, TheDataNodesOfAHostShareItsMemory) {
  ClusterConfig config;
  for (NodeId id; const char* host : {"a", "a", "b", "b", "127.0.0.1", "127.0.0.2"}) {
    config.processes.push_back({{id.value++}, host});
  }
  config.assign_groups();
  const auto compute_mebibytes = [&](std::uint16_t node, std::uint64_t available_bytes) {
    return compute_memory_budget(config, {node}, available_bytes).data_bytes / kMiB;
  };
  EXPECT_EQ(compute_mebibytes(1, 16 * kGiB), 11289);
  EXPECT_EQ(compute_mebibytes(1, 256 * kMiB), 89);
  EXPECT_EQ(compute_mebibytes(2, 32 * kGiB), 11289);
  EXPECT_EQ(compute_mebibytes(4, 32 * kGiB), 11289);
}

ClusterConfig make_group_config(std::uint16_t worker_count) {
  ClusterConfig config{.processes = {{{0}, "a"}, {{1}, "b"}, {{2}, "c"}},
                       .defaults = {.worker_count = worker_count}};
  config.assign_groups();
  return config;
}

TEST(MemoryLimitTest, DataAndTheLogsOfAllWorkersFitTheShare) {
  for (const std::uint16_t worker_count : {1, 2, 8, 32}) {
    for (const std::uint64_t share_bytes : {2 * kGiB, 16 * kGiB, 512 * kGiB}) {
      ClusterConfig config = make_group_config(worker_count);
      const MemoryBudget budget = compute_memory_budget(config, {1}, share_bytes);
      fit_buffer_limits(config, {1}, budget.buffer_bytes);
      const std::uint64_t primary_bytes =
          config.replication.uncommitted_log_bytes + config.transaction.running_transaction_bytes +
          config.transaction.pending_reply_bytes + config.transaction.scan_memory_bytes;
      const std::uint64_t worker_bytes = 3 * config.replication.catch_up_log_bytes +
                                         config.durability.max_mirror_bytes +
                                         config.get_partitions_per_worker() * primary_bytes;
      EXPECT_LT(budget.data_bytes * 11 / 10 + worker_count * worker_bytes, share_bytes);
    }
  }
}

TEST(MemoryLimitTest, ConfiguredBufferSizeIsKept) {
  ClusterConfig config = make_group_config(2);
  config.replication.catch_up_log_bytes = kGiB;
  fit_buffer_limits(config, {1}, 100 * kMiB);
  EXPECT_EQ(config.replication.catch_up_log_bytes, kGiB);
  EXPECT_LT(config.durability.disk_backlog_bytes, kMiB);
}

}  // namespace
}  // namespace tessdb
