#include "cluster/membership/succession.h"

#include <algorithm>

namespace tessdb {

bool is_successor(const View& view, NodeId node, const NodeReport& report) {
  if (report.predecessors.empty() || node == kArbitratorId) {
    return false;
  }
  const Member* listed = find_member(view, node);
  return listed != nullptr && std::ranges::count(report.predecessors, listed->incarnation) > 0;
}

bool is_successor_ready(const View& view, NodeId node, const NodeReport& report) {
  return is_successor(view, node, report) && report.view == view.number &&
         report.replication.has_inherited_logs;
}

void replace_predecessor(View& view, Member successor, const NodeReport& report) {
  const Member predecessor = *find_member(view, successor.node);
  const auto replace_in = [&](std::vector<Member>& members) {
    std::ranges::replace(members, predecessor, successor);
  };
  GroupView& own_group = view.groups[view.topology.get_group(successor.node).value];
  replace_in(own_group.live);
  replace_in(own_group.suspended);
  replace_in(own_group.bad_disks);
  std::ranges::for_each(own_group.former_live_sets, replace_in);
  if (auto entry = own_group.suspension_terms.extract(predecessor)) {
    own_group.suspension_terms[successor] = entry.mapped();
  }
  for (GroupId id; id.value < view.groups.size(); ++id.value) {
    if (std::ranges::count(report.replication.lost_witness_logs, id) == 0) {
      replace_in(view.groups[id.value].witnesses);
      std::ranges::for_each(view.groups[id.value].former_witnesses, replace_in,
                            &WitnessSet::members);
    }
  }
}

}  // namespace tessdb
