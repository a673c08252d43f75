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
  // includes everything in a partition that no argument of advance_to has read.
  [[nodiscard]] bool contains(const TransactionResult& result) const;

 private:
  std::uint32_t generation_ = 0;
  std::map<PartitionId, std::uint64_t> version_by_partition_;  // Reached before the state.
};

}  // namespace tessdb
