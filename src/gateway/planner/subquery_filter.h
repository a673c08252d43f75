#pragma once

#include "gateway/planner/plan.h"

namespace tessdb::gateway {

// As in PostgreSQL, a subquery in FROM makes no volatile calls for a row that a condition on its
// other columns excludes. Replaces the call of `source` by one that tests `condition` first, where
// that cannot change its other rows. Precondition: `condition` refers only to `source`.
void push_into_subquery(const ExpressionPointer& condition, Source& source);

}  // namespace tessdb::gateway
