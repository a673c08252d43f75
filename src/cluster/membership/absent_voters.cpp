#include "cluster/membership/absent_voters.h"

namespace tessdb {
namespace {

bool has_arbitrator_log_overflowed(const ClusterFacts& facts, GroupId group) {
  const NodeReport* report = facts.find_report(facts.get_view().arbitrator);
  return report != nullptr && report->view == facts.get_view().number &&
         facts.get_view().groups[group.value].is_witnessed_by_arbitrator() &&
         std::ranges::count(report->replication.overflowed_groups, group) > 0;
}

// A proposer that reaches `node` would make it a voter again.
bool is_unreachable_for_all_proposers(const ClusterFacts& facts, NodeId node) {
  return facts.get_node(node).is_refusing ||
         std::ranges::all_of(facts.get_processes(), [&](Member process) {
           const NodeReport& report = *facts.find_report(process);
           return !report.is_proposer || has_suspicion(report, node, Fault::kUnreachable);
         });
}

// A node whose port refuses connections may run behind a firewall, so it votes too.
std::optional<Member> choose_absent_voter(const ClusterFacts& facts, NodeId node) {
  const View& view = facts.get_view();
  const NodeFacts& known = facts.get_node(node);
  if (known.report != nullptr) {
    return Member{node, known.incarnation};
  }
  const GroupView& group = view.get_group(node);
  if (facts.get_recovery_evidence().declared_stopped[node.value] ||
      (find_member(group.live, node) == nullptr &&
       has_arbitrator_log_overflowed(facts, view.topology.get_group(node)) &&
       is_unreachable_for_all_proposers(facts, node))) {
    return std::nullopt;
  }
  if (const Member* voter = find_voter(view, node)) {
    return *voter;
  }
  // A process that has been omitted stays so until it answers.
  if (is_arbitrator_witness(view) && group.has_ack_set()) {
    return std::nullopt;
  }
  const Member* suspended = find_member(group.suspended, node);
  const Member process = suspended != nullptr ? *suspended : Member{node, known.incarnation};
  return process.incarnation == Incarnation{} ? std::nullopt : std::optional(process);
}

}  // namespace

std::vector<Member> choose_absent_voters(const ViewDraft& draft) {
  const View& next = draft.get_next_view();
  std::vector<Member> voters;
  for (const NodeId node : draft.get_facts().get_view().topology.list_members()) {
    const GroupView& group = next.get_group(node);
    if (!next.topology.is_member(node) || !group.has_ack_set() ||
        find_member(group.live, node) != nullptr ||
        find_member(next.drained_processes, node) != nullptr) {
      continue;
    }
    if (const std::optional<Member> voter = choose_absent_voter(draft.get_facts(), node)) {
      voters.push_back(*voter);
    }
  }
  return voters;
}

}  // namespace tessdb
