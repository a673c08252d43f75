#pragma once

#include <cstdint>
#include <map>

#include "tessdb/transaction.h"

namespace tessdb {

// Keeps a long series of reads consistent without repeating all of them for each new one:
//
//   if (!snapshot.contains(result)) {
//     Repeat all reads, the new one included, in one transaction; stop if an earlier one differs.
//     snapshot.advance_to(result);
//   }
//
// `result` is that of a successful read or dry run with `returns_read_set`.
class ReadSnapshot {
 public:
  // Moves to the state that a transaction saw which started after `result` had arrived.
  void advance_to(const TransactionResult& result);
  // Returns false if something that `result` read may have been written since that state, which
  // includes everything in a partition that no argument of advance_to has read, and everything
  // after a schema change or a cluster recovery.
  [[nodiscard]] bool contains(const TransactionResult& result) const;

 private:
  // Returns false if the row versions of `result` are not comparable with those of the state.
  [[nodiscard]] bool is_comparable(const TransactionResult& result) const;

  std::uint32_t generation_ = 0;
  SchemaVersion schema_version_;
  std::map<PartitionId, std::uint64_t> version_by_partition_;  // Reached before the state.
};

}  // namespace tessdb
