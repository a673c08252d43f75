#pragma once

#include "cluster/membership/view_builder.h"

namespace tessdb {

// Returns the View::absent_voters that the next view needs if the arbitrator is a witness in it:
// the replicas that are not live, except those that were drained or declared stopped. An arbitrator
// that resigns releases them all, so that the live nodes alone can admit its successor. Call it
// after all changes of the live nodes.
std::vector<Member> choose_absent_voters(const ViewBuilder& builder);

}  // namespace tessdb
