#include "client/hint_cache.h"

#define XXH_INLINE_ALL
#include <sys/mman.h>
#include <xxhash.h>

#include <array>
#include <atomic>
#include <map>
#include <new>

namespace tessdb {
namespace {

// An entry is a 2-byte tag, a 1-byte size, a 4-byte checksum and the key. With a key of more than
// 9 bytes, it extends over the following slots.
constexpr std::size_t kSizeOffset = 2;
constexpr std::size_t kChecksumOffset = 3;
constexpr std::size_t kKeyOffset = 7;
constexpr std::size_t kPageSize = 4 * kKiB;
constexpr std::size_t kWordSize = sizeof(std::uint64_t);

constexpr std::size_t count_words(std::size_t key_size) {
  return (kKeyOffset + key_size + kWordSize - 1) / kWordSize;
}

constexpr std::size_t kMaxEntryWordCount = count_words(HintCache::kMaxPrimaryKeySize);
using Entry = std::array<char, kMaxEntryWordCount * kWordSize>;

std::uint32_t compute_checksum(std::uint64_t key_hash, ByteView primary_key) {
  return XXH3_64bits_withSeed(primary_key.data(), primary_key.size(), key_hash);
}

// It is never 0, which is the tag of an empty slot.
std::uint16_t compute_tag(std::uint64_t key_hash) { return key_hash | 1; }

std::uint64_t load_word(std::uint64_t& word) {
  return std::atomic_ref(word).load(std::memory_order_relaxed);
}

void store_word(std::uint64_t& word, std::uint64_t value) {
  std::atomic_ref(word).store(value, std::memory_order_relaxed);
}

}  // namespace

HintCache::HintCache(std::size_t size_bytes)
    : bucket_count_(std::min<std::size_t>(size_bytes / kBucketSize, UINT32_MAX)) {
  const std::size_t word_count = bucket_count_ * kWordsPerBucket + kMaxEntryWordCount;
  std::size_t allocation_size = word_count * kWordSize + kPageSize;
  allocation_.reset(std::calloc(allocation_size, 1));
  void* start = allocation_.get();
  if (start == nullptr) {
    throw std::bad_alloc();
  }
  std::align(kPageSize, word_count * kWordSize, start, allocation_size);
  words_ = {static_cast<std::uint64_t*>(start), word_count};
  // With small pages, filling the cache takes two page faults for each page.
  madvise(start, words_.size_bytes(), MADV_HUGEPAGE);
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

void HintCache::prefault_memory() {
  std::call_once(prefault_flag_, [this] {
    for (std::size_t index = 0; index < words_.size(); index += kPageSize / kWordSize) {
      std::uint64_t expected = 0;
      std::atomic_ref(words_[index]).compare_exchange_strong(expected, 0);  // Changes no entry.
    }
  });
}

std::uint64_t* HintCache::find_slot(std::uint64_t key_hash) const {
  std::uint64_t* bucket = get_bucket(key_hash);
  std::uint64_t* slot = nullptr;
  // An early exit would be an unpredictable branch.
  for (std::size_t index = 0; index < kWordsPerBucket; index += kWordsPerSlot) {
    const auto tag = static_cast<std::uint16_t>(load_word(bucket[index]));
    slot = tag == compute_tag(key_hash) ? &bucket[index] : slot;
  }
  return slot;
}

std::uint64_t* HintCache::choose_slot(std::uint64_t key_hash) const {
  std::uint64_t* bucket = get_bucket(key_hash);
  // The choice depends on the contents, so that two busy keys do not keep evicting each other.
  std::uint64_t contents_hash = key_hash;
  for (std::size_t index = 0; index < kWordsPerBucket; index += kWordsPerSlot) {
    const std::uint64_t word = load_word(bucket[index]);
    if (word == 0) {
      return &bucket[index];
    }
    contents_hash += word;
  }
  return &bucket[(contents_hash >> 32) * kWordsPerSlot % kWordsPerBucket];
}

bool HintCache::find_hint(std::uint64_t key_hash, std::string& primary_key) const {
  std::uint64_t* slot = find_slot(key_hash);
  if (slot == nullptr) {
    return false;
  }
  Entry entry;
  store_unaligned(entry.data(), load_word(*slot));
  const auto key_size = static_cast<std::uint8_t>(entry[kSizeOffset]);
  if (key_size == 0 || key_size > kMaxPrimaryKeySize) {
    return false;
  }
  for (std::size_t index = 1; index < count_words(key_size); ++index) {
    store_unaligned(&entry[index * kWordSize], load_word(slot[index]));
  }
  const ByteView key(&entry[kKeyOffset], key_size);
  if (load_unaligned<std::uint32_t>(&entry[kChecksumOffset]) != compute_checksum(key_hash, key)) {
    return false;
  }
  primary_key = key;
  return true;
}

void HintCache::store_hint(std::uint64_t key_hash, ByteView primary_key) {
  std::uint64_t* slot = find_slot(key_hash);
  if (bucket_count_ == 0 || primary_key.empty() || primary_key.size() > kMaxPrimaryKeySize) {
    if (slot != nullptr) {
      store_word(*slot, 0);
    }
    return;
  }
  if (slot == nullptr) {
    slot = choose_slot(key_hash);
  }
  Entry entry{};
  store_unaligned(entry.data(), compute_tag(key_hash));
  entry[kSizeOffset] = static_cast<char>(primary_key.size());
  store_unaligned(&entry[kChecksumOffset], compute_checksum(key_hash, primary_key));
  primary_key.copy(&entry[kKeyOffset], primary_key.size());
  for (std::size_t index = 0; index < count_words(primary_key.size()); ++index) {
    store_word(slot[index], load_unaligned<std::uint64_t>(&entry[index * kWordSize]));
  }
}

}  // namespace tessdb
