#pragma once

#include "cluster/membership/peer_report_set.h"

namespace tessdb {

struct NodeHealth {
  Fault fault = Fault::kNone;
  // The listed incarnation answers, has its memory, and belongs to the connected set. With a fault,
  // it belongs there only because its group has no other copy.
  bool is_connected = false;
};

// Selects listed data nodes among which no suspicion remains, keeping a copy of every group that
// has one. Of nodes that suspect each other, the one with the most suspicions against it is left
// out. The arbitrator is never left out. The result is indexed by NodeId.
std::vector<NodeHealth> select_connected_set(const PeerReportSet& peer_reports);

}  // namespace tessdb
