#pragma once

#include <absl/container/btree_set.h>

#include <deque>

#include "engine/storage/table_store.h"
#include "engine/transaction/slices/slice_locks.h"

namespace tessdb {

// A range or prefix operation of a sliced transaction, as a sequence of operations by primary key.
// It lists the candidate rows: those that the transaction has written, those of the table, and
// those that others write meanwhile. So the rows that do not match need no lock. A new primary
// lists all of them again.
class Sweep {
 public:
  // The arguments are untrusted.
  static Result<std::unique_ptr<Sweep>> create(ByteView program, ByteView parameters,
                                               const Catalog& catalog, std::uint32_t first_index);

  // Returns the key of the next candidate, which stays valid until pop_key or add_written_key.
  // Returns std::nullopt if there is none, or if this call has only skipped rows.
  std::optional<ByteView> peek_key(const TableStore& rows, const TableLocks* locks);
  void pop_key();
  void add_written_key(ByteView key) { written_keys_.emplace(key); }

  // Returns true if `row` is within the bounds, and sets `entry` to its position.
  bool contains_row(const Table& table, const Row& row, Buffer& entry) const;
  // Replaces `parameters` with those of get_keyed_program for `row`.
  void encode_parameters(const Table& table, const Row& row, Buffer& parameters) const;
  // Returns true if a row with `lock` needs no evaluation, because it cannot have changed since an
  // earlier one.
  [[nodiscard]] bool has_evaluated_row(const RowLock& lock) const;

  [[nodiscard]] TableId get_table_id() const { return table_id_; }
  [[nodiscard]] ByteView get_keyed_program() const { return keyed_program_; }
  [[nodiscard]] bool reads_only_keys() const { return reads_only_keys_; }
  [[nodiscard]] SweepProgress get_progress() const;
  [[nodiscard]] bool is_finished() const { return last_index_ != kNoSliceIndex; }
  // Later candidates only show whether the result is still valid.
  void set_finished(std::uint32_t last_index) { last_index_ = last_index; }

 private:
  enum class Source : std::uint8_t { kOwnWrites, kTable, kConcurrentWrites };

  void list_own_keys(const TableLocks* locks);
  void list_stored_keys(const TableStore& rows);

  TableId table_id_;
  TableId index_id_;  // 0 for key order.
  std::string keyed_program_;
  std::string parameters_;
  bool reads_only_keys_ = false;
  std::optional<KeyRange> bounds_;  // Absent if no row can match.
  std::uint32_t first_index_ = 0;   // Of slices.
  std::uint32_t last_index_ = kNoSliceIndex;

  Source source_ = Source::kOwnWrites;
  std::string next_own_key_;
  KeyRange remaining_bounds_;  // For an ordered table or an index.
  TableCursor cursor_;         // For any other table.
  std::deque<std::string> listed_keys_;
  absl::btree_set<std::string> written_keys_;
};

// Returns true if `operation` reads no column outside the primary key, and writes nothing.
bool reads_only_keys(const CompiledOperation& operation);

}  // namespace tessdb
