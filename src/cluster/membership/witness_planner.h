#pragma once

// The steps of the view planner that choose witnesses.

#include "cluster/membership/view_builder.h"

namespace tessdb {

// Returns true if all replicas of another group, or the arbitrator, can witness for `group_id`.
// Such witnesses are safe: one of them survives the loss of all but one node in each group.
bool can_have_safe_witnesses(const ViewBuilder& builder, GroupId group_id);

// Returns true if such witnesses exist without a slow member.
bool can_have_fast_witnesses(const ViewBuilder& builder, GroupId group_id);

// Returns true if `group_id` has witnesses, or a connected process can become one.
bool can_have_witnesses(const ViewBuilder& builder, GroupId group_id);

// Gives witnesses to each group with an absent replica or a lagging disk, replaces those that are
// faulty or no longer live, releases those that are unnecessary, and sets the absent voters. Call
// it after all changes of the live nodes.
//
// The witnesses are a whole group if possible, and otherwise the arbitrator. If it resigns, or
// fails while no absent replica needs its log, they are the live nodes of a group, provided that
// the ack set is safe with them. If it is not, commits wait for the arbitrator.
void plan_witnesses(ViewBuilder& builder);

// Gives witnesses to each group of `next`, the first view of a generation, that is unsafe without.
void plan_recovery_witnesses(const PeerReportSet& peer_reports, View& next);

}  // namespace tessdb
