#pragma once

// Which frames an actor accepts from another process.

#include "common/errors.h"
#include "protocol/actor.h"

namespace tessdb {

// The client input that one iteration of a worker aims for.
inline constexpr std::size_t kClientReadTarget = 32 * kKiB;

constexpr bool is_permitted(MessageFamily family, Endpoint sender) {
  if (sender.node >= kFirstSeedNodeId) {
    return family == MessageFamily::kClient || family == MessageFamily::kAdmin;
  }
  return family != MessageFamily::kSession && family != MessageFamily::kLocal;
}

constexpr std::size_t get_max_payload_size(Endpoint sender) {
  return sender.node == kClientNodeId ? kMaxClientPayloadSize : kMaxNodePayloadSize;
}

// Returns kLimitExceeded if `size` exceeds `max_size`.
inline Status check_payload_size(std::size_t size, std::size_t max_size) {
  if (size > max_size) {
    return make_error(ErrorCode::kLimitExceeded,
                      "frame payload size is {} bytes; expected at most {}", size, max_size);
  }
  return {};
}

}  // namespace tessdb
