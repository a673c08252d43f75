#pragma once

// Tells an operator whether an absent replica would keep its group's commits.

#include "protocol/admin_messages.h"
#include "protocol/local_messages.h"

namespace tessdb {

// Adds what the workers of a process know to `status`, which has that process and its view.
void fill_takeover_status(const WorkerReport& workers, NodeStatus& status);

// Returns whether the member `node`, which is not live in `view`, could replace all its peers, or
// std::nullopt if `answers` do not show that. It assumes that a silent node still has its disk.
std::optional<bool> can_replica_take_over(const View& view, NodeId node,
                                          const std::vector<const NodeStatus*>& answers);

}  // namespace tessdb
