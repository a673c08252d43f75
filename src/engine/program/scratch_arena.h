#pragma once

#include <memory>
#include <span>
#include <vector>

#include "common/buffer.h"

namespace tessdb {

// Memory with stable addresses for the duration of one execution. `clear` keeps the first chunk.
// Unlike std::pmr::monotonic_buffer_resource, it allocates inline and is free to construct.
class ScratchArena {
 public:
  // The elements are uninitialized. T is trivially copyable and needs at most 8-byte alignment.
  template <typename T>
  std::span<T> allocate_array(std::size_t count) {
    // NOLINTNEXTLINE(bugprone-sizeof-expression): T may be a pointer.
    const std::size_t size = (count * sizeof(T) + 7) / 8 * 8;
    if (size > free_space_.size()) [[unlikely]] {
      add_chunk(size);
    }
    T* elements = reinterpret_cast<T*>(free_space_.data());
    free_space_ = free_space_.subspan(size);
    return {elements, count};
  }

  ByteView copy_bytes(ByteView bytes) {
    char* copy = allocate_array<char>(bytes.size()).data();
    store_bytes(copy, bytes);
    return {copy, bytes.size()};
  }

  void clear() {
    if (chunks_.size() > 1) [[unlikely]] {
      free_later_chunks();
    }
    free_space_ = first_chunk_;
  }

 private:
  static constexpr std::size_t kChunkSize = 16 * kKiB;

  [[gnu::noinline]] void add_chunk(std::size_t min_size) {
    const std::size_t size = std::max(min_size, kChunkSize);
    free_space_ = {chunks_.emplace_back(new char[size]).get(), size};
    first_chunk_ = {chunks_.front().get(), kChunkSize};
  }
  [[gnu::noinline]] void free_later_chunks() { chunks_.resize(1); }

  std::vector<std::unique_ptr<char[]>> chunks_;
  std::span<char> first_chunk_;
  std::span<char> free_space_;
};

}  // namespace tessdb
