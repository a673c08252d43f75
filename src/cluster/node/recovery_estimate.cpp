#include "cluster/node/recovery_estimate.h"

#include <fmt/format.h>

#include "cluster/membership/recovery_planner.h"

namespace tessdb {

RecoveryEstimate estimate_recovery(const PeerReportSet& peer_reports,
                                   const std::vector<Member>& declared) {
  const View& view = peer_reports.get_view();
  std::map<NodeId, NodeReport> reports;
  std::vector<PeerState> nodes;
  DiskSummaries disks;
  bool are_disks_known = true;
  for (NodeId node; node.value < view.topology.nodes.size(); ++node.value) {
    PeerState& peer_state = nodes.emplace_back(peer_reports.get_node(node));
    if (peer_state.report == nullptr) {
      continue;
    }
    NodeReport& report = reports[node] = *peer_state.report;
    report.min_restart_epoch = {};
    // A fetch from the witnesses ends by itself, and can only raise the restart epoch.
    report.replication.is_fetching = false;
    if (report.fenced_disk && report.replication.log_state == LogState::kRestoring) {
      report.replication.log_state = LogState::kCurrent;
    }
    peer_state.report = &report;
    if (node != kArbitratorId && report.view == view.number && report.fenced_disk) {
      disks[node] = *report.fenced_disk;
    } else if (node != kArbitratorId && view.topology.is_member(node)) {
      are_disks_known = false;
    }
  }
  std::vector<Member>& published = reports[peer_reports.get_proposer()].declared_stopped;
  published.insert(published.end(), declared.begin(), declared.end());
  const PeerReportSet declared_reports(view, peer_reports.get_proposer(), std::move(nodes));

  RecoveryEstimate estimate{.durable_epoch = choose_restart_epoch(view, disks),
                            .are_disks_known = are_disks_known};
  const std::optional<GroupId> lost_group = find_lost_group(declared_reports);
  if (!lost_group || disks.empty()) {
    return estimate;
  }
  const std::variant<Proposal, Blocker> plan = plan_recovery(declared_reports, *lost_group);
  if (const Proposal* proposal = std::get_if<Proposal>(&plan)) {
    estimate.restart_epoch = get_last_restart_epoch(proposal->view);
  } else if (are_disks_known) {
    estimate.wait_reason = std::get<Blocker>(plan).reason;
  }
  return estimate;
}

std::string describe_recovery(const RecoveryEstimate& estimate) {
  if (!estimate.restart_epoch) {
    return estimate.wait_reason.empty()
               ? ""
               : fmt::format("\nThe declaration alone does not end the wait: {}.",
                             estimate.wait_reason);
  }
  if (*estimate.restart_epoch < estimate.durable_epoch) {
    return fmt::format(
        "\nAll groups return to epoch {}, the latest that the remaining disks restore. That also "
        "loses the durable commits up to epoch {}.",
        *estimate.restart_epoch, estimate.durable_epoch);
  }
  return fmt::format("\nThe cluster recovers epoch {}.", *estimate.restart_epoch);
}

}  // namespace tessdb
