#pragma once

// Cursors over all rows of a RowStore. They hold positions, not pointers, so the store may change
// in any way between calls. A row that exists throughout is visited exactly once.

#include <absl/functional/function_ref.h>

#include <string>

#include "storage/row_store.h"

namespace tessdb {

// A position in the iteration order of one table of one RowStore.
struct TableCursor {
  std::string next_position;  // Rows at lower positions have been visited.
  bool is_finished = false;
};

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

// Computes a digest of all keys, values and versions that is independent of the row order. It is
// meaningful if no row is written between the first and the last step.
class DigestCursor {
 public:
  // Digests about `target_bytes` of rows. Returns false when the digest is complete.
  bool digest_rows(const RowStore& store, std::size_t target_bytes);
  [[nodiscard]] std::uint64_t get_digest() const { return digest_; }

 private:
  TableId table_id_;
  TableCursor cursor_;
  std::uint64_t digest_ = 0;
};

// Cycles through the tables that have an expiry column.
class ExpiryCursor {
 public:
  // Examines about `row_limit` rows. Appends to `write_set` the erasure of each row that expired at
  // or before `now`, unless is_locked(key hash). Returns false at the end of a cycle.
  bool collect_expired_rows(const RowStore& store, Timestamp now, std::size_t row_limit,
                            absl::FunctionRef<bool(std::uint64_t)> is_locked, Buffer& write_set);

 private:
  TableId table_id_;
  TableCursor cursor_;
};

}  // namespace tessdb
