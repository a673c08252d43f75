#pragma once

#include <algorithm>
#include <cstdint>

#include "tessdb/limits.h"

namespace tessdb {

// The work that an execution or a fetch may do, which is its budget, or has done.
struct WorkAmount {
  WorkAmount& operator+=(const WorkAmount& other) {
    step_count += other.step_count;
    row_count += other.row_count;
    byte_count += other.byte_count;
    return *this;
  }
  // No field of the difference is negative.
  friend WorkAmount operator-(const WorkAmount& left, const WorkAmount& right) {
    return {left.step_count - std::min(left.step_count, right.step_count),
            left.row_count - std::min(left.row_count, right.row_count),
            left.byte_count - std::min(left.byte_count, right.byte_count)};
  }
  // Rounds up.
  friend WorkAmount operator/(const WorkAmount& amount, std::uint32_t divisor) {
    return {(amount.step_count + divisor - 1) / divisor, (amount.row_count + divisor - 1) / divisor,
            (amount.byte_count + divisor - 1) / divisor};
  }

  // Returns the number of steps that would take about as long as all of this work.
  [[nodiscard]] std::uint32_t estimate_total_steps() const {
    return step_count + 32 * row_count + byte_count / 2;
  }

  std::uint32_t step_count = 0;
  std::uint32_t row_count = 0;   // Rows that are fetched, or read from a prefix or a range.
  std::uint32_t byte_count = 0;  // A budget applies to the results and to the writes separately.
};

inline constexpr WorkAmount kMaxBudget{kMaxTotalStepCount, kMaxTotalRowCount, kMaxWriteSetSize};

}  // namespace tessdb
