#pragma once

#include "common/config.h"
#include "tessdb/status.h"

namespace tessdb {

// Checks the rules that involve several keys: group sizes, distinct ports and data directories, and
// failure domains. Precondition: config.processes starts with the arbitrator and is sorted by ID.
Status validate_config(const ClusterConfig& config);

}  // namespace tessdb
