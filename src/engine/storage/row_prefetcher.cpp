#include "engine/storage/row_prefetcher.h"

#include "engine/storage/executor.h"
#include "engine/storage/table_store.h"
#include "protocol/encoded_sequence.h"

namespace tessdb {
namespace {

constexpr std::size_t kLeadingRowBytes = 192;
constexpr std::size_t kMaxPrefetchedRowBytes = 2304;  // The processor prefetches longer copies.
constexpr std::size_t kMaxRowsPerPrefix = 6;

RowUse find_row_use(const RowWrite& write) {
  if (write.kind == WriteKind::kUpdate) {
    return write.payload.size() > kLeadingRowBytes / 2 ? RowUse::kWholeRow
                                                       : RowUse::kLeadingColumns;
  }
  return write.kind == WriteKind::kPut ? RowUse::kInsert : RowUse::kErase;
}

// Includes the header of the next block, which freeing the row reads.
void prefetch_remainder(const Row& row) {
  const std::size_t size = 2 * sizeof(Row) + row.key_size + row.body_size;
  if (size > kLeadingRowBytes) {
    prefetch_memory(reinterpret_cast<const char*>(&row) + kLeadingRowBytes,
                    std::min(size, kMaxPrefetchedRowBytes) - kLeadingRowBytes);
  }
}

}  // namespace

void RowPrefetcher::add_row(const TableStore& table, ByteView key, RowUse use) {
  if (lookup_count_ == kCapacity) {
    prefetch_all();
  }
  ++lookup_count_;
  const std::optional<HashIndex>& hash_index = table.get_hash_index();
  if (!hash_index || use >= RowUse::kErase) {
    if (const RowVersion* stripe = table.find_stripe(table.get_table().hash_key(key))) {
      stripes_.push_back(stripe);
    }
  }
  if (table.get_row_count() == 0) {
    return;
  }
  if (hash_index) {
    hashed_lookups_.push_back({hash_index->make_probe(key), use});
  } else {
    ordered_lookups_.push_back({table.get_ordered_index()->make_probe(key), use});
  }
}

void RowPrefetcher::add_row(const RowStore& store, TableId table_id, ByteView key, RowUse use) {
  if (const TableStore* table = store.find_table(table_id)) {
    add_row(*table, key, use);
  }
}

void RowPrefetcher::add_writes(const RowStore& store, ByteView write_set) {
  visit_writes(write_set, [&](const RowWrite& write) {
    add_row(store, write.table, write.key, find_row_use(write));
  });
}

void RowPrefetcher::add_accesses(const RowStore& store, ByteView accesses) {
  visit_encoded<RowAccess>(accesses, [&](const RowAccess& access) {
    const RowRead& read = access.read;
    if (const TableStore* table = store.find_table(read.table);
        table != nullptr && !read.is_range) {
      add_row(*table, read.key, get_row_use(table->get_table(), read.columns));
    }
  });
}

void RowPrefetcher::add_index_changes(const RowStore& store, ByteView changes) {
  visit_encoded<IndexChange>(changes, [&](const IndexChange& change) {
    add_row(store, change.entry.index, change.entry.key,
            change.is_insert ? RowUse::kInsert : RowUse::kErase);
  });
}

void RowPrefetcher::add_program(const RowStore& store, const BoundProgram& program,
                                PartitionId partition) {
  const std::span<const OperationRoute> routes = program.get_routes();
  for (std::size_t index = 0; index < std::min(routes.size(), BoundProgram::kRetainedKeyCount);
       ++index) {
    const CompiledOperation& operation = program.get_program().operations[index];
    if (routes[index].partition == partition && !routes[index].is_reference &&
        routes[index].is_known) {
      add_row(store, operation.table->id, program.get_routing_key(index), operation.row_use);
    }
  }
}

void RowPrefetcher::prefetch_index_entries() {
  const auto advance_probes = [&] {
    bool has_advanced = false;
    for (auto& lookup : ordered_lookups_) {
      has_advanced |= OrderedIndex::advance_probe(lookup.probe);
    }
    return has_advanced;
  };
  for (const RowVersion* stripe : stripes_) {
    __builtin_prefetch(stripe);
  }
  for (const auto& [probe, use] : hashed_lookups_) {
    HashIndex::prefetch_entries(probe);
    if (use >= RowUse::kErase) {
      HashIndex::prefetch_entry_count(probe);
    }
  }
  while (advance_probes()) {
    for (const auto& lookup : ordered_lookups_) {
      OrderedIndex::prefetch_node(lookup.probe);
    }
  }
}

void RowPrefetcher::prefetch_all() {
  if (std::exchange(lookup_count_, 0) == 0) {
    return;
  }
  prefetch_index_entries();
  boost::container::static_vector<const Row*, kCapacity * kMaxRowsPerPrefix> rows;
  boost::container::static_vector<const Row*, kCapacity * kMaxRowsPerPrefix> whole_rows;
  const auto add_candidate = [&](const Row* row, RowUse use) {
    rows.push_back(row);
    if (use != RowUse::kLeadingColumns) {
      whole_rows.push_back(row);
    }
  };
  for (const auto& [probe, use] : hashed_lookups_) {
    if (const Row* row = use == RowUse::kInsert ? nullptr : HashIndex::find_candidate(probe)) {
      add_candidate(row, use);
    }
  }
  for (const auto& [probe, use] : ordered_lookups_) {
    if (use != RowUse::kInsert) {
      for (const Row* row : OrderedIndex::list_candidates(probe, kMaxRowsPerPrefix)) {
        add_candidate(row, use);
      }
    }
  }
  for (const Row* row : rows) {
    prefetch_memory(row, kLeadingRowBytes);
  }
  for (const Row* row : whole_rows) {
    prefetch_remainder(*row);
  }
  stripes_.clear();
  hashed_lookups_.clear();
  ordered_lookups_.clear();
}

}  // namespace tessdb
