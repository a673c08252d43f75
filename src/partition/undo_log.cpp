#include "partition/undo_log.h"

namespace tessdb {

bool UndoLog::apply_write_set(RowStore& store, ByteView write_set, LogPosition position) {
  Buffer& tail = entries_.get_tail();
  const std::size_t header_offset = tail.size();
  tail.extend(sizeof(EntryHeader));
  const bool is_well_formed = store.apply(write_set, make_row_version(position), &tail);
  const std::size_t payload_size = tail.size() - header_offset - sizeof(EntryHeader);
  store_unaligned(tail.data() + header_offset,
                  EntryHeader{position.lsn, payload_size, EntryKind::kRows});
  return is_well_formed;
}

void UndoLog::add_outcome(Lsn lsn, const WriteIdentity& identity) {
  add_header({lsn, sizeof(identity), EntryKind::kOutcome});
  store_unaligned(entries_.get_tail().extend(sizeof(identity)), identity);
}

void UndoLog::add_action(Lsn lsn, std::function<void()> undo) {
  add_header({lsn, 0, EntryKind::kAction});
  actions_.push_back(std::move(undo));
}

void UndoLog::discard_entries(Lsn commit_lsn) {
  const ByteView entries = entries_.get_view();
  std::size_t offset = 0;
  while (offset < entries.size()) {
    const auto header = load_unaligned<EntryHeader>(entries.data() + offset);
    if (header.lsn > commit_lsn) {
      break;
    }
    if (header.kind == EntryKind::kAction) {
      actions_.pop_front();
    }
    offset += sizeof(header) + header.payload_size;
  }
  entries_.pop_front(offset);
}

void UndoLog::revert_entries(RowStore& store, OutcomeTable& outcomes) {
  std::vector<std::pair<EntryKind, ByteView>> pending;
  for (ByteView remainder = entries_.get_view(); !remainder.empty();) {
    const auto header = load_unaligned<EntryHeader>(remainder.data());
    pending.emplace_back(header.kind, remainder.substr(sizeof(header), header.payload_size));
    remainder.remove_prefix(sizeof(header) + header.payload_size);
  }
  for (; !pending.empty(); pending.pop_back()) {
    const auto [kind, payload] = pending.back();
    if (kind == EntryKind::kRows) {
      store.revert(payload);
    } else if (kind == EntryKind::kOutcome) {
      const auto identity = load_unaligned<WriteIdentity>(payload.data());
      outcomes.remove_outcome(identity.session, identity.sequence);
    } else {
      actions_.back()();
      actions_.pop_back();
    }
  }
  entries_.clear();
}

}  // namespace tessdb
