#include "config/validation.h"

#include <algorithm>
#include <filesystem>
#include <limits>
#include <map>

#include "common/errors.h"
#include "common/group_validation.h"

namespace tessdb {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidArgument;
constexpr std::uint32_t kMaxWorkerCount = 64;

constexpr std::uint16_t kMaxId = 9999;

Status validate_nodes(const ClusterConfig& config) {
  const std::uint16_t replica_count = config.defaults.replica_count;
  const std::size_t node_count = config.processes.size() - 1;
  if (replica_count != 2 && replica_count != 3) {
    return make_error(kInvalid, "cluster.replica_count is {}; expected 2 or 3", replica_count);
  }
  const auto has_group = [](const ProcessConfig& process) { return process.group.has_value(); };
  // A group of three may have lost one node. Without a `group` key, the ID decides the group.
  const auto has_peer = [&](const ProcessConfig& node) {
    return std::count_if(config.processes.begin() + 1, config.processes.end(),
                         [&](const ProcessConfig& other) {
                           return (other.id.value - 1) / replica_count ==
                                  (node.id.value - 1) / replica_count;
                         }) > 1;
  };
  if (node_count == 0 ||
      (node_count % replica_count != 0 &&
       !std::all_of(config.processes.begin() + 1, config.processes.end(), has_peer) &&
       std::ranges::none_of(config.processes, has_group))) {
    return make_error(kInvalid,
                      "the node count is {}; expected a positive multiple of "
                      "cluster.replica_count ({})",
                      node_count, replica_count);
  }
  const auto max_worker_count = std::min<std::size_t>(kMaxWorkerCount, kSlotCount / node_count);
  for (std::size_t index = 1; index <= node_count; ++index) {
    const ProcessConfig& node = config.processes[index];
    if (node.id == config.processes[index - 1].id || node.id.value > kMaxId) {
      return make_error(kInvalid, "node.id is {}; expected distinct values from 1 to {}", node.id,
                        kMaxId);
    }
    if (node.group > kMaxId) {
      return make_error(kInvalid, "node.group is {}; expected at most {}", *node.group, kMaxId);
    }
    if (const auto count = node.worker_count.value_or(config.defaults.worker_count);
        count > max_worker_count) {
      return make_error(kInvalid, "{}.worker_count is {}; expected at most {} with {} nodes",
                        node.worker_count ? "node" : "cluster", count, max_worker_count,
                        node_count);
    }
  }
  return {};
}

Status validate_process(const ProcessConfig& process, std::uint32_t worker_count) {
  const std::string name = get_process_name(process.id);
  if (process.host.empty()) {
    return make_error(kInvalid, "host of {} is \"\"; expected a host name or an address", name);
  }
  if (process.data_directory.empty()) {
    return make_error(kInvalid, "data_directory of {} is \"\"; expected a path", name);
  }
  if (worker_count > kMaxWorkerCount) {
    return make_error(kInvalid, "worker_count of {} is {}; expected at most {}", name, worker_count,
                      kMaxWorkerCount);
  }
  const std::uint32_t max_port = std::numeric_limits<std::uint16_t>::max() - worker_count;
  if (process.port == 0 || process.port > max_port) {
    return make_error(kInvalid, "port of {} is {}; expected 1 to {}", name, process.port, max_port);
  }
  return {};
}

// Returns descriptions of the resources that `process` uses exclusively on its host.
std::vector<std::string> list_host_resources(const ProcessConfig& process,
                                             std::uint32_t worker_count) {
  const auto directory = (std::filesystem::path(process.data_directory) / "").lexically_normal();
  std::vector<std::string> resources = {"data_directory " + directory.string()};
  for (std::uint32_t offset = 0; offset <= worker_count; ++offset) {
    resources.push_back(fmt::format("port {}", process.port + offset));
  }
  if (process.metrics_port != 0) {
    resources.push_back(fmt::format("port {}", process.metrics_port));
  }
  return resources;
}

Status validate_processes(const ClusterConfig& config) {
  std::map<std::pair<std::string, std::string>, NodeId> owner_by_resource;
  for (const ProcessConfig& process : config.processes) {
    const std::uint32_t worker_count = config.topology.get_worker_count(process.id);
    TESSDB_RETURN_IF_ERROR(validate_process(process, worker_count));
    for (const std::string& resource : list_host_resources(process, worker_count)) {
      const auto [owner, is_new] = owner_by_resource.insert({{process.host, resource}, process.id});
      if (!is_new) {
        return make_error(kInvalid,
                          "{} on host {} is used by {} and by {}; expected distinct values (a "
                          "process listens on port to port + worker_count, and on metrics_port)",
                          resource, process.host, get_process_name(owner->second),
                          get_process_name(process.id));
      }
    }
  }
  return {};
}

}  // namespace

Status build_topology(ClusterConfig& config) {
  TESSDB_RETURN_IF_ERROR(validate_nodes(config));
  config.assign_groups();
  Topology& topology = config.topology;
  std::uint32_t worker_count = 0;
  for (const NodeId member : topology.list_members()) {
    worker_count +=
        topology.get_worker_count(topology.list_members(topology.get_group(member)).front());
  }
  // Partitions with few slots would differ much in size.
  constexpr std::uint32_t kMaxPartitionCount = kSlotCount / 8;
  topology.create_partitions(std::clamp<std::uint32_t>(kMaxPartitionCount / worker_count, 1,
                                                       config.get_partitions_per_worker()));
  TESSDB_RETURN_IF_ERROR(validate_processes(config));
  return validate_groups(topology);
}

}  // namespace tessdb
