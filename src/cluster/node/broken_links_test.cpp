#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <random>

#include "cluster/node/test_cluster.h"

namespace tessdb {
namespace {

class BrokenLinksTest : public testing::TestWithParam<unsigned> {};
INSTANTIATE_TEST_SUITE_P(Seeds, BrokenLinksTest, testing::Range(0U, 160U));
// In these, the broken links also separate the proposers.
INSTANTIATE_TEST_SUITE_P(RareSeeds, BrokenLinksTest,
                         testing::Values(930, 948, 1342, 1576, 2516, 2614, 5928));

// Proposers that reach different processes must not undo each other's views.
TEST_P(BrokenLinksTest, ProposersReachAStableView) {
  std::mt19937 random(GetParam());
  const int group_count = 1 + static_cast<int>(random() % 3);
  const int replica_count = 2 + static_cast<int>(random() % 2);
  const auto draw_process = [&] {
    return static_cast<std::uint16_t>(random() % (group_count * replica_count + 1));
  };
  TestCluster cluster(group_count, replica_count, GetParam());
  cluster.form_cluster();
  for (unsigned count = random() % 4; count > 0; --count) {
    cluster.crash_nodes({std::max<std::uint16_t>(draw_process(), 1)});
    cluster.run_for(300ms);
  }
  for (unsigned count = 1 + random() % 4; count > 0; --count) {
    if (const std::uint16_t first = draw_process(), second = draw_process(); first != second) {
      spdlog::info("breaking the link between {} and {}", first, second);
      cluster.partition_nodes({first}, {second});
    }
  }
  cluster.run_for(8s);
  const std::int64_t view_change_count = cluster.get_counter("view_changes_total");
  cluster.run_for(4s);
  EXPECT_EQ(cluster.get_counter("view_changes_total"), view_change_count);
}

}  // namespace
}  // namespace tessdb
