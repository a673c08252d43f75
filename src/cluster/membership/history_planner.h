#pragma once

// After a declaration, the cluster continues without the views and epochs that the declared
// processes may have used by themselves.

#include "cluster/membership/view_draft.h"

namespace tessdb {

// For a declaration after which every group still has its memory. One view stops the service and
// the epochs. The next one names the last epoch that any partition has entered, which the disks
// then sync. A cluster recovery to that epoch ends the generation.
void plan_discarded_epochs(ViewDraft& draft);

// Returns true if that cluster recovery can start without losing anything in memory.
bool is_kept_epoch_synced(const ClusterFacts& facts);

// Records in `next`, the successor of the view of `facts`, which declarations it depends on.
void record_declaration(const ClusterFacts& facts, View& next);

}  // namespace tessdb
