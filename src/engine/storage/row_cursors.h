#pragma once

// Cursors over all rows of a RowStore. They hold positions, not pointers, so the store may change
// in any way between calls. A row that exists throughout is visited exactly once.

#include "engine/storage/row_store.h"

namespace tessdb {

// Reads the rows of a fuzzy snapshot (see partition/replicated_state.h). The caller's first piece
// holds the catalog at the cursor's construction; RowStore::install_piece takes the others.
class RowSnapshotCursor {
 public:
  explicit RowSnapshotCursor(const RowStore& store);

  // Appends one piece of about `target_bytes`. Returns false, and appends nothing, at the end.
  bool read_piece(Buffer& output, std::size_t target_bytes);

 private:
  const RowStore& store_;
  TableId end_table_id_;
  TableId table_id_;
  TableCursor cursor_;
};

// Computes a digest of the keys, values and versions of the rows that the store has at the cursor's
// construction. The digest is independent of the row order. It is void if a table is dropped or a
// write is reverted meanwhile.
class DigestCursor {
 public:
  explicit DigestCursor(const RowStore& store) : store_(store) {}

  // Call these around each RowStore::apply. They keep no before-images.
  void begin_write(ByteView write_set) { add_unvisited_rows(write_set, 1); }
  void finish_write(ByteView write_set) { add_unvisited_rows(write_set, -1); }

  // Digests about `target_bytes` of rows. Returns false when the digest is complete.
  bool digest_rows(std::size_t target_bytes);
  [[nodiscard]] std::uint64_t get_digest() const { return digest_; }
  [[nodiscard]] std::uint64_t get_row_count() const { return row_count_; }

 private:
  void add_unvisited_rows(ByteView write_set, std::int64_t sign);

  const RowStore& store_;
  TableId table_id_;
  TableCursor cursor_;
  std::uint64_t digest_ = 0;
  std::uint64_t row_count_ = 0;
};

}  // namespace tessdb
