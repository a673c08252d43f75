#pragma once

#include "common/config.h"
#include "tessdb/status.h"

namespace tessdb {

// Checks the IDs, groups, addresses, directories and failure domains of the processes, and sets
// `config.topology`. Precondition: config.processes starts with the arbitrator and is sorted by ID.
Status build_topology(ClusterConfig& config);

}  // namespace tessdb
