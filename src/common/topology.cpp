#include "common/topology.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace tessdb {

std::uint64_t hash_partition_key(ByteView encoded_key) {
  return XXH3_64bits(encoded_key.data(), encoded_key.size());
}

std::vector<PartitionId> Topology::get_partitions(GroupId group, std::uint32_t worker_index) const {
  const std::uint32_t first =
      group.value * get_partitions_per_group() + worker_index * replica_count;
  std::vector<PartitionId> partitions(replica_count);
  for (std::uint32_t index = 0; index < replica_count; ++index) {
    partitions[index].value = first + index;
  }
  return partitions;
}

}  // namespace tessdb
