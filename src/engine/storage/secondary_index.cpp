#include "engine/storage/secondary_index.h"

namespace tessdb {
namespace {

constexpr std::size_t kLeafEntryCount = 16;

}  // namespace

struct SecondaryIndex::Entry {
  Key key;
  RowVersion gap_version;
};

struct SecondaryIndex::Leaf : BlockHeader {
  std::span<Entry> get_entries() { return {entries.data(), size}; }

  std::array<Entry, kLeafEntryCount> entries;
};

void IndexBlockOwner::replace_block(const void* /*old_address*/, void* new_address) {
  auto* block = static_cast<SecondaryIndex::BlockHeader*>(new_address);
  block->index->replace_block(block);
}

SecondaryIndex::BlockHeader* SecondaryIndex::Key::find_block() const {
  return size <= kMaxInlineSize ? nullptr
                                : static_cast<BlockHeader*>(load_unaligned<void*>(bytes.data()));
}

void SecondaryIndex::Key::set_block(const BlockHeader* block) {
  store_unaligned(bytes.data(), static_cast<const void*>(block));
  size = kMaxInlineSize + 1;
}

ByteView SecondaryIndex::Key::get_view() const {
  const BlockHeader* block = find_block();
  return block == nullptr ? ByteView(bytes.data(), size)
                          : ByteView(reinterpret_cast<const char*>(block + 1), block->size);
}

// A slot of 32 bytes in a leaf that is two thirds full, and the block of a long key.
std::uint64_t SecondaryIndex::estimate_entry_bytes(ByteView key) {
  return 52 + (key.size() <= Key::kMaxInlineSize ? 0 : key.size() + 16);
}

void SecondaryIndex::add_entry(ByteView key) {
  const Position following = find_lower_bound(key);
  if (const Entry* entry = find_entry(following);
      entry != nullptr && entry->key.get_view() == key) {
    return;
  }
  const Entry added{create_key(key), get_gap_version(following)};
  bytes_ += estimate_entry_bytes(key);
  auto [reference, entry_index] = following;
  if (entry_index == 0 && reference != leaves_.begin() &&
      std::prev(reference)->leaf->size < kLeafEntryCount) {
    entry_index = (--reference)->leaf->size;
  } else if (reference == leaves_.end()) {
    return add_leaf({&added, 1});
  }
  Leaf& leaf = *reference->leaf;
  if (leaf.size < kLeafEntryCount) {
    ++leaf.size;
    const std::span<Entry> moved = leaf.get_entries().subspan(entry_index);
    std::shift_right(moved.begin(), moved.end(), 1);
    moved.front() = added;
    reference->last_key = moved.back().key;
    return;
  }
  // The lower half moves to a new leaf, so this one keeps its last key.
  std::array<Entry, kLeafEntryCount + 1> entries;
  std::ranges::copy(leaf.get_entries().first(entry_index), entries.begin());
  entries[entry_index] = added;
  std::ranges::copy_backward(leaf.get_entries().subspan(entry_index), entries.end());
  leaf.size = entry_index == 0 ? kLeafEntryCount : kLeafEntryCount / 2;
  std::ranges::copy(std::span(entries).last(leaf.size), leaf.entries.begin());
  add_leaf(std::span(entries).first(entries.size() - leaf.size));
}

void SecondaryIndex::remove_entry(ByteView key, RowVersion version) {
  const Position position = find_lower_bound(key);
  Entry* following = find_entry(position);
  const bool exists = following != nullptr && following->key.get_view() == key;
  if (exists) {
    version = std::max(version, following->gap_version);
    following = find_entry(get_next_position(position));
  }
  RowVersion& gap_version = following == nullptr ? last_gap_version_ : following->gap_version;
  gap_version = std::max(gap_version, version);
  if (exists) {
    erase_entry(position);
  }
}

RowVersion SecondaryIndex::visit_range(const KeyRange& range,
                                       absl::FunctionRef<bool(ByteView key)> visit) const {
  RowVersion version = 0;
  bool continues = true;
  const auto visit_entry = [&](const Entry* entry) {
    if (!continues || entry == nullptr || !range.contains(entry->key.get_view())) {
      return false;
    }
    version = std::max(version, entry->gap_version);
    continues = visit(entry->key.get_view());
    return true;
  };
  Position above;  // The entry whose gap is at the upper end of the visited part.
  if (range.is_descending) {
    above = range.upper.empty() ? Position{leaves_.end()} : find_lower_bound(range.upper);
    for (auto [reference, entry_index] = above; entry_index > 0 || reference != leaves_.begin();) {
      entry_index = (entry_index > 0 ? entry_index : (--reference)->leaf->size) - 1;
      if (!visit_entry(find_entry({reference, entry_index}))) {
        break;
      }
    }
  } else {
    above = find_lower_bound(range.lower);
    while (visit_entry(find_entry(above))) {
      above = get_next_position(above);
    }
  }
  return std::max(version, get_gap_version(above));
}

void SecondaryIndex::free_entries(std::size_t entry_limit) {
  for (; entry_limit > 0 && !leaves_.empty(); --entry_limit) {
    const auto last = std::prev(leaves_.end());
    erase_entry({last, last->leaf->size - 1});
  }
}

SecondaryIndex::Position SecondaryIndex::find_lower_bound(ByteView key) const {
  const auto reference = leaves_.lower_bound(key);
  if (reference == leaves_.end()) {
    return {reference};
  }
  const std::span<Entry> entries = reference->leaf->get_entries();
  const auto entry = std::ranges::lower_bound(
      entries, key, {}, [](const Entry& each) { return each.key.get_view(); });
  return {reference, static_cast<std::size_t>(entry - entries.begin())};
}

SecondaryIndex::Entry* SecondaryIndex::find_entry(const Position& position) const {
  return position.reference == leaves_.end()
             ? nullptr
             : &position.reference->leaf->entries[position.entry_index];
}

SecondaryIndex::Position SecondaryIndex::get_next_position(Position position) {
  return ++position.entry_index < position.reference->leaf->size
             ? position
             : Position{std::next(position.reference)};
}

RowVersion SecondaryIndex::get_gap_version(const Position& following) const {
  const Entry* entry = find_entry(following);
  return entry == nullptr ? last_gap_version_ : entry->gap_version;
}

SecondaryIndex::Key SecondaryIndex::create_key(ByteView key) {
  Key created{.size = static_cast<std::uint8_t>(key.size())};
  char* bytes = created.bytes.data();
  if (key.size() > Key::kMaxInlineSize) {
    auto* block = new (blocks_.allocate(sizeof(BlockHeader) + key.size()))
        BlockHeader{this, static_cast<std::uint32_t>(key.size())};
    created.set_block(block);
    bytes = reinterpret_cast<char*>(block + 1);
  }
  std::ranges::copy(key, bytes);
  return created;
}

void SecondaryIndex::add_leaf(std::span<const Entry> entries) {
  auto* leaf = new (blocks_.allocate(sizeof(Leaf)))
      Leaf{{this, static_cast<std::uint32_t>(entries.size()), true}, {}};
  std::ranges::copy(entries, leaf->entries.begin());
  leaves_.insert({entries.back().key, leaf});
}

void SecondaryIndex::erase_entry(const Position& position) {
  const LeafSet::const_iterator reference = position.reference;
  Leaf& leaf = *reference->leaf;
  const std::span<Entry> moved = leaf.get_entries().subspan(position.entry_index);
  BlockHeader* key_block = moved.front().key.find_block();
  bytes_ -= estimate_entry_bytes(moved.front().key.get_view());
  std::shift_left(moved.begin(), moved.end(), 1);
  if (--leaf.size == 0) {
    leaves_.erase(reference);
    blocks_.deallocate(&leaf);
  } else {
    reference->last_key = leaf.get_entries().back().key;
    if (leaf.size < kLeafEntryCount / 2 && !merge_leaf(reference) && reference != leaves_.begin()) {
      merge_leaf(std::prev(reference));
    }
  }
  if (key_block != nullptr) {
    blocks_.deallocate(key_block);
  }
}

bool SecondaryIndex::merge_leaf(LeafSet::const_iterator reference) {
  const auto successor = std::next(reference);
  Leaf& leaf = *reference->leaf;
  if (successor == leaves_.end() || leaf.size + successor->leaf->size >= kLeafEntryCount) {
    return false;
  }
  std::ranges::copy(successor->leaf->get_entries(), leaf.entries.begin() + leaf.size);
  leaf.size += successor->leaf->size;
  blocks_.deallocate(std::exchange(successor->leaf, &leaf));
  leaves_.erase(reference);
  return true;
}

// The old block still has the same contents, so the search can read it.
void SecondaryIndex::replace_block(BlockHeader* block) {
  if (block->is_leaf) {
    auto* leaf = static_cast<Leaf*>(block);
    leaves_.lower_bound(leaf->entries.front().key.get_view())->leaf = leaf;
    return;
  }
  Key key{};
  key.set_block(block);
  const auto [reference, entry_index] = find_lower_bound(key.get_view());
  reference->leaf->entries[entry_index].key = key;
  reference->last_key = reference->leaf->get_entries().back().key;
}

}  // namespace tessdb
