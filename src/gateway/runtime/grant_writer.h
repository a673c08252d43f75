#pragma once

#include "gateway/runtime/gateway_state.h"

namespace tessdb::gateway {

// Makes `change` at the cluster's leader, and returns once `gateway` knows it. It blocks, and is
// thread-safe.
Status write_grants(GatewayState& gateway, const GrantChange& change);

}  // namespace tessdb::gateway
