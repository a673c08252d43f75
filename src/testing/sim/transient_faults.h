#pragma once

// Faults after which a node is healthy again, so that P1 requires it to survive its peers. Each
// function runs the cluster during the fault and returns at the instant at which the fault ends.

#include "testing/sim/cluster.h"

namespace tessdb::sim {

// Returns `node` and the node with the same index in each other group.
std::vector<NodeId> list_rack(const Cluster& cluster, NodeId node);

// Cuts `nodes` off from the other processes and the clients.
void isolate_nodes(Cluster& cluster, const std::vector<NodeId>& nodes);

void run_with_paused_nodes(Cluster& cluster, const std::vector<NodeId>& nodes, Duration duration);
// Cuts `nodes` off from the other processes and from the clients of the random load.
void run_with_isolated_nodes(Cluster& cluster, const std::vector<NodeId>& nodes, Duration duration);
void run_with_stalled_disk(Cluster& cluster, NodeId node, Duration duration);
// `node` runs for a tenth of the time.
void run_with_throttled_node(Cluster& cluster, NodeId node, Duration duration);
// Crashes `node`, and starts it with its disk after `duration`.
void run_with_stopped_node(Cluster& cluster, NodeId node, Duration duration);

// These wait up to 10 s for the readmission of `node` before each of the `count` faults. A pause
// starts `gap` after that.
void pause_repeatedly(Cluster& cluster, NodeId node, int count, Duration duration, Duration gap);
void restart_repeatedly(Cluster& cluster, NodeId node, int count);

}  // namespace tessdb::sim
