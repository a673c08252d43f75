#pragma once

// Pure functions that plan the first view of a generation.

#include <variant>

#include "cluster/membership/messages.h"
#include "cluster/membership/peer_report_set.h"

namespace tessdb {

// Returns view 1. `processes` holds the arbitrator and every data node, in node order.
View make_first_view(ClusterId cluster_id, const Topology& topology,
                     const std::vector<Member>& processes);

// Returns a group without a possible survivor. Only such a group justifies a cluster recovery.
std::optional<GroupId> find_lost_group(const PeerReportSet& peer_reports);

// Returns true if every configured data node is fenced and has reported what its disk restores.
bool are_all_disks_reported(const PeerReportSet& peer_reports);

// Returns the view that starts the next generation from the disks of the fenced nodes, or what that
// view still needs. There is no `lost_group` if a declaration ends the generation.
std::variant<Proposal, Blocker> plan_recovery(const PeerReportSet& peer_reports,
                                              std::optional<GroupId> lost_group);

}  // namespace tessdb
