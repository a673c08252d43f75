#include "cluster/membership/quorum.h"

namespace tessdb {
namespace {

// Every quorum that can replace the arbitrator may need this voter, so a view must not wait for its
// disk. Recovery rounds therefore do not rely on that disk.
bool has_optional_disk(const View& view, Member voter) {
  const GroupView& group = view.get_group(voter.node);
  return group.is_witnessed_by_arbitrator() && contains_member(group.bad_disks, voter);
}

// Returns true if `responders` form a quorum, and intersect every quorum even without any one
// unverified voter and all unverified voters with optional disks.
bool tolerates_one_rollback(const View& view, const Responders& responders) {
  if (!get_quorum_value(view, [&](Member voter) { return responders.contains(voter.node); })) {
    return false;
  }
  return std::ranges::none_of(list_voters(view), [&](Member rolled_back) {
    return responders.unverified[rolled_back.node.value] &&
           get_quorum_value(view, [&](Member voter) {
             return voter == rolled_back || !responders.contains(voter.node) ||
                    (responders.unverified[voter.node.value] && has_optional_disk(view, voter));
           });
  });
}

// Returns the responders that know every promise and acceptance of the listed process.
NodeSet find_voters_with_all_votes(const Responders& responders, const RecoveryEvidence& evidence) {
  NodeSet nodes = responders.verified;
  for (const NodeId node : evidence.stopped_voters) {
    nodes[node.value] = responders.contains(node);
  }
  return nodes;
}

}  // namespace

NodeSet make_node_set(const Topology& topology) { return NodeSet(topology.get_node_count() + 1); }

std::vector<Member> list_group_voters(const View& view, const GroupView& group) {
  std::vector<Member> voters = group.live;
  std::ranges::copy_if(view.absent_voters, std::back_inserter(voters),
                       [&](Member voter) { return &view.get_group(voter.node) == &group; });
  return voters;
}

std::vector<Member> list_voters(const View& view) {
  std::vector<Member> voters = list_live_nodes(view);
  voters.insert(voters.begin(), view.arbitrator);
  voters.insert(voters.end(), view.absent_voters.begin(), view.absent_voters.end());
  return voters;
}

std::vector<Member> list_unsealed_voters(const View& view) {
  std::vector<Member> voters = list_voters(view);
  std::erase_if(voters, [&](Member voter) { return is_in_sealed_group(view, voter.node); });
  return voters;
}

const Member* find_voter(const View& view, NodeId node) {
  const Member* live =
      node == kArbitratorId ? &view.arbitrator : find_member(view.get_group(node).live, node);
  return live != nullptr ? live : find_member(view.absent_voters, node);
}

bool is_single_node_cluster(const View& view) {
  return std::ranges::count(view.groups, false, &GroupView::is_vacant) == 1 &&
         list_live_nodes(view).size() == 1;
}

bool is_quorum(const View& view, const NodeSet& nodes) {
  return get_quorum_value(view, [&](Member voter) -> bool { return nodes[voter.node.value]; });
}

void Responders::add_process(const View& view, Member process) {
  if (const Member* voter = find_voter(view, process.node)) {
    (*voter == process ? verified : unverified)[process.node.value] = true;
  }
}

bool may_miss_chosen_view(const View& view, const Responders& responders) {
  const auto is_absent = [&](Member voter) { return !responders.contains(voter.node); };
  // A view that skips optional disks is on at least two others.
  const bool may_skip_disks = std::ranges::count_if(list_voters(view), is_absent) > 1;
  return get_quorum_value(view, [&](Member voter) {
    return is_absent(voter) || (may_skip_disks && responders.unverified[voter.node.value] &&
                                has_optional_disk(view, voter));
  });
}

bool may_miss_unsynced_view(const View& view, const Responders& responders,
                            const RecoveryEvidence& evidence) {
  const auto has_lost_disk = [&](Member voter) {
    return !responders.contains(voter.node) &&
           (evidence.declared_stopped[voter.node.value] ||
            std::ranges::count(evidence.nodes_without_voter_state, voter.node) > 0);
  };
  NodeSet others = find_voters_with_all_votes(responders, evidence);
  others.flip();
  return std::ranges::count_if(list_voters(view), has_lost_disk) > 1 && is_quorum(view, others);
}

bool is_recovery_quorum(const View& view, const Responders& responders,
                        const RecoveryEvidence& evidence) {
  if (tolerates_one_rollback(view, responders)) {
    return true;
  }
  // Such a quorum finds the votes of every listed process. The votes of their successors may be
  // missing from one old copy, so any two such quorums share a running voter, or two voters.
  if (const NodeSet nodes = find_voters_with_all_votes(responders, evidence);
      is_quorum(view, nodes) && nodes[kArbitratorId.value] &&
      (responders.verified[kArbitratorId.value] || nodes[view.leader.value])) {
    return true;
  }
  const std::vector<Member> voters = list_unsealed_voters(view);
  const auto has_responded = [&](Member voter) { return responders.contains(voter.node); };
  const auto is_declared = [&](Member voter) -> bool {
    return evidence.declared_stopped[voter.node.value];
  };
  if (std::ranges::any_of(voters, is_declared)) {
    // Without any voter, nothing orders the proposers, so only the receiver of the command
    // proposes.
    return (std::ranges::any_of(voters, has_responded) || evidence.is_declared_by_proposer) &&
           std::ranges::all_of(
               voters, [&](Member voter) { return has_responded(voter) || is_declared(voter); });
  }
  // The voters without their state must not be a quorum, which may have committed in views that no
  // process knows. Some data node
  // must have its voter state, or nodes whose disks are not mounted would start an empty database.
  // If the only live node has lost it, the recovery planner checks the other nodes' disks instead.
  const auto is_accounted_for = [&](Member voter) {
    return has_responded(voter) ||
           std::ranges::count(evidence.nodes_without_voter_state, voter.node) > 0;
  };
  return evidence.is_every_process_present && std::ranges::all_of(voters, is_accounted_for) &&
         (is_single_node_cluster(view) || !may_miss_chosen_view(view, responders)) &&
         std::any_of(voters.begin() + (is_single_node_cluster(view) ? 0 : 1), voters.end(),
                     has_responded);
}

bool is_visible_to_every_recovery(const View& view, const NodeSet& accepted,
                                  const NodeSet& synced) {
  const auto has_synced = [&](Member voter) -> bool { return synced[voter.node.value]; };
  const std::vector<Member> voters = list_voters(view);
  Responders unaware(view.topology);
  for (const Member voter : voters) {
    const std::size_t index = voter.node.value;
    (accepted[index] ? unaware.unverified : unaware.verified)[index] = !synced[index];
  }
  const auto is_hidden_by_rollback = [&](Member voter) {
    Responders responders = unaware;
    responders.unverified[voter.node.value] = true;
    return has_synced(voter) && tolerates_one_rollback(view, responders);
  };
  // A round of all processes disregards optional disks too, so a second disk must have it.
  const bool skips_optional_disk = std::ranges::any_of(
      voters, [&](Member voter) { return !has_synced(voter) && has_optional_disk(view, voter); });
  return std::ranges::count_if(voters, has_synced) > (skips_optional_disk ? 1 : 0) &&
         std::ranges::none_of(voters, is_hidden_by_rollback);
}

bool is_provisional_quorum(const View& view, NodeSet nodes) {
  nodes[kArbitratorId.value] = false;
  return !is_arbitrator_witness(view) && is_quorum(view, nodes);
}

bool may_miss_provisional_view(const View& view, const Responders& responders,
                               const RecoveryEvidence& evidence) {
  NodeSet others = find_voters_with_all_votes(responders, evidence);
  others.flip();
  return is_provisional_quorum(view, std::move(others));
}

bool can_be_provisional(const View& view, const View& next) {
  const auto is_fenced_with_view = [&](const GroupView& previous, const GroupView& group) {
    return group == previous ||
           (group.seal == previous.seal && contains_members(previous.live, group.live) &&
            std::ranges::any_of(view.groups, [&](const GroupView& other) {
              return is_quorum_group(other) &&
                     contains_members(group.get_ack_set(), other.get_ack_set());
            }));
  };
  // A primary change is a change of its group, and a move may be cancelled.
  const bool has_same_owners =
      view.topology.nodes == next.topology.nodes &&
      std::ranges::equal(view.topology.partitions, next.topology.partitions,
                         [](const auto& left, const auto& right) {
                           return left.group == right.group &&
                                  (!right.move_target || left.move_target == right.move_target);
                         });
  return has_same_owners && !view.is_discarding_epochs && !is_arbitrator_witness(next) &&
         next.get_generation() == view.get_generation() && next.groups != view.groups &&
         std::ranges::equal(view.groups, next.groups, is_fenced_with_view);
}

}  // namespace tessdb
