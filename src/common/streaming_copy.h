#pragma once

#ifdef __SSE2__
#include <emmintrin.h>
#endif

#include <cstdint>

#include "common/buffer.h"

namespace tessdb {

// Copies `bytes` to memory that this process will not read soon. Whole cache lines are neither
// loaded nor kept in the processor's cache. Other threads may see later stores before these.
inline void copy_past_cache(char* destination, ByteView bytes) {
#ifdef __SSE2__
  constexpr std::size_t kLineSize = 64;
  const std::size_t head_size = -reinterpret_cast<std::uintptr_t>(destination) % kLineSize;
  if (bytes.size() >= head_size + kLineSize) {
    destination = store_bytes(destination, bytes.substr(0, head_size));
    for (bytes.remove_prefix(head_size); bytes.size() >= kLineSize;
         bytes.remove_prefix(kLineSize), destination += kLineSize) {
      for (std::size_t offset = 0; offset < kLineSize; offset += sizeof(__m128i)) {
        _mm_stream_si128(reinterpret_cast<__m128i*>(destination + offset),
                         load_unaligned<__m128i>(bytes.data() + offset));
      }
    }
  }
#endif
  store_bytes(destination, bytes);
}

}  // namespace tessdb
