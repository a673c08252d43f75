#pragma once

// The steps of the view planner that choose witnesses.

#include "cluster/membership/view_draft.h"

namespace tessdb {

// Returns true if `group_id` has witnesses, or another group has a connected live node.
bool can_have_witnesses(const ViewDraft& draft, GroupId group_id);

// Gives witnesses to each group with an absent replica, replaces those that are faulty or no longer
// live, and releases those that are unnecessary. Call it after all changes of the live nodes.
//
// The witnesses are all replicas of one group if possible: the ack set then survives the loss of
// all but one node in each group. Otherwise they are the healthy live nodes of one group.
void plan_witnesses(ViewDraft& draft);

}  // namespace tessdb
