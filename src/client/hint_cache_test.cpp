#include "client/hint_cache.h"

#include <gtest/gtest.h>

#include <thread>

#include "common/topology.h"

namespace tessdb {
namespace {

std::uint64_t hash_number(int number) { return hash_partition_key(std::to_string(number)); }

std::string make_primary_key(int number) {
  return std::string(number % 100, 'x') + std::to_string(number);
}

TEST(HintCacheTest, StoresReplacesAndRemoves) {
  HintCache cache(kKiB);
  std::string key;
  EXPECT_FALSE(cache.find_hint(5, key));
  for (const std::string& stored : {std::string(HintCache::kMaxPrimaryKeySize, 'a'), {"b"}}) {
    cache.store_hint(5, stored);
    ASSERT_TRUE(cache.find_hint(5, key));
    EXPECT_EQ(key, stored);
  }
  EXPECT_FALSE(cache.find_hint(6, key)) << "hashes 5 and 6 share a bucket";
  cache.store_hint(6, "");
  EXPECT_TRUE(cache.find_hint(5, key));
  cache.store_hint(5, std::string(HintCache::kMaxPrimaryKeySize + 1, 'a'));
  EXPECT_FALSE(cache.find_hint(5, key));
}

TEST(HintCacheTest, KeepsNearlyAllKeysAtHalfOfItsCapacity) {
  constexpr int kKeyCount = 2048;
  HintCache cache(64 * kKiB);
  for (int number = 0; number < kKeyCount; ++number) {
    cache.store_hint(hash_number(number), std::to_string(number));
  }
  cache.prefault_memory();
  int hit_count = 0;
  for (int number = 0; number < kKeyCount; ++number) {
    std::string key;
    hit_count += cache.find_hint(hash_number(number), key) && key == std::to_string(number);
  }
  EXPECT_GT(hit_count, kKeyCount * 94 / 100);
}

TEST(HintCacheTest, SizeZeroDisablesIt) {
  HintCache cache(0);
  cache.store_hint(5, "key");
  std::string key;
  EXPECT_FALSE(cache.find_hint(5, key));
}

TEST(HintCacheTest, OverlappingConcurrentWritesCauseOnlyMisses) {
  HintCache cache(16 * kKiB);
  const auto use_cache = [&cache](int stride) {
    int hit_count = 0;
    for (int step = 0; step < 20000; ++step) {
      const int number = step * stride % 499;
      if (std::string key; cache.find_hint(hash_number(number), key)) {
        ASSERT_EQ(key, make_primary_key(number));
        ++hit_count;
      } else {
        cache.store_hint(hash_number(number), make_primary_key(number));
      }
    }
    EXPECT_GT(hit_count, 0);
  };
  const std::jthread other_thread(use_cache, 3);
  use_cache(7);
}

}  // namespace
}  // namespace tessdb
