#pragma once

#include <deque>
#include <functional>

#include "engine/partition/byte_queue.h"
#include "engine/partition/outcome_table.h"
#include "engine/storage/row_store.h"

namespace tessdb {

// What a primary needs to undo its unconfirmed records. Entries are added in LSN order. The changes
// of transactions are kept without allocating; rarer changes are kept as functions.
class UndoLog {
 public:
  struct Target {
    RowStore& store;
    OutcomeTable& outcomes;
  };

  // Calls RowStore::apply and keeps its undo bytes.
  bool apply_write_set(RowStore& store, ByteView write_set, LogPosition position);
  void add_outcome(Lsn lsn, const WriteIdentity& identity) {
    store_unaligned(payloads_.get_tail().extend(sizeof(identity)), identity);
    add_header({lsn, sizeof(identity), EntryKind::kOutcome});
  }
  void add_action(Lsn lsn, std::function<void()> undo);

  void discard_entries(Lsn commit_lsn);
  // Undoes and removes all entries, newest first.
  void revert_entries(const Target& target);

 private:
  enum class EntryKind : std::uint8_t { kRows, kOutcome, kAction };

  struct EntryHeader {
    Lsn lsn;
    std::size_t payload_size : 56;
    EntryKind kind;
  };

  void add_header(const EntryHeader& header) {
    store_unaligned(headers_.get_tail().extend(sizeof(header)), header);
  }
  void revert_entry(EntryKind kind, ByteView payload, const Target& target);

  // The payloads are apart, so that discarding them reads none of their cache lines.
  ByteQueue headers_;
  ByteQueue payloads_;
  std::deque<std::function<void()>> actions_;  // One for each kAction entry.
};

}  // namespace tessdb
