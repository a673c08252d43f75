#include "engine/storage/ordered_index.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace tessdb {
namespace {

// The parameter is the size of the prefix that many keys have in common.
class OrderedIndexTest : public testing::TestWithParam<std::size_t> {
 protected:
  // The bytes include those that pad an abbreviated key and an unused entry.
  std::string draw_key() {
    constexpr ByteView kAlphabet("\x00\x01\x80\xFF", 4);
    std::string key(GetParam(), kAlphabet[random_() % kAlphabet.size()]);
    for (auto count = random_() % 10 == 0 ? random_() % 8 : 8; count > 0; --count) {
      key += kAlphabet[random_() % kAlphabet.size()];
    }
    // Sibling nodes then share prefixes of different sizes.
    for (std::size_t index = GetParam() + 3; GetParam() > 30 && index-- > GetParam();) {
      key.insert(std::min(index, key.size()), 9, '\0');
    }
    return key;
  }

  Row* find_expected_row(const std::string& key) {
    const auto entry = model_.find(key);
    return entry == model_.end() ? nullptr : entry->second.get();
  }

  void put_key(const std::string& key) {
    auto row = std::make_unique<Row[]>(2 + key.size() / sizeof(Row));
    row[0].key_size = key.size();
    key.copy(reinterpret_cast<char*>(&row[1]), key.size());
    ASSERT_EQ(index_.put_row(row.get()), find_expected_row(key));
    model_[key] = std::move(row);
  }

  void remove_key(const std::string& key) {
    ASSERT_EQ(index_.remove_row(key), find_expected_row(key));
    model_.erase(std::string(key));
  }

  void check_range(const KeyRange& range, std::size_t row_limit) {
    std::vector<const Row*> expected;
    const auto add_rows = [&](auto entry, auto end) {
      for (; entry != end && range.contains(entry->first) && expected.size() < row_limit; ++entry) {
        expected.push_back(entry->second.get());
      }
    };
    const auto end = range.upper.empty() ? model_.end() : model_.lower_bound(range.upper);
    range.is_descending ? add_rows(std::make_reverse_iterator(end), model_.rend())
                        : add_rows(model_.lower_bound(range.lower), model_.end());
    std::vector<const Row*> rows;
    const bool is_complete = index_.visit_range(range, [&](const Row& row) {
      rows.push_back(&row);
      return rows.size() < row_limit;
    });
    ASSERT_EQ(rows, expected);
    ASSERT_EQ(is_complete, rows.size() < row_limit);
  }

  void check_lookups(const std::string& key) {
    ASSERT_EQ(index_.find_row(key), find_expected_row(key));
    const bool is_descending = random_() % 2 == 0;
    const std::string upper = random_() % 2 == 0 ? draw_key() : key.substr(0, key.size() - 2) + 'z';
    check_range({key, upper, is_descending}, 40);
    if (random_() % 2000 == 0) {
      check_range({"", "", is_descending}, SIZE_MAX);
    }
  }

  // Changes random keys until the index has `row_count` rows.
  void resize_index(std::size_t row_count) {
    while (model_.size() != row_count && !HasFailure()) {
      std::string key = draw_key();
      if ((model_.size() < row_count) == (random_() % 5 > 0)) {
        put_key(key);
      } else {
        const auto next = model_.lower_bound(key);
        if (!model_.empty() && random_() % 8 > 0) {
          key = (next == model_.end() ? model_.begin() : next)->first;
        }
        remove_key(key);
      }
      if (random_() % 4 == 0) {
        check_lookups(key);
      }
    }
    check_range({}, SIZE_MAX);
  }

  RowAllocator allocator_;
  OrderedIndex index_{allocator_};
  std::map<std::string, std::unique_ptr<Row[]>> model_;
  std::mt19937 random_{1};
};

TEST_P(OrderedIndexTest, MatchesAMapWhileItGrowsAndShrinks) {
  for (const std::size_t row_count : {20000, 100, 2000, 0, 50}) {
    resize_index(row_count);
  }
}

TEST_P(OrderedIndexTest, QueueOfAscendingKeysReusesItsMemory) {
  const auto make_key = [](int number) {
    return std::string(GetParam(), 'k') + std::to_string(100000 + number);
  };
  for (int number = 0; number < 30000; ++number) {
    put_key(make_key(number));
    remove_key(make_key(number - 2000));
    if (number % 31 == 0) {  // Often the first key of a new leaf.
      remove_key(make_key(number));
    }
  }
  check_range({"", "", true}, SIZE_MAX);
  EXPECT_LE(allocator_.get_chunk_bytes(), 256 * kKiB);
}

TEST_P(OrderedIndexTest, ProbeEndsAtItsRow) {
  resize_index(3000);
  for (const auto& [key, row] : model_) {
    OrderedIndex::Probe probe = index_.make_probe(key);
    while (OrderedIndex::advance_probe(probe)) {
    }
    ASSERT_EQ(
        std::ranges::count(OrderedIndex::list_candidates(probe, TreeNode::kCapacity), row.get()),
        1);
  }
}

INSTANTIATE_TEST_SUITE_P(PrefixSizes, OrderedIndexTest, testing::Values(0, 6, 11, 15, 30, 31));

}  // namespace
}  // namespace tessdb
