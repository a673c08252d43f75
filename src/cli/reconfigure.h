#pragma once

#include "cli/cluster_session.h"

namespace tessdb {

struct ReconfigureOptions {
  bool is_dry_run = false;
  bool is_silent = false;  // Does not print the change.
  bool returns_at_start = false;
  Duration timeout = 24h;
};

// Makes the cluster's nodes those that are active in `desired`. It checks the change, prints it,
// and reports progress to standard error until it is complete. The cluster continues if the caller
// ends.
Status reconfigure_cluster(ClusterSession& session, const Topology& desired,
                           const ReconfigureOptions& options);

}  // namespace tessdb
