#pragma once

// Explanations for the operator.

#include "cluster/membership/peer_report_set.h"
#include "protocol/admin_messages.h"

namespace tessdb {

// Returns a text such as "the arbitrator, node 3".
std::string describe_processes(const std::vector<NodeId>& nodes);

// For a wait that the declaration of an awaited live node ends. If there is one, the nodes of
// sealed groups move to the reason, so that the advice spares the only disks with their rows.
Blocker omit_sealed_nodes(const View& view, Blocker blocker);

// Names the voters that have not answered, or that have restarted without their voter state.
Blocker describe_missing_quorum(const PeerReportSet& peer_reports);

// For a view change that does not complete. The reason is empty if every voter's disk works.
Blocker describe_unsynced_votes(const PeerReportSet& peer_reports);

// Names the nodes that may still hold the rows of a group of which no replica answers.
Blocker describe_unavailable_groups(const PeerReportSet& peer_reports);

// For a recovery quorum without a plan: names the groups whose live nodes have restarted or are
// absent, and of which no replica can be promoted yet.
Blocker describe_pending_takeovers(const PeerReportSet& peer_reports);

// Returns why the sealed group of `node` has not returned with that node, whose report is `report`.
std::string describe_return(const View& view, NodeId node, const NodeReport& report);

// Returns the arguments of the declaration that ends the wait of `status`, or nothing if none does
// or if an awaited process is among `running_processes`. It names a node of a sealed group only if
// that node is awaited.
std::vector<NodeId> list_nodes_to_declare(const NodeStatus& status,
                                          const std::vector<Member>& running_processes);

// Returns true if describe_declaration says that durable commits may be lost.
bool may_lose_durable_commits(const View& view, const std::vector<Member>& declared);

// Says what may be lost if `declared`, which `view` lists, are declared permanently stopped.
std::string describe_declaration(const View& view, const std::vector<Member>& declared);

}  // namespace tessdb
