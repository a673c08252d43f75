#include "client/hint_cache.h"

#define XXH_INLINE_ALL
#include <sys/mman.h>
#include <xxhash.h>

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <new>

namespace tessdb {
namespace {

// An entry is a 4-byte checksum, a 1-byte size and the key. It extends over the following slots.
constexpr std::size_t kSizeOffset = 4;
constexpr std::size_t kKeyOffset = 5;
constexpr std::size_t kWordSize = sizeof(std::uint64_t);

constexpr std::size_t count_words(std::size_t key_size) {
  return (kKeyOffset + key_size + kWordSize - 1) / kWordSize;
}

constexpr std::size_t kMaxEntryWordCount = count_words(HintCache::kMaxPrimaryKeySize);
using Entry = std::array<char, kMaxEntryWordCount * kWordSize>;

std::uint32_t compute_checksum(std::uint64_t key_hash, ByteView primary_key) {
  return XXH3_64bits_withSeed(primary_key.data(), primary_key.size(), key_hash);
}

void load_word(Entry& entry, std::uint64_t* slot, std::size_t index) {
  store_unaligned(&entry[index * kWordSize],
                  std::atomic_ref(slot[index]).load(std::memory_order_relaxed));
}

}  // namespace

HintCache::HintCache(std::size_t size_bytes)
    : slot_count_(std::min<std::size_t>(size_bytes / (kWordsPerSlot * kWordSize), UINT32_MAX)),
      words_(static_cast<std::uint64_t*>(
                 std::calloc(slot_count_ * kWordsPerSlot + kMaxEntryWordCount, kWordSize)),
             std::free) {
  if (!words_) {
    throw std::bad_alloc();
  }
  // With small pages, filling the cache takes two page faults for each page.
  constexpr std::uintptr_t kPageSize = 4096;
  char* bytes = reinterpret_cast<char*>(words_.get());
  madvise(bytes - reinterpret_cast<std::uintptr_t>(bytes) % kPageSize, size_bytes, MADV_HUGEPAGE);
}

std::shared_ptr<HintCache> HintCache::get_shared_instance(std::size_t size_bytes) {
  static std::mutex mutex;
  static std::map<std::size_t, std::weak_ptr<HintCache>> cache_by_size;
  const std::scoped_lock lock(mutex);
  std::shared_ptr<HintCache> cache = cache_by_size[size_bytes].lock();
  if (!cache) {
    cache = std::make_shared<HintCache>(size_bytes);
    cache_by_size[size_bytes] = cache;
  }
  return cache;
}

bool HintCache::find_hint(std::uint64_t key_hash, std::string& primary_key) const {
  std::uint64_t* slot = get_slot(key_hash);
  Entry entry;
  load_word(entry, slot, 0);
  const auto key_size = static_cast<std::uint8_t>(entry[kSizeOffset]);
  if (key_size == 0 || key_size > kMaxPrimaryKeySize) {
    return false;
  }
  for (std::size_t index = 1; index < count_words(key_size); ++index) {
    load_word(entry, slot, index);
  }
  const ByteView key(&entry[kKeyOffset], key_size);
  if (load_unaligned<std::uint32_t>(entry.data()) != compute_checksum(key_hash, key)) {
    return false;
  }
  primary_key = key;
  return true;
}

void HintCache::store_hint(std::uint64_t key_hash, ByteView primary_key) {
  if (slot_count_ == 0) {
    return;
  }
  if (primary_key.size() > kMaxPrimaryKeySize) {
    primary_key = {};
  }
  if (std::string old_key; primary_key.empty() && !find_hint(key_hash, old_key)) {
    return;  // The slot may hold the entry of another key.
  }
  Entry entry{};
  store_unaligned(entry.data(), compute_checksum(key_hash, primary_key));
  entry[kSizeOffset] = static_cast<char>(primary_key.size());
  primary_key.copy(&entry[kKeyOffset], primary_key.size());
  std::uint64_t* slot = get_slot(key_hash);
  for (std::size_t index = 0; index < count_words(primary_key.size()); ++index) {
    std::atomic_ref(slot[index])
        .store(load_unaligned<std::uint64_t>(&entry[index * kWordSize]), std::memory_order_relaxed);
  }
}

}  // namespace tessdb
