#include "cluster/membership/view_planner.h"

#include <fmt/format.h>

#include "cluster/membership/disk_planner.h"
#include "cluster/membership/history_planner.h"
#include "cluster/membership/offline_planner.h"
#include "cluster/membership/placement_planner.h"
#include "cluster/membership/site_planner.h"
#include "cluster/membership/slow_groups.h"
#include "cluster/membership/version_planner.h"
#include "cluster/membership/view_builder.h"
#include "cluster/membership/witness_planner.h"
#include "common/errors.h"

namespace tessdb {
namespace {

// Decides which replicas of each group are live.
class ViewPlanner {
 public:
  explicit ViewPlanner(const PeerReportSet& peer_reports)
      : peer_reports_(peer_reports),
        view_(peer_reports.get_view()),
        builder_(peer_reports),
        next_(builder_.get_next_view()) {}

  // Witnesses come from the nodes that remain live, so all groups choose those first.
  std::optional<Proposal> plan_view() && {
    admit_successors();
    for (const auto step : {&ViewPlanner::remove_lost_nodes, &ViewPlanner::promote_absent_node,
                            &ViewPlanner::remove_faulty_nodes, &ViewPlanner::remove_stalled_nodes,
                            &ViewPlanner::remove_leaving_nodes, &ViewPlanner::reduce_slow_group,
                            &ViewPlanner::admit_learners, &ViewPlanner::complete_promotion}) {
      apply_to_groups(step);
    }
    plan_offline_groups(builder_);
    plan_bad_disks(builder_);
    if (!builder_.has_cause() && !peer_reports_.has_unfinished_round()) {
      plan_placement(builder_);
    }
    admit_arbitrator();
    forget_restarted_drained_nodes();
    plan_witnesses(builder_);
    cancel_interrupted_moves(builder_);
    plan_discarded_epochs(builder_);
    apply_to_groups(&ViewPlanner::finish_group);
    choose_leader();
    if (!builder_.has_cause() && peer_reports_.has_unfinished_round()) {
      builder_.add_cause(kCompletionCause);
    }
    if (would_lose_quorum()) {
      return plan_completion();
    }
    if (builder_.has_cause()) {
      return builder_.take_proposal();
    }
    std::optional<Proposal> proposal = plan_site_change(peer_reports_);
    return proposal ? std::move(proposal) : plan_finalization(peer_reports_);
  }

 private:
  static constexpr const char* kCompletionCause = "completed an interrupted view change";

  // Returns an unchanged view, so that a ballot finds the accepted proposal. The successors that
  // would give the plan its quorum may need that view to read their files.
  [[nodiscard]] std::optional<Proposal> plan_completion() const {
    if (!peer_reports_.has_unfinished_round()) {
      return std::nullopt;
    }
    Proposal proposal{peer_reports_.get_chosen_view(), kCompletionCause};
    proposal.view.number = next_.number;
    return proposal;
  }

  // The arbitrator as a witness changes the quorum rule. If the processes that answer are no quorum
  // under it, nothing would serve, and they could not even promote the replicas that return.
  [[nodiscard]] bool would_lose_quorum() const {
    return !is_arbitrator_witness(view_) && is_arbitrator_witness(next_) &&
           builder_.is_connected(next_.arbitrator) &&
           std::ranges::count(peer_reports_.get_recovery_evidence().declared_stopped, true) == 0 &&
           !get_quorum_value(
               next_, [&](Member voter) { return peer_reports_.find_report(voter) != nullptr; });
  }

  void apply_to_groups(void (ViewPlanner::*step)(GroupId, GroupView&)) {
    for (GroupId group_id; group_id.value < view_.topology.group_count; ++group_id.value) {
      if (!next_.is_vacant(group_id)) {
        (this->*step)(group_id, next_.groups[group_id.value]);
      }
    }
  }

  [[nodiscard]] const NodeHealth& get_health(Member member) const {
    return builder_.get_health(member);
  }

  [[nodiscard]] bool has_reported(const std::vector<Member>& members,
                                  bool WorkerReport::*flag) const {
    return std::ranges::any_of(
        members, [&](Member member) { return peer_reports_.get_replication_report(member).*flag; });
  }

  // Without witnesses, only the last online group gives up a node that may have its memory.
  [[nodiscard]] bool can_remove_ended_node(GroupId group_id) const {
    return can_have_witnesses(builder_, group_id) || has_one_unsealed_group(view_);
  }

  // A node that is being promoted may still lack records, so its earlier suspension term stays.
  void remove_live_node(GroupId group_id, Member member, std::string_view reason) {
    GroupView& group = next_.groups[group_id.value];
    std::erase(group.live, member);
    // Unless it is declared stopped, even a silent arbitrator becomes the witness. Without a
    // suspension term, `member` could not prove that it has the commits before that.
    if (peer_reports_.has_lost_memory(member) ||
        (!can_have_witnesses(builder_, group_id) &&
         peer_reports_.get_recovery_evidence().declared_stopped[kArbitratorId.value])) {
      builder_.add_cause(fmt::format("failed node {} ({})", member.node, reason));
      return;
    }
    group.suspended.push_back(member);
    if (!view_.groups[group_id.value].is_promoting) {
      group.suspension_terms[member] = next_.number;
    }
    builder_.add_cause(fmt::format("suspended node {} ({})", member.node, reason));
  }

  // The builder lists them already. They start their roles in a new term, like a promoted node.
  void admit_successors() {
    for (const Member successor : peer_reports_.get_successors()) {
      next_.topology.nodes[successor.node.value].description =
          peer_reports_.find_report(successor)->description;
      builder_.add_cause(fmt::format("node {} has restored the logs of its exit", successor.node));
    }
    for (std::size_t index = 0; builder_.has_cause() && index < view_.groups.size(); ++index) {
      if (view_.groups[index] != peer_reports_.get_chosen_view().groups[index]) {
        next_.groups[index].term = next_.number;
      }
    }
  }

  void remove_lost_nodes(GroupId /*group_id*/, GroupView& group) {
    for (const Member member : std::vector(group.suspended)) {
      if (peer_reports_.has_lost_memory(member)) {
        std::erase(group.suspended, member);
        builder_.add_cause(fmt::format("failed node {} (stopped)", member.node));
      }
    }
  }

  [[nodiscard]] bool is_suspected_by(NodeId reporter, NodeId node) const {
    const NodeReport* report = peer_reports_.get_node(reporter).report;
    return report != nullptr && (has_suspicion(*report, node, Fault::kUnreachable) ||
                                 has_suspicion(*report, node, Fault::kStopped));
  }

  // Returns true if a split has the live nodes of some group on its other side, the arbitrator
  // reaches them, and `member` is on the leader's side. Their suspicions of it then do not count.
  [[nodiscard]] bool is_on_leader_side_of_split(Member member) const {
    const auto is_across = [&](Member other) {
      return is_suspected_by(view_.leader, other.node) &&
             !is_suspected_by(kArbitratorId, other.node);
    };
    return view_.get_group(member.node).is_witnessed_by_arbitrator() &&
           builder_.is_connected(view_.arbitrator) &&
           peer_reports_.find_report(member) != nullptr && !peer_reports_.has_lost_memory(member) &&
           !is_suspected_by(kArbitratorId, member.node) &&
           !is_suspected_by(view_.leader, member.node) &&
           std::ranges::any_of(view_.groups, [&](const GroupView& group) {
             return group.is_witnessed_by_arbitrator() && !group.is_offline() &&
                    std::ranges::all_of(group.live, is_across) &&
                    std::ranges::all_of(group.suspended, [&](Member absent) {
                      return is_suspected_by(kArbitratorId, absent.node);
                    });
           });
  }

  // If the arbitrator witnesses and reaches both sides of a split, each side could replace the live
  // nodes of the other forever. So the leader's side wins, unless the arbitrator does not reach its
  // `candidate`, or it lacks an online group, which keeps it from committing.
  [[nodiscard]] bool is_loss_confirmed(Member member, Member candidate) const {
    const auto is_lacking = [&](GroupId group) {
      return is_quorum_group(view_.groups[group.value]) &&
             !view_.groups[group.value].is_offline() &&
             std::ranges::all_of(peer_reports_.get_members(group),
                                 [&](NodeId node) { return is_suspected_by(view_.leader, node); });
    };
    return !view_.get_group(member.node).is_witnessed_by_arbitrator() ||
           !builder_.is_connected(view_.arbitrator) || peer_reports_.has_lost_memory(member) ||
           peer_reports_.is_promotion_stalled(member) ||
           is_suspected_by(kArbitratorId, member.node) ||
           (!is_suspected_by(kArbitratorId, candidate.node) &&
            (std::ranges::any_of(view_.topology.list_groups(), is_lacking)
                 ? member.node == view_.leader
                 : is_suspected_by(view_.leader, member.node)));
  }

  // No view could suspend either end of that link.
  [[nodiscard]] bool is_cut_off_from_leader(Member candidate) const {
    const GroupView& group = next_.get_group(view_.leader);
    return &group != &next_.get_group(candidate.node) && !group.is_offline() &&
           group.live.size() == 1 && group.live.front().node == view_.leader &&
           builder_.may_be_working(group.live.front()) &&
           peer_reports_.is_link_broken(candidate.node, view_.leader);
  }

  // Returns true if `candidate` would only delay the seal of a group that is too slow.
  [[nodiscard]] bool is_no_faster(GroupId group_id, Member candidate) const {
    return peer_reports_.get_node(candidate.node).was_degraded &&
           is_too_slow_group(peer_reports_, group_id);
  }

  // The promoted node verifies that it can complete its log, so a wrong choice costs only time.
  void promote_absent_node(GroupId group_id, GroupView& group) {
    const std::optional<Member> candidate = peer_reports_.find_promotion_candidate(group_id);
    const auto remains_in_ack_set = [&](Member witness) {
      return get_health(witness).is_connected && is_live_process(next_, witness);
    };
    if (!candidate || std::ranges::none_of(group.witnesses, remains_in_ack_set) ||
        is_cut_off_from_leader(*candidate) || is_no_faster(group_id, *candidate)) {
      return;
    }
    const auto is_lost = [&](Member member) {
      return !get_health(member).is_connected && get_health(member).fault >= Fault::kUnreachable &&
             is_loss_confirmed(member, *candidate);
    };
    const auto is_worse = [&](Member member) {
      const std::optional<LogState> state = peer_reports_.find_log_state(member);
      return group.is_promoting && !builder_.has_cause() && state != LogState::kRestoring &&
             state > peer_reports_.find_log_state(*candidate);
    };
    if (!std::ranges::all_of(group.live,
                             [&](Member member) { return is_lost(member) || is_worse(member); })) {
      return;
    }
    const auto has_ended = [&](Member member) {
      return get_health(member).fault == Fault::kStopped;
    };
    if (!group.is_promoting && !can_have_safe_witnesses(builder_, group_id) &&
        !group.is_witnessed_by_arbitrator() && !std::ranges::all_of(group.live, has_ended)) {
      return;
    }
    if (std::ranges::count(group.former_live_sets, group.live) == 0) {
      group.former_live_sets.push_back(group.live);
    }
    for (const Member member : std::vector(group.live)) {
      remove_live_node(group_id, member,
                       is_worse(member) ? "it lacks records" : to_string(get_health(member).fault));
    }
    builder_.make_live(*candidate, "promoted");
    group.is_promoting = true;
    builder_.mark_connected(*candidate);
  }

  void remove_faulty_nodes(GroupId group_id, GroupView& group) {
    if (!builder_.has_connected(group.live)) {
      return;
    }
    // A short silence justifies a suspension only in a group that serves: the workers of
    // a group that restores its partitions are late by design.
    const bool can_suspend = can_have_safe_witnesses(builder_, group_id);
    const bool is_serving = std::ranges::any_of(group.live, [&](Member member) {
      return get_health(member).is_connected &&
             peer_reports_.find_report(member)->has_complete_memory;
    });
    const Fault min_fault = is_serving ? Fault::kSilent : Fault::kSlow;
    for (const Member member : std::vector(group.live)) {
      if (const NodeHealth& health = get_health(member);
          !health.is_connected && health.fault >= min_fault &&
          !is_on_leader_side_of_split(member) &&
          (can_suspend || peer_reports_.has_lost_memory(member) ||
           (health.fault == Fault::kStopped && can_remove_ended_node(group_id)))) {
        remove_live_node(group_id, member, to_string(health.fault));
      }
    }
  }

  // A restore that waits for its disk stops the group, as a primary at once and as a backup later.
  void remove_stalled_nodes(GroupId group_id, GroupView& group) {
    const auto has_working_disk = [&](Member peer) {
      const NodeReport* report = peer_reports_.find_report(peer);
      return builder_.is_healthy(peer) && !report->has_bad_disk && !report->has_stalled_restore &&
             !report->cannot_sync_votes;
    };
    for (const Member member : std::vector(group.live)) {
      if (const NodeReport* report = peer_reports_.find_report(member);
          report != nullptr && report->has_stalled_restore &&
          std::ranges::any_of(group.live, has_working_disk) &&
          can_have_safe_witnesses(builder_, group_id)) {
        remove_live_node(group_id, member, "its restore stalls");
      }
    }
  }

  // A node may leave by choice only if a peer counts for both P1 and P2. It waits for a view
  // without other changes, because a promotion may rely on it as a witness.
  void remove_leaving_nodes(GroupId group_id, GroupView& group) {
    if (builder_.has_cause() || !can_remove_ended_node(group_id)) {
      return;
    }
    for (const Member member : std::vector(group.live)) {
      const NodeReport* report = peer_reports_.find_report(member);
      if (report != nullptr &&
          ((report->is_draining && are_primaries_switchable(peer_reports_, member.node)) ||
           (report->yields_to_peer &&
            (report->has_lossy_link ? can_have_safe_witnesses(builder_, group_id)
                                    : can_have_fast_witnesses(builder_, group_id)))) &&
          std::ranges::any_of(group.live, [&](Member peer) {
            return peer != member && can_take_over(builder_, peer);
          })) {
        remove_live_node(group_id, member,
                         report->is_draining      ? "drained"
                         : report->has_lossy_link ? "packet loss"
                                                  : "slow link");
        if (report->is_draining) {
          next_.drained_processes.push_back(member);
        }
      }
    }
  }

  // Only a group with witnesses can go offline.
  void reduce_slow_group(GroupId group_id, GroupView& group) {
    const auto survivor = std::ranges::find_if(group.live, [&](Member member) {
      return builder_.is_connected(member) &&
             peer_reports_.find_report(member)->has_complete_memory &&
             !peer_reports_.find_report(member)->has_bad_disk;
    });
    if (survivor == group.live.end() || !group.witnesses.empty() ||
        group != view_.groups[group_id.value] || !is_too_slow_group(peer_reports_, group_id) ||
        !can_have_safe_witnesses(builder_, group_id)) {
      return;
    }
    remove_live_node(group_id,
                     survivor == group.live.begin() ? group.live.back() : group.live.front(),
                     "its group delays the durable epoch");
  }

  // The leader may have suspended a node for the return of a replica that only it reaches.
  [[nodiscard]] bool must_leader_admit() const {
    const NodeReport* leader = peer_reports_.get_node(view_.leader).report;
    return peer_reports_.get_proposer() != view_.leader && leader != nullptr &&
           leader->is_proposer && std::ranges::any_of(view_.groups, &GroupView::is_sealed);
  }

  void admit_learners(GroupId group_id, GroupView& group) {
    if (must_leader_admit() || group.is_promoting || group.is_offline() ||
        group != view_.groups[group_id.value]) {
      return;
    }
    for (const NodeId node : peer_reports_.get_members(group_id)) {
      const Member learner{node, peer_reports_.get_node(node).incarnation};
      if (find_member(group.live, node) == nullptr && is_ready(group_id, learner) &&
          !is_no_faster(group_id, learner) && builder_.is_admissible(learner) &&
          !peer_reports_.find_report(learner)->yields_to_peer) {
        builder_.make_live(learner,
                           contains_member(group.suspended, learner) ? "resumed" : "admitted");
        builder_.mark_connected(learner);
      }
    }
  }

  [[nodiscard]] bool is_ready(GroupId group_id, Member learner) const {
    const GroupView& group = view_.groups[group_id.value];
    for (const PartitionId partition : view_.topology.list_partitions(group_id)) {
      const Member primary = *find_member(group.live, view_.get_primary(partition));
      const WorkerReport::ReadyLearner expected{partition, learner};
      if (std::ranges::count(peer_reports_.get_replication_report(primary).ready_learners,
                             expected) == 0) {
        return false;
      }
    }
    // In a group without partitions, only the learner's own report shows that it has the view.
    return !group.primaries.empty() ||
           peer_reports_.get_replication_report(learner).term == group.term;
  }

  void complete_promotion(GroupId group_id, GroupView& group) {
    if (group.is_promoting && group.live == view_.groups[group_id.value].live &&
        has_reported(group.live, &WorkerReport::is_started)) {
      group.is_promoting = false;
      group.former_live_sets.clear();
      builder_.add_cause(
          fmt::format("completed the promotion of node {}", group.live.front().node));
    }
  }

  // Primaries address its workers from the view that makes it a witness.
  void admit_arbitrator() {
    if (next_.arbitrator != view_.arbitrator) {
      next_.topology.nodes[kArbitratorId.value].description =
          peer_reports_.find_report(next_.arbitrator)->description;
      builder_.add_cause("admitted a new arbitrator process");
    }
  }

  void forget_restarted_drained_nodes() {
    std::erase_if(next_.drained_processes, [&](Member drained) {
      const PeerState& node = peer_reports_.get_node(drained.node);
      return !next_.topology.is_member(drained.node) || is_live_process(next_, drained) ||
             (node.report != nullptr && !node.report->is_draining);
    });
  }

  void finish_group(GroupId group_id, GroupView& group) {
    const GroupView& previous = view_.groups[group_id.value];
    if (group.is_sealed()) {
      // No replica acts on a later term, and reports about the seal must stay valid.
      group.term = previous.is_sealed() ? previous.term : next_.number;
      return;
    }
    for (std::vector<Member>& set : group.former_live_sets) {
      std::erase_if(set,
                    [&](Member member) { return !contains_member(group.get_replicas(), member); });
    }
    if (std::ranges::any_of(group.former_live_sets, std::ranges::empty)) {
      group.former_live_sets.assign(1, {});  // The other sets prove nothing without it.
    }
    std::erase_if(group.suspension_terms, [&](const auto& entry) {
      return !contains_member(group.suspended, entry.first) &&
             !(group.is_promoting && contains_member(group.live, entry.first));
    });
    plan_primary_switches(builder_, group_id);
    assign_primaries(next_.topology, group_id, group);
    TESSDB_CHECK(group.suspended.empty() || !group.witnesses.empty(),
                 "group {} has a suspended node and no witness", group_id);
    if (group != previous) {
      group.term = next_.number;
    } else if (has_reported(group.live, &WorkerReport::needs_new_term)) {
      group.term = next_.number;
      builder_.add_cause(fmt::format("released a stalled learner of group {}", group_id));
    }
  }

  // The balancer takes all primaries from a node whose machine withholds CPU time.
  [[nodiscard]] bool has_given_up_primaries(NodeId node) const {
    const std::vector<NodeId>& primaries = next_.get_group(node).primaries;
    return next_.topology.nodes[node.value].stage == NodeStage::kActive && !primaries.empty() &&
           std::ranges::count(primaries, node) == 0 &&
           std::ranges::count(next_.topology.partitions, node,
                              &PartitionPlacement::preferred_primary) == 0;
  }

  // A slow node stays live if no peer can replace it, or if it lacks only CPU time. It hands the
  // leadership over by itself, and only without any other fault, so that this never decides a
  // split.
  void replace_slow_leader(Member leader) {
    const std::vector<Member> nodes = list_live_nodes(next_);
    const bool is_slow =
        has_given_up_primaries(leader.node) ||
        (builder_.is_slow(leader) && next_.get_group(leader.node).live.size() == 1);
    if (builder_.has_cause() || peer_reports_.get_proposer() != leader.node || !is_slow ||
        !std::ranges::all_of(nodes, [&](Member node) { return builder_.is_connected(node); })) {
      return;
    }
    const auto successor = std::ranges::find_if(nodes, [&](Member node) {
      const GroupView& group = next_.get_group(node.node);
      return builder_.is_healthy(node) && !builder_.is_slow(node) && !group.is_offline() &&
             is_quorum_group(group) && &group != &next_.get_group(leader.node) &&
             !has_given_up_primaries(node.node);
    });
    if (successor != nodes.end()) {
      next_.leader = successor->node;
      builder_.add_cause(
          fmt::format("node {} is slow; node {} is the leader", leader.node, successor->node));
    }
  }

  void choose_leader() {
    const Member* leader = find_member(next_.get_group(view_.leader).live, view_.leader);
    if (leader != nullptr &&
        (get_health(*leader).fault < Fault::kUnreachable || is_on_leader_side_of_split(*leader))) {
      return replace_slow_leader(*leader);
    }
    // The arbitrator may reach a leader that this side of a split does not.
    const GroupView& leader_group = next_.get_group(view_.leader);
    if (leader != nullptr && !builder_.is_connected(*leader) &&
        leader_group.is_witnessed_by_arbitrator() && !leader_group.is_offline()) {
      return;
    }
    const std::vector<Member> candidates = list_live_nodes(next_);
    const Member best = *std::ranges::max_element(candidates, {}, [&](Member member) {
      return std::tuple(builder_.is_healthy(member), get_health(member).is_connected,
                        !builder_.is_slow(member), member.node == peer_reports_.get_proposer());
    });
    // The two sides of a split may both have a quorum while neither can commit.
    const bool can_commit =
        std::ranges::all_of(next_.get_group(best.node).get_ack_set(),
                            [&](Member member) { return builder_.is_connected(member); });
    if (leader == nullptr || (builder_.is_healthy(best) && can_commit)) {
      next_.leader = best.node;
      builder_.add_cause(fmt::format("node {} is the leader", best.node));
    }
  }

  const PeerReportSet& peer_reports_;
  const View& view_;
  ViewBuilder builder_;
  View& next_;
};

}  // namespace

std::optional<Proposal> plan_view(const PeerReportSet& peer_reports) {
  return ViewPlanner(peer_reports).plan_view();
}

void assign_primaries(const Topology& topology, GroupId group_id, GroupView& group) {
  std::vector<NodeId>& primaries = group.primaries;
  const std::vector<PartitionId> partitions = topology.list_partitions(group_id);
  primaries.resize(partitions.size(), kArbitratorId);
  for (std::size_t index = 0; index < primaries.size(); ++index) {
    const NodeId preferred = topology.get_preferred_primary(partitions[index]);
    if (find_member(group.live, primaries[index]) == nullptr &&
        find_member(group.live, preferred) != nullptr) {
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
