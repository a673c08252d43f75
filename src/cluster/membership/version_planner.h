#pragma once

#include "cluster/membership/messages.h"
#include "cluster/membership/peer_report_set.h"

namespace tessdb {

// Returns the view that raises the active version, if a running `cluster finalize` requests one.
// It changes no group, so it is never provisional: nobody uses the version before it is durable.
std::optional<Proposal> plan_finalization(const PeerReportSet& peer_reports);

}  // namespace tessdb
