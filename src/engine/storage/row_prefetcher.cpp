#include "engine/storage/row_prefetcher.h"

#include "common/prefetch.h"
#include "engine/storage/table_store.h"

namespace tessdb {

void RowPrefetcher::add_row(const TableStore& table, ByteView key) {
  if (table.get_table().is_ordered()) {
    add_stripe(table, table.get_table().hash_key(key));
  } else {
    add_probe(table, key);
  }
}

void RowPrefetcher::add_row(const RowStore& store, TableId table_id, ByteView key) {
  if (const TableStore* table = store.find_table(table_id)) {
    add_row(*table, key);
  }
}

void RowPrefetcher::add_writes(const RowStore& store, ByteView write_set) {
  visit_writes(write_set, [&](const RowWrite& write) { add_row(store, write.table, write.key); });
}

void RowPrefetcher::add_program(const RowStore& store, const BoundProgram& program,
                                PartitionId partition) {
  const std::span<const OperationRoute> routes = program.get_routes();
  for (std::size_t index = 0; index < std::min(routes.size(), BoundProgram::kRetainedKeyCount);
       ++index) {
    const TableStore* table = store.find_table(program.get_program().operations[index].table->id);
    if (table == nullptr || routes[index].partition != partition || routes[index].is_reference ||
        !routes[index].is_known) {
      continue;
    }
    if (table->get_table().is_ordered()) {
      add_stripe(*table, routes[index].key_hash);
    } else {
      add_probe(*table, program.get_routing_key(index));
    }
  }
}

void RowPrefetcher::prefetch_all() {
  for (const RowVersion* stripe : stripes_) {
    prefetch_memory(stripe, sizeof(RowVersion));
  }
  HashIndex::prefetch_rows({probes_.data(), probes_.size()});
  stripes_.clear();
  probes_.clear();
}

void RowPrefetcher::add_probe(const TableStore& table, ByteView key) {
  if (table.get_row_count() == 0) {
    return;
  }
  if (probes_.size() == kCapacity) {
    prefetch_all();
  }
  probes_.push_back(static_cast<const HashIndex&>(table.get_index()).make_probe(key));
}

void RowPrefetcher::add_stripe(const TableStore& table, std::uint64_t key_hash) {
  if (stripes_.size() == kCapacity) {
    prefetch_all();
  }
  if (const RowVersion* stripe = table.find_stripe(key_hash)) {
    stripes_.push_back(stripe);
  }
}

}  // namespace tessdb
