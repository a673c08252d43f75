#include "server/descriptor_limit.h"

#include <sys/resource.h>

#include "common/file_descriptor.h"

namespace tessdb {

std::size_t get_descriptor_limit() { return sysconf(_SC_OPEN_MAX); }

void reserve_descriptors() {
  constexpr std::size_t kMaxReservedCount = 32768;
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
  const FileDescriptor highest(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC,
                                     std::min(get_descriptor_limit(), kMaxReservedCount) - 1));
}

NetworkSettings fit_connection_limits(const ClusterConfig& config, std::size_t descriptor_limit) {
  constexpr std::size_t kFilesPerThread = 64;
  constexpr std::size_t kMinConnectionsPerThread = 16;
  std::size_t worker_count = 0;
  for (const NodeId member : config.topology.list_members()) {
    worker_count = std::max<std::size_t>(worker_count, config.topology.get_worker_count(member));
  }
  // The multiplexers of a node have one share together.
  const std::size_t share = descriptor_limit / (worker_count + (worker_count > 1 ? 2 : 1));
  const std::size_t reserved = kFilesPerThread + config.processes.size() * worker_count;
  const std::size_t available = std::max(share, reserved + kMinConnectionsPerThread) - reserved;

  NetworkSettings settings = config.network;
  const std::size_t requested =
      std::size_t{settings.max_client_connections} + settings.max_unauthenticated_connections;
  if (requested > available) {
    for (std::uint32_t* limit :
         {&settings.max_client_connections, &settings.max_unauthenticated_connections}) {
      *limit = std::max<std::size_t>(*limit * available / requested, 1);
    }
  }
  return settings;
}

}  // namespace tessdb
