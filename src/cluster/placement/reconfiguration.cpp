#include "cluster/placement/reconfiguration.h"

#include <algorithm>

#include "common/errors.h"
#include "common/group_validation.h"

namespace tessdb {
namespace {

constexpr ErrorCode kInvalid = ErrorCode::kInvalidArgument;

Status apply_desired_node(NodeId id, const NodePlacement& desired, NodePlacement& node) {
  if (desired.stage != NodeStage::kActive) {
    node.stage = std::max(node.stage, NodeStage::kRetiring);
    return {};
  }
  if (node.stage >= NodeStage::kRemoved) {
    return make_error(kInvalid, "node {} is retired, and IDs are never reused; expected a new id",
                      id);
  }
  if (desired.group != node.group) {
    return make_error(
        kInvalid,
        "group of node {} is {}; expected {}. To change it, replace the node with one "
        "that has a new id",
        id, desired.group, node.group);
  }
  node.stage = NodeStage::kActive;
  return {};
}

}  // namespace

Result<Topology> apply_desired_nodes(Topology current, const std::vector<NodePlacement>& desired) {
  const NodePlacement absent{.stage = NodeStage::kRetired};
  const std::vector<GroupId> existing_groups = current.list_groups();
  const std::size_t existing_id_count = current.nodes.size();
  const std::uint16_t existing_group_count = current.group_count;
  for (NodeId id{1}; id.value < std::max(desired.size(), current.nodes.size()); ++id.value) {
    const NodePlacement& node = id.value < desired.size() ? desired[id.value] : absent;
    if (id.value < current.nodes.size()) {
      TESSDB_RETURN_IF_ERROR(apply_desired_node(id, node, current.nodes[id.value]));
    } else if (node.stage != NodeStage::kActive) {
      current.nodes.push_back(absent);
    } else if (node.group.value < existing_group_count &&
               std::ranges::count(existing_groups, node.group) == 0) {
      return make_error(kInvalid,
                        "group of node {} is the retired group {}; expected an existing group, or "
                        "at least {}",
                        id, node.group, existing_group_count);
    } else {
      current.nodes.push_back(node);
      current.group_count = std::max<int>(current.group_count, node.group.value + 1);
    }
  }
  TESSDB_RETURN_IF_ERROR(validate_highest_ids(current, existing_id_count, existing_group_count));
  if (!is_well_formed(current)) {
    return Status(kInvalid, "a node ID, group ID or worker count is out of range");
  }
  TESSDB_RETURN_IF_ERROR(validate_groups(current));
  return current;
}

Status check_memory(const Topology& topology, const ClusterLoad& load,
                    const std::vector<NodeId>& new_nodes) {
  std::uint64_t unplaced_bytes = 0;
  std::size_t unplaced_count = 0;
  const Topology final_topology = predict_final_topology(topology, load);
  for (const GroupId group : topology.list_groups()) {
    const std::vector<NodeId> members = topology.list_active_members(group);
    std::uint64_t bytes = 0;
    for (const PartitionId partition : final_topology.list_partitions(group)) {
      bytes += load.partitions[partition.value].bytes;
      unplaced_count += members.empty() ? 1 : 0;
    }
    unplaced_bytes += members.empty() ? bytes : 0;
    for (const NodeId member : members) {
      const auto required_bytes = static_cast<std::uint64_t>(
          bytes / (std::ranges::count(new_nodes, member) > 0 ? kMaxMemoryShare : 1));
      if (const std::uint64_t limit = load.memory_limits[member.value];
          limit > 0 && required_bytes > limit) {
        return make_error(
            ErrorCode::kOutOfMemory,
            "the memory limit of node {} is {} MiB; expected at least {} MiB for the rows of "
            "group {}",
            member, limit / kMiB, required_bytes / kMiB, group);
      }
    }
  }
  if (unplaced_count > 0) {
    return make_error(ErrorCode::kOutOfMemory,
                      "{} partitions with {} MiB do not fit into the remaining groups, which are "
                      "filled to at most {:.0f}% of transaction.memory_limit_bytes",
                      unplaced_count, unplaced_bytes / kMiB, 100 * kMaxMemoryShare);
  }
  return {};
}

}  // namespace tessdb
