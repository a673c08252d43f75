#pragma once

#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <array>

#include "engine/records/write_set.h"
#include "engine/storage/ordered_index.h"
#include "engine/storage/row_allocator.h"

namespace tessdb {

// Owns the blocks of all indexes of a worker, so that compaction moves them like rows.
class IndexBlockOwner final : public BlockOwner {
 public:
  explicit IndexBlockOwner(RowAllocator& allocator) : BlockOwner(allocator) {}

  [[nodiscard]] void* allocate(std::size_t size) { return allocator_.allocate(size, this); }
  void deallocate(void* address) { allocator_.deallocate(address); }
  void replace_block(const void* old_address, void* new_address) override;
};

// The entries of one index in one partition; see program/index_key.h. They are derived from the
// rows, so they are neither logged nor part of a snapshot.
//
// Each entry has the version of the last removal from the gap before it. So a range can tell that
// it has lost an entry, and removals elsewhere do not conflict with it.
class SecondaryIndex {
 public:
  // `blocks` outlives this object.
  explicit SecondaryIndex(IndexBlockOwner& blocks) : blocks_(blocks) {}
  SecondaryIndex(const SecondaryIndex&) = delete;
  SecondaryIndex& operator=(const SecondaryIndex&) = delete;
  ~SecondaryIndex() { free_entries(SIZE_MAX); }

  // Both have no effect on the entries if they are repeated.
  void add_entry(ByteView key);
  void remove_entry(ByteView key, RowVersion version);

  // Visits the entries of `range` in its order until `visit` returns false. Returns at least the
  // version of the last removal from the visited part of the range.
  RowVersion visit_range(const KeyRange& range, absl::FunctionRef<bool(ByteView key)> visit) const;

  // Frees up to `entry_limit` entries of an index that is no longer used.
  void free_entries(std::size_t entry_limit);

  [[nodiscard]] bool empty() const { return leaves_.empty(); }
  // Returns an estimate of the memory that the entries take.
  [[nodiscard]] std::uint64_t get_bytes() const { return bytes_; }
  static std::uint64_t estimate_entry_bytes(ByteView key);

 private:
  friend class IndexBlockOwner;

  // The start of a leaf, or of the block of a long key.
  struct BlockHeader {
    SecondaryIndex* index = nullptr;
    std::uint32_t size = 0;  // The entries of a leaf, or the bytes that follow.
    bool is_leaf = false;
  };

  // It holds 22 bytes, such as two numbers, or else the address of a block, which copies share.
  struct Key {
    static constexpr std::uint8_t kMaxInlineSize = 22;

    [[nodiscard]] BlockHeader* find_block() const;
    void set_block(const BlockHeader* block);
    [[nodiscard]] ByteView get_view() const;

    std::array<char, kMaxInlineSize> bytes;
    std::uint8_t size;  // Above kMaxInlineSize for a block.
  };

  struct Entry;
  struct Leaf;

  // A leaf with a copy of its last key. That key changes only so that the order of leaves stays.
  struct LeafReference {
    mutable Key last_key;
    mutable Leaf* leaf;
  };

  struct LeafOrder {
    using is_transparent = void;
    static ByteView get_key(ByteView key) { return key; }
    static ByteView get_key(const LeafReference& leaf) { return leaf.last_key.get_view(); }
    bool operator()(const auto& left, const auto& right) const {
      return get_key(left) < get_key(right);
    }
  };
  using LeafSet = absl::btree_set<LeafReference, LeafOrder>;

  // An entry, or the end of the index.
  struct Position {
    LeafSet::const_iterator reference;
    std::size_t entry_index = 0;
  };

  [[nodiscard]] Position find_lower_bound(ByteView key) const;
  // Returns null at the end.
  [[nodiscard]] Entry* find_entry(const Position& position) const;
  static Position get_next_position(Position position);
  [[nodiscard]] RowVersion get_gap_version(const Position& following) const;
  Key create_key(ByteView key);
  void add_leaf(std::span<const Entry> entries);
  void erase_entry(const Position& position);
  // Merges the leaf with its successor. Returns false if the result would be full.
  bool merge_leaf(LeafSet::const_iterator reference);
  void replace_block(BlockHeader* block);

  IndexBlockOwner& blocks_;
  LeafSet leaves_;                   // None is empty.
  RowVersion last_gap_version_ = 0;  // Of the gap after all entries.
  std::uint64_t bytes_ = 0;
};

}  // namespace tessdb
