#include <gtest/gtest.h>

#include "testing/sim/cluster.h"

namespace tessdb::sim {
namespace {

TEST(ReadTimeoutScenarioTest, ReadThatItsBackupHasNotConfirmedExceedsItsDeadline) {
  constexpr std::int64_t kKeyCount = 16;
  std::vector<ErrorCode> codes;
  Cluster cluster({.shape = {.group_count = 1}});
  ASSERT_TRUE(cluster.start().is_ok());
  AsyncClient& client = cluster.get_client(cluster.get_client_hosts().front()).get_library();
  Program program;
  program.read("timed_item", {parameter(0)});
  const PreparedTransaction read_item = program;
  // Two rounds open the links and register the program. Node 2 pauses before the third.
  std::function<void()> read_keys = [&] {
    if (codes.size() == 2 * kKeyCount) {
      cluster.get_simulation().pause_process(NodeId{2}, 300ms);
    }
    for (std::int64_t key = 0; key < kKeyCount; ++key) {
      client.execute_async(read_item, std::vector<Value>{key}, {.timeout = 20ms},
                           [&](const TransactionResult& result) {
                             codes.push_back(result.get_code());
                             if (codes.size() == kKeyCount || codes.size() == 2 * kKeyCount) {
                               read_keys();
                             }
                           });
    }
  };
  client.create_table_async({"timed_item", {{"id"}}, {"id"}}, [&](const auto&) { read_keys(); });
  ASSERT_TRUE(cluster.run_until([&] { return codes.size() == 3 * kKeyCount; }, 1min));
  EXPECT_EQ(std::ranges::count(codes, ErrorCode::kOk), 2 * kKeyCount);
  EXPECT_EQ(std::ranges::count(codes, ErrorCode::kDeadlineExceeded), kKeyCount);
}

}  // namespace
}  // namespace tessdb::sim
