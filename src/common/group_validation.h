#pragma once

#include "common/topology.h"
#include "tessdb/status.h"

namespace tessdb {

// Returns an error unless each group has 2 or 3 active members or none, and failure domains are
// either absent or such that the loss of one leaves a replica of each group and a quorum.
Status validate_groups(const Topology& topology);

// Returns an error if the highest node or group ID of `topology` is more than 1,024 above those of
// a cluster that has used `node_id_count` IDs for processes and `group_id_count` for groups.
Status validate_highest_ids(const Topology& topology, std::size_t node_id_count,
                            std::size_t group_id_count);

}  // namespace tessdb
