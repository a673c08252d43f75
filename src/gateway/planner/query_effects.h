#pragma once

// Decides where the executor must work row by row, because a volatile function could tell that it
// handles rows in batches.

#include "gateway/planner/plan.h"

namespace tessdb::gateway {

// Sets the fields of each Query that depend on its effects. `reference_counts`
// has the number of sources that read the result of each query, with those of subqueries.
void analyze_effects(Plan& plan, const std::vector<std::size_t>& reference_counts,
                     const SchemaCache& schema);
// Returns true if the WITH query `query_index`, or one of those just before it that do not write
// either, calls a volatile routine.
bool depends_on_volatile_routine(const Plan& plan, std::size_t query_index);
// Returns true if `plan` or one of its volatile functions may call set_config.
bool can_change_setting(const Plan& plan, const SchemaCache& schema);

}  // namespace tessdb::gateway
