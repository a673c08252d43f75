#pragma once

#include <cstddef>

namespace tessdb {

// A hash table keeps the capacity of its largest burst, and then each access to its few elements
// misses the processor's cache. Takes amortized constant time, and invalidates iterators.
template <typename HashTable>
void shrink_if_sparse(HashTable& table) {
  constexpr std::size_t kMinBucketCount = 256;
  if (table.bucket_count() > kMinBucketCount + 16 * table.size()) [[unlikely]] {
    table.rehash(kMinBucketCount / 2 + 2 * table.size());
  }
}

}  // namespace tessdb
