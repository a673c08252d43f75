#pragma once

#include "gateway/executor/step_list.h"

namespace tessdb::gateway {

// Each replica has its own order for an unordered range, so a repetition can return other rows. If
// the last of `steps` is such a range, replaces it by reads that validate its `result` anywhere.
void replace_unordered_read(StepList& steps, const OperationResult& result);

}  // namespace tessdb::gateway
