#pragma once

#include <cstdint>
#include <cstdlib>
#include <memory>
#include <string>

#include "common/buffer.h"

namespace tessdb {

// A fixed-size, direct-mapped cache from the hash of a unique key to an encoded primary key.
// Thread-safe without locks. Entries may overlap or be written concurrently; a checksum turns a
// damaged one into a miss. The rare wrong hit is harmless, because the server verifies every hint.
class HintCache {
 public:
  // Longer primary keys are not cached.
  static constexpr std::size_t kMaxPrimaryKeySize = 123;

  // Memory becomes resident only as entries are stored.
  explicit HintCache(std::size_t size_bytes);
  // Returns this process's cache of that size, which exists while a client uses it.
  static std::shared_ptr<HintCache> get_shared_instance(std::size_t size_bytes);

  // Sets `primary_key` and returns true on a hit.
  bool find_hint(std::uint64_t key_hash, std::string& primary_key) const;
  // An empty `primary_key` removes the entry.
  void store_hint(std::uint64_t key_hash, ByteView primary_key);
  // Starts loading the entry into the processor's cache.
  void prefetch_hint(std::uint64_t key_hash) const { __builtin_prefetch(get_slot(key_hash)); }

 private:
  static constexpr std::size_t kWordsPerSlot = 2;

  [[nodiscard]] std::uint64_t* get_slot(std::uint64_t key_hash) const {
    return words_.get() + ((key_hash >> 32) * slot_count_ >> 32) * kWordsPerSlot;
  }

  std::size_t slot_count_;
  std::unique_ptr<std::uint64_t, decltype(&std::free)> words_;
};

}  // namespace tessdb
