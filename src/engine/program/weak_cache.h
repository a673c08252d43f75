#pragma once

#include <map>
#include <memory>
#include <string>

#include "common/buffer.h"
#include "common/errors.h"

namespace tessdb {

// Shares immutable values for as long as they are in use. Not thread-safe.
template <typename T>
class WeakCache {
 public:
  // `build` returns a Result<std::shared_ptr<const T>>. An error is not cached.
  template <typename Builder>
  Result<std::shared_ptr<const T>> find_or_build(ByteView key, Builder&& build) {
    if (const auto found = values_.find(key); found != values_.end()) {
      if (std::shared_ptr<const T> value = found->second.lock()) {
        return value;
      }
    }
    std::erase_if(values_, [](const auto& entry) { return entry.second.expired(); });
    TESSDB_ASSIGN_OR_RETURN(value, build());
    values_.insert_or_assign(std::string(key), value);
    return value;
  }

 private:
  std::map<std::string, std::weak_ptr<const T>, std::less<>> values_;
};

}  // namespace tessdb
