#pragma once

#include <vector>

#include "common/buffer.h"

namespace tessdb {

// Holds the input of one loop iteration. All connections read into the same block, so an idle
// connection owns no input buffer and the block stays in the cache. Not thread-safe.
class InputArena {
 public:
  // Returns a buffer to which `size` bytes can be appended without a reallocation.
  Buffer& reserve_block(std::size_t size) {
    if (block_.capacity() - block_.size() < size) {
      const std::size_t capacity = std::max(size, std::min(2 * block_.capacity(), kMaxBlockSize));
      retain_buffer(std::move(block_));
      block_ = Buffer();
      block_.reserve(capacity);
    }
    return block_;
  }

  // Keeps the bytes of `buffer` valid until clear.
  void retain_buffer(Buffer buffer) { retained_.push_back(std::move(buffer)); }

  // Returns an empty buffer whose content is valid until the next call.
  Buffer& get_scratch_buffer() {
    scratch_.clear();
    return scratch_;
  }

  void clear() {
    block_.clear();
    retained_.clear();
  }

 private:
  static constexpr std::size_t kMaxBlockSize = 2 * kMiB;

  Buffer block_;
  Buffer scratch_;
  std::vector<Buffer> retained_;
};

}  // namespace tessdb
