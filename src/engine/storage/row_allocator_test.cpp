#include "engine/storage/row_allocator.h"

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

// Each block starts with its index and is filled with that index's low byte.
class IndexedBlocks final : public BlockOwner {
 public:
  explicit IndexedBlocks(RowAllocator& allocator) : BlockOwner(allocator), blocks_(20'000) {}

  void resize_block(std::size_t index, std::size_t size) {
    std::span<char>& block = blocks_[index % blocks_.size()];
    if (!block.empty()) {
      ASSERT_TRUE(ByteView(block.data(), block.size()) == make_contents(block, block.size()));
      allocator_.deallocate(block.data());
    }
    size += sizeof(std::size_t);
    block = {static_cast<char*>(allocator_.allocate(size, this)), size};
    make_contents(block, size).copy(block.data(), size);
  }
  void replace_block(const void* old_address, void* new_address) override {
    std::span<char>& block =
        blocks_.at(load_unaligned<std::size_t>(static_cast<char*>(new_address)));
    EXPECT_EQ(block.data(), old_address);
    block = {static_cast<char*>(new_address), block.size()};
    ++move_count;
  }

  std::size_t move_count = 0;

 private:
  std::string make_contents(const std::span<char>& block, std::size_t size) const {
    const std::size_t index = &block - blocks_.data();
    std::string contents(size, static_cast<char>(index));
    store_unaligned(contents.data(), index);
    return contents;
  }

  std::vector<std::span<char>> blocks_;
};

TEST(RowAllocatorTest, CompactionPreservesBlocksThatChangeMeanwhile) {
  RowAllocator allocator;
  IndexedBlocks blocks(allocator);
  std::mt19937 random(1);
  for (const std::size_t max_size : {8000, 100, 4000, 10}) {
    for (int step = 0; step < 50'000; ++step) {
      blocks.resize_block(random(), random() % (step % 5000 == 0 ? 3 * kMiB : max_size));
      if (step % 50 == 0) {
        allocator.compact_blocks(16);
      }
    }
  }
  EXPECT_GT(blocks.move_count, 10'000);
  EXPECT_LT(allocator.get_chunk_bytes(), 24 * kMiB);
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
