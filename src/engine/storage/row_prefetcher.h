#pragma once

#include <boost/container/static_vector.hpp>

#include "engine/storage/hash_index.h"
#include "engine/storage/row_store.h"

namespace tessdb {

// Overlaps the cache misses of a batch of lookups. It collects their addresses first, because a
// prefetch that misses the TLB overlaps only with the instructions that follow closely. See
// journal/transaction_cpu_cost.md. The store must not change between add_* and prefetch_all.
class RowPrefetcher {
 public:
  // The add functions accept malformed input and unknown tables.
  void add_row(const TableStore& table, ByteView key);
  void add_row(const RowStore& store, TableId table_id, ByteView key);
  void add_writes(const RowStore& store, ByteView write_set);
  // Adds the rows of the first few operations, if they are in `partition`.
  void add_program(const RowStore& store, const BoundProgram& program, PartitionId partition);

  // Starts the first half of prefetch_all without waiting, for a caller that has other work.
  void prefetch_index_entries() const {
    HashIndex::prefetch_entries({probes_.data(), probes_.size()});
  }
  // Prefetches the rows that were added since the last call.
  void prefetch_all();

 private:
  static constexpr std::size_t kCapacity = 32;

  void add_probe(const TableStore& table, ByteView key);
  void add_stripe(const TableStore& table, std::uint64_t key_hash);

  boost::container::static_vector<HashIndex::Probe, kCapacity> probes_;
  boost::container::static_vector<const RowVersion*, kCapacity> stripes_;
};

}  // namespace tessdb
