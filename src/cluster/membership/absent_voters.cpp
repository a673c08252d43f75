#include "cluster/membership/absent_voters.h"

namespace tessdb {
namespace {

// A node whose port refuses connections may run behind a firewall, so it votes too.
std::optional<Member> choose_absent_voter(const ViewBuilder& builder, NodeId node) {
  const PeerReportSet& peer_reports = builder.get_peer_reports();
  const View& view = peer_reports.get_view();
  const PeerState& known = peer_reports.get_node(node);
  const Member* voter = find_voter(view, node);
  // A new vote would keep the live nodes from admitting the successor of the arbitrator. But the
  // only live node needs one to drop the arbitrator, and a copy needs commits.
  const bool awaits_copy =
      list_live_nodes(view).size() == 1 &&
      peer_reports.find_log_state({node, known.incarnation}) == LogState::kUnusable;
  if (!builder.can_arbitrator_witness() && !awaits_copy &&
      (voter == nullptr || !is_arbitrator_witness(view))) {
    return std::nullopt;
  }
  if (known.report != nullptr) {
    return Member{node, known.incarnation};
  }
  if (peer_reports.get_recovery_evidence().declared_stopped[node.value]) {
    return std::nullopt;
  }
  if (voter != nullptr) {
    return *voter;
  }
  const Member* replica = find_last_replica(view, node);
  const Member process = replica != nullptr ? *replica : Member{node, known.incarnation};
  return process.incarnation == Incarnation{} || std::ranges::count(view.lost_nodes, node) > 0
             ? std::nullopt
             : std::optional(process);
}

// Otherwise the absent voters may be the only nodes that can admit the arbitrator's successor.
bool are_live_nodes_a_quorum(const ViewBuilder& builder) {
  View next = builder.get_next_view();
  next.absent_voters.clear();
  return get_quorum_value(next, [&](Member voter) {
    return voter.node != kArbitratorId && builder.is_connected(voter);
  });
}

}  // namespace

std::vector<Member> choose_absent_voters(const ViewBuilder& builder) {
  if (builder.is_arbitrator_resigning() && are_live_nodes_a_quorum(builder)) {
    return {};
  }
  const View& next = builder.get_next_view();
  std::vector<Member> voters;
  for (const NodeId node : builder.get_peer_reports().get_view().topology.list_members()) {
    const GroupView& group = next.get_group(node);
    if (!next.topology.is_member(node) || group.is_vacant() ||
        find_member(group.live, node) != nullptr ||
        find_member(next.drained_processes, node) != nullptr) {
      continue;
    }
    if (const std::optional<Member> voter = choose_absent_voter(builder, node)) {
      voters.push_back(*voter);
    }
  }
  // The votes of sealed groups only protect the takeover by an absent replica of an online group.
  const auto is_sealed = [&](Member voter) { return next.get_group(voter.node).is_sealed(); };
  return std::ranges::all_of(voters, is_sealed) ? std::vector<Member>() : voters;
}

}  // namespace tessdb
