#include "server/memory_limit.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

TEST(MemoryLimitTest, TheDataNodesOfAHostShareItsMemory) {
  ClusterConfig config;
  for (NodeId id; const char* host : {"a", "a", "b", "b", "127.0.0.1", "127.0.0.2"}) {
    config.processes.push_back({{id.value++}, host});
  }
  const auto compute_mebibytes = [&](std::uint16_t node, std::uint64_t available_bytes) {
    return compute_default_memory_limit(config, {node}, available_bytes) / kMiB;
  };
  EXPECT_EQ(compute_mebibytes(1, 16 * kGiB), 11289);
  EXPECT_EQ(compute_mebibytes(1, 256 * kMiB), 89);
  EXPECT_EQ(compute_mebibytes(2, 32 * kGiB), 11289);
  EXPECT_EQ(compute_mebibytes(4, 32 * kGiB), 11289);
}

}  // namespace
}  // namespace tessdb
