#include "gateway/runtime/connection_limits.h"

#include <algorithm>

namespace tessdb::gateway {

ConnectionLimits compute_connection_limits(const ClusterConfig& config, std::size_t thread_count,
                                           std::size_t descriptor_limit) {
  constexpr std::size_t kFileCount = 32;  // Also the sockets of the HTTP server.
  constexpr std::size_t kFilesPerClient = 8;
  constexpr std::size_t kMinSocketCount = 8;
  std::size_t endpoint_count = config.processes.size();
  for (const NodeId member : config.topology.list_members()) {
    endpoint_count += config.topology.get_worker_count(member);
  }
  // The UserWatcher is one more client.
  const std::size_t needed_count =
      kFileCount + (thread_count + 1) * (kFilesPerClient + endpoint_count);
  const std::size_t free_count = std::max(descriptor_limit, needed_count) - needed_count;
  const std::size_t resize_reserve = std::clamp(needed_count, free_count / 8, free_count / 3);
  ConnectionLimits limits{config.network.max_client_connections,
                          config.network.max_unauthenticated_connections,
                          std::max(free_count - resize_reserve, kMinSocketCount)};
  // The remainder lets a new login evict the oldest one.
  const std::size_t available = limits.max_socket_count - limits.max_socket_count / 8;
  const std::size_t requested =
      std::size_t{limits.max_client_count} + limits.max_unauthenticated_count;
  if (requested > available) {
    for (std::uint32_t* limit : {&limits.max_client_count, &limits.max_unauthenticated_count}) {
      *limit = std::max<std::size_t>(*limit * available / requested, 1);
    }
  }
  return limits;
}

}  // namespace tessdb::gateway
