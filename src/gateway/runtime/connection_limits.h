#pragma once

#include "common/config.h"

namespace tessdb::gateway {

struct ConnectionLimits {
  std::uint32_t max_client_count = 0;
  std::uint32_t max_unauthenticated_count = 0;
  std::size_t max_socket_count = 0;  // The other two apply only after a connection is accepted.
};

// Returns limits that leave enough of `descriptor_limit` for files and for the connections of
// `thread_count` threads to the cluster.
ConnectionLimits compute_connection_limits(const ClusterConfig& config, std::size_t thread_count,
                                           std::size_t descriptor_limit);

}  // namespace tessdb::gateway
