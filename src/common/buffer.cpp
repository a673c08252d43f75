#include "common/buffer.h"

namespace tessdb {

void Buffer::reserve(std::size_t capacity) {
  if (capacity <= capacity_) {
    return;
  }
  constexpr std::size_t kMinCapacity = 64;
  capacity_ = std::max(capacity, kMinCapacity);
  auto data = std::make_unique_for_overwrite<char[]>(capacity_);
  std::copy_n(data_.get(), size_, data.get());
  data_ = std::move(data);
}

void Buffer::grow(std::size_t added_size) { reserve(std::max(size_ + added_size, 2 * capacity_)); }

}  // namespace tessdb
