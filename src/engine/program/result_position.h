#pragma once

#include <cstdint>

namespace tessdb {

// The value of an operation's result to which an Opcode::kResult node refers.
struct ResultPosition {
  static constexpr ResultPosition decode(std::int64_t bits) {
    return {static_cast<std::uint32_t>(bits >> 32), static_cast<std::uint32_t>(bits & INT32_MAX),
            (bits >> 31 & 1) != 0};
  }
  [[nodiscard]] constexpr std::int64_t encode() const {
    return std::int64_t{row_index} << 32 | std::int64_t{follows_all_columns} << 31 |
           (value_index < INT32_MAX ? value_index : INT32_MAX);
  }

  std::uint32_t row_index = 0;
  std::uint32_t value_index = 0;
  bool follows_all_columns = false;  // The values of returning_all_columns do not count.
};

}  // namespace tessdb
