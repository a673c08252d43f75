#pragma once

// The quorum rules of a view change, in which only quorum groups count. A quorum has a member of
// every ack set, and either the arbitrator or all members of one ack set.
//
// While the arbitrator is a witness, the voters of a group are its live nodes and its absent
// voters. A quorum then has the arbitrator and a voter of at least half of the groups, or all
// voters of more than half of the groups. The latter must also hold if the sealed groups that have
// voters are counted, so that one restarted rack and the arbitrator remain a recovery quorum.

#include <algorithm>
#include <boost/container/vector.hpp>
#include <vector>

#include "protocol/view.h"

namespace tessdb {

// Indexed by NodeId; element 0 is the arbitrator.
using NodeSet = std::vector<bool>;

NodeSet make_node_set(const Topology& topology);

// Returns true if `group` can commit records. A view change or a cluster recovery has nothing to
// fence in any other group, so it does not wait for one. Its live nodes are voters all the same.
inline bool is_quorum_group(const GroupView& group) {
  return group.has_ack_set() && !group.primaries.empty();
}

// Returns the live nodes and the absent voters of `group`, which is an element of view.groups.
std::vector<Member> list_group_voters(const View& view, const GroupView& group);

// Returns the highest value that every member of some quorum reaches. `get_value` maps a voter
// (Member) to an ordered value.
template <typename Function>
auto get_quorum_value(const View& view, Function get_value) {
  const auto arbitrator_value = get_value(view.arbitrator);
  const bool counts_groups = is_arbitrator_witness(view);
  // For each group, the value that one voter reaches and the value that all voters reach.
  boost::container::vector<std::decay_t<decltype(arbitrator_value)>> highest, lowest;
  decltype(lowest) lowest_with_sealed;
  for (const GroupView& group : view.groups) {
    const std::vector<Member> voters =
        counts_groups ? list_group_voters(view, group) : group.get_ack_set();
    if (is_quorum_group(group) || (group.is_sealed() && !voters.empty())) {
      const auto [min_voter, max_voter] = std::ranges::minmax(voters, {}, get_value);
      lowest_with_sealed.push_back(get_value(min_voter));
      if (is_quorum_group(group)) {
        lowest.push_back(get_value(min_voter));
        highest.push_back(get_value(max_voter));
      }
    }
  }
  const auto get_value_of_groups = [](auto& values, std::size_t group_count) {
    std::nth_element(values.begin(), values.end() - group_count, values.end());
    return *(values.end() - group_count);
  };
  const std::size_t count = highest.size();
  return counts_groups
             ? std::max(std::min(arbitrator_value, get_value_of_groups(highest, (count + 1) / 2)),
                        std::min(get_value_of_groups(lowest, count / 2 + 1),
                                 get_value_of_groups(lowest_with_sealed,
                                                     lowest_with_sealed.size() / 2 + 1)))
             : std::min(get_value_of_groups(highest, count),
                        std::max(arbitrator_value, get_value_of_groups(lowest, 1)));
}

// Returns the arbitrator, the live nodes and the absent voters. Every witness is one of them.
std::vector<Member> list_voters(const View& view);

// Returns false for the arbitrator.
inline bool is_in_sealed_group(const View& view, NodeId node) {
  return node != kArbitratorId && view.get_group(node).is_sealed();
}

// Returns the voters outside sealed groups. Every quorum has a subset of these that is a quorum of
// the view without the others, so a declaration need not name a node of a sealed group.
std::vector<Member> list_unsealed_voters(const View& view);

// Returns nullptr if no incarnation of `node` votes in `view`.
const Member* find_voter(const View& view, NodeId node);

// Returns true if `view` has one group, with one live node.
bool is_single_node_cluster(const View& view);

bool is_quorum(const View& view, const NodeSet& nodes);

// The voters that answered. A verified voter is the incarnation that the view lists. An unverified
// voter is a later incarnation with that one's voter state, which may have been rolled back.
struct Responders {
  NodeSet verified;
  NodeSet unverified;

  explicit Responders(const Topology& topology)
      : verified(make_node_set(topology)), unverified(verified) {}

  // Has no effect if `view` lists no voter on the node of `process`.
  void add_process(const View& view, Member process);
  [[nodiscard]] bool contains(NodeId node) const {
    return verified[node.value] || unverified[node.value];
  }
};

// What a proposer knows in addition to the votes.
struct RecoveryEvidence {
  NodeSet declared_stopped;
  // Every configured process answered, and none knows a later view.
  bool is_every_process_present = false;
  // The nodes whose running process does not have the voter state of the listed one.
  std::vector<NodeId> nodes_without_voter_state;
  bool is_declared_by_proposer = false;
  std::vector<NodeId> stopped_voters;  // See NodeReport::has_stopped_voter.
};

// Returns true if the voters other than `responders` are a quorum, if necessary with the restarted
// responders whose excluded disks a view need not wait for.
bool may_miss_chosen_view(const View& view, const Responders& responders);

// Returns true if the disks of two voters that are declared stopped or have lost their state may
// have been the only ones with a chosen view, which the restarted responders had accepted in
// memory.
bool may_miss_unsynced_view(const View& view, const Responders& responders,
                            const RecoveryEvidence& evidence);

// The view numbers that a cluster recovery skips in that case.
inline constexpr std::uint32_t kMaxUnsyncedViewCount = 10'000;

// Returns true if `responders` may decide although the verified voters alone are no quorum.
bool is_recovery_quorum(const View& view, const Responders& responders,
                        const RecoveryEvidence& evidence);

// Returns true if every recovery round finds a proposal that the verified voters `accepted` hold in
// memory, and their subset `synced` on disk, even if one of those disks is rolled back.
bool is_visible_to_every_recovery(const View& view, const NodeSet& accepted, const NodeSet& synced);

// Returns true if the acceptances of `nodes`, in memory, make a proposal provisional.
bool is_provisional_quorum(const View& view, NodeSet nodes);

// Returns true if `responders` may all be unaware of a provisional view, because the voters that
// accepted it are absent or have crashed.
bool may_miss_provisional_view(const View& view, const Responders& responders,
                               const RecoveryEvidence& evidence = {});

// Returns true if `next` adds no live node, changes no node or owner of a partition, and each of
// its ack sets contains one of `view`. A cluster recovery that fences `view` then fences `next`
// too, without knowing it.
bool can_be_provisional(const View& view, const View& next);

}  // namespace tessdb
