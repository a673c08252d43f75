#pragma once

#include "cli/cluster_session.h"

namespace tessdb {

// Makes every acknowledged commit durable and stops all processes. Unless `is_forced`, it stops no
// process of a cluster before a data node has confirmed that, and fails if any process may still
// run.
Status stop_all_processes(ClusterSession& session, bool is_forced, Duration timeout);

}  // namespace tessdb
