#include "engine/storage/ordered_index.h"

namespace tessdb {

OrderedIndex::AbbreviatedKey::AbbreviatedKey(ByteView key) {
  std::array<char, 16> padded{};
  const char* bytes = key.data();
  if (key.size() < padded.size()) {
    std::copy(key.begin(), key.end(), padded.begin());
    bytes = padded.data();
  }
  high = __builtin_bswap64(load_unaligned<std::uint64_t>(bytes));
  low = __builtin_bswap64(load_unaligned<std::uint64_t>(bytes + sizeof(high)));
}

Row** OrderedIndex::find_slot(ByteView key) const {
  const auto entry = entries_.find(SearchKey(key));
  return entry == entries_.end() ? nullptr : &entry->row;
}

Row* OrderedIndex::put_row(Row* row) {
  const auto [entry, is_inserted] = entries_.insert(Entry{AbbreviatedKey(row->get_key()), row});
  return is_inserted ? nullptr : std::exchange(entry->row, row);
}

Row* OrderedIndex::remove_row(ByteView key) {
  const auto entry = entries_.find(SearchKey(key));
  if (entry == entries_.end()) {
    return nullptr;
  }
  Row* row = entry->row;
  entries_.erase(entry);
  return row;
}

void OrderedIndex::visit_rows(TableCursor& cursor, RowVisitor visit) const {
  if (cursor.is_finished) {
    return;
  }
  ByteView last_key;
  cursor.is_finished = visit_range({cursor.next_position}, [&](const Row& row) {
    last_key = row.get_key();
    return visit(row);
  });
  cursor.next_position.assign(last_key).push_back('\0');
}

bool OrderedIndex::visit_range(const KeyRange& range, RowVisitor visit) const {
  const auto visit_entries = [&](auto entry, auto end) {
    for (; entry != end && range.contains(entry->get_key()); ++entry) {
      if (!visit(*entry->row)) {
        return false;
      }
    }
    return true;
  };
  if (!range.is_descending) {
    return visit_entries(entries_.lower_bound(SearchKey(range.lower)), entries_.end());
  }
  const auto end =
      range.upper.empty() ? entries_.end() : entries_.lower_bound(SearchKey(range.upper));
  return visit_entries(std::make_reverse_iterator(end), entries_.rend());
}

}  // namespace tessdb
