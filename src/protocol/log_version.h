#pragma once

#include "protocol/version.h"

namespace tessdb {

// The last version that added a record or a catalog change, or changed one. Raise it with them.
inline constexpr ProtocolVersion kLogFormatVersion{6};

// Returns the lowest version of a consumer that can interpret the log of `active_version`.
ProtocolVersion get_min_consumer_version(ProtocolVersion active_version);

}  // namespace tessdb
