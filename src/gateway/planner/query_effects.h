#pragma once

// Decides where the executor must work row by row, because a volatile function could tell that it
// handles rows in batches.

#include "gateway/planner/plan.h"

namespace tessdb::gateway {

// Sets the fields of each Query that depend on its effects. `reference_counts`
// has the number of sources that read the result of each query, with those of subqueries.
void analyze_effects(Plan& plan, const std::vector<std::size_t>& reference_counts,
                     const SchemaCache& schema);

}  // namespace tessdb::gateway
