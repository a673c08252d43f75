#include "common/group_validation.h"

#include <fmt/format.h>

#include <map>

#include "common/errors.h"

namespace tessdb {
namespace {

Status validate_failure_domains(const Topology& topology) {
  const std::string& arbitrator_domain = topology.nodes.front().description.failure_domain;
  std::map<std::pair<GroupId, std::string>, NodeId> node_by_group_and_domain;
  for (const NodeId node : topology.list_members()) {
    const std::string& domain = topology.nodes[node.value].description.failure_domain;
    if (topology.nodes[node.value].stage != NodeStage::kActive ||
        (domain.empty() && arbitrator_domain.empty())) {
      continue;
    }
    if (domain.empty() || arbitrator_domain.empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "failure_domain of {} is missing; expected it for all processes or none",
                        get_process_name(domain.empty() ? node : kArbitratorId));
    }
    if (domain == arbitrator_domain) {
      return make_error(ErrorCode::kInvalidArgument,
                        "failure_domain is \"{}\" for the arbitrator and node {}; expected the "
                        "arbitrator in a domain without data nodes",
                        domain, node);
    }
    const GroupId group = topology.get_group(node);
    const auto [peer, is_new] = node_by_group_and_domain.insert({{group, domain}, node});
    if (!is_new) {
      return make_error(ErrorCode::kInvalidArgument,
                        "failure_domain is \"{}\" for nodes {} and {}; expected distinct domains "
                        "for the replicas of group {}",
                        domain, peer->second, node, group);
    }
  }
  return {};
}

}  // namespace

Status validate_groups(const Topology& topology) {
  std::size_t active_group_count = 0;
  for (const GroupId group : topology.list_groups()) {
    const std::vector<NodeId> members = topology.list_active_members(group);
    if (members.size() == 1 || members.size() > 3) {
      return make_error(ErrorCode::kInvalidArgument,
                        "group {} has the nodes {}; expected 2 or 3 nodes", group,
                        fmt::join(members, ", "));
    }
    active_group_count += members.empty() ? 0 : 1;
  }
  if (active_group_count == 0 || active_group_count > topology.get_partition_count()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the group count is {}; expected 1 to {}, the partition count",
                      active_group_count, topology.get_partition_count());
  }
  return validate_failure_domains(topology);
}

// The view has an entry for every ID up to the highest, and the planners visit them all.
Status validate_highest_ids(const Topology& topology, std::size_t node_id_count,
                            std::size_t group_id_count) {
  constexpr std::size_t kMaxIdIncrease = 1024;
  if (topology.nodes.size() > node_id_count + kMaxIdIncrease ||
      topology.group_count > group_id_count + kMaxIdIncrease) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the highest IDs are node {} and group {}; expected at most {} and {}",
                      topology.nodes.size() - 1, topology.group_count - 1,
                      node_id_count + kMaxIdIncrease - 1, group_id_count + kMaxIdIncrease - 1);
  }
  return {};
}

}  // namespace tessdb
