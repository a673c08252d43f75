#pragma once

// After a declaration, the cluster continues without the views and epochs that the declared
// processes may have used by themselves.

#include "cluster/membership/view_builder.h"

namespace tessdb {

// For a declaration after which every group still has its memory. One view stops the service and
// the epochs. The next one names the last epoch that any partition has entered, which the disks
// then sync. A cluster recovery to that epoch ends the generation.
void plan_discarded_epochs(ViewBuilder& builder);

// Returns true if that cluster recovery can start without losing anything in memory.
bool is_kept_epoch_synced(const PeerReportSet& peer_reports);

// For a cluster recovery that interrupts the declaration before a view has the bounds of its fork.
// The `watermark` of the remaining disks has not advanced since the fork.
void close_fork(View& next, Epoch watermark, Epoch restart_epoch);

// Records in `next`, the successor of the view of `peer_reports`, which declarations it depends on.
void record_declaration(const PeerReportSet& peer_reports, View& next);

// Returns true if a declaration must end the generation at an epoch that both histories have, even
// if that precedes the seal of a group. See ForkBounds::has_other_view.
bool keeps_only_common_epochs(const View& view);

}  // namespace tessdb
