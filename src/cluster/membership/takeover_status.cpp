#include "cluster/membership/takeover_status.h"

#include <algorithm>

namespace tessdb {

void fill_takeover_status(const WorkerReport& workers, NodeStatus& status) {
  if (!status.view) {
    return;
  }
  const View& view = *status.view;
  const NodeId self = status.process.node;
  if (view.topology.is_member(self) && workers.term == view.get_group(self).term &&
      workers.log_state != LogState::kRestoring) {
    status.is_log_usable = workers.log_state < LogState::kBlocked;
  }
  for (GroupId group; group.value < view.groups.size(); ++group.value) {
    const bool is_incomplete = std::ranges::count(workers.incomplete_groups, group) > 0;
    if (contains_member(view.groups[group.value].list_log_holders(), status.process) &&
        (is_incomplete || std::ranges::count(workers.unverified_groups, group) == 0)) {
      status.witness_log_completeness[group] = !is_incomplete;
    }
  }
}

std::optional<bool> can_replica_take_over(const View& view, NodeId node,
                                          const std::vector<const NodeStatus*>& answers) {
  const GroupView& group = view.get_group(node);
  if (view.live_since[node.value] == kNeverLive || may_have_discarded_log(view, node) ||
      (group.witnesses.empty() && !group.is_offline())) {
    return false;
  }
  std::optional<bool> is_log_complete;
  std::optional<bool> is_log_usable;
  for (const NodeStatus* answer : answers) {
    if (!answer->view || answer->view->number != view.number) {
      continue;
    }
    if (answer->process.node == node) {
      is_log_usable = answer->is_log_usable;
    }
    const auto entry = answer->witness_log_completeness.find(view.topology.get_group(node));
    if (entry != answer->witness_log_completeness.end() &&
        contains_member(group.witnesses, answer->process)) {
      is_log_complete = is_log_complete.value_or(false) || entry->second;
    }
  }
  if (is_log_usable.has_value()) {
    return is_log_usable;
  }
  if (std::ranges::count(view.lost_nodes, node) > 0 &&
      std::ranges::count(view.diverged_disks, node) > 0) {
    return false;
  }
  // The former witnesses may have the records that the current ones lack.
  return is_log_complete == true || group.former_witnesses.empty() ? is_log_complete : std::nullopt;
}

}  // namespace tessdb
