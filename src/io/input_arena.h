#pragma once

#include <vector>

#include "common/buffer.h"

namespace tessdb {

// Holds the input of one loop iteration. All connections read into the same block, so an idle
// connection owns no input buffer. Not thread-safe.
class InputArena {
 public:
  // Returns `size` uninitialized bytes that are valid until clear.
  char* allocate_bytes(std::size_t size) {
    size += kPadding;
    if (block_.capacity() - block_.size() < size) {
      const std::size_t capacity = std::max(size, std::min(2 * block_.capacity(), kMaxBlockSize));
      retain_buffer(std::exchange(block_, Buffer()));
      block_.reserve(capacity);
    }
    return block_.extend(size);
  }

  // Returns an empty buffer that is valid until the next call.
  Buffer& get_scratch_buffer() {
    scratch_.clear();
    return scratch_;
  }

  // Keeps the bytes of `buffer` valid until clear.
  void retain_buffer(Buffer buffer) { retained_.push_back(std::move(buffer)); }

  void clear() {
    block_.clear();
    retained_.clear();
  }

 private:
  static constexpr std::size_t kMaxBlockSize = 4 * kMiB;
  // Read sizes are often powers of two, which would map all reads to the same cache sets.
  static constexpr std::size_t kPadding = kKiB;

  Buffer block_;
  Buffer scratch_;
  std::vector<Buffer> retained_;
};

}  // namespace tessdb
