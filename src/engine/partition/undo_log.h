#pragma once

#include <deque>
#include <functional>

#include "engine/partition/byte_queue.h"
#include "engine/partition/decision.h"
#include "engine/partition/outcome_table.h"
#include "engine/partition/prepare_table.h"
#include "engine/storage/row_store.h"

namespace tessdb {

// What a primary needs to undo its unconfirmed records. Entries are added in LSN order. The changes
// of transactions are kept without allocating; rarer changes are kept as functions.
class UndoLog {
 public:
  struct Target {
    RowStore& store;
    OutcomeTable& outcomes;
    PrepareTable& prepares;
    DecisionTable& decisions;
  };

  // Calls RowStore::apply and keeps its undo bytes.
  bool apply_write_set(RowStore& store, ByteView write_set, LogPosition position);
  void add_outcome(Lsn lsn, const WriteIdentity& identity) {
    add_entry(lsn, EntryKind::kOutcome, identity);
  }
  void add_prepare(Lsn lsn, const PrepareId& id) { add_entry(lsn, EntryKind::kPrepare, id); }
  void add_resolution(Lsn lsn, PreparePointer resolved);
  void add_decision(Lsn lsn, const AttemptId& attempt) {
    add_entry(lsn, EntryKind::kDecision, attempt);
  }
  void add_action(Lsn lsn, std::function<void()> undo);

  void discard_entries(Lsn commit_lsn);
  // Undoes and removes all entries, newest first.
  void revert_entries(const Target& target);

 private:
  enum class EntryKind : std::uint8_t {
    kRows,
    kOutcome,
    kPrepare,
    kResolution,
    kDecision,
    kAction
  };

  struct EntryHeader {
    Lsn lsn;
    std::size_t payload_size;
    EntryKind kind;
  };

  void add_header(const EntryHeader& header) {
    store_unaligned(entries_.get_tail().extend(sizeof(header)), header);
  }
  template <typename Payload>
  void add_entry(Lsn lsn, EntryKind kind, const Payload& payload) {
    add_header({lsn, sizeof(payload), kind});
    store_unaligned(entries_.get_tail().extend(sizeof(payload)), payload);
  }
  void revert_entry(EntryKind kind, ByteView payload, const Target& target);

  ByteQueue entries_;                             // Each is an EntryHeader and its payload.
  std::deque<std::function<void()>> actions_;     // One for each kAction entry.
  std::deque<PreparePointer> resolved_prepares_;  // One for each kResolution entry.
};

}  // namespace tessdb
