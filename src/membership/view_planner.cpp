#include "membership/view_planner.h"

#include <fmt/format.h>

#include "membership/connected_set.h"
#include "membership/version_planner.h"

namespace tessdb {
namespace {

// Bounds the additional load of a witness.
constexpr std::size_t kMaxWitnessedGroupCount = 3;
// Bounds the size of a view, and the log that is kept for one suspension.
constexpr std::size_t kMaxFormerWitnessSetCount = 4;

PartitionId get_partition(const Topology& topology, GroupId group_id, std::size_t index_in_group) {
  return {static_cast<std::uint16_t>(group_id.value * topology.get_partitions_per_group() +
                                     index_in_group)};
}

class ViewPlanner {
 public:
  ViewPlanner(const ClusterFacts& facts, bool use_witnesses)
      : facts_(facts),
        view_(facts.get_view()),
        use_witnesses_(use_witnesses),
        health_(select_connected_set(facts)),
        next_(view_) {
    ++next_.number.value;
  }

  // Each step completes for all groups first, because the choice of witnesses and admissions depend
  // on the changes in other groups.
  std::optional<Proposal> plan_view() && {
    for (const auto step : {&ViewPlanner::replace_witnesses, &ViewPlanner::remove_stopped_nodes,
                            &ViewPlanner::promote_suspended_node, &ViewPlanner::remove_silent_nodes,
                            &ViewPlanner::remove_leaving_nodes, &ViewPlanner::admit_learners,
                            &ViewPlanner::end_suspensions, &ViewPlanner::finish_group}) {
      for (std::uint16_t index = 0; index < view_.topology.group_count; ++index) {
        (this->*step)(GroupId{index}, next_.groups[index]);
      }
    }
    choose_leader();
    next_.arbitrator = facts_.get_arbitrator();
    if (next_.arbitrator != view_.arbitrator) {
      causes_.emplace_back("admitted a new arbitrator process");
    }
    if (causes_.empty() && facts_.has_unfinished_round()) {
      causes_.emplace_back("completed an interrupted view change");
    }
    if (causes_.empty()) {
      return plan_finalization(facts_);
    }
    return Proposal{std::move(next_), fmt::format("{}", fmt::join(causes_, "; "))};
  }

 private:
  [[nodiscard]] const NodeHealth& get_health(Member member) const {
    return health_[member.node.value];
  }

  [[nodiscard]] const Member* find_connected(const std::vector<Member>& members) const {
    const auto iterator = std::ranges::find_if(
        members, [&](Member member) { return get_health(member).is_connected; });
    return iterator == members.end() ? nullptr : &*iterator;
  }

  // Returns true if no node suspects `member`, and it does not intend to leave.
  [[nodiscard]] bool is_healthy(Member member) const {
    const NodeHealth& health = get_health(member);
    return health.is_connected && health.fault == Fault::kNone &&
           !facts_.find_report(member)->is_draining;
  }

  [[nodiscard]] bool has_reported(const std::vector<Member>& members,
                                  bool WorkerReport::*flag) const {
    return std::ranges::any_of(
        members, [&](Member member) { return facts_.get_replication_report(member).*flag; });
  }

  [[nodiscard]] std::size_t count_witnessed_groups(GroupId group_id) const {
    return std::ranges::count_if(next_.groups, [&](const GroupView& group) {
      return !group.witnesses.empty() &&
             view_.topology.get_group(group.witnesses.front().node) == group_id;
    });
  }

  void fail_node(GroupView& group, Member member, std::string_view reason) {
    std::erase(group.live, member);
    std::erase(group.suspended, member);
    for (GroupView& other : next_.groups) {
      std::erase(other.witnesses, member);
      for (WitnessSet& set : other.former_witnesses) {
        std::erase(set.members, member);
      }
    }
    causes_.push_back(fmt::format("failed node {} ({})", member.node, reason));
  }

  void make_live(GroupView& group, Member member, std::string_view action) {
    std::erase(group.suspended, member);
    group.live.insert(std::ranges::upper_bound(group.live, member), member);
    next_.live_since[member.node.value] = next_.number;
    causes_.push_back(fmt::format("{} node {}", action, member.node));
  }

  // A silent witness stalls `group`, and cannot be suspended while its own group witnesses.
  void replace_witnesses(GroupId group_id, GroupView& group) {
    const bool has_faulty_witness = std::ranges::any_of(
        group.witnesses, [&](Member witness) { return get_health(witness).fault != Fault::kNone; });
    if (!has_faulty_witness || group.former_witnesses.size() >= kMaxFormerWitnessSetCount) {
      return;
    }
    if (const GroupView* successor = choose_witness_group(group_id)) {
      group.former_witnesses.push_back({std::exchange(group.witness_term, next_.number),
                                        std::exchange(group.witnesses, successor->live)});
      causes_.push_back(fmt::format("replaced the witnesses of group {}", group_id));
    }
  }

  // A suspension can be provisional and a failure cannot, so a live process that has ended is
  // suspended first, and its group does not wait for a disk.
  void remove_stopped_nodes(GroupId group_id, GroupView& group) {
    if (find_connected(group.live) == nullptr) {
      return;
    }
    for (const Member member : view_.groups[group_id.value].get_replicas()) {
      if (get_health(member).fault != Fault::kStopped) {
        continue;
      }
      if (!group.witnesses.empty() || facts_.get_node(member.node).report != nullptr ||
          !suspend_node(group_id, group, member)) {
        fail_node(group, member, to_string(Fault::kStopped));
      }
    }
  }

  void promote_suspended_node(GroupId group_id, GroupView& group) {
    const Member* candidate = find_connected(group.suspended);
    const bool are_all_live_nodes_lost = std::ranges::all_of(group.live, [&](Member member) {
      return !get_health(member).is_connected && get_health(member).fault >= Fault::kUnreachable;
    });
    // With new witnesses too, the group would keep no member of its ack set.
    if (!are_all_live_nodes_lost || candidate == nullptr || group.witness_term == next_.number ||
        std::ranges::any_of(group.list_witness_sets(), [&](const WitnessSet& set) {
          return find_connected(set.members) == nullptr;
        })) {
      return;
    }
    make_live(group, *candidate, "promoted");
    group.is_promoting = true;
    for (const Member member : view_.groups[group_id.value].live) {
      fail_node(group, member, to_string(get_health(member).fault));
    }
  }

  void remove_silent_nodes(GroupId group_id, GroupView& group) {
    if (find_connected(group.live) == nullptr) {
      return;
    }
    for (const Member member : std::vector(group.live)) {
      const NodeHealth& health = get_health(member);
      if (!health.is_connected && health.fault != Fault::kNone &&
          !suspend_node(group_id, group, member) && health.fault > Fault::kSilent) {
        fail_node(group, member, to_string(health.fault));
      }
    }
  }

  // Returns false if `group` can have no witnesses. Precondition: it has a connected live node.
  bool suspend_node(GroupId group_id, GroupView& group, Member member) {
    // A group that is still restoring has no commit LSN from which witnesses could keep the log.
    if (!use_witnesses_ || !facts_.find_report(*find_connected(group.live))->has_complete_memory ||
        !provide_witnesses(group_id, group)) {
      return false;
    }
    std::erase(group.live, member);
    group.suspended.push_back(member);
    causes_.push_back(
        fmt::format("suspended node {} ({})", member.node, to_string(get_health(member).fault)));
    return true;
  }

  // Returns false if `group` has no witnesses and no choice of them satisfies witness rule 1.
  bool provide_witnesses(GroupId group_id, GroupView& group) {
    if (!group.witnesses.empty()) {
      return true;
    }
    if (count_witnessed_groups(group_id) > 0) {
      return false;
    }
    const GroupView* witness_group = choose_witness_group(group_id);
    if (witness_group != nullptr) {
      group.witnesses = witness_group->live;
      group.witness_term = next_.number;
    }
    return witness_group != nullptr;
  }

  // Prefers the group that witnesses the fewest others, then the largest, then the next in order.
  [[nodiscard]] const GroupView* choose_witness_group(GroupId group_id) const {
    const std::uint32_t group_count = view_.topology.group_count;
    const GroupView* best = nullptr;
    std::pair<std::size_t, std::ptrdiff_t> best_cost;
    for (std::uint32_t offset = 1; offset < group_count; ++offset) {
      const GroupId candidate_id{
          static_cast<std::uint16_t>((group_id.value + offset) % group_count)};
      const GroupView& candidate = next_.groups[candidate_id.value];
      if (!can_witness(candidate_id)) {
        continue;
      }
      const std::pair cost{count_witnessed_groups(candidate_id), -std::ssize(candidate.live)};
      if (best == nullptr || cost < best_cost) {
        best = &candidate;
        best_cost = cost;
      }
    }
    return best;
  }

  // Faults in several groups and no complete group indicate a split. Witnessing for each other
  // would only add to the load of the survivors, so the other side is failed.
  [[nodiscard]] bool can_witness(GroupId group_id) const {
    const GroupView& group = next_.groups[group_id.value];
    return group.witnesses.empty() &&
           std::ranges::all_of(group.live, [&](Member member) { return is_healthy(member); }) &&
           (group.live.size() == view_.topology.replica_count || count_faulty_groups() == 1) &&
           count_witnessed_groups(group_id) < kMaxWitnessedGroupCount;
  }

  [[nodiscard]] std::size_t count_faulty_groups() const {
    return std::ranges::count_if(view_.groups, [&](const GroupView& group) {
      return std::ranges::any_of(
          group.live, [&](Member member) { return get_health(member).fault != Fault::kNone; });
    });
  }

  // A node may leave by choice only if a peer counts for both P1 and P2.
  void remove_leaving_nodes(GroupId /*group_id*/, GroupView& group) {
    for (const Member member : std::vector(group.live)) {
      const NodeReport* report = facts_.find_report(member);
      const auto can_take_over = [&](Member peer) {
        const NodeReport* peer_report = facts_.find_report(peer);
        return peer != member && get_health(peer).is_connected &&
               peer_report->has_complete_memory && peer_report->has_complete_disk &&
               !peer_report->has_bad_disk;
      };
      if (report != nullptr && (report->is_draining || report->has_bad_disk) &&
          std::ranges::any_of(group.live, can_take_over)) {
        fail_node(group, member, report->is_draining ? "drained" : "bad disk");
      }
    }
  }

  // A new node in a witness group would hold none of the witnessed log, and break witness rule 1.
  void admit_learners(GroupId group_id, GroupView& group) {
    if (group.live.size() == view_.topology.replica_count || group.is_promoting ||
        group != view_.groups[group_id.value]) {
      return;
    }
    const bool may_add_node = !holds_witness_log(next_, group_id);
    for (std::uint32_t index = 0; index < view_.topology.replica_count; ++index) {
      const NodeId node = view_.topology.get_node(group_id, index);
      const Member learner{node, facts_.get_node(node).incarnation};
      const bool is_suspended = contains_member(group.suspended, learner);
      if ((is_suspended || (may_add_node && find_member(view_, node) == nullptr)) &&
          is_ready(group_id, learner) && is_admissible(learner)) {
        make_live(group, learner, is_suspended ? "resumed" : "admitted");
      }
    }
  }

  [[nodiscard]] bool is_ready(GroupId group_id, Member learner) const {
    const GroupView& group = view_.groups[group_id.value];
    for (std::size_t index = 0; index < group.primaries.size(); ++index) {
      const Member primary = *find_member(group.live, group.primaries[index]);
      const WorkerReport::ReadyLearner expected{get_partition(view_.topology, group_id, index),
                                                learner};
      if (std::ranges::count(facts_.get_replication_report(primary).ready_learners, expected) ==
          0) {
        return false;
      }
    }
    return true;
  }

  // Returns false for a learner that the following view would have to remove again.
  [[nodiscard]] bool is_admissible(Member learner) const {
    const NodeReport* report = facts_.find_report(learner);
    if (report == nullptr || report->has_bad_disk || report->is_draining) {
      return false;
    }
    return std::ranges::none_of(list_voters(view_), [&](Member voter) {
      return get_health(voter).is_connected &&
             (has_suspicion(*report, voter.node, Fault::kUnreachable) ||
              has_suspicion(*facts_.find_report(voter), learner.node, Fault::kUnreachable));
    });
  }

  // A suspended node may be the group's last copy, so it is failed only while a live node answers.
  void end_suspensions(GroupId group_id, GroupView& group) {
    if (group.suspended.empty() || group.is_promoting || find_connected(group.live) == nullptr) {
      return;
    }
    const bool is_requested = has_reported(view_.groups[group_id.value].get_replicas(),
                                           &WorkerReport::needs_suspension_end);
    const bool has_lost_witness = std::ranges::any_of(group.witnesses, [&](Member witness) {
      return get_health(witness).fault >= Fault::kUnreachable;
    });
    for (const Member member : std::vector(group.suspended)) {
      if (facts_.get_node(member.node).is_suspension_expired) {
        fail_node(group, member, "suspension_timeout passed");
      } else if (is_requested) {
        fail_node(group, member, "it cannot catch up from the log");
      } else if (has_lost_witness) {
        fail_node(group, member, "a witness is unreachable");
      }
    }
  }

  void finish_group(GroupId group_id, GroupView& group) {
    const GroupView& previous = view_.groups[group_id.value];
    if (previous.is_promoting && group.live == previous.live &&
        has_reported(group.live, &WorkerReport::is_started)) {
      group.is_promoting = false;
      causes_.push_back(fmt::format("completed the promotion of node {}", group.live.front().node));
    }
    if (group.suspended.empty() && !group.is_promoting) {
      group.witnesses.clear();
      group.witness_term = {};
      group.former_witnesses.clear();
    }
    assign_primaries(view_.topology, group_id, group);
    if (group != previous) {
      group.term = next_.number;
    } else if (has_reported(group.live, &WorkerReport::needs_new_term)) {
      group.term = next_.number;
      causes_.push_back(fmt::format("released a stalled learner of group {}", group_id));
    }
  }

  void choose_leader() {
    const Member* leader = find_member(next_.get_group(view_.leader).live, view_.leader);
    if (leader != nullptr && get_health(*leader).fault < Fault::kUnreachable) {
      return;
    }
    std::vector<Member> candidates = list_voters(next_);
    std::erase(candidates, next_.arbitrator);
    const Member best = *std::ranges::max_element(candidates, {}, [&](Member member) {
      return std::tuple(is_healthy(member), get_health(member).is_connected,
                        member.node == facts_.get_proposer());
    });
    if (leader == nullptr || is_healthy(best)) {
      next_.leader = best.node;
      causes_.push_back(fmt::format("node {} is the leader", best.node));
    }
  }

  const ClusterFacts& facts_;
  const View& view_;
  bool use_witnesses_;
  std::vector<NodeHealth> health_;
  View next_;
  std::vector<std::string> causes_;
};

}  // namespace

std::optional<Proposal> plan_view(const ClusterFacts& facts, bool use_witnesses) {
  return ViewPlanner(facts, use_witnesses).plan_view();
}

void assign_primaries(const Topology& topology, GroupId group_id, GroupView& group) {
  std::vector<NodeId>& primaries = group.primaries;
  primaries.resize(topology.get_partitions_per_group(), kArbitratorId);
  for (std::size_t index = 0; index < primaries.size(); ++index) {
    const NodeId preferred =
        topology.get_preferred_primary(get_partition(topology, group_id, index));
    if (find_member(group.live, preferred) != nullptr) {
      primaries[index] = preferred;
    }
  }
  const auto count_partitions = [&](Member member) {
    return std::ranges::count(primaries, member.node);
  };
  for (NodeId& primary : primaries) {
    if (find_member(group.live, primary) == nullptr) {
      primary = std::ranges::min_element(group.live, {}, count_partitions)->node;
    }
  }
}

}  // namespace tessdb
