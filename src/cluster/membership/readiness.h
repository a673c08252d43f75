#pragma once

// Whether other processes may stop because of this one. `/ready`, `drain` and the planners share
// it.

#include <string_view>

#include "cluster/membership/node_report.h"

namespace tessdb {

// The values are those of the gauge `readiness`.
enum class Readiness : std::uint8_t {
  kNotLive,
  kReady,
  kNotServing,
  kDraining,
  kLoadingRows,
  kBadDisk,
  kIncompleteDisk,
  kLoadingWitnessLogs,
  kNoArbitrator,
};

// Returns why the process is not ready, for the operator.
std::string_view to_string(Readiness readiness);

// Returns kReady if the memory and the disk of `replica`, which is live in `view` and has sent
// `report`, alone keep the promises of its group.
Readiness check_replica(const View& view, Member replica, const NodeReport& report);

// Returns true if the arbitrator must be a witness once `node` has left `view`.
bool needs_arbitrator_without(const View& view, Member node);

struct ProcessCondition {
  bool is_serving = false;
  bool is_arbitrator_reachable = false;
};

// For the process `self`, whose own report is `report`. No result waits for an absent data node.
Readiness check_readiness(const View& view, Member self, const NodeReport& report,
                          ProcessCondition condition);

}  // namespace tessdb
