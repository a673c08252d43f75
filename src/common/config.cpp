#include "common/config.h"

#include <algorithm>

#include "common/errors.h"

namespace tessdb {

const ProcessConfig* ClusterConfig::find_process(NodeId id) const {
  const auto process = std::ranges::lower_bound(processes, id, {}, &ProcessConfig::id);
  return process != processes.end() && process->id == id ? &*process : nullptr;
}

const ProcessConfig& ClusterConfig::get_process(NodeId id) const {
  const ProcessConfig* process = find_process(id);
  TESSDB_CHECK(process != nullptr, "the configuration has no node {}", id);
  return *process;
}

// Each partition of a worker adds to its latency near saturation, but lets the cluster grow.
std::uint32_t ClusterConfig::get_partitions_per_worker() const {
  constexpr std::uint32_t kPreferredPartitionCount = 48;
  std::uint32_t worker_count = 0;
  for (const ProcessConfig& process : processes) {
    worker_count +=
        process.id == kArbitratorId ? 0 : process.worker_count.value_or(defaults.worker_count);
  }
  return defaults.partitions_per_worker.value_or(
      std::clamp(kPreferredPartitionCount / std::max(worker_count, 1U), 2U, 6U));
}

void ClusterConfig::assign_groups() {
  topology = {};
  topology.nodes.resize(processes.back().id.value + 1, {.stage = NodeStage::kRetired});
  for (const ProcessConfig& process : processes) {
    NodePlacement& node = topology.nodes[process.id.value];
    node = {.description = {process.host, process.port, process.worker_count.value_or(1),
                            process.failure_domain}};
    if (process.id != kArbitratorId) {
      node.group.value = process.group.value_or((process.id.value - 1) / defaults.replica_count);
      node.description.worker_count = process.worker_count.value_or(defaults.worker_count);
      topology.group_count = std::max<int>(topology.group_count, node.group.value + 1);
    }
  }
}

}  // namespace tessdb
