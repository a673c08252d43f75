#include "engine/partition/undo_log.h"

namespace tessdb {

bool UndoLog::apply_write_set(RowStore& store, ByteView write_set, LogPosition position) {
  Buffer& tail = payloads_.get_tail();
  const std::size_t offset = tail.size();
  const bool is_well_formed = store.apply(write_set, make_row_version(position), &tail);
  add_header({position.lsn, tail.size() - offset, EntryKind::kRows});
  return is_well_formed;
}

void UndoLog::add_action(Lsn lsn, std::function<void()> undo) {
  add_header({lsn, 0, EntryKind::kAction});
  actions_.push_back(std::move(undo));
}

void UndoLog::discard_entries(Lsn commit_lsn) {
  const ByteView headers = headers_.get_view();
  std::size_t offset = 0;
  std::size_t payload_size = 0;
  for (; offset < headers.size(); offset += sizeof(EntryHeader)) {
    const auto header = load_unaligned<EntryHeader>(headers.data() + offset);
    if (header.lsn > commit_lsn) {
      break;
    }
    if (header.kind == EntryKind::kAction) {
      actions_.pop_front();
    }
    payload_size += header.payload_size;
  }
  headers_.pop_front(offset);
  payloads_.pop_front(payload_size);
}

void UndoLog::revert_entries(const Target& target) {
  ByteView payloads = payloads_.get_view();
  for (ByteView headers = headers_.get_view(); !headers.empty();) {
    headers.remove_suffix(sizeof(EntryHeader));
    const auto header = load_unaligned<EntryHeader>(headers.data() + headers.size());
    revert_entry(header.kind, payloads.substr(payloads.size() - header.payload_size), target);
    payloads.remove_suffix(header.payload_size);
  }
  headers_.clear();
  payloads_.clear();
}

void UndoLog::revert_entry(EntryKind kind, ByteView payload, const Target& target) {
  switch (kind) {
    case EntryKind::kRows:
      return target.store.revert(payload);
    case EntryKind::kOutcome: {
      const auto identity = load_unaligned<WriteIdentity>(payload.data());
      return target.outcomes.remove_outcome(identity.session, identity.sequence);
    }
    case EntryKind::kAction:
      actions_.back()();
      return actions_.pop_back();
  }
}

}  // namespace tessdb
