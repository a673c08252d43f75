#pragma once

// A key is the concatenation of its encoded values. Encoded keys compare bytewise as their values
// do, and no encoded value is a prefix of another one of its type.

#include <span>
#include <string>

#include "common/buffer.h"
#include "tessdb/value.h"

namespace tessdb {

// Precondition: `value` is not null.
void append_key_value(Buffer& key, ValueView value);

// Returns the leading values of `key` that have `types`, or all of `key` if it is shorter.
ByteView get_key_prefix(ByteView key, std::span<const ValueType> types);

// Returns the lowest string above all that start with `prefix`; empty if there is none.
std::string get_prefix_successor(ByteView prefix);

}  // namespace tessdb
