#pragma once

#include <cstddef>

namespace tessdb {

// Starts loading `size` bytes at `address` into the processor's cache. The address need not be
// valid.
inline void prefetch_memory(const void* address, std::size_t size) {
  constexpr std::size_t kCacheLineSize = 64;
  const char* bytes = static_cast<const char*>(address);
  for (std::size_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(bytes + offset);
  }
  __builtin_prefetch(bytes + size - 1);
  asm volatile("");  // GCC deletes the calls of a function whose only effect is a prefetch.
}

}  // namespace tessdb
