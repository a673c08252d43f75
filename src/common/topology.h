#pragma once

#include <cstdint>
#include <vector>

#include "common/buffer.h"
#include "common/ids.h"

namespace tessdb {

inline constexpr std::uint32_t kSlotCount = 16384;

// Returns the hash of an encoded partition key. It is part of the data format: the low 14 bits are
// the slot, and indexes may use the other bits.
std::uint64_t hash_partition_key(ByteView encoded_key);

// The assignment of slots to partitions, and of partitions and nodes to groups. `cluster init`
// fixes it. Nodes 1 to replica_count form group 0, and so on.
struct Topology {
  std::uint32_t slot_map_version = 1;  // Version 1 assigns equal, contiguous slot ranges.
  std::uint16_t group_count = 1;
  std::uint16_t replica_count = 2;
  std::uint16_t worker_count = 1;  // Worker threads of each data node.

  friend bool operator==(const Topology&, const Topology&) = default;

  [[nodiscard]] std::uint32_t get_node_count() const {
    return std::uint32_t{group_count} * replica_count;
  }
  // In a complete group, each worker is the primary of one partition.
  [[nodiscard]] std::uint32_t get_partitions_per_group() const {
    return std::uint32_t{replica_count} * worker_count;
  }
  [[nodiscard]] std::uint32_t get_partition_count() const {
    return group_count * get_partitions_per_group();
  }

  [[nodiscard]] PartitionId get_partition(std::uint64_t key_hash) const {
    return {static_cast<std::uint16_t>(key_hash % kSlotCount * get_partition_count() / kSlotCount)};
  }
  [[nodiscard]] GroupId get_group(PartitionId partition) const {
    return {static_cast<std::uint16_t>(partition.value / get_partitions_per_group())};
  }
  // Precondition: `node` is a data node.
  [[nodiscard]] GroupId get_group(NodeId node) const {
    return {static_cast<std::uint16_t>((node.value - 1) / replica_count)};
  }
  [[nodiscard]] std::uint32_t get_index_in_group(PartitionId partition) const {
    return partition.value % get_partitions_per_group();
  }
  // Returns the worker that owns `partition` on every replica and witness.
  [[nodiscard]] std::uint32_t get_worker_index(PartitionId partition) const {
    return get_index_in_group(partition) / replica_count;
  }
  // Returns the primary of `partition` when its group is complete and balanced.
  [[nodiscard]] NodeId get_preferred_primary(PartitionId partition) const {
    return get_node(get_group(partition), partition.value % replica_count);
  }
  [[nodiscard]] NodeId get_node(GroupId group, std::uint32_t replica_index) const {
    return {static_cast<std::uint16_t>(group.value * replica_count + replica_index + 1)};
  }
  // Returns the partitions of `group` that the worker `worker_index` owns.
  [[nodiscard]] std::vector<PartitionId> get_partitions(GroupId group,
                                                        std::uint32_t worker_index) const;
};

}  // namespace tessdb
