#include "cluster/membership/lost_nodes.h"

namespace tessdb {
namespace {

bool is_lost_or_declared(const ClusterFacts& facts, NodeId node) {
  return std::ranges::count(facts.get_view().lost_nodes, node) > 0 ||
         (facts.get_recovery_evidence().declared_stopped[node.value] &&
          facts.get_node(node).report == nullptr);
}

// During a promotion, no primary serves the stream that may still extend an unusable log.
bool needs_full_copy(const ClusterFacts& facts, NodeId node) {
  return facts.find_log_state({node, facts.get_node(node).incarnation}) == LogState::kUnusable &&
         !facts.get_view().get_group(node).is_promoting;
}

}  // namespace

// An operator who declares the arbitrator stopped gives up the only place for the absent nodes'
// log.
void mark_lost_nodes(const ClusterFacts& facts, View& next) {
  const View& view = facts.get_view();
  next.lost_nodes.clear();
  for (const NodeId node : view.topology.list_members()) {
    if (next.topology.is_member(node) && find_member(next.get_group(node).live, node) == nullptr &&
        (is_lost_or_declared(facts, node) || needs_full_copy(facts, node) ||
         facts.get_recovery_evidence().declared_stopped[kArbitratorId.value])) {
      next.lost_nodes.push_back(node);
    }
  }
}

void unmark_lost_nodes(const ClusterFacts& facts, View& next) {
  for (const NodeId node : std::vector(next.lost_nodes)) {
    if (facts.get_node(node).report == nullptr && is_lost_or_declared(facts, node)) {
      continue;
    }
    std::erase(next.lost_nodes, node);
    if (!are_ack_sets_safe(next)) {
      next.lost_nodes.insert(std::ranges::upper_bound(next.lost_nodes, node), node);
    }
  }
}

}  // namespace tessdb
