#pragma once

// Arranges that a volatile value of an OutputPlan is computed once for each row that needs it.

#include "gateway/planner/plan.h"

namespace tessdb::gateway {

// Moves each volatile key of GROUP BY, a window or ORDER BY that has other uses into a stage.
// Precondition: the values have no padding yet.
void store_volatile_keys(OutputPlan& output, NameScope& scope);

// Chooses what is computed after the sort. `set_source` is that of the set-returning function in
// the select list if that runs for each row of the other sources, and otherwise 0.
void postpone_output_values(OutputPlan& output, SourceSet set_source);

}  // namespace tessdb::gateway
