#include "cluster/membership/version_planner.h"

#include <fmt/format.h>

namespace tessdb {

std::optional<Proposal> plan_finalization(const ClusterFacts& facts) {
  ProtocolVersion requested_version;
  for (const Member process : facts.get_processes()) {
    requested_version = std::max(requested_version, facts.find_report(process)->requested_version);
  }
  const auto is_supported = [&](Member process) {
    return facts.find_report(process)->supported_versions.contains(requested_version);
  };
  if (requested_version <= facts.get_view().active_version ||
      !std::ranges::all_of(facts.get_processes(), is_supported)) {
    return std::nullopt;
  }
  Proposal proposal{facts.get_view(), fmt::format("activated version {}", requested_version)};
  ++proposal.view.number.value;
  proposal.view.active_version = requested_version;
  return proposal;
}

}  // namespace tessdb
