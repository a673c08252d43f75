#include "cluster/membership/node_report.h"

#include <algorithm>

namespace tessdb {

std::string_view to_string(Fault fault) {
  switch (fault) {
    case Fault::kSilent:
      return "silent";
    case Fault::kSlow:
      return "slow";
    case Fault::kUnreachable:
      return "unreachable";
    case Fault::kStopped:
      return "stopped";
    case Fault::kNone:
      break;
  }
  return "healthy";
}

void add_suspicion(NodeReport& report, Suspicion suspicion) {
  const auto known = std::ranges::find(report.suspicions, suspicion.suspect, &Suspicion::suspect);
  if (known == report.suspicions.end()) {
    report.suspicions.push_back(suspicion);
  } else {
    known->fault = std::max(known->fault, suspicion.fault);
  }
}

bool has_suspicion(const NodeReport& report, NodeId node, Fault fault) {
  return std::ranges::any_of(report.suspicions, [&](const Suspicion& suspicion) {
    return suspicion.suspect.node == node && suspicion.fault == fault;
  });
}

bool is_degraded(const NodeReport& report) {
  return report.has_lossy_link || report.has_congested_link || report.has_cpu_shortage;
}

void remove_unknown_ids(NodeReport& report, const Topology& topology) {
  const auto is_unknown = [&](Member member) { return member.node.value >= topology.nodes.size(); };
  std::erase_if(report.suspicions,
                [&](const Suspicion& suspicion) { return is_unknown(suspicion.suspect); });
  std::erase_if(report.declared_stopped, is_unknown);
  std::erase_if(report.placement.changes, [&](const PlacementChange& change) {
    return change.partition.value >= topology.partitions.size();
  });
}

}  // namespace tessdb
