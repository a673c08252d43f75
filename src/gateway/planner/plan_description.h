#pragma once

#include "gateway/planner/plan.h"

namespace tessdb::gateway {

// Returns the lines of EXPLAIN: one for each stage, in the order of their execution.
std::vector<std::string> describe_plan(const Plan& plan);

}  // namespace tessdb::gateway
