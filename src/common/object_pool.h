#pragma once

#include <memory>
#include <vector>

namespace tessdb {

// Keeps a bounded number of released objects, with their buffers, for reuse. The last one is reused
// first, because it is the most likely to be in the processor's cache.
template <typename T, std::size_t kCapacity = 256>
class ObjectPool {
 public:
  // Returns a released object as it was left, or else a new one constructed from `arguments`.
  template <typename... Arguments>
  std::unique_ptr<T> acquire_object(Arguments&&... arguments) {
    if (objects_.empty()) {
      return std::make_unique<T>(std::forward<Arguments>(arguments)...);
    }
    std::unique_ptr<T> object = std::move(objects_.back());
    objects_.pop_back();
    return object;
  }

  // The object stays valid until the next call on this pool.
  void release_object(std::unique_ptr<T> object) {
    if (objects_.size() == kCapacity) [[unlikely]] {
      objects_.pop_back();
    }
    objects_.push_back(std::move(object));
  }

 private:
  std::vector<std::unique_ptr<T>> objects_;
};

}  // namespace tessdb
