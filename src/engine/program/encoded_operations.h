#pragma once

#include <vector>

#include "common/buffer.h"
#include "tessdb/program.h"

namespace tessdb {

// Returns the encoding of each operation. Precondition: `encoded_program` is well-formed.
std::vector<ByteView> split_encoded_operations(ByteView encoded_program);
// `encoded` is an element of that result.
Operation decode_operation(ByteView encoded);

}  // namespace tessdb
