#include "engine/storage/row_cursors.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "engine/storage/snapshot_piece.h"

namespace tessdb {
namespace {

// Moves to the first table from the current position on that has unvisited rows and satisfies
// `is_selected`. Returns null if there is none.
template <typename Predicate>
const TableStore* seek_table(const RowStore& store, TableId& table_id, TableCursor& cursor,
                             Predicate is_selected) {
  const TableStore* table = store.find_next_table({table_id.value + cursor.is_finished});
  while (table != nullptr && !is_selected(*table)) {
    table = store.find_next_table({table->get_id().value + 1});
  }
  if (table != nullptr && table->get_id() != table_id) {
    table_id = table->get_id();
    cursor = {};
  }
  return table;
}

std::uint64_t hash_row(TableId table, const Row& row) {
  const std::uint64_t key_hash =
      XXH3_64bits_withSeed(row.get_key().data(), row.key_size, table.value);
  return XXH3_64bits_withSeed(row.get_body().data(), row.body_size, key_hash + row.version);
}

}  // namespace

RowSnapshotCursor::RowSnapshotCursor(const RowStore& store)
    : store_(store), end_table_id_(store.get_catalog().get_next_table_id()) {}

// The log holds all rows of later tables. Dropped tables are read while the drop can be undone.
bool RowSnapshotCursor::read_piece(Buffer& output, std::size_t target_bytes) {
  const TableStore* table =
      seek_table(store_, table_id_, cursor_,
                 [&](const TableStore& candidate) { return candidate.get_id() < end_table_id_; });
  if (table != nullptr) {
    append_piece(*table, cursor_, target_bytes, output);
  }
  return table != nullptr;
}

bool DigestCursor::digest_rows(std::size_t target_bytes) {
  const TableStore* table = seek_table(store_, table_id_, cursor_, [](const TableStore& candidate) {
    return !candidate.is_dropped();
  });
  if (table == nullptr) {
    table_id_.value = UINT32_MAX;
    cursor_ = {};
    return false;
  }
  std::size_t digested_bytes = 0;
  table->get_index().visit_rows(cursor_, [&](const Row& row) {
    digest_ += hash_row(table_id_, row);
    ++row_count_;
    digested_bytes += get_logical_row_size(row.key_size, row.body_size);
    return digested_bytes < target_bytes;
  });
  return true;
}

// Adding each before-image and subtracting each after-image cancels the image visited later.
void DigestCursor::add_unvisited_rows(ByteView write_set, std::int64_t sign) {
  visit_writes(write_set, [&](const RowWrite& write) {
    const TableStore* table = store_.find_table(write.table);
    if (table == nullptr || write.table < table_id_ ||
        (write.table == table_id_ &&
         cursor_.has_visited(table->get_index().get_position(write.key)))) {
      return;
    }
    if (const Row* row = table->find_row(write.key)) {
      digest_ += sign * hash_row(write.table, *row);
      row_count_ += sign;
    }
  });
}

}  // namespace tessdb
