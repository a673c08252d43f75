#pragma once

// The steps of the planners that set View::lost_nodes. Call them after all changes of the live
// nodes.

#include "cluster/membership/peer_report_set.h"

namespace tessdb {

// Lists in `next` every absent node that its witnesses may be chosen without.
void mark_lost_nodes(const PeerReportSet& peer_reports, View& next);

// Once the witnesses are chosen, keeps only the nodes that have not answered since they were lost,
// and those without which an ack set would be unsafe.
void unmark_lost_nodes(const PeerReportSet& peer_reports, View& next);

}  // namespace tessdb
