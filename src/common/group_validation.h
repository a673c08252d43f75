#pragma once

#include "common/topology.h"
#include "tessdb/status.h"

namespace tessdb {

// Returns an error unless each group has 2 or 3 active members or none, and failure domains are
// either absent or such that the loss of one leaves a replica of each group and a quorum.
Status validate_groups(const Topology& topology);

}  // namespace tessdb
