#include <gtest/gtest.h>

#include "sim/cluster.h"

namespace tessdb::sim {
namespace {

// Each partition of the range has several prepared writes at any time.
TEST(RangeScenarios, OverlappingWritersDoNotStarveARead) {
  constexpr std::int64_t kRowCount = 100'000;
  constexpr int kWriterCount = 600;
  Cluster cluster(ClusterOptions{});
  ASSERT_TRUE(cluster.start().is_ok());
  AsyncClient& client = cluster.get_client(cluster.get_client_hosts().front()).get_library();
  std::optional<TransactionResult> result;
  const auto store_result = [&](const TransactionResult& reply) { result = reply; };
  const auto wait_for_result = [&] {
    EXPECT_TRUE(cluster.run_until([&] { return result.has_value(); }, 1min));
    return std::exchange(result, std::nullopt).value();
  };
  client.create_table_async({.name = "item",
                             .columns = {{"id"}, {"amount", ValueType::kInt64, false, 0}},
                             .primary_key = {"id"},
                             .indexes = {{"by_id", {"id"}}}},
                            store_result);
  ASSERT_TRUE(wait_for_result().is_ok());

  Program transfer;
  for (const std::uint32_t index : {0, 1}) {
    transfer.upsert("item", {parameter(index)})
        .set("amount", coalesce(column("amount"), 0) + (index == 0 ? 1 : -1));
  }
  const PreparedTransaction prepared_transfer(transfer);
  Random random(1);
  const std::function<void()> start_transfer = [&] {
    client.execute_async(prepared_transfer,
                         {random.draw_between(1, kRowCount), random.draw_between(1, kRowCount)}, {},
                         [&](const TransactionResult&) { start_transfer(); });
  };
  for (int count = 0; count < kWriterCount; ++count) {
    start_transfer();
  }
  cluster.run_for(5ms);

  Program read;
  read.read("item", by_key_range()).returning_columns({"amount"});
  client.execute_async(read, {}, {.timeout = 100ms}, store_result);
  const TransactionResult rows = wait_for_result();
  ASSERT_EQ(to_string(rows.get_status()), "ok");
  std::int64_t sum = 0;
  for (const ResultRow& row : rows[0].get_rows()) {
    sum += row[0].get_int64();
  }
  EXPECT_EQ(sum, 0);
  EXPECT_GT(rows[0].get_row_count(), kWriterCount);
}

}  // namespace
}  // namespace tessdb::sim
