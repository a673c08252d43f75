#pragma once

#include "cluster/membership/view_builder.h"

namespace tessdb {

// Takes groups without a running replica offline, and brings them back. Call it after the steps
// that choose the live nodes of the other groups, and before plan_witnesses.
void plan_offline_groups(ViewBuilder& builder);

}  // namespace tessdb
