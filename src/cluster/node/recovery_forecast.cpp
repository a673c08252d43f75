#include "cluster/node/recovery_forecast.h"

#include <fmt/format.h>

#include "cluster/membership/recovery_planner.h"

namespace tessdb {

RecoveryForecast forecast_recovery(const ClusterFacts& facts, const std::vector<Member>& declared) {
  const View& view = facts.get_view();
  std::map<NodeId, NodeReport> reports;
  std::vector<NodeFacts> nodes;
  DiskSummaries disks;
  bool are_disks_known = true;
  for (NodeId node; node.value < view.topology.nodes.size(); ++node.value) {
    NodeFacts& node_facts = nodes.emplace_back(facts.get_node(node));
    if (node_facts.report == nullptr) {
      continue;
    }
    NodeReport& report = reports[node] = *node_facts.report;
    report.min_restart_epoch = {};
    // A fetch from the witnesses ends by itself, and can only raise the restart epoch.
    report.replication.is_fetching = false;
    if (report.fenced_disk && report.replication.log_state == LogState::kRestoring) {
      report.replication.log_state = LogState::kCurrent;
    }
    node_facts.report = &report;
    if (node != kArbitratorId && report.view == view.number && report.fenced_disk) {
      disks[node] = *report.fenced_disk;
    } else if (node != kArbitratorId && view.topology.is_member(node)) {
      are_disks_known = false;
    }
  }
  std::vector<Member>& published = reports[facts.get_proposer()].declared_stopped;
  published.insert(published.end(), declared.begin(), declared.end());
  const ClusterFacts declared_facts(view, facts.get_proposer(), std::move(nodes));

  RecoveryForecast forecast{.durable_epoch = choose_restart_epoch(view, disks),
                            .are_disks_known = are_disks_known};
  const std::optional<GroupId> lost_group = find_lost_group(declared_facts);
  if (!lost_group || disks.empty()) {
    return forecast;
  }
  const std::variant<Proposal, Blocker> plan = plan_recovery(declared_facts, *lost_group);
  if (const Proposal* proposal = std::get_if<Proposal>(&plan)) {
    forecast.restart_epoch = get_last_restart_epoch(proposal->view);
  } else if (are_disks_known) {
    forecast.wait_reason = std::get<Blocker>(plan).reason;
  }
  return forecast;
}

std::string describe_recovery(const RecoveryForecast& forecast) {
  if (!forecast.restart_epoch) {
    return forecast.wait_reason.empty()
               ? ""
               : fmt::format("\nThe declaration alone does not end the wait: {}.",
                             forecast.wait_reason);
  }
  if (*forecast.restart_epoch < forecast.durable_epoch) {
    return fmt::format(
        "\nAll groups return to epoch {}, the latest that the remaining disks restore. That also "
        "loses the durable commits up to epoch {}.",
        *forecast.restart_epoch, forecast.durable_epoch);
  }
  return fmt::format("\nThe cluster recovers epoch {}.", *forecast.restart_epoch);
}

}  // namespace tessdb
