#pragma once

#include "cluster/membership/view_builder.h"

namespace tessdb {

// Returns true if `peer` is connected, and its memory and its disk alone keep the group's promises.
bool can_take_over(const ViewBuilder& builder, Member peer);

// Updates GroupView::bad_disks. A node with a bad disk stays in the ack set, because its memory
// protects commits; only the durable epoch stops waiting for it. Call it after all changes of the
// live nodes.
void plan_bad_disks(ViewBuilder& builder);

}  // namespace tessdb
