#pragma once

#include "cluster/membership/messages.h"
#include "cluster/membership/peer_report_set.h"

namespace tessdb {

// Returns the successor, in the same generation, that `peer_reports` call for, or std::nullopt if
// no change is both needed and allowed. A pure function.
//
// In every result, each group keeps a member of its previous ack set. A group with an absent
// replica has witnesses, unless it never had any and no other group has a reachable live node.
std::optional<Proposal> plan_view(const PeerReportSet& peer_reports);

// Each partition keeps a live primary. Any other gets its preferred primary if that node is live,
// or else the live node with the fewest partitions. Precondition: `group` has a live node.
void assign_primaries(const Topology& topology, GroupId group_id, GroupView& group);

}  // namespace tessdb
