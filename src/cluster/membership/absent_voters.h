#pragma once

#include "cluster/membership/view_draft.h"

namespace tessdb {

// Returns the View::absent_voters that the next view needs if the arbitrator is a witness in it:
// the replicas that are not live, except those that have ended or that its log no longer extends.
// Call it after all changes of the live nodes.
//
// The omission of a process that runs loses no commit, but its promotion may need the operator.
std::vector<Member> choose_absent_voters(const ViewDraft& draft);

}  // namespace tessdb
