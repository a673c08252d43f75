#include "storage/row_allocator.h"

#include <sanitizer/asan_interface.h>

#include <bit>

#include "common/errors.h"
#include "common/huge_pages.h"

namespace tessdb {
namespace {

constexpr std::size_t kMinChunkSize = 16 * kKiB;
constexpr std::size_t kHeaderSize = 8;
// A larger block has its own chunk. Rows exceed kMaxRowSize only transiently, when replay over a
// fuzzy snapshot combines columns of different times.
constexpr std::size_t kMaxSharedBlockSize = kMiB;

void free_chunk(void* chunk, std::size_t size) {
  ASAN_UNPOISON_MEMORY_REGION(chunk, size);
  if (size == kHugePageSize) {
    release_huge_page(chunk);
  } else {
    delete[] static_cast<char*>(chunk);
  }
}

}  // namespace

// The blocks of a chunk are contiguous, and a header of size 0 ends them. Free blocks never adjoin.
struct RowAllocator::Block {
  Block* get_block_at(std::ptrdiff_t offset) {
    return reinterpret_cast<Block*>(reinterpret_cast<char*>(this) + offset);
  }

  std::uint32_t size : 30;  // Includes the header.
  std::uint32_t is_free : 1;
  std::uint32_t has_own_chunk : 1;
  std::uint32_t previous_size;  // 0 for the first block of a chunk.
  // The payload of an allocated block starts here.
  Block* next_free;
  Block* previous_free;
};

RowAllocator::~RowAllocator() {
  for (const auto& [chunk, size] : chunk_sizes_) {
    free_chunk(chunk, size);
  }
}

void* RowAllocator::allocate(std::size_t size) {
  const std::size_t block_size = std::max(sizeof(Block), kHeaderSize + (size + 7) / 8 * 8);
  if (block_size > kMaxSharedBlockSize) [[unlikely]] {
    auto* block = new (acquire_chunk(block_size)) Block();
    block->has_own_chunk = true;
    return block->get_block_at(kHeaderSize);
  }
  Block* block = find_free_block(block_size);
  if (block == nullptr) {
    block = add_chunk(block_size);
  }
  remove_free_block(block);
  const std::size_t excess_size = block->size - block_size;
  ASAN_UNPOISON_MEMORY_REGION(block, block_size + std::min(excess_size, sizeof(Block)));
  if (excess_size >= sizeof(Block)) {
    block->size = block_size;
    Block* remainder = block->get_block_at(block_size);
    remainder->previous_size = block_size;
    insert_free_block(remainder, excess_size);
  }
  return block->get_block_at(kHeaderSize);
}

void RowAllocator::deallocate(void* address) {
  auto* block = reinterpret_cast<Block*>(static_cast<char*>(address) - kHeaderSize);
  TESSDB_CHECK(!block->is_free);
  std::size_t size = block->size;
  if (block->has_own_chunk) [[unlikely]] {
    release_chunk(block);
    return;
  }
  ASAN_POISON_MEMORY_REGION(block + 1, size - sizeof(Block));
  if (Block* next = block->get_block_at(size); next->is_free) {
    remove_free_block(next);
    size += next->size;
  }
  if (Block* previous = block->get_block_at(-std::ptrdiff_t{block->previous_size});
      previous->is_free) {
    remove_free_block(previous);
    size += previous->size;
    block = previous;
  }
  // One free huge page is kept, so that alternating inserts and erases cause no system calls.
  if (size == kHugePageSize - kHeaderSize && free_lists_[get_list_index(size)] != nullptr) {
    release_chunk(block);
  } else {
    insert_free_block(block, size);
  }
}

// Below 512 bytes, each size has its own list. Each further power of two has kListsPerLevel lists.
std::size_t RowAllocator::get_list_index(std::size_t block_size) {
  const std::size_t unit_count = block_size / 8;
  const std::size_t shift = std::bit_width(unit_count / (2 * kListsPerLevel));
  return shift * kListsPerLevel + (unit_count >> shift);
}

RowAllocator::Block* RowAllocator::find_free_block(std::size_t block_size) const {
  const std::size_t list_index = get_list_index(block_size);
  // A list has a range of sizes. Its first block is tried so that equal rows replace each other.
  if (Block* block = free_lists_[list_index]; block != nullptr && block->size >= block_size) {
    return block;
  }
  std::size_t level = list_index / kListsPerLevel;
  std::uint32_t lists = nonempty_lists_[level] & (~1U << list_index % kListsPerLevel);
  if (lists == 0) {
    const std::uint32_t levels = nonempty_levels_ & (~1U << level);
    if (levels == 0) {
      return nullptr;
    }
    level = std::countr_zero(levels);
    lists = nonempty_lists_[level];
  }
  return free_lists_[level * kListsPerLevel + std::countr_zero(lists)];
}

void RowAllocator::insert_free_block(Block* block, std::size_t size) {
  block->size = size;
  block->is_free = true;
  block->has_own_chunk = false;
  block->get_block_at(size)->previous_size = size;
  const std::size_t list_index = get_list_index(size);
  block->previous_free = nullptr;
  block->next_free = std::exchange(free_lists_[list_index], block);
  if (block->next_free != nullptr) {
    block->next_free->previous_free = block;
  }
  nonempty_lists_[list_index / kListsPerLevel] |= 1U << list_index % kListsPerLevel;
  nonempty_levels_ |= 1U << list_index / kListsPerLevel;
}

void RowAllocator::remove_free_block(Block* block) {
  block->is_free = false;
  if (block->next_free != nullptr) {
    block->next_free->previous_free = block->previous_free;
  }
  if (block->previous_free != nullptr) {
    block->previous_free->next_free = block->next_free;
    return;
  }
  const std::size_t list_index = get_list_index(block->size);
  const std::size_t level = list_index / kListsPerLevel;
  free_lists_[list_index] = block->next_free;
  if (block->next_free == nullptr) {
    nonempty_lists_[level] &= ~(1U << list_index % kListsPerLevel);
    if (nonempty_lists_[level] == 0) {
      nonempty_levels_ &= ~(1U << level);
    }
  }
}

RowAllocator::Block* RowAllocator::add_chunk(std::size_t block_size) {
  const std::size_t chunk_size =
      std::min(kHugePageSize,
               std::bit_ceil(std::max({block_size + kHeaderSize, chunk_bytes_, kMinChunkSize})));
  char* chunk = acquire_chunk(chunk_size);
  const std::size_t usable_size = chunk_size - kHeaderSize;
  std::memset(chunk, 0, kHeaderSize);
  std::memset(chunk + usable_size, 0, kHeaderSize);
  ASAN_POISON_MEMORY_REGION(chunk + sizeof(Block), usable_size - sizeof(Block));
  auto* block = reinterpret_cast<Block*>(chunk);
  insert_free_block(block, usable_size);
  return block;
}

char* RowAllocator::acquire_chunk(std::size_t size) {
  char* chunk = size == kHugePageSize ? acquire_huge_page() : new char[size];
  chunk_sizes_.emplace(chunk, size);
  chunk_bytes_ += size;
  return chunk;
}

void RowAllocator::release_chunk(void* chunk) {
  const std::size_t size = chunk_sizes_.extract(chunk).mapped();
  chunk_bytes_ -= size;
  free_chunk(chunk, size);
}

}  // namespace tessdb
