#include "server/memory_limit.h"

#include <spdlog/spdlog.h>

#include "common/resource_limits.h"
#include "engine/transaction/worker_memory.h"

namespace tessdb {
namespace {

// The data gets a percentage of what remains of the share after a fixed reserve.
constexpr std::uint64_t kReservedBytes = 256 * kMiB;
constexpr std::uint64_t kDataPercent = 70;
constexpr std::uint64_t kFreeRowSpacePercent = 10;

constexpr std::uint64_t kFixedProcessBytes = 64 * kMiB;
constexpr std::uint64_t kFixedWorkerBytes = 24 * kMiB;
constexpr std::uint64_t kMinWorkerBufferBytes = 16 * kMiB;
// A client must be able to send the largest request and to receive the largest reply.
constexpr std::uint64_t kMinClientBufferBytes = 64 * kMiB;

bool is_loopback_host(std::string_view host) {
  return host.starts_with("127.") || host == "::1" || host == "localhost";
}

std::uint64_t count_shares(const ClusterConfig& config, NodeId node) {
  const std::string& host = config.get_process(node).host;
  return std::ranges::count_if(config.processes, [&](const ProcessConfig& other) {
    return (other.id != kArbitratorId || other.id == node) &&
           (other.host == host || (is_loopback_host(other.host) && is_loopback_host(host)));
  });
}

}  // namespace

MemoryBudget compute_memory_budget(const ClusterConfig& config, NodeId node,
                                   std::uint64_t available_bytes) {
  const std::uint64_t worker_count = config.topology.get_worker_count(node);
  const std::uint64_t fixed_bytes = kFixedProcessBytes + worker_count * kFixedWorkerBytes;
  const std::uint64_t min_reserved_bytes = fixed_bytes + worker_count * kMinWorkerBufferBytes;
  const std::uint64_t share_bytes = available_bytes / count_shares(config, node);
  const std::uint64_t reserved_bytes =
      std::max(std::min(kReservedBytes, share_bytes / 2), min_reserved_bytes);
  const std::uint64_t remaining_bytes =
      std::max(share_bytes - std::min(share_bytes, reserved_bytes), share_bytes / 8);
  if (reserved_bytes + remaining_bytes > share_bytes) {
    spdlog::warn(
        "this process's share of the memory is {} MiB; expected at least {} MiB for {} workers",
        share_bytes / kMiB, min_reserved_bytes * 8 / 7 / kMiB + 1, worker_count);
  }
  const std::uint64_t data_bytes = remaining_bytes / 100 * kDataPercent;
  const std::uint64_t row_memory_bytes = data_bytes / 100 * (100 + kFreeRowSpacePercent);
  const std::uint64_t free_bytes =
      reserved_bytes + remaining_bytes - fixed_bytes - row_memory_bytes;
  const std::uint64_t request_bytes =
      worker_count *
      (kLargeRequestBytes + compute_retained_result_limit(data_bytes / worker_count));
  // The logs of a small share need half of its free memory.
  return {data_bytes,
          free_bytes - (node == kArbitratorId ? 0 : std::min(request_bytes, free_bytes / 2))};
}

// The percentages add up to 100, because catch_up_log_bytes bounds three buffers: the worker's own
// logs, their copies that wait for the disk, and its witness logs. The retained log, the backlog of
// a disk that does not count, and the windows of a restore or a rejoin take the place of those.
void fit_buffer_limits(ClusterConfig& config, NodeId node, std::uint64_t buffer_bytes) {
  const std::uint64_t worker_count = config.topology.get_worker_count(node);
  const std::uint64_t primary_count = worker_count * config.get_partitions_per_worker();
  const std::uint64_t partition_count = primary_count * config.defaults.replica_count;
  const auto divide_buffers = [&](std::uint64_t percent, std::uint64_t buffer_count) {
    return buffer_bytes / 100 * percent / buffer_count;
  };
  const auto lower_default = []<typename Settings>(Settings& settings, std::size_t Settings::*field,
                                                   std::size_t max_bytes) {
    if (settings.*field == Settings{}.*field) {
      settings.*field = std::min(settings.*field, max_bytes);
    }
  };
  lower_default(config.replication, &ReplicationSettings::catch_up_log_bytes,
                divide_buffers(20, worker_count));
  lower_default(config.replication, &ReplicationSettings::uncommitted_log_bytes,
                divide_buffers(5, primary_count));
  lower_default(config.transaction, &TransactionSettings::running_transaction_bytes,
                divide_buffers(5, primary_count));
  lower_default(config.transaction, &TransactionSettings::pending_reply_bytes,
                divide_buffers(5, primary_count));
  lower_default(config.transaction, &TransactionSettings::scan_memory_bytes,
                divide_buffers(10, primary_count));
  lower_default(config.durability, &DurabilitySettings::max_mirror_bytes,
                divide_buffers(5, worker_count));
  lower_default(config.network, &NetworkSettings::total_client_buffer_bytes,
                std::max(divide_buffers(10, worker_count), kMinClientBufferBytes));

  lower_default(config.replication, &ReplicationSettings::retained_log_bytes,
                divide_buffers(2, worker_count));
  lower_default(config.replication, &ReplicationSettings::learner_window_bytes,
                divide_buffers(10, partition_count));
  lower_default(config.durability, &DurabilitySettings::disk_backlog_bytes,
                divide_buffers(10, partition_count));
  lower_default(config.durability, &DurabilitySettings::restore_window_bytes,
                divide_buffers(10, partition_count));
}

std::uint64_t resolve_memory_limit(ClusterConfig& config, NodeId node) {
  const std::uint64_t available_bytes = read_resource_limits().memory_bytes;
  const MemoryBudget budget = compute_memory_budget(config, node, available_bytes);
  const std::uint64_t share_bytes = available_bytes / count_shares(config, node);
  if (node == kArbitratorId) {
    fit_buffer_limits(config, node, budget.data_bytes + budget.buffer_bytes);
    return share_bytes;
  }
  fit_buffer_limits(config, node, budget.buffer_bytes);
  std::size_t& limit_bytes = config.transaction.memory_limit_bytes;
  if (limit_bytes == 0) {
    limit_bytes = budget.data_bytes;
  }
  spdlog::log(limit_bytes > budget.data_bytes ? spdlog::level::warn : spdlog::level::info,
              "transaction.memory_limit_bytes is {} MiB; the {} MiB of this host or control group "
              "safely hold {} MiB of data and {} MiB of buffers for this node",
              limit_bytes / kMiB, available_bytes / kMiB, budget.data_bytes / kMiB,
              budget.buffer_bytes / kMiB);
  return share_bytes;
}

}  // namespace tessdb
