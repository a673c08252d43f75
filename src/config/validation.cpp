#include "config/validation.h"

#include <algorithm>
#include <filesystem>
#include <limits>
#include <map>

#include "common/errors.h"

namespace tessdb {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidArgument;
constexpr std::uint32_t kMaxWorkerCount = 64;

Status validate_topology(const ClusterConfig& config) {
  const Topology& topology = config.topology;
  const std::size_t node_count = config.processes.size() - 1;
  if (topology.replica_count != 2 && topology.replica_count != 3) {
    return make_error(kInvalid, "cluster.replica_count is {}; expected 2 or 3",
                      topology.replica_count);
  }
  if (node_count == 0 || node_count % topology.replica_count != 0) {
    return make_error(kInvalid,
                      "the node count is {}; expected a positive multiple of "
                      "cluster.replica_count ({})",
                      node_count, topology.replica_count);
  }
  const auto max_worker_count = std::min<std::size_t>(kMaxWorkerCount, kSlotCount / node_count);
  if (topology.worker_count > max_worker_count) {
    return make_error(kInvalid, "cluster.worker_count is {}; expected at most {} with {} nodes",
                      topology.worker_count, max_worker_count, node_count);
  }
  for (std::size_t index = 1; index <= node_count; ++index) {
    if (config.processes[index].id.value != index) {
      return make_error(kInvalid, "node.id is {} in place of {}; expected each of 1 to {} once",
                        config.processes[index].id, index, node_count);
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
    const std::uint32_t worker_count =
        process.id == kArbitratorId ? 0 : config.topology.worker_count;
    TESSDB_RETURN_IF_ERROR(validate_process(process, worker_count));
    for (const std::string& resource : list_host_resources(process, worker_count)) {
      const auto [owner, is_new] = owner_by_resource.insert({{process.host, resource}, process.id});
      if (!is_new) {
        return make_error(kInvalid,
                          "{} on host {} is used by {} and by {}; expected distinct values (a data "
                          "node listens on port to port + worker_count, and on metrics_port)",
                          resource, process.host, get_process_name(owner->second),
                          get_process_name(process.id));
      }
    }
  }
  return {};
}

Status validate_failure_domains(const ClusterConfig& config) {
  const auto lacks_domain = [](const ProcessConfig& process) {
    return process.failure_domain.empty();
  };
  if (std::all_of(config.processes.begin(), config.processes.end(), lacks_domain)) {
    return {};
  }
  std::map<std::pair<GroupId, std::string>, NodeId> node_by_group_and_domain;
  for (const ProcessConfig& process : config.processes) {
    const std::string& domain = process.failure_domain;
    if (domain.empty()) {
      return make_error(kInvalid,
                        "failure_domain of {} is missing; expected it for all processes or none",
                        get_process_name(process.id));
    }
    if (process.id == kArbitratorId) {
      continue;
    }
    if (domain == config.processes.front().failure_domain) {
      return make_error(kInvalid,
                        "failure_domain is \"{}\" for the arbitrator and node {}; expected the "
                        "arbitrator in a domain without data nodes",
                        domain, process.id);
    }
    const GroupId group = config.topology.get_group(process.id);
    const auto [peer, is_new] = node_by_group_and_domain.insert({{group, domain}, process.id});
    if (!is_new) {
      return make_error(kInvalid,
                        "failure_domain is \"{}\" for nodes {} and {}; expected distinct domains "
                        "for the replicas of group {}",
                        domain, peer->second, process.id, group);
    }
  }
  return {};
}

}  // namespace

Status validate_config(const ClusterConfig& config) {
  TESSDB_RETURN_IF_ERROR(validate_topology(config));
  TESSDB_RETURN_IF_ERROR(validate_processes(config));
  return validate_failure_domains(config);
}

}  // namespace tessdb
