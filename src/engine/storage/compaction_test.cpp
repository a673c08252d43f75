#include <gtest/gtest.h>

#include <random>

#include "engine/program/key_encoding.h"
#include "engine/storage/row_memory.h"
#include "engine/storage/table_store.h"
#include "engine/storage/test_database.h"

namespace tessdb {
namespace {

constexpr std::uint64_t kLimit = 96 * kMiB;

// The parameter is true for a table with a B-tree, and false for one with a hash index.
class CompactionTest : public testing::TestWithParam<bool> {
 protected:
  CompactionTest() {
    TableSchema schema{"item", {{"id"}, {"part"}, {"data", ValueType::kBytes}}, {"id", "part"}};
    if (GetParam()) {
      schema.partition_key = {"id"};
    }
    store_.set_catalog(*Catalog().apply_change(CreateTable{schema}));
  }

  void apply_write(WriteKind kind, const std::string& key, ByteView body = {}) {
    ASSERT_TRUE(store_.apply(encode_to_string(RowWrite{kind, kTable, key, body}), 1, nullptr));
  }
  // Inserts rows until the limit would refuse one. A compaction step follows each 100 writes.
  void fill_store(std::size_t data_size, bool compacts) {
    const RowLayout& layout = store_.find_table(kTable)->get_table().layout;
    const std::string data(data_size, 'x');
    while (store_.get_used_bytes() +
               store_.get_memory().count_excess_bytes({store_.get_logical_bytes()}) + data_size <
           kLimit) {
      const std::array<ValueView, 3> values{++last_id_, std::int64_t{0}, Bytes{data}};
      std::string body(layout.compute_body_size(values), '\0');
      layout.write_body(values, body.data());
      Buffer key;
      append_key_value(key, values[0]);
      append_key_value(key, values[1]);
      apply_write(WriteKind::kPut, keys_.emplace_back(key.get_view()), body);
      if (compacts && last_id_ % 100 == 0) {
        store_.get_memory().compact_rows({store_.get_logical_bytes()}, kLimit);
      }
    }
  }
  void erase_nine_tenths() {
    std::ranges::shuffle(keys_, random_);
    for (const std::size_t count = keys_.size() / 10; keys_.size() > count; keys_.pop_back()) {
      apply_write(WriteKind::kErase, keys_.back());
    }
  }

  static constexpr TableId kTable{1};
  RowStore store_;
  std::vector<std::string> keys_;
  std::int64_t last_id_ = 0;
  std::mt19937 random_{1};
};

TEST_P(CompactionTest, RefillsWithLargerRowsReachTheLimitAndStayNearIt) {
  for (const std::size_t data_size : {500, 12'000, 200'000}) {
    erase_nine_tenths();
    fill_store(data_size, /*compacts=*/true);
    EXPECT_GT(store_.get_logical_bytes(), kLimit * 9 / 10) << data_size;
    EXPECT_LT(store_.get_memory().get_allocated_bytes(), kLimit * 5 / 4) << data_size;
  }
}

TEST_P(CompactionTest, FreeBlocksCountTowardTheLimitUntilTheyAreCompacted) {
  fill_store(500, /*compacts=*/false);
  erase_nine_tenths();
  fill_store(100'000, /*compacts=*/false);
  EXPECT_LT(store_.get_logical_bytes(), kLimit / 2);
  EXPECT_LT(store_.get_memory().get_allocated_bytes(), kLimit * 5 / 4);

  const std::uint64_t expected_digest = TestDatabase::compute_digest(store_);
  while (store_.get_memory().compact_rows({store_.get_logical_bytes()}, kLimit)) {
  }
  EXPECT_EQ(TestDatabase::compute_digest(store_), expected_digest);
  EXPECT_LT(store_.get_memory().get_allocated_bytes(), store_.get_logical_bytes() + 16 * kMiB);
  EXPECT_FALSE(store_.get_memory().compact_rows({store_.get_logical_bytes()}, kLimit));
  for (const std::string& key : keys_) {
    ASSERT_NE(store_.find_table(kTable)->find_row(key), nullptr);
  }
}

INSTANTIATE_TEST_SUITE_P(Indexes, CompactionTest, testing::Bool());

}  // namespace
}  // namespace tessdb
