#include "engine/storage/secondary_index.h"

namespace tessdb {
namespace {

ByteView get_view(const boost::container::string& key) { return {key.data(), key.size()}; }

}  // namespace

// A slot of 32 bytes in a node that is two thirds full, and the allocation of a long key.
std::uint64_t SecondaryIndex::estimate_entry_bytes(ByteView key) {
  return 52 + (key.size() <= boost::container::string().capacity() ? 0 : key.size() + 16);
}

void SecondaryIndex::add_entry(ByteView key) {
  const auto following = entries_.lower_bound(key);
  if (following == entries_.end() || get_view(following->first) != key) {
    entries_.emplace_hint(following, Key(key.data(), key.size()), get_gap_version(following));
    bytes_ += estimate_entry_bytes(key);
  }
}

void SecondaryIndex::remove_entry(ByteView key, RowVersion version) {
  auto following = entries_.lower_bound(key);
  if (following != entries_.end() && get_view(following->first) == key) {
    version = std::max(version, following->second);
    following = entries_.erase(following);
    bytes_ -= estimate_entry_bytes(key);
  }
  RowVersion& gap_version = following == entries_.end() ? last_gap_version_ : following->second;
  gap_version = std::max(gap_version, version);
}

SecondaryIndex::EntryMap::const_iterator SecondaryIndex::find_end(const KeyRange& range) const {
  return range.upper.empty() ? entries_.end() : entries_.lower_bound(range.upper);
}

RowVersion SecondaryIndex::visit_range(const KeyRange& range,
                                       absl::FunctionRef<bool(ByteView key)> visit) const {
  RowVersion version = 0;
  // Returns the iterator after the last visited entry.
  const auto visit_entries = [&](auto entry, auto end) {
    for (bool continues = true; continues && entry != end && range.contains(get_view(entry->first));
         ++entry) {
      version = std::max(version, entry->second);
      continues = visit(get_view(entry->first));
    }
    return entry;
  };
  EntryMap::const_iterator above;  // The entry whose gap is at the upper end of the visited part.
  if (range.is_descending) {
    above = find_end(range);
    visit_entries(std::make_reverse_iterator(above), entries_.rend());
  } else {
    above = visit_entries(entries_.lower_bound(range.lower), entries_.end());
  }
  return std::max(version, get_gap_version(above));
}

void SecondaryIndex::free_entries(std::size_t entry_limit) {
  for (; entry_limit > 0 && !entries_.empty(); --entry_limit) {
    const auto last = std::prev(entries_.end());
    bytes_ -= estimate_entry_bytes(get_view(last->first));
    entries_.erase(last);
  }
}

}  // namespace tessdb
