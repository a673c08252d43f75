#pragma once

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <memory>
#include <string_view>
#include <utility>

namespace tessdb {

// Bytes owned by someone else.
using ByteView = std::string_view;

inline constexpr std::size_t kKiB = 1024;
inline constexpr std::size_t kMiB = 1024 * kKiB;
inline constexpr std::size_t kGiB = 1024 * kMiB;

template <typename T>
T load_unaligned(const char* source) {
  T value;
  std::memcpy(&value, source, sizeof(T));  // NOLINT(bugprone-sizeof-expression): T may be a pointer
  return value;
}

template <typename T>
void store_unaligned(char* destination, T value) {
  std::memcpy(destination, &value, sizeof(T));
}

// Most keys have 8 to 16 bytes, which two words cover. A library call would cost several times
// more.
inline bool is_covered_by_two_words(std::size_t size) { return size - 8 <= 8; }

// Returns the end of the copy. Precondition: the source and the destination do not overlap.
[[gnu::always_inline]] inline char* store_bytes(char* destination, ByteView bytes) {
  const std::size_t size = bytes.size();
  if (is_covered_by_two_words(size)) {
    std::memcpy(destination, bytes.data(), 8);
    std::memcpy(destination + size - 8, bytes.data() + size - 8, 8);
  } else if (size > 0) {
    std::memcpy(destination, bytes.data(), size);
  }
  return destination + size;
}

[[gnu::always_inline]] inline bool are_keys_equal(ByteView left, ByteView right) {
  const std::size_t size = left.size();
  if (size != right.size() || !is_covered_by_two_words(size)) {
    return left == right;
  }
  return std::memcmp(left.data(), right.data(), 8) == 0 &&
         std::memcmp(left.data() + size - 8, right.data() + size - 8, 8) == 0;
}

// A growable byte array. Unlike std::string, it appends inline and grows without initializing.
class Buffer {
 public:
  Buffer() = default;
  Buffer(Buffer&& other) noexcept { *this = std::move(other); }
  Buffer& operator=(Buffer&& other) noexcept {
    data_ = std::move(other.data_);
    size_ = std::exchange(other.size_, 0);
    capacity_ = std::exchange(other.capacity_, 0);
    return *this;
  }

  [[nodiscard]] char* data() { return data_.get(); }
  [[nodiscard]] const char* data() const { return data_.get(); }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] std::size_t capacity() const { return capacity_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] ByteView get_view() const { return {data_.get(), size_}; }

  void clear() { size_ = 0; }
  // Clears the buffer, and frees its memory if that exceeds `max_capacity`.
  void clear_and_shrink(std::size_t max_capacity) {
    clear();
    if (capacity_ > max_capacity) {
      *this = {};
    }
  }
  // Precondition: `size` <= size().
  void truncate(std::size_t size) { size_ = size; }
  void reserve(std::size_t capacity);

  // Appends `count` uninitialized bytes and returns their address.
  [[gnu::always_inline]] char* extend(std::size_t count) {
    if (count > capacity_ - size_) [[unlikely]] {
      grow(count);
    }
    return data_.get() + std::exchange(size_, size_ + count);
  }
  // Precondition: `bytes` does not point into this buffer.
  void append(ByteView bytes) { store_bytes(extend(bytes.size()), bytes); }

 private:
  [[gnu::noinline]] void grow(std::size_t added_size);

  std::unique_ptr<char[]> data_;
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
};

}  // namespace tessdb
