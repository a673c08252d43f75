#pragma once

// Arrays exist only in the gateway. They have one dimension. An
// array is a value of type bytes that holds its encoded elements.

#include <vector>

#include "engine/program/codecs.h"
#include "gateway/sql_error.h"

namespace tessdb::gateway {

inline void check_array_size(std::size_t element_count) {
  constexpr std::size_t kMaxElementCount = 1 << 20;
  if (element_count > kMaxElementCount) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "the array has more than {} elements",
                   kMaxElementCount);
  }
}

// For the values that the gateway computes.
inline void check_value_size(std::size_t byte_count) {
  constexpr std::size_t kMaxValueSize = 64 << 20;
  if (byte_count > kMaxValueSize) {
    throw SqlError(sqlstate::kProgramLimitExceeded, "a value has more than {} bytes",
                   kMaxValueSize);
  }
}

inline Value make_array(const std::vector<Value>& elements) {
  return Bytes{encode_to_string(elements)};
}

// A null array has no elements.
inline std::vector<Value> list_elements(ValueView array) {
  return array.is_null() ? std::vector<Value>()
                         : decode<std::vector<Value>>(array.get_string()).value();
}

}  // namespace tessdb::gateway
