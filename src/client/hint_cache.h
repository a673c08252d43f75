#pragma once

#include <cstdint>
#include <cstdlib>
#include <memory>
#include <mutex>
#include <span>
#include <string>

#include "common/buffer.h"
#include "common/prefetch.h"

namespace tessdb {

// A fixed-size, set-associative cache from the hash of a unique key to an encoded primary key.
// Thread-safe without locks. Entries may overlap or be written concurrently; a checksum turns a
// damaged one into a miss. The rare wrong hit is harmless, because the server verifies every hint.
class HintCache {
 public:
  // Longer primary keys are not cached.
  static constexpr std::size_t kMaxPrimaryKeySize = 121;

  // Memory becomes resident only as entries are stored.
  explicit HintCache(std::size_t size_bytes);
  // Returns this process's cache of that size, which exists while a client uses it.
  static std::shared_ptr<HintCache> get_shared_instance(std::size_t size_bytes);

  // Makes all memory resident, so that no later call waits for a page fault.
  void prefault_memory();

  // Sets `primary_key` and returns true on a hit.
  bool find_hint(std::uint64_t key_hash, std::string& primary_key) const;
  // An empty `primary_key` removes the entry.
  void store_hint(std::uint64_t key_hash, ByteView primary_key);
  // Starts loading the entry into the processor's cache.
  void prefetch_hint(std::uint64_t key_hash) const { prefetch_memory(get_bucket(key_hash), 1); }

 private:
  // A bucket is one cache line of four slots.
  static constexpr std::size_t kWordsPerSlot = 2;
  static constexpr std::size_t kWordsPerBucket = 8;
  static constexpr std::size_t kBucketSize = kWordsPerBucket * sizeof(std::uint64_t);

  [[nodiscard]] std::uint64_t* get_bucket(std::uint64_t key_hash) const {
    return &words_[((key_hash >> 32) * bucket_count_ >> 32) * kWordsPerBucket];
  }
  // Returns the slot that has the tag of `key_hash`, or nullptr.
  [[nodiscard]] std::uint64_t* find_slot(std::uint64_t key_hash) const;
  // Returns an empty slot of the bucket, or else the one to evict.
  [[nodiscard]] std::uint64_t* choose_slot(std::uint64_t key_hash) const;

  std::size_t bucket_count_;
  std::unique_ptr<void, decltype(&std::free)> allocation_{nullptr, std::free};
  std::span<std::uint64_t> words_;
  std::once_flag prefault_flag_;
};

}  // namespace tessdb
