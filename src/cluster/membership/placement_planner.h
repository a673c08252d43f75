#pragma once

// The steps of the view planner that change the topology. docs/design/placement.md has the rules.

#include "cluster/membership/view_builder.h"

namespace tessdb {

// Adds and removes nodes, and starts and ends moves. It changes nothing in a view that has a
// cause, so the reaction to a fault stays a view of its own.
void plan_placement(ViewBuilder& builder);

// Returns true if `node` is ready for a planned change of each partition whose primary it is.
bool are_primaries_switchable(const PeerReportSet& peer_reports, NodeId node);

// Gives each partition that the group has in the builder its current primary, or its preferred one
// if that is live and the current one is ready. The result may name nodes that are not live.
void plan_primary_switches(ViewBuilder& builder, GroupId group_id);

// Cancels the moves from or to a group that loses more than a suspension does, and those
// whose copy delays durable epochs.
void cancel_interrupted_moves(ViewBuilder& builder);

// Takes the description of each process in `peer_reports` unless an earlier one may still run.
// Returns the processes whose description has changed.
std::vector<NodeId> update_descriptions(const PeerReportSet& peer_reports, View& next);

}  // namespace tessdb
