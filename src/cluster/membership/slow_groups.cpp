#include "cluster/membership/slow_groups.h"

namespace tessdb {
namespace {

bool is_lagging_and_degraded(const PeerReportSet& peer_reports, GroupId group_id) {
  const GroupView& group = peer_reports.get_view().groups[group_id.value];
  return is_lagging_group(peer_reports, group_id) && !group.live.empty() &&
         !group.primaries.empty() && std::ranges::all_of(group.live, [&](Member member) {
           return peer_reports.get_node(member.node).was_degraded;
         });
}

// An offline group cannot send a copy.
bool may_need_copy(const PeerReportSet& peer_reports, NodeId node) {
  const GroupView& group = peer_reports.get_view().get_group(node);
  const PeerState& peer = peer_reports.get_node(node);
  const Member process{node, peer.incarnation};
  return peer.report != nullptr && !contains_member(group.live, process) &&
         (!contains_member(group.suspended, process) ||
          peer_reports.find_log_state(process) >= LogState::kBlocked);
}

}  // namespace

bool is_lagging_group(const PeerReportSet& peer_reports, GroupId group) {
  const View& view = peer_reports.get_view();
  const NodeReport* leader = peer_reports.get_node(view.leader).report;
  return view.active_version >= kVersion6 && leader != nullptr &&
         std::ranges::count(leader->lagging_groups, group) > 0;
}

bool is_too_slow_group(const PeerReportSet& peer_reports, GroupId group) {
  if (!is_lagging_and_degraded(peer_reports, group)) [[likely]] {
    return false;
  }
  const View& view = peer_reports.get_view();
  const std::size_t count = std::ranges::count_if(view.topology.list_groups(), [&](GroupId other) {
    return view.groups[other.value].is_offline() || is_lagging_and_degraded(peer_reports, other);
  });
  return count <= std::max<std::size_t>(1, view.groups.size() / 4) &&
         !has_one_unsealed_group(view) &&
         std::ranges::none_of(peer_reports.get_members(group),
                              [&](NodeId node) { return may_need_copy(peer_reports, node); });
}

}  // namespace tessdb
