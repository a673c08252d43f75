#pragma once

// The privileges that a program of the library needs.

#include <vector>

#include "common/buffer.h"
#include "protocol/access.h"
#include "tessdb/status.h"

namespace tessdb {

struct RequiredGrants {
  std::vector<Grant> grants;
  // It is the library's reservation of sequence values, so its parameters decide what it changes.
  bool is_sequence_reservation = false;
};

// A malformed program does not compile, so it needs none.
RequiredGrants derive_required_grants(ByteView encoded_program);

// Fails unless a sequence reservation with `parameters` does only what insertions could do in a
// cluster of `generation`. After kUnavailable, it may pass later.
Status check_reservation_parameters(ByteView parameters, std::uint32_t generation);

}  // namespace tessdb
