#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include "common/buffer.h"

namespace tessdb {

class BlockOwner;

// A two-level segregated fit (TLSF) allocator for the rows and index nodes of one worker. Both
// operations take constant time. A block costs 8 bytes and is 8-byte aligned. Free blocks are split
// and coalesced, so they serve any size, and free chunks return to the operating system.
//
// The first chunks are small and come from the heap; the others are transparent huge pages.
// Destruction frees all blocks. Not thread-safe.
class RowAllocator {
 public:
  RowAllocator() = default;
  RowAllocator(const RowAllocator&) = delete;
  RowAllocator& operator=(const RowAllocator&) = delete;
  ~RowAllocator();

  // Aborts the process if the operating system has no memory.
  [[nodiscard]] void* allocate(std::size_t size, const BlockOwner* owner = nullptr);
  void deallocate(void* address);

  [[nodiscard]] std::size_t get_chunk_bytes() const { return chunk_bytes_; }

  // Starts a compaction if free blocks take more than 1 / `free_share_divisor` of the chunks, and
  // continues a running one. It empties one huge page after another by moving its blocks. The work
  // of a call is a constant plus a multiple of the allocator's work since the previous call.
  // Returns true if the compaction continues. Precondition: every block has an owner.
  bool compact_blocks(std::size_t free_share_divisor);

 private:
  friend class BlockOwner;
  struct Block;

  static constexpr std::size_t kListsPerLevel = 32;
  static constexpr std::size_t kLevelCount = 14;

  static std::size_t get_list_index(std::size_t block_size);
  [[nodiscard]] Block* find_free_block(std::size_t block_size) const;
  void insert_free_block(Block* block, std::size_t size);
  void remove_free_block(Block* block);
  Block* add_chunk(std::size_t block_size);
  char* acquire_chunk(std::size_t size);
  void release_chunk(void* chunk);

  [[nodiscard]] bool is_in_evacuated_chunk(const Block* block) const;
  [[nodiscard]] std::size_t get_free_bytes() const { return chunk_bytes_ - used_bytes_; }
  void start_compaction(std::size_t free_share_divisor);
  // Ends the compaction if it selects none.
  void select_evacuated_chunk();
  void evacuate_next_block();

  std::array<Block*, kLevelCount * kListsPerLevel> free_lists_{};
  std::array<std::uint32_t, kLevelCount> nonempty_lists_{};  // A bit for each list of a level.
  std::uint32_t nonempty_levels_ = 0;
  std::map<void*, std::size_t> chunk_sizes_;
  std::size_t chunk_bytes_ = 0;
  std::size_t used_bytes_ = 0;

  std::vector<BlockOwner*> owners_{nullptr};  // Indexed by the number in a block's header.
  std::vector<std::uint32_t> free_owner_numbers_;

  std::vector<void*> pending_chunks_;  // Of the running compaction. Some may have been released.
  char* evacuated_chunk_ = nullptr;    // Its blocks are never allocated, split or coalesced.
  Block* next_evacuated_block_ = nullptr;
  std::size_t work_bytes_ = 0;  // Of the operations since the last compact_blocks.
  // The lowest free size since the last compaction, which another one could not reduce.
  std::size_t residual_free_bytes_ = 0;
};

// Holds the only pointers to its blocks, and so can move them. It is destroyed before its
// allocator.
class BlockOwner {
 public:
  BlockOwner(const BlockOwner&) = delete;
  BlockOwner& operator=(const BlockOwner&) = delete;

  // Replaces the pointers to `old_address` with `new_address`. Both have the same contents.
  virtual void replace_block(const void* old_address, void* new_address) = 0;

 protected:
  explicit BlockOwner(RowAllocator& allocator);
  ~BlockOwner();

  RowAllocator& allocator_;

 private:
  friend class RowAllocator;

  std::uint32_t number_;
};

struct StoreAllocators {
  RowAllocator movable;
  RowAllocator pinned;  // For the nodes of containers, which cannot be moved.
};

// Adapts a RowAllocator for a container.
template <typename T>
struct ContainerAllocator {
  using value_type = T;

  explicit ContainerAllocator(RowAllocator& allocator) : source(&allocator) {}
  template <typename Other>
  ContainerAllocator(const ContainerAllocator<Other>& other) : source(other.source) {}

  T* allocate(std::size_t count) {
    static_assert(alignof(T) <= 8);
    return static_cast<T*>(source->allocate(count * sizeof(T)));
  }
  void deallocate(T* address, std::size_t /*count*/) { source->deallocate(address); }
  friend bool operator==(const ContainerAllocator&, const ContainerAllocator&) = default;

  RowAllocator* source;
};

}  // namespace tessdb
