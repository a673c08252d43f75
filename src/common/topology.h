#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "common/ids.h"

namespace tessdb {

inline constexpr std::uint32_t kSlotCount = 16384;

// Returns the hash of an encoded partition key. It is part of the data format: the low 14 bits are
// the slot, and indexes may use the other bits.
std::uint64_t hash_partition_key(ByteView encoded_key);

// In the order in which a node passes them. Only kRetiring can return to kActive.
enum class NodeStage : std::uint8_t {
  kActive,
  kRetiring,  // It leaves its group as soon as the group no longer needs it.
  kRemoved,   // It has left its group, and runs until every voter has synced that fact.
  kRetired,   // Only its ID remains, so that no other node gets it.
};

// What the configuration file of a process says about that process.
struct NodeDescription {
  static constexpr bool kIsExtensible = true;
  std::string host;
  std::uint16_t port = 0;
  std::uint16_t worker_count = 1;
  std::string failure_domain;

  friend bool operator==(const NodeDescription&, const NodeDescription&) = default;
};

struct NodePlacement {
  static constexpr bool kIsExtensible = true;
  GroupId group;  // Unused for the arbitrator.
  NodeStage stage = NodeStage::kActive;
  NodeDescription description;

  friend bool operator==(const NodePlacement&, const NodePlacement&) = default;
};

struct PartitionPlacement {
  static constexpr bool kIsExtensible = true;
  GroupId group;
  std::uint16_t index_in_group = 0;  // The number of lower partitions in `group`.
  // Modulo a node's worker count, the worker that owns the partition there. It never changes.
  std::uint16_t worker_key = 0;
  NodeId preferred_primary;  // A member of `group`.
  // While the partition is copied to another group: its preferred primary there.
  std::optional<NodeId> move_target;

  friend bool operator==(const PartitionPlacement&, const PartitionPlacement&) = default;
};

// A cluster of equal groups, in which nodes 1 to replica_count form group 0, and so on.
struct UniformShape {
  std::uint16_t group_count = 1;
  std::uint16_t replica_count = 2;
  std::uint16_t worker_count = 1;  // Of each data node.
  std::uint16_t partitions_per_worker = 1;
};

// The assignment of slots to partitions, and of partitions and nodes to groups. `cluster init`
// fixes the partitions, which are equal, contiguous slot ranges; views change everything else.
struct Topology {
  static constexpr bool kIsExtensible = true;
  std::vector<NodePlacement> nodes;            // Indexed by NodeId; element 0 is the arbitrator.
  std::vector<PartitionPlacement> partitions;  // Indexed by PartitionId.
  std::uint16_t group_count = 0;               // Includes retired groups.

  friend bool operator==(const Topology&, const Topology&) = default;

  static Topology make_uniform(const UniformShape& shape);
  // Gives each worker of each member `partitions_per_worker` partitions as their preferred primary.
  // Precondition: there are no partitions yet.
  void create_partitions(std::uint32_t partitions_per_worker);
  // Makes `primary` the preferred primary of `partition`, and its group the owner. Ends a move.
  void assign_partition(PartitionId partition, NodeId primary);

  [[nodiscard]] std::uint32_t get_partition_count() const { return partitions.size(); }
  [[nodiscard]] PartitionId get_partition(std::uint64_t key_hash) const {
    return {static_cast<std::uint16_t>(key_hash % kSlotCount * partitions.size() / kSlotCount)};
  }
  [[nodiscard]] GroupId get_group(PartitionId partition) const {
    return partitions[partition.value].group;
  }
  [[nodiscard]] std::optional<GroupId> get_target_group(PartitionId partition) const {
    const std::optional<NodeId>& target = partitions[partition.value].move_target;
    return target ? std::optional(get_group(*target)) : std::nullopt;
  }
  [[nodiscard]] std::uint32_t get_index_in_group(PartitionId partition) const {
    return partitions[partition.value].index_in_group;
  }
  // Returns the worker that handles `partition` on `node`, in any role.
  [[nodiscard]] std::uint32_t get_worker_index(PartitionId partition, NodeId node) const {
    const PartitionPlacement& placement = partitions[partition.value];
    return (node == kArbitratorId ? placement.group.value : placement.worker_key) %
           get_worker_count(node);
  }
  // Returns the primary of `partition` when its group is complete.
  [[nodiscard]] NodeId get_preferred_primary(PartitionId partition) const {
    return partitions[partition.value].preferred_primary;
  }
  // Returns the partitions that `group` owns, in ascending order.
  [[nodiscard]] std::vector<PartitionId> list_partitions(GroupId group) const;
  // Returns the partitions that the group of `node` owns or is the target of; none if `node` is not
  // a member.
  [[nodiscard]] std::vector<PartitionId> list_stored_partitions(NodeId node) const;

  // Returns the highest node ID. The IDs of retired nodes count.
  [[nodiscard]] std::uint32_t get_node_count() const { return nodes.size() - 1; }
  // Returns true if `node` is a data node that belongs to its group.
  [[nodiscard]] bool is_member(NodeId node) const {
    return node != kArbitratorId && has_process(node) &&
           nodes[node.value].stage <= NodeStage::kRetiring;
  }
  // Returns true if `node` is the arbitrator, or a data node that is not retired.
  [[nodiscard]] bool has_process(NodeId node) const {
    return node.value < nodes.size() && nodes[node.value].stage != NodeStage::kRetired;
  }
  // Precondition of these: `node` is or was part of the cluster.
  [[nodiscard]] GroupId get_group(NodeId node) const { return nodes[node.value].group; }
  [[nodiscard]] const NodeDescription& get_description(NodeId node) const {
    return nodes[node.value].description;
  }
  [[nodiscard]] std::uint32_t get_worker_count(NodeId node) const {
    return nodes[node.value].description.worker_count;
  }
  // All lists are in ascending order.
  [[nodiscard]] std::vector<NodeId> list_members(GroupId group) const;
  [[nodiscard]] std::vector<NodeId> list_members() const;
  [[nodiscard]] std::vector<NodeId> list_processes() const;
  // Returns the other members of the group of `node`.
  [[nodiscard]] std::vector<NodeId> list_peers(NodeId node) const;
  // Returns the members of `group` that are not retiring.
  [[nodiscard]] std::vector<NodeId> list_active_members(GroupId group) const;
  // Returns the groups that have a member.
  [[nodiscard]] std::vector<GroupId> list_groups() const;
};

// Returns true if every ID in `topology` is in range, so that its accessors are safe.
bool is_well_formed(const Topology& topology);

}  // namespace tessdb
