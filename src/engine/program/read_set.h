#pragma once

#include <array>

#include "common/ids.h"
#include "engine/program/compiled_program.h"

namespace tessdb {

// Increases with each record of a partition, also across failover and recovery, because a new term
// outweighs any discarded log suffix. 0 precedes all writes.
using RowVersion = std::uint64_t;

// Returns the version that a program sees. Each cluster, table and partition key has its own
// offset, so the log position of another cluster or partition, or of a table that was replaced,
// gives another result. A truncation keeps the offset of written versions, but resets those of
// absent rows to 0, which must not repeat.
inline std::uint64_t compute_visible_version(ClusterId cluster, const Table& table,
                                             std::uint64_t key_hash, RowVersion version) {
  const TableId id = version != 0 ? table.get_original_id() : table.id;
  const std::array<std::uint64_t, 3> fields = {cluster.value, id.value, key_hash};
  return version +
         (hash_partition_key({reinterpret_cast<const char*>(fields.data()), sizeof(fields)}) >> 2);
}

// A row, an absent row or a prefix on which the output of an execution depends.
struct RowRead {
  TableId table;
  bool is_prefix = false;
  bool reads_version = false;
  ColumnMask columns = 0;
  std::uint64_t key_hash = 0;  // As in OperationRoute.
  RowVersion version = 0;
  ByteView key;
  bool is_range = false;  // Then `is_prefix` is set, and `key` is an encoded RangeRead.
};

// An element of ExecuteRequest::read_set. It names the partition because each one has its own
// versions for the rows of a reference table.
struct ReadSetEntry {
  PartitionId partition;
  RowVersion partition_version = 0;  // Each write that is applied after the read has a higher one.
  RowRead read;
};

}  // namespace tessdb
