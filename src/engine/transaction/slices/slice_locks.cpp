#include "engine/transaction/slices/slice_locks.h"

#include "engine/storage/table_range.h"
#include "protocol/encoded_sequence.h"

namespace tessdb {
namespace {

// Calls `visit` with each locked row or prefix, and with its encoded RowWrite, if any.
void visit_slice_rows(const SliceContents& contents, auto&& visit) {
  visit_encoded<SliceRead>(contents.reads, [&](const SliceRead& read) { visit(read, ByteView()); });
  for (Decoder decoder(contents.write_set); !decoder.get_remainder().empty();) {
    const ByteView remainder = decoder.get_remainder();
    const auto write = decoder.read<RowWrite>();
    visit(SliceRead{.table = write.table, .key = write.key},
          remainder.substr(0, remainder.size() - decoder.get_remainder().size()));
  }
}

}  // namespace

TableLocks::Key::Key(ByteView encoded) : bytes(encoded) {
  std::array<char, sizeof(head)> padded{};
  encoded.copy(padded.data(), padded.size());
  head = __builtin_bswap64(load_unaligned<std::uint64_t>(padded.data()));
}

void TableLocks::add_lock(const SliceRead& read, ByteView write, std::uint32_t slice_index) {
  const Key key(read.key);
  auto [entry, is_new] = locks_.try_emplace(key, RowLock{.first_index = slice_index});
  if (!is_new) {
    // The key must point into the slice that is removed last.
    const RowLock earlier = entry->second;
    entry = locks_.emplace_hint(locks_.erase(entry), key, earlier);
  }
  RowLock& lock = entry->second;
  lock.last_index = slice_index;
  if (!read.is_existence) {
    lock.first_blocking_index = std::min(lock.first_blocking_index, slice_index);
  }
  if (!write.empty() && std::exchange(lock.write, write).empty()) {
    ++write_count_;
  }
  is_watched |= read.is_existence;
  has_prefix_ |= read.is_prefix;
}

void TableLocks::remove_lock(ByteView key, std::uint32_t slice_index) {
  if (const auto entry = locks_.find(Key(key));
      entry != locks_.end() && entry->second.last_index == slice_index) {
    write_count_ -= entry->second.write.empty() ? 0 : 1;
    locks_.erase(entry);
  }
}

const RowLock* TableLocks::find_lock(ByteView key) const {
  const auto entry = locks_.find(Key(key));
  return entry == locks_.end() ? nullptr : &entry->second;
}

const RowLock* TableLocks::find_conflict(const Table& table, ByteView key, bool is_write) const {
  const RowLock* conflict = nullptr;
  visit_locks(key, [&](ByteView locked_key, const RowLock& lock) {
    if (!locked_key.starts_with(key)) {
      return false;
    }
    conflict = (is_write ? lock.blocks_writers() : !lock.write.empty()) ? &lock : nullptr;
    return conflict == nullptr && (table.is_ordered() || locked_key != key);
  });
  for (std::size_t length = table.partition_key_length;
       is_write && has_prefix_ && conflict == nullptr && length < table.key_types.size();
       ++length) {
    const ByteView prefix = get_key_prefix(key, std::span(table.key_types).first(length));
    if (prefix.size() == key.size()) {
      break;
    }
    conflict = find_lock(prefix);
  }
  return conflict;
}

void TableLocks::visit_locks(ByteView lower, Visitor visit) const {
  for (auto entry = locks_.lower_bound(Key(lower));
       entry != locks_.end() && visit(entry->first.bytes, entry->second); ++entry) {
  }
}

void SliceLocks::add_tables(const SliceContents& contents) {
  for (SliceTableUse use : contents.tables) {
    TableLocks& table = tables_[use.table];
    use.moved_indexes |= table.use.moved_indexes;
    table.use = use;
  }
  if (!contents.tables.empty()) {
    TableLocks& swept = tables_[contents.tables.front().table];
    swept.is_watched |= contents.flags.starts_sweep;
    swept.is_frozen |= contents.flags.freezes_table;
  }
}

void SliceLocks::add_rows(const SliceContents& contents, std::uint32_t slice_index) {
  visit_slice_rows(contents, [&](const SliceRead& row, ByteView write) {
    tables_[row.table].add_lock(row, write, slice_index);
  });
}

void SliceLocks::remove_rows(const SliceContents& contents, std::uint32_t slice_index) {
  visit_slice_rows(contents, [&](const SliceRead& row, ByteView /*write*/) {
    tables_[row.table].remove_lock(row.key, slice_index);
  });
}

const TableLocks* SliceLocks::find_table(TableId id) const {
  const auto entry = tables_.find(id);
  return entry == tables_.end() ? nullptr : &entry->second;
}

const RowLock* SliceLocks::find_lock(TableId table, ByteView key) const {
  const TableLocks* locks = find_table(table);
  return locks == nullptr ? nullptr : locks->find_lock(key);
}

bool is_range_changed(const TableLocks& locks, const TableStore& rows, const RowRead& read) {
  if (!locks.has_writes()) {
    return false;
  }
  const Table& table = rows.get_table();
  const Index* index = table.find_index(Decoder(read.key).read<RangeRead>().index);
  if (index == nullptr || (locks.use.moved_indexes >> (index - table.indexes.data()) & 1) != 0) {
    return true;
  }
  bool is_changed = false;
  TableRange(rows, read.key).visit_rows([&](const Row& row) {
    const RowLock* lock = locks.find_lock(row.get_key());
    is_changed |= lock != nullptr && !lock->write.empty();
    return !is_changed;
  });
  return is_changed;
}

}  // namespace tessdb
