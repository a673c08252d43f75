#pragma once

#include "cluster/membership/peer_report_set.h"

namespace tessdb {

// What the recovery planner does once a declaration is published.
struct RecoveryEstimate {
  // Absent if no group is lost, or if the recovery would wait.
  std::optional<Epoch> restart_epoch;
  Epoch durable_epoch;      // The last one that the disk of a fenced data node knows.
  std::string wait_reason;  // Empty until every running node has reported its disk.
  // If false, a running node has yet to report its disk, which may raise `restart_epoch`.
  bool are_disks_known = true;
};

// Plans a recovery as if the proposer of `peer_reports` had declared `declared` stopped.
RecoveryEstimate estimate_recovery(const PeerReportSet& peer_reports,
                                   const std::vector<Member>& declared);

// Returns a line for the operator, with a leading line break, or an empty text.
std::string describe_recovery(const RecoveryEstimate& estimate);

}  // namespace tessdb
