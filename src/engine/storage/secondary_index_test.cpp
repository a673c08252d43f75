#include "engine/storage/secondary_index.h"

#include <gtest/gtest.h>

#include <random>

#include "engine/storage/row_memory.h"

namespace tessdb {
namespace {

// The parameter is the size of a key.
class IndexCompactionTest : public testing::TestWithParam<std::size_t> {};

TEST_P(IndexCompactionTest, ReturnsTheMemoryOfRemovedEntriesAndKeepsTheOthers) {
  RowMemory memory;
  SecondaryIndex index(memory.get_index_blocks());
  std::mt19937_64 random(1);
  std::vector<std::string> keys;
  while (index.get_bytes() < 24 * kMiB) {
    index.add_entry(keys.emplace_back(encode_to_string(random())).append(GetParam() - 8, 'k'));
  }
  EXPECT_NEAR(memory.get_allocated_bytes(), 26 * kMiB, 4 * kMiB);
  for (const std::size_t count = keys.size() / 10; keys.size() > count; keys.pop_back()) {
    index.remove_entry(keys.back(), 7);
  }
  while (memory.compact_rows({index.get_bytes()}, 0)) {
  }
  EXPECT_LT(memory.get_allocated_bytes(), 12 * kMiB);

  std::ranges::sort(keys);
  for (const bool is_descending : {false, true}) {
    std::vector<std::string> visited_keys;
    const RowVersion version = index.visit_range({{}, {}, is_descending}, [&](ByteView key) {
      visited_keys.emplace_back(key);
      return true;
    });
    EXPECT_EQ(version, 7);
    EXPECT_TRUE(visited_keys == keys);
    std::ranges::reverse(keys);
  }
}

INSTANTIATE_TEST_SUITE_P(KeySizes, IndexCompactionTest, testing::Values(16, 500));

}  // namespace
}  // namespace tessdb
