#pragma once

#include <boost/container/static_vector.hpp>

#include "engine/storage/hash_index.h"
#include "engine/storage/ordered_index.h"
#include "engine/storage/row_store.h"

namespace tessdb {

// Overlaps the cache misses of a batch of lookups. Each stage computes all its addresses first,
// because a prefetch that misses the TLB overlaps only with the instructions that follow closely.
// See journal/execution_cost.md. Neither the store nor a key may change before prefetch_all.
class RowPrefetcher {
 public:
  // The add functions accept malformed input and unknown tables. In an ordered table, `key` may be
  // a prefix.
  void add_row(const TableStore& table, ByteView key, RowUse use = RowUse::kLeadingColumns);
  void add_row(const RowStore& store, TableId table_id, ByteView key,
               RowUse use = RowUse::kLeadingColumns);
  void add_writes(const RowStore& store, ByteView write_set);
  // `accesses` are encoded RowAccesses.
  void add_accesses(const RowStore& store, ByteView accesses);
  // `changes` are encoded IndexChanges.
  void add_index_changes(const RowStore& store, ByteView changes);
  // Adds the rows of the first few operations, if they are in `partition`.
  void add_program(const RowStore& store, const BoundProgram& program, PartitionId partition);

  // Starts the first half of prefetch_all without waiting, for a caller that has other work.
  void prefetch_index_entries();
  // Prefetches the rows that were added since the last call.
  void prefetch_all();

 private:
  static constexpr std::size_t kCapacity = 48;

  template <typename Probe>
  struct Lookup {
    Probe probe;
    RowUse use;
  };

  std::size_t lookup_count_ = 0;  // At least the size of each of the following.
  boost::container::static_vector<Lookup<HashIndex::Probe>, kCapacity> hashed_lookups_;
  boost::container::static_vector<Lookup<OrderedIndex::Probe>, kCapacity> ordered_lookups_;
  boost::container::static_vector<const RowVersion*, kCapacity> stripes_;
};

}  // namespace tessdb
