#pragma once

#include "common/config.h"
#include "tessdb/status.h"

namespace tessdb {

// Runs the data node `node`, or the arbitrator if `node` is kArbitratorId, until an actor requests
// the exit. Takes over the process's signals and default logger, and logs to standard error.
// SIGTERM and SIGINT drain a data node first; a second signal stops it at once. Returns only if
// the server cannot start (port in use, data directory locked, credential missing); otherwise it
// ends the process.
// Precondition: the process has no other thread.
Status run_server(ClusterConfig config, NodeId node);

}  // namespace tessdb
