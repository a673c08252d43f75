#pragma once

#include "gateway/executor/step_list.h"

namespace tessdb::gateway {

// Each replica has its own order for an unordered range, so a repetition can return other rows. If
// the last of `steps` is such a range, replaces it by reads that validate its `result` anywhere.
void replace_unordered_read(StepList& steps, const OperationResult& result);

// Returns true if the last of `steps` is an unordered range whose `result` is too large for
// replace_unordered_read.
bool is_large_unordered_read(const StepList& steps, const OperationResult& result);
// Returns the operation of the unordered `range` in the order of the primary key.
TemplatePointer make_ordered_template(const Step& range);

}  // namespace tessdb::gateway
