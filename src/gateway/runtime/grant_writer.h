#pragma once

#include "gateway/runtime/gateway_state.h"
#include "security/grant_edit.h"

namespace tessdb::gateway {

// Makes `edit` at the site that serves, and returns the leader's warning, if any, once `gateway`
// knows the result. It blocks, and is thread-safe.
Result<std::string> write_grants(GatewayState& gateway, const GrantEdit& edit);

}  // namespace tessdb::gateway
