#include "cluster/membership/version_planner.h"

#include <fmt/format.h>

namespace tessdb {

std::optional<Proposal> plan_finalization(const PeerReportSet& peer_reports) {
  ProtocolVersion requested_version;
  for (const Member process : peer_reports.get_processes()) {
    requested_version =
        std::max(requested_version, peer_reports.find_report(process)->requested_version);
  }
  const auto is_supported = [&](Member process) {
    return peer_reports.find_report(process)->supported_versions.contains(requested_version);
  };
  if (requested_version <= peer_reports.get_view().active_version ||
      !std::ranges::all_of(peer_reports.get_processes(), is_supported)) {
    return std::nullopt;
  }
  Proposal proposal{peer_reports.get_view(),
                    fmt::format("activated version {}", requested_version)};
  ++proposal.view.number.value;
  proposal.view.active_version = requested_version;
  return proposal;
}

}  // namespace tessdb
