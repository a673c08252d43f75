#pragma once

// A key is the concatenation of its encoded values. Encoded keys compare bytewise as their values
// do, and no encoded value is a prefix of another one of its type.

#include <span>
#include <string>

#include "common/buffer.h"
#include "tessdb/value.h"

namespace tessdb {

inline constexpr std::uint64_t kSignBit = std::uint64_t{1} << 63;

// Precondition: `value` is a bool, a double or a string.
void append_noninteger_key_value(Buffer& key, ValueView value);

// Precondition: `value` is not null.
inline void append_key_value(Buffer& key, ValueView value) {
  const ValueType type = value.get_type();
  if (type == ValueType::kInt64 || type == ValueType::kTimestamp || type == ValueType::kDate) {
    store_unaligned(key.extend(sizeof(kSignBit)), __builtin_bswap64(value.get_bits() ^ kSignBit));
  } else {
    append_noninteger_key_value(key, value);
  }
}

// Removes the first value from `key`, and returns it, or null if it is malformed. A string points
// into `key` or `storage`. A decimal has no trailing zeros.
ValueView consume_key_value(ByteView& key, ValueType type, std::string& storage);

// Returns the leading values of `key` that have `types`, or all of `key` if it is shorter.
ByteView get_key_prefix(ByteView key, std::span<const ValueType> types);

// Returns the lowest string above all that start with `prefix`; empty if there is none.
std::string get_prefix_successor(ByteView prefix);

}  // namespace tessdb
