#pragma once

#include "testing/history/history.h"

namespace tessdb::history {

// Returns `history` without what a declaration at `discard_time` has revoked: the earlier answers
// about epochs and outcomes, and the replies in epochs that are not durable afterwards. A commit in
// a lost epoch stays, so that it must be absent. One in an unknown epoch gets an unknown
// completion, so that the query of its outcome must agree with the data.
History remove_revoked_answers(History history, Timestamp discard_time);

}  // namespace tessdb::history
