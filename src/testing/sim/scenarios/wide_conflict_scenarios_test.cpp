// Transactions that each lock rows in all partitions, and conflict with most others.

#include <gtest/gtest.h>

#include <random>

#include "testing/sim/cluster.h"

namespace tessdb::sim {
namespace {

TEST(WideConflictScenarioTest, RetriesDoNotTakeTheTimeOfTheWorkers) {
  constexpr int kTransactionCount = 128;
  constexpr int kRowCount = 1000;
  Cluster cluster({.shape = {.group_count = 3}});
  ASSERT_TRUE(cluster.start().is_ok());
  const auto get_client = [&]() -> AsyncClient& {
    return cluster.get_client(cluster.get_client_hosts().front()).get_library();
  };
  get_client().create_table_async({"counter", {{"id"}, {"value"}}, {"id"}}, [](const auto&) {});
  cluster.run_for(100ms);
  for (const NodeId node : cluster.list_processes()) {
    cluster.get_simulation().set_service_time(node, {.per_packet = 100us, .per_frame = 200us});
  }
  std::mt19937_64 random(1);
  int finished_count = 0;
  int commit_count = 0;
  for (int index = 0; index < kTransactionCount; ++index) {
    Program program;
    for (int count = 0; count < 200; ++count) {
      program.read("counter", {random() % kRowCount});
    }
    for (int count = 0; count < 3; ++count) {
      program.upsert("counter", {random() % kRowCount}).set("value", index);
    }
    get_client().execute_async(program, {}, {}, [&](const TransactionResult& result) {
      ++finished_count;
      commit_count += result.is_ok() ? 1 : 0;
    });
  }
  ASSERT_TRUE(cluster.run_until([&] { return finished_count == kTransactionCount; }, 20s));
  EXPECT_LT(cluster.get_simulation().sum_counters()["attempt_retries_total"],
            4 * kTransactionCount);
  EXPECT_EQ(commit_count, kTransactionCount);
}

}  // namespace
}  // namespace tessdb::sim
