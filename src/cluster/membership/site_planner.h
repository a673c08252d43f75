#pragma once

#include "cluster/membership/cluster_facts.h"
#include "cluster/membership/messages.h"

namespace tessdb {

// Returns the view with the SiteChange that a process requests, if one applies. A fence has
// precedence, and is final.
std::optional<Proposal> plan_site_change(const ClusterFacts& facts);

}  // namespace tessdb
