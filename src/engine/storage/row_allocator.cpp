#include "engine/storage/row_allocator.h"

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
constexpr std::size_t kOwnerBits = 18;

// The work of an operation counts as the block's size, but at least as this many bytes.
constexpr std::size_t kMinWorkBytes = 256;
constexpr std::size_t kCompactionStepBytes = 64 * kKiB;
// The spare huge page and the one that is being filled.
constexpr std::size_t kToleratedFreeBytes = 2 * kHugePageSize;
// A compaction ends once free blocks take less than this fraction of the chunks.
constexpr std::size_t kCompactedFreeShareDivisor = 32;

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

  std::uint64_t size : 22;           // Includes the header. 0 if the block has its own chunk.
  std::uint64_t previous_size : 22;  // 0 for the first block of a chunk.
  std::uint64_t owner_number : kOwnerBits;
  std::uint64_t is_free : 1;
  std::uint64_t is_retired : 1;  // Unused, but in no free list, because its chunk is evacuated.
  // The payload of an allocated block starts here.
  Block* next_free;
  Block* previous_free;
};

RowAllocator::~RowAllocator() {
  for (const auto& [chunk, size] : chunk_sizes_) {
    free_chunk(chunk, size);
  }
}

void* RowAllocator::allocate(std::size_t size, const BlockOwner* owner) {
  const std::size_t block_size = std::max(sizeof(Block), kHeaderSize + (size + 7) / 8 * 8);
  if (block_size > kMaxSharedBlockSize) [[unlikely]] {
    // An odd size keeps the chunk from being taken for a huge page.
    used_bytes_ += block_size + 1;
    return (new (acquire_chunk(block_size + 1)) Block())->get_block_at(kHeaderSize);
  }
  Block* block = find_free_block(block_size);
  for (; is_in_evacuated_chunk(block); block = find_free_block(block_size))
    [[unlikely]] {
      remove_free_block(block);
      block->is_retired = true;
    }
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
  block->owner_number = owner != nullptr ? owner->number_ : 0;
  used_bytes_ += block->size;
  work_bytes_ += std::max(block_size, kMinWorkBytes);
  return block->get_block_at(kHeaderSize);
}

void RowAllocator::deallocate(void* address) {
  auto* block = reinterpret_cast<Block*>(static_cast<char*>(address) - kHeaderSize);
  TESSDB_CHECK(!block->is_free && !block->is_retired);
  std::size_t size = block->size;
  if (size == 0) [[unlikely]] {
    used_bytes_ -= chunk_sizes_.at(block);
    release_chunk(block);
    return;
  }
  used_bytes_ -= size;
  work_bytes_ += std::max(size, kMinWorkBytes);
  ASAN_POISON_MEMORY_REGION(block + 1, size - sizeof(Block));
  if (is_in_evacuated_chunk(block)) [[unlikely]] {
    block->is_retired = true;
    return;
  }
  if (Block* next = block->get_block_at(size); next->is_free) {
    remove_free_block(next);
    size += next->size;
  }
  if (Block* previous = block->get_block_at(-static_cast<std::ptrdiff_t>(block->previous_size));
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
  block->is_retired = false;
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

bool RowAllocator::compact_blocks(std::size_t free_share_divisor) {
  // Moving a block takes two operations.
  const std::size_t work_limit = kCompactionStepBytes + 4 * std::exchange(work_bytes_, 0);
  if (evacuated_chunk_ == nullptr) [[likely]] {
    start_compaction(free_share_divisor);
  }
  while (evacuated_chunk_ != nullptr && work_bytes_ < work_limit) {
    evacuate_next_block();
  }
  work_bytes_ = 0;
  return evacuated_chunk_ != nullptr;
}

bool RowAllocator::is_in_evacuated_chunk(const Block* block) const {
  return evacuated_chunk_ != nullptr && reinterpret_cast<std::uintptr_t>(block) -
                                                reinterpret_cast<std::uintptr_t>(evacuated_chunk_) <
                                            kHugePageSize;
}

void RowAllocator::start_compaction(std::size_t free_share_divisor) {
  residual_free_bytes_ = std::min(residual_free_bytes_, get_free_bytes());
  if (get_free_bytes() <=
      kToleratedFreeBytes +
          std::max(chunk_bytes_ / free_share_divisor,
                   residual_free_bytes_ + chunk_bytes_ / kCompactedFreeShareDivisor)) [[likely]] {
    return;
  }
  for (const auto& [chunk, size] : chunk_sizes_) {
    pending_chunks_.push_back(chunk);
  }
  select_evacuated_chunk();
}

void RowAllocator::select_evacuated_chunk() {
  while (!pending_chunks_.empty() &&
         get_free_bytes() > kToleratedFreeBytes + chunk_bytes_ / kCompactedFreeShareDivisor) {
    const auto chunk = chunk_sizes_.find(pending_chunks_.back());
    pending_chunks_.pop_back();
    if (chunk != chunk_sizes_.end() && chunk->second == kHugePageSize) {
      evacuated_chunk_ = static_cast<char*>(chunk->first);
      next_evacuated_block_ = static_cast<Block*>(chunk->first);
      return;
    }
  }
  pending_chunks_.clear();
  residual_free_bytes_ = get_free_bytes();
}

void RowAllocator::evacuate_next_block() {
  Block* block = next_evacuated_block_;
  if (block->size == 0) {
    release_chunk(std::exchange(evacuated_chunk_, nullptr));
    select_evacuated_chunk();
    return;
  }
  next_evacuated_block_ = block->get_block_at(block->size);
  work_bytes_ += kMinWorkBytes;
  if (block->is_free) {
    remove_free_block(block);
    block->is_retired = true;
  } else if (!block->is_retired) {
    BlockOwner* owner = owners_[block->owner_number];
    TESSDB_CHECK(owner != nullptr, "a block of {} bytes has no owner", std::size_t{block->size});
    const std::size_t payload_size = block->size - kHeaderSize;
    void* old_address = block->get_block_at(kHeaderSize);
    owner->replace_block(old_address,
                         std::memcpy(allocate(payload_size, owner), old_address, payload_size));
    deallocate(old_address);
  }
}

BlockOwner::BlockOwner(RowAllocator& allocator)
    : allocator_(allocator), number_(allocator.owners_.size()) {
  if (std::vector<std::uint32_t>& numbers = allocator.free_owner_numbers_; numbers.empty()) {
    TESSDB_CHECK(number_ < 1U << kOwnerBits);
    allocator.owners_.push_back(this);
  } else {
    number_ = numbers.back();
    numbers.pop_back();
    allocator.owners_[number_] = this;
  }
}

BlockOwner::~BlockOwner() {
  allocator_.owners_[number_] = nullptr;
  allocator_.free_owner_numbers_.push_back(number_);
}

}  // namespace tessdb
