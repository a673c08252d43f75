#pragma once

#include <bit>
#include <vector>

#include "common/buffer.h"

namespace tessdb {

// Reuses the buffers of the batches that a thread has received for those that it sends. A new one
// would be outside the processor's cache, would grow by copying, and would be freed by another
// thread than the one that allocated it. Not thread-safe.
class BatchBufferPool {
 public:
  // Returns an empty buffer for a batch of about `expected_size` bytes.
  Buffer acquire_buffer(std::size_t expected_size) {
    Buffer buffer;
    if (!buffers_.empty()) {
      buffer = std::move(buffers_.back());
      buffers_.pop_back();
    }
    buffer.reserve(std::bit_ceil(std::min(expected_size, kMaxCapacity)));
    prefetch_for_writing(buffer.data(), std::min(expected_size, kMaxPrefetchedSize));
    return buffer;
  }

  void release_buffer(Buffer buffer) {
    if (buffers_.size() < kMaxBufferCount && buffer.capacity() <= kMaxCapacity) {
      buffer.clear();
      buffers_.push_back(std::move(buffer));
    }
  }

 private:
  // The lines were last written by another core, which must give them up.
  static void prefetch_for_writing(const char* bytes, std::size_t size) {
    constexpr std::size_t kCacheLineSize = 64;
    for (std::size_t offset = 0; offset < size; offset += kCacheLineSize) {
#ifdef __x86_64__
      asm volatile("prefetchw %0" : : "m"(bytes[offset]));  // GCC emits it only with -mprfchw.
#else
      __builtin_prefetch(bytes + offset, 1);
#endif
    }
  }

  static constexpr std::size_t kMaxBufferCount = 16;
  static constexpr std::size_t kMaxCapacity = 32 * kKiB;
  static constexpr std::size_t kMaxPrefetchedSize = kKiB;

  std::vector<Buffer> buffers_;
};

}  // namespace tessdb
