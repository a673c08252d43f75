#pragma once

#include "common/buffer.h"
#include "common/prefetch.h"

namespace tessdb {

// A FIFO queue of contiguous bytes that allocates nothing in the steady state.
class ByteQueue {
 public:
  // Returns the buffer to which the producer appends.
  Buffer& get_tail() { return buffer_; }
  // The view is valid until the queue changes.
  [[nodiscard]] ByteView get_view() const { return {buffer_.data() + head_, size()}; }
  [[nodiscard]] std::size_t size() const { return buffer_.size() - head_; }
  [[nodiscard]] bool empty() const { return size() == 0; }

  // Starts loading the memory to which the next `size` bytes will be appended.
  void prefetch_tail(std::size_t size) const {
    prefetch_memory(buffer_.data() + buffer_.size(), size);
  }

  // Precondition: `count` <= size().
  void pop_front(std::size_t count) {
    head_ += count;
    if (empty()) {
      clear();
    } else if (head_ >= kMinCompactionBytes && head_ >= 2 * size()) {
      std::memcpy(buffer_.data(), buffer_.data() + head_, size());
      buffer_.truncate(size());
      head_ = 0;
    }
  }

  // Precondition: `offset` + `count` <= size().
  void erase_bytes(std::size_t offset, std::size_t count) {
    char* first = buffer_.data() + head_ + offset;
    std::memmove(first, first + count, size() - offset - count);
    buffer_.truncate(buffer_.size() - count);
  }

  void clear() {
    head_ = 0;
    buffer_.clear();
    if (buffer_.capacity() > kMaxIdleCapacity) {
      buffer_ = Buffer();
    }
  }

 private:
  static constexpr std::size_t kMinCompactionBytes = kKiB;
  static constexpr std::size_t kMaxIdleCapacity = kMiB;

  Buffer buffer_;
  std::size_t head_ = 0;
};

}  // namespace tessdb
