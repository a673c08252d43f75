#pragma once

// After a declaration, the cluster continues without the views and epochs that the declared
// processes may have used by themselves.

#include "cluster/membership/view_draft.h"

namespace tessdb {

// For a declaration that needs no cluster recovery. One view stops the epochs, and the next one,
// which knows the last epoch that any partition has entered, discards those after it.
void plan_discarded_epochs(ViewDraft& draft);

}  // namespace tessdb
