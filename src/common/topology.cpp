#include "common/topology.h"

#include <algorithm>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tessdb {

std::uint64_t hash_partition_key(ByteView encoded_key) {
  return XXH3_64bits(encoded_key.data(), encoded_key.size());
}

namespace {

// Returns the IDs below `count` for which `predicate` holds.
template <typename Id, typename Predicate>
std::vector<Id> select_ids(std::size_t count, Predicate&& predicate) {
  std::vector<Id> ids;
  for (Id id; id.value < count; ++id.value) {
    if (predicate(id)) {
      ids.push_back(id);
    }
  }
  return ids;
}

}  // namespace

Topology Topology::make_uniform(const UniformShape& shape) {
  Topology topology{.nodes = {{}}, .group_count = shape.group_count};
  for (GroupId group; group.value < shape.group_count; ++group.value) {
    topology.nodes.insert(topology.nodes.end(), shape.replica_count,
                          {.group = group, .description = {.worker_count = shape.worker_count}});
  }
  topology.create_partitions(shape.partitions_per_worker);
  return topology;
}

// Keys are dense within each node, so every later worker count gets equal shares.
void Topology::create_partitions(std::uint32_t partitions_per_worker) {
  for (const GroupId group : list_groups()) {
    const std::vector<NodeId> members = list_members(group);
    const std::uint32_t key_count = partitions_per_worker * get_worker_count(members.front());
    for (std::uint16_t key = 0, index = 0; key < key_count; ++key) {
      for (const NodeId member : members) {
        partitions.push_back({group, index++, key, member});
      }
    }
  }
}

void Topology::assign_partition(PartitionId partition, NodeId primary) {
  PartitionPlacement& placement = partitions[partition.value];
  placement.group = get_group(primary);
  placement.preferred_primary = primary;
  placement.move_target.reset();
  std::vector<std::uint16_t> counts(group_count);
  for (PartitionPlacement& other : partitions) {
    other.index_in_group = counts[other.group.value]++;
  }
}

std::vector<PartitionId> Topology::list_partitions(GroupId group) const {
  return select_ids<PartitionId>(partitions.size(),
                                 [&](PartitionId id) { return get_group(id) == group; });
}

std::vector<PartitionId> Topology::list_stored_partitions(NodeId node) const {
  return select_ids<PartitionId>(is_member(node) ? partitions.size() : 0, [&](PartitionId id) {
    return get_group(id) == get_group(node) || get_target_group(id) == get_group(node);
  });
}

std::vector<NodeId> Topology::list_members(GroupId group) const {
  return select_ids<NodeId>(nodes.size(),
                            [&](NodeId id) { return is_member(id) && get_group(id) == group; });
}

std::vector<NodeId> Topology::list_members() const {
  return select_ids<NodeId>(nodes.size(), [&](NodeId id) { return is_member(id); });
}

std::vector<NodeId> Topology::list_processes() const {
  return select_ids<NodeId>(nodes.size(), [&](NodeId id) { return has_process(id); });
}

std::vector<NodeId> Topology::list_peers(NodeId node) const {
  if (node == kArbitratorId) {
    return {};
  }
  std::vector<NodeId> peers = list_members(get_group(node));
  std::erase(peers, node);
  return peers;
}

std::vector<NodeId> Topology::list_active_members(GroupId group) const {
  std::vector<NodeId> members = list_members(group);
  std::erase_if(members, [&](NodeId id) { return nodes[id.value].stage != NodeStage::kActive; });
  return members;
}

std::vector<GroupId> Topology::list_groups() const {
  std::vector<bool> has_member(group_count);
  for (const NodeId member : list_members()) {
    has_member[get_group(member).value] = true;
  }
  return select_ids<GroupId>(group_count, [&](GroupId id) { return has_member[id.value]; });
}

bool is_well_formed(const Topology& topology) {
  constexpr std::size_t kMaxNodeCount = 0x8000;
  const auto is_valid_node = [&](const NodePlacement& node) {
    return node.group.value < topology.group_count && node.stage <= NodeStage::kRetired &&
           node.description.worker_count > 0;
  };
  if (topology.nodes.size() < 2 || topology.nodes.size() > kMaxNodeCount ||
      topology.partitions.empty() || topology.partitions.size() > kSlotCount ||
      !std::ranges::all_of(topology.nodes, is_valid_node)) {
    return false;
  }
  std::vector<std::uint16_t> counts(topology.group_count);
  return std::ranges::all_of(topology.partitions, [&](const PartitionPlacement& partition) {
    return topology.is_member(partition.preferred_primary) &&
           topology.get_group(partition.preferred_primary) == partition.group &&
           partition.index_in_group == counts[partition.group.value]++ &&
           (!partition.move_target ||
            (topology.is_member(*partition.move_target) &&
             topology.get_group(*partition.move_target) != partition.group));
  });
}

}  // namespace tessdb
