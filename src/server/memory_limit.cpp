#include "server/memory_limit.h"

#include <spdlog/spdlog.h>

#include "common/resource_limits.h"

namespace tessdb {
namespace {

// Logs, retained results, scans and connections take a fixed amount and a share of the rest. That
// share also covers the free blocks between rows.
constexpr std::uint64_t kFixedOverheadBytes = 256 * kMiB;
constexpr std::uint64_t kDataPercent = 70;

bool is_loopback_host(std::string_view host) {
  return host.starts_with("127.") || host == "::1" || host == "localhost";
}

}  // namespace

std::size_t compute_default_memory_limit(const ClusterConfig& config, NodeId node,
                                         std::uint64_t available_bytes) {
  const std::string& host = config.get_process(node).host;
  const auto node_count = std::ranges::count_if(config.processes, [&](const ProcessConfig& other) {
    return other.id != kArbitratorId &&
           (other.host == host || (is_loopback_host(other.host) && is_loopback_host(host)));
  });
  const std::uint64_t node_bytes = available_bytes / node_count;
  return (node_bytes - std::min(kFixedOverheadBytes, node_bytes / 2)) / 100 * kDataPercent;
}

void resolve_memory_limit(ClusterConfig& config, NodeId node) {
  const std::uint64_t available_bytes = read_resource_limits().memory_bytes;
  const std::size_t default_bytes = compute_default_memory_limit(config, node, available_bytes);
  std::size_t& limit_bytes = config.transaction.memory_limit_bytes;
  if (limit_bytes == 0) {
    limit_bytes = default_bytes;
  }
  spdlog::log(limit_bytes > default_bytes ? spdlog::level::warn : spdlog::level::info,
              "transaction.memory_limit_bytes is {} MiB; the {} MiB of this host or control group "
              "safely hold {} MiB for this node",
              limit_bytes / kMiB, available_bytes / kMiB, default_bytes / kMiB);
}

}  // namespace tessdb
