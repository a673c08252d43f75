#include "cluster/membership/lost_nodes.h"

namespace tessdb {
namespace {

bool is_lost_or_declared(const PeerReportSet& peer_reports, NodeId node) {
  return std::ranges::count(peer_reports.get_view().lost_nodes, node) > 0 ||
         (peer_reports.get_recovery_evidence().declared_stopped[node.value] &&
          peer_reports.get_node(node).report == nullptr);
}

// During a promotion, no primary serves the stream that may still extend an unusable log.
bool needs_full_copy(const PeerReportSet& peer_reports, NodeId node) {
  return peer_reports.find_log_state({node, peer_reports.get_node(node).incarnation}) ==
             LogState::kUnusable &&
         !peer_reports.get_view().get_group(node).is_promoting;
}

}  // namespace

// An operator who declares the arbitrator stopped gives up the only place for the absent nodes'
// log.
void mark_lost_nodes(const PeerReportSet& peer_reports, View& next) {
  const View& view = peer_reports.get_view();
  next.lost_nodes.clear();
  for (const NodeId node : view.topology.list_members()) {
    if (next.topology.is_member(node) && find_member(next.get_group(node).live, node) == nullptr &&
        (is_lost_or_declared(peer_reports, node) || needs_full_copy(peer_reports, node) ||
         peer_reports.get_recovery_evidence().declared_stopped[kArbitratorId.value])) {
      next.lost_nodes.push_back(node);
    }
  }
}

void unmark_lost_nodes(const PeerReportSet& peer_reports, View& next) {
  for (const NodeId node : std::vector(next.lost_nodes)) {
    if (peer_reports.get_node(node).report == nullptr && is_lost_or_declared(peer_reports, node)) {
      continue;
    }
    std::erase(next.lost_nodes, node);
    if (!are_ack_sets_safe(next)) {
      next.lost_nodes.insert(std::ranges::upper_bound(next.lost_nodes, node), node);
    }
  }
}

}  // namespace tessdb
