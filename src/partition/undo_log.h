#pragma once

#include <deque>
#include <functional>

#include "partition/byte_queue.h"
#include "partition/outcome_table.h"
#include "storage/row_store.h"

namespace tessdb {

// What a primary needs to undo its unconfirmed records. Entries are added in LSN order. Rows and
// outcomes, which every write changes, are kept as bytes; rarer changes are kept as functions.
class UndoLog {
 public:
  // Calls RowStore::apply and keeps its undo bytes.
  bool apply_write_set(RowStore& store, ByteView write_set, LogPosition position);
  void add_outcome(Lsn lsn, const WriteIdentity& identity);
  void add_action(Lsn lsn, std::function<void()> undo);

  void discard_entries(Lsn commit_lsn);
  // Undoes and removes all entries, newest first.
  void revert_entries(RowStore& store, OutcomeTable& outcomes);

 private:
  enum class EntryKind : std::uint8_t { kRows, kOutcome, kAction };

  struct EntryHeader {
    Lsn lsn;
    std::size_t payload_size;
    EntryKind kind;
  };

  void add_header(const EntryHeader& header) {
    store_unaligned(entries_.get_tail().extend(sizeof(header)), header);
  }

  ByteQueue entries_;                          // Each is an EntryHeader and its payload.
  std::deque<std::function<void()>> actions_;  // One for each kAction entry.
};

}  // namespace tessdb
