#pragma once

#include <array>
#include <cstdint>
#include <map>

#include "common/buffer.h"

namespace tessdb {

// A two-level segregated fit (TLSF) allocator for the rows and index nodes of one RowStore. Both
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
  [[nodiscard]] void* allocate(std::size_t size);
  void deallocate(void* address);

  [[nodiscard]] std::size_t get_chunk_bytes() const { return chunk_bytes_; }

 private:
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

  std::array<Block*, kLevelCount * kListsPerLevel> free_lists_{};
  std::array<std::uint32_t, kLevelCount> nonempty_lists_{};  // A bit for each list of a level.
  std::uint32_t nonempty_levels_ = 0;
  std::map<void*, std::size_t> chunk_sizes_;
  std::size_t chunk_bytes_ = 0;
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
