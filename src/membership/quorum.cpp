#include "membership/quorum.h"

namespace tessdb {
namespace {

// Returns true if `responders` form a quorum, and intersect every quorum even without any one
// unverified voter.
bool tolerates_one_rollback(const View& view, const Responders& responders) {
  if (!get_quorum_value(view, [&](Member voter) { return responders.contains(voter.node); })) {
    return false;
  }
  return std::ranges::none_of(list_voters(view), [&](Member rolled_back) {
    return responders.unverified[rolled_back.node.value] &&
           get_quorum_value(view, [&](Member voter) {
             return voter == rolled_back || !responders.contains(voter.node);
           });
  });
}

}  // namespace

NodeSet make_node_set(const Topology& topology) { return NodeSet(topology.get_node_count() + 1); }

std::vector<Member> list_voters(const View& view) {
  std::vector<Member> voters{view.arbitrator};
  for (const GroupView& group : view.groups) {
    voters.insert(voters.end(), group.live.begin(), group.live.end());
  }
  return voters;
}

bool is_quorum(const View& view, const NodeSet& nodes) {
  return get_quorum_value(view, [&](Member voter) -> bool { return nodes[voter.node.value]; });
}

void Responders::add_process(const View& view, Member process) {
  const Member* voter = process.node == kArbitratorId
                            ? &view.arbitrator
                            : find_member(view.get_group(process.node).live, process.node);
  if (voter != nullptr) {
    (*voter == process ? verified : unverified)[process.node.value] = true;
  }
}

bool is_recovery_quorum(const View& view, const Responders& responders,
                        const RecoveryEvidence& evidence) {
  if (tolerates_one_rollback(view, responders)) {
    return true;
  }
  const std::vector<Member> voters = list_voters(view);
  const auto has_responded = [&](Member voter) { return responders.contains(voter.node); };
  const auto is_declared = [&](Member voter) -> bool {
    return evidence.declared_stopped[voter.node.value];
  };
  if (std::ranges::any_of(voters, is_declared)) {
    return std::ranges::any_of(voters, has_responded) &&
           std::ranges::all_of(
               voters, [&](Member voter) { return has_responded(voter) || is_declared(voter); });
  }
  // The only live node of a one-group cluster is a quorum by itself, so no set tolerates its
  // rollback. A view that it chose and forgot has had no effect if no process knows that view.
  return evidence.is_every_process_present && std::ranges::all_of(voters, has_responded);
}

}  // namespace tessdb
