#include "server/descriptor_limit.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

TEST(DescriptorLimitTest, KeepsLimitsThatFit) {
  const ClusterConfig config;
  EXPECT_EQ(fit_connection_limits(config, 1'000'000).max_client_connections,
            config.network.max_client_connections);
}

TEST(DescriptorLimitTest, LeavesDescriptorsForNodesAndFiles) {
  ClusterConfig config{.topology = Topology::make_uniform({.group_count = 12, .worker_count = 4})};
  config.processes.resize(25);
  const NetworkSettings settings = fit_connection_limits(config, 4096);
  // The control thread, four workers, and the multiplexers together.
  const std::size_t client_count =
      6 * (settings.max_client_connections + settings.max_unauthenticated_connections);
  const std::size_t node_connection_count = 23 * 4 * 4 + 24;
  EXPECT_LE(client_count + node_connection_count + 256, 4096);
  EXPECT_GT(settings.max_client_connections, 400);
}

}  // namespace
}  // namespace tessdb
