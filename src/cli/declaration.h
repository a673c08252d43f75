#pragma once

#include "cli/cluster_session.h"

namespace tessdb {

// Declares the processes `node_numbers` permanently stopped. It prints what may be lost and, unless
// `is_confirmed`, asks for confirmation. It does both again if the loss turns out to be larger.
Status declare_processes_stopped(ClusterSession& session, const std::vector<int>& node_numbers,
                                 bool is_confirmed, Duration timeout);

}  // namespace tessdb
