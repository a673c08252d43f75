#pragma once

// The quorum rules of a view change. A quorum has a member of every ack set, and either the
// arbitrator or all members of one ack set. Only the ack sets of quorum groups count.

#include <algorithm>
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

// Returns the highest value that every member of some quorum reaches. `get_value` maps a voter
// (Member) to an ordered value.
template <typename Function>
auto get_quorum_value(const View& view, Function get_value) {
  auto tie_breaker = get_value(view.arbitrator);
  std::optional<decltype(tie_breaker)> coverage;
  for (const GroupView& group : view.groups) {
    if (!is_quorum_group(group)) {
      continue;
    }
    auto lowest = get_value(group.live.front());
    auto highest = lowest;
    for (const std::vector<Member>* members : {&group.live, &group.witnesses}) {
      for (const Member member : *members) {
        lowest = std::min(lowest, get_value(member));
        highest = std::max(highest, get_value(member));
      }
    }
    tie_breaker = std::max(tie_breaker, lowest);
    coverage = std::min(coverage.value_or(highest), highest);
  }
  return std::min(coverage.value_or(tie_breaker), tie_breaker);
}

// Returns the arbitrator and the live nodes. Every witness is live in its own group.
std::vector<Member> list_voters(const View& view);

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
};

// Returns true if `responders` may decide although the verified voters alone are no quorum.
bool is_recovery_quorum(const View& view, const Responders& responders,
                        const RecoveryEvidence& evidence);

// Returns true if every recovery round finds a proposal that the verified voters `accepted` hold in
// memory, and their subset `synced` on disk, even if one of those disks is rolled back.
bool is_visible_to_every_recovery(const View& view, const NodeSet& accepted, const NodeSet& synced);

// Returns true if the acceptances of `nodes`, in memory, make a proposal provisional.
bool is_provisional_quorum(const View& view, NodeSet nodes);

// Returns true if `responders` may all be unaware of a provisional view, because the voters that
// accepted it are absent or have restarted.
bool may_miss_provisional_view(const View& view, const Responders& responders);

// Returns true if `next` adds no live node, changes no node or owner of a partition, and each of
// its ack sets contains one of `view`. A cluster recovery that fences `view` then fences `next`
// too, without knowing it.
bool can_be_provisional(const View& view, const View& next);

}  // namespace tessdb
