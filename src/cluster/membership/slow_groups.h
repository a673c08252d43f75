#pragma once

// A group whose nodes are all slow delays the durable epoch, and at max_durable_lag all groups
// refuse writes. If limiting its load does not prevent that, the planners take it offline.

#include "cluster/membership/peer_report_set.h"

namespace tessdb {

// Returns true if the leader reports that `group` delays the durable epoch or has just done so.
bool is_lagging_group(const PeerReportSet& peer_reports, GroupId group);

// Returns true if the online or sealing `group` must go offline, because it lags and each of its
// live nodes has a degraded machine or link. That holds for at most a quarter of the groups, or
// one.
bool is_too_slow_group(const PeerReportSet& peer_reports, GroupId group);

}  // namespace tessdb
