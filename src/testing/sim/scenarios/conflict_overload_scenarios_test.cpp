// Far more conflicting writes than can commit, on links with a delay.

#include <gtest/gtest.h>

#include "testing/sim/cluster.h"

namespace tessdb::sim {
namespace {

// Nearly all pairs of the writes conflict, and one takes five hops, so about 200 commit each
// second.
TEST(ConflictOverloadScenarioTest, HalfOfTheSerialCapacityCommits) {
  constexpr int kOfferedRate = 1000;
  constexpr int kKeyCount = 20;
  constexpr int kRowCount = 100;
  const auto commit_count = std::make_shared<int>();
  Cluster cluster({.shape = {.group_count = 3}});
  ASSERT_TRUE(cluster.start().is_ok());
  AsyncClient& client = cluster.get_client(cluster.get_client_hosts().front()).get_library();
  client.create_table_async({"counter", {{"id"}, {"value"}}, {"id"}}, [](const auto&) {});
  cluster.run_for(300ms);
  for (const NodeId node : cluster.list_processes()) {
    cluster.get_simulation().get_network().get_conditions().host_links[node].delay = {1ms, 1ms};
    cluster.get_simulation().set_service_time(node, {.per_packet = 10us, .per_frame = 10us});
  }
  cluster.run_for(2s);
  Random random(1);
  for (int second = 0; second < 4; ++second) {
    for (int index = 0; index < kOfferedRate; ++index) {
      Program program;
      for (int count = 0; count < kKeyCount; ++count) {
        program.upsert("counter", {random.draw_between(1, kRowCount)}).set("value", index);
      }
      client.execute_async(program, {}, {.timeout = 2s}, [commit_count](const auto& result) {
        *commit_count += result.is_ok() ? 1 : 0;
      });
      cluster.run_for(Duration(1s) / kOfferedRate);
    }
    EXPECT_GE(std::exchange(*commit_count, 0), 100) << "second " << second;
  }
  EXPECT_LT(cluster.get_simulation().sum_counters()["attempt_retries_total"], 20'000);
}

}  // namespace
}  // namespace tessdb::sim
