#include "storage/row_allocator.h"

#include <gtest/gtest.h>

#include <random>
#include <span>

namespace tessdb {
namespace {

TEST(RowAllocatorTest, BlocksNeverOverlap) {
  RowAllocator allocator;
  std::mt19937 random(1);
  std::vector<std::span<char>> blocks(500);
  for (int step = 0; step < 30000; ++step) {
    const std::size_t index = random() % blocks.size();
    std::span<char>& block = blocks[index];
    if (block.data() != nullptr) {
      ASSERT_TRUE(ByteView(block.data(), block.size()) == std::string(block.size(), index));
      allocator.deallocate(block.data());
    }
    const std::size_t size = random() % (step % 300 == 0 ? 3 * kMiB : 2U << random() % 14);
    block = {static_cast<char*>(allocator.allocate(size)), size};
    std::memset(block.data(), static_cast<int>(index), size);
  }
}

TEST(RowAllocatorTest, FreedMemoryServesOtherSizesAndReturnsToTheSystem) {
  RowAllocator allocator;
  std::vector<void*> blocks(20000);
  std::generate(blocks.begin(), blocks.end(), [&] { return allocator.allocate(2088); });
  const std::size_t initial_bytes = allocator.get_chunk_bytes();
  for (std::size_t index = 0; index < blocks.size(); index += 2) {
    allocator.deallocate(std::exchange(blocks[index], nullptr));
  }
  std::erase(blocks, nullptr);
  std::generate_n(std::back_inserter(blocks), 180000, [&] { return allocator.allocate(100); });
  EXPECT_EQ(allocator.get_chunk_bytes(), initial_bytes);

  std::shuffle(blocks.begin(), blocks.end(), std::mt19937(1));
  for (void* block : blocks) {
    allocator.deallocate(block);
  }
  EXPECT_LE(allocator.get_chunk_bytes(), 4 * kMiB);
}

}  // namespace
}  // namespace tessdb
