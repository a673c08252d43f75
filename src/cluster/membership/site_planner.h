#pragma once

#include "cluster/membership/messages.h"
#include "cluster/membership/peer_report_set.h"

namespace tessdb {

// Returns the view with the SiteChange that a process requests, if one applies. A fence has
// precedence, and is final.
std::optional<Proposal> plan_site_change(const PeerReportSet& peer_reports);

}  // namespace tessdb
