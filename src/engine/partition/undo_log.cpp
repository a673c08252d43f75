#include "engine/partition/undo_log.h"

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

void UndoLog::add_resolution(Lsn lsn, PreparePointer resolved) {
  add_header({lsn, 0, EntryKind::kResolution});
  resolved_prepares_.push_back(std::move(resolved));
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
    } else if (header.kind == EntryKind::kResolution) {
      resolved_prepares_.pop_front();
    }
    offset += sizeof(header) + header.payload_size;
  }
  entries_.pop_front(offset);
}

void UndoLog::revert_entries(const Target& target) {
  std::vector<std::pair<EntryKind, ByteView>> pending;
  for (ByteView remainder = entries_.get_view(); !remainder.empty();) {
    const auto header = load_unaligned<EntryHeader>(remainder.data());
    pending.emplace_back(header.kind, remainder.substr(sizeof(header), header.payload_size));
    remainder.remove_prefix(sizeof(header) + header.payload_size);
  }
  for (; !pending.empty(); pending.pop_back()) {
    revert_entry(pending.back().first, pending.back().second, target);
  }
  entries_.clear();
}

void UndoLog::revert_entry(EntryKind kind, ByteView payload, const Target& target) {
  switch (kind) {
    case EntryKind::kRows:
      return target.store.revert(payload);
    case EntryKind::kOutcome: {
      const auto identity = load_unaligned<WriteIdentity>(payload.data());
      return target.outcomes.remove_outcome(identity.session, identity.sequence);
    }
    case EntryKind::kPrepare:
      target.prepares.remove_prepare(load_unaligned<PrepareId>(payload.data()));
      return;
    case EntryKind::kResolution:
      target.prepares.add_prepare(resolved_prepares_.back());
      return resolved_prepares_.pop_back();
    case EntryKind::kDecision:
      target.decisions.erase(load_unaligned<AttemptId>(payload.data()));
      return;
    case EntryKind::kAction:
      actions_.back()();
      return actions_.pop_back();
  }
}

}  // namespace tessdb
