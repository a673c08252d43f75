#pragma once

#include <cstdint>

#include "common/ids.h"

namespace tessdb {

// Only the ReleaseCondition interprets it. Number 0 is always released.
using ReleaseNumber = std::uint64_t;

// What the result of a write waits for besides the reply rule of its partition.
class ReleaseCondition {
 public:
  virtual ~ReleaseCondition() = default;

  // Returns the number for a write that has just arrived. Its client confirms that the groups of
  // `confirmed_view` are live, or that is 0.
  virtual ReleaseNumber request_release(ViewNumber confirmed_view) = 0;
  [[nodiscard]] virtual bool is_released(ReleaseNumber number) const = 0;
};

}  // namespace tessdb
