#include "cluster/membership/offline_planner.h"

#include <fmt/format.h>

#include "cluster/membership/slow_groups.h"

namespace tessdb {
namespace {

// Moves one group to its next SealState.
class OfflinePlanner {
 public:
  OfflinePlanner(ViewBuilder& builder, GroupId group_id)
      : builder_(builder),
        peer_reports_(builder.get_peer_reports()),
        next_(builder.get_next_view()),
        group_id_(group_id),
        group_(next_.groups[group_id.value]) {}

  void plan_seal() {
    if (!group_.seal) {
      return group_.primaries.empty() ? stop_empty_group() : start_seal();
    }
    drop_earlier_seals();
    Seal& seal = *group_.seal;
    switch (seal.state) {
      case SealState::kSealing:
        return continue_seal(seal);
      case SealState::kSealed:
        return start_return(seal);
      case SealState::kReturning:
        return continue_return(seal);
      case SealState::kResumed:
        return has_reported(group_.live, &NodeReport::is_return_durable) ? drop_seal()
                                                                         : start_seal();
    }
  }

  // Only the leader changes the flag by itself, because proposers reach different replicas.
  void update_catch_up_flag() {
    if (!group_.is_offline() || (peer_reports_.get_proposer() != peer_reports_.get_view().leader &&
                                 group_.seal.value().term != next_.number)) {
      return;
    }
    Seal& seal = group_.seal.value();
    const auto is_catching_up = [&](NodeId node) {
      const Member process{node, peer_reports_.get_node(node).incarnation};
      const NodeReport* report = peer_reports_.get_node(node).report;
      if (report != nullptr && peer_reports_.awaits_successor(process)) {
        return !report->has_stalled_restore;
      }
      // Workers confirm their links to a successor only once a view lists it. Waiting requests must
      // not fail in the moment before it serves.
      if (seal.is_replica_catching_up && peer_reports_.get_replication_report(process).is_at_seal &&
          builder_.can_store_log(process)) {
        return true;
      }
      const std::optional<LogState> state = peer_reports_.find_log_state(process);
      return builder_.is_admissible(process) &&
             !peer_reports_.find_report(process)->has_stalled_restore &&
             (group_.is_promoting || !contains_member(group_.live, process)) &&
             (state.value_or(LogState::kCurrent) == LogState::kCurrent
                  ? seal.is_replica_catching_up
                  : state < LogState::kBlocked);
    };
    const bool flag = std::ranges::any_of(peer_reports_.get_members(group_id_), is_catching_up);
    if (std::exchange(seal.is_replica_catching_up, flag) != flag) {
      builder_.add_cause(
          fmt::format("{} replica of group {} is catching up", flag ? "a" : "no", group_id_));
    }
  }

 private:
  [[nodiscard]] bool is_serving(const GroupView& group) const {
    return !group.is_offline() && !group.primaries.empty() &&
           std::ranges::all_of(group.live,
                               [&](Member member) { return builder_.is_connected(member); });
  }

  // A group that is still restoring would report a new term late, and the watermark waits for that.
  [[nodiscard]] bool can_start_term(const GroupView& group) const {
    return is_serving(group) && std::ranges::all_of(group.live, [&](Member member) {
             return peer_reports_.find_report(member)->has_complete_memory;
           });
  }

  // Returns what each witness that answers and stays live reports about `member`.
  [[nodiscard]] std::vector<Fault> list_witness_suspicions(Member member) const {
    std::vector<Fault> faults;
    for (const Member witness : group_.witnesses) {
      if (peer_reports_.find_report(witness) != nullptr && is_live_process(next_, witness)) {
        const std::vector<Suspicion>& suspicions = peer_reports_.find_report(witness)->suspicions;
        const auto suspicion = std::ranges::find(suspicions, member, &Suspicion::suspect);
        faults.push_back(suspicion == suspicions.end() ? Fault::kNone : suspicion->fault);
      }
    }
    return faults;
  }

  [[nodiscard]] bool is_suspected_by_witness(Member member) const {
    return std::ranges::any_of(list_witness_suspicions(member),
                               [](Fault fault) { return fault >= Fault::kUnreachable; });
  }

  // Returns false if a witness may report a silence from before `member` became live.
  [[nodiscard]] bool are_suspicions_current(Member member) const {
    return std::ranges::all_of(group_.witnesses, [&](Member witness) {
      return !builder_.is_connected(witness) ||
             peer_reports_.find_report(witness)->view >= next_.live_since[member.node.value];
    });
  }

  [[nodiscard]] bool has_running_peer(NodeId node) const {
    return std::ranges::any_of(next_.topology.list_peers(node), [&](NodeId peer) {
      return peer_reports_.get_node(peer).report != nullptr;
    });
  }

  // A peer that runs may need a copy, which an offline group cannot send. A proposer that does not
  // reach that peer must not seal either, so `member` itself must find it absent.
  [[nodiscard]] bool blocks_other_groups(Member member) const {
    return peer_reports_.find_report(member)->blocks_durable_epoch &&
           !has_running_peer(member.node) &&
           std::ranges::all_of(next_.topology.list_peers(member.node), [&](NodeId peer) {
             return peer_reports_.is_link_broken(member.node, peer);
           });
  }

  // A promotion or an admission of this view may have replaced the slow nodes.
  [[nodiscard]] bool is_too_slow() const {
    return group_.live == peer_reports_.get_view().groups[group_id_.value].live &&
           is_too_slow_group(peer_reports_, group_id_);
  }

  // The memory of `process` may be the only source for a peer that cannot reach the seal.
  [[nodiscard]] bool must_send_copy(Member process) const {
    return peer_reports_.find_report(process)->has_bad_disk &&
           std::ranges::any_of(next_.topology.list_peers(process.node), [&](NodeId peer) {
             return peer_reports_.find_log_state(
                        {peer, peer_reports_.get_node(peer).incarnation}) >= LogState::kBlocked &&
                    !peer_reports_.is_link_broken(process.node, peer);
           });
  }

  // Returns the only live nodes of the online groups that outrank this one. If the link to one of
  // them breaks, neither end can be suspended, and no epoch becomes durable until this group is
  // offline. A leader with a running peer does not count, because that peer replaces it.
  [[nodiscard]] std::vector<Member> list_preferred_last_replicas() const {
    const Topology& topology = next_.topology;
    const NodeId leader = peer_reports_.get_view().leader;
    const auto is_absent = [&](NodeId peer) {
      return peer_reports_.is_link_broken(peer,
                                          is_arbitrator_witness(next_) ? kArbitratorId : leader);
    };
    std::vector<Member> replicas;
    for (GroupId id; id.value < next_.groups.size(); ++id.value) {
      const GroupView& other = next_.groups[id.value];
      if (group_id_ != topology.get_group(leader) && !other.is_offline() &&
          !other.primaries.empty() && other.live.size() == 1 &&
          (id == topology.get_group(leader)
               ? std::ranges::all_of(topology.list_peers(other.live.front().node), is_absent)
               : id < group_id_)) {
        replicas.push_back(other.live.front());
      }
    }
    return replicas;
  }

  // The suspicions from an outage of either node are outdated after its return.
  [[nodiscard]] bool is_cut_off(Member member) const {
    return builder_.may_be_working(member) &&
           !peer_reports_.get_node(member.node).has_just_connected &&
           std::ranges::any_of(list_preferred_last_replicas(), [&](Member other) {
             const NodeReport* report = peer_reports_.find_report(other);
             return builder_.is_connected(other) &&
                    !peer_reports_.get_node(other.node).has_just_connected &&
                    (has_suspicion(*report, member.node, Fault::kUnreachable) ||
                     has_suspicion(*report, member.node, Fault::kStopped));
           });
  }

  // A broken link to the proposer alone does not stop the group, so a witness must agree. If no
  // witness hears from `member`, it does not matter that its control thread answers the proposer.
  [[nodiscard]] bool is_lost(Member member) const {
    if (is_cut_off(member) || is_too_slow()) {
      return true;
    }
    if (builder_.is_connected(member)) {
      return blocks_other_groups(member) ||
             (are_suspicions_current(member) &&
              std::ranges::all_of(list_witness_suspicions(member),
                                  [](Fault fault) { return fault == Fault::kUnreachable; }));
    }
    return peer_reports_.has_lost_memory(member) || peer_reports_.is_promotion_stalled(member) ||
           (is_suspected_by_witness(member) &&
            !(peer_reports_.may_only_be_congested(member) &&
              std::ranges::min(list_witness_suspicions(member)) < Fault::kUnreachable));
  }

  // The evidence that starts a seal also keeps every other proposer from cancelling it.
  [[nodiscard]] bool has_working_replica() const {
    return std::ranges::any_of(group_.live, [&](Member member) {
      const auto lacks_link = [&](Member other) {
        return builder_.may_be_working(other) &&
               peer_reports_.is_link_broken(member.node, other.node);
      };
      return builder_.is_connected(member) && !blocks_other_groups(member) && !is_too_slow() &&
             std::ranges::none_of(list_preferred_last_replicas(), lacks_link) &&
             !(are_suspicions_current(member) && is_suspected_by_witness(member));
    });
  }

  // Going offline fails requests, so it waits for a replica that may be about to answer.
  [[nodiscard]] bool has_waited_for_promotion() const {
    const auto cannot_serve_soon = [&](NodeId node) {
      const PeerState& peer = peer_reports_.get_node(node);
      // A firewall refuses connections too, and then a witness still reaches the node.
      const Member* live = find_member(group_.live, node);
      return (peer.is_refusing &&
              (live == nullptr ||
               std::ranges::count(list_witness_suspicions(*live), Fault::kNone) == 0)) ||
             peer_reports_.find_log_state({node, peer.incarnation}) == LogState::kUnusable;
    };
    const auto is_overdue = [&](Member member) {
      return peer_reports_.get_node(member.node).is_overdue || builder_.is_connected(member) ||
             builder_.get_health(member).fault == Fault::kUnreachable;
    };
    // It has its memory, so it counts as restoring only until its workers report on the term.
    const auto has_just_returned = [&](Member suspended) {
      return peer_reports_.find_report(suspended) != nullptr &&
             peer_reports_.get_node(suspended.node).has_just_connected &&
             peer_reports_.find_log_state(suspended).value_or(LogState::kRestoring) ==
                 LogState::kRestoring;
    };
    return std::ranges::all_of(peer_reports_.get_members(group_id_), cannot_serve_soon) ||
           (std::ranges::all_of(group_.live, is_overdue) &&
            std::ranges::none_of(group_.suspended, has_just_returned));
  }

  [[nodiscard]] bool is_witness_group() const {
    return std::ranges::any_of(next_.groups, [&](const GroupView& other) {
      return std::ranges::find_first_of(other.witnesses, group_.live) != other.witnesses.end();
    });
  }

  // Prefers the holders of the preceding seal, whose records the witnesses may lack, then a group
  // without a fault, and then one that is not the witnesses' group: a returning replica then has
  // two sources for the end of its log.
  [[nodiscard]] std::optional<GroupId> choose_holder_group() const {
    const auto get_rank = [&](GroupId candidate_id) {
      const GroupView& candidate = next_.groups[candidate_id.value];
      return std::tuple(
          !group_.earlier_seals.empty() &&
              &next_.get_group(group_.earlier_seals.back().partitions.front().holder) == &candidate,
          std::ranges::all_of(candidate.get_ack_set(),
                              [&](Member member) { return builder_.is_healthy(member); }),
          std::ranges::find_first_of(candidate.live, group_.witnesses) == candidate.live.end(),
          candidate.live.size());
    };
    std::optional<GroupId> best;
    for (std::size_t offset = 1; offset < next_.groups.size(); ++offset) {
      const GroupId candidate{
          static_cast<std::uint16_t>((group_id_.value + offset) % next_.groups.size())};
      if (is_serving(next_.groups[candidate.value]) &&
          (!best || get_rank(candidate) > get_rank(*best))) {
        best = candidate;
      }
    }
    return best;
  }

  void assign_holders(Seal& seal, GroupId holder_group) const {
    const Topology& topology = next_.topology;
    seal.partitions.resize(group_.primaries.size());
    const std::vector<PartitionId> holders = topology.list_partitions(holder_group);
    for (const PartitionId partition : topology.list_partitions(group_id_)) {
      const std::uint32_t index = topology.get_index_in_group(partition);
      seal.partitions[index] = {.log = {partition, seal.term},
                                .holder = holders[index % holders.size()]};
    }
  }

  // A group without partitions has no log to seal. It starts again like a new group.
  void stop_empty_group() {
    const auto is_unreachable = [&](Member member) {
      return !builder_.is_connected(member) &&
             builder_.get_health(member).fault >= Fault::kUnreachable;
    };
    if (!group_.is_vacant() && std::ranges::all_of(group_.live, is_unreachable) &&
        !is_witness_group()) {
      group_ = {.term = group_.term};
      builder_.add_cause(fmt::format("stopped group {}, which has no partition", group_id_));
    }
  }

  // A group for which this one witnesses needs a third group in its place.
  void start_seal() {
    if (!std::ranges::all_of(group_.live, [&](Member member) { return is_lost(member); }) ||
        !builder_.has_connected(group_.witnesses) || !has_waited_for_promotion() ||
        std::ranges::count_if(next_.groups, [&](const GroupView& other) {
          return &other != &group_ && is_serving(other);
        }) < (is_witness_group() ? 2 : 1)) {
      return;
    }
    if (group_.seal) {
      group_.earlier_seals.push_back(*group_.seal);
    }
    assign_holders(group_.seal.emplace(Seal{.term = next_.number}), choose_holder_group().value());
    group_.seal.value().expects_takeover =
        std::ranges::any_of(peer_reports_.get_members(group_id_), [&](NodeId node) {
          const PeerState& peer = peer_reports_.get_node(node);
          return (group_.is_promoting || find_member(group_.live, node) == nullptr) &&
                 !peer.is_refusing &&
                 peer_reports_.find_log_state({node, peer.incarnation}) != LogState::kUnusable;
        });
    builder_.add_cause(fmt::format("sealing group {}, which has no working replica", group_id_));
  }

  void continue_seal(Seal& seal) {
    if (has_working_replica() && builder_.has_connected(group_.witnesses)) {
      group_.seal.reset();
      if (!group_.earlier_seals.empty()) {
        group_.seal = std::move(group_.earlier_seals.back());
        group_.earlier_seals.pop_back();
      }
      builder_.add_cause(fmt::format("cancelled the seal of group {}", group_id_));
    } else if (std::optional<std::vector<PartitionSeal>> copies = collect_copies(seal)) {
      complete_seal(seal, std::move(*copies));
    } else if (const std::optional<GroupId> holder_group = choose_holder_group();
               holder_group && next_.get_group(seal.partitions.front().holder).is_offline()) {
      assign_holders(seal, *holder_group);
      builder_.add_cause(fmt::format("replaced the holders of group {}", group_id_));
    }
  }

  // Returns std::nullopt unless each holder has committed a copy.
  [[nodiscard]] std::optional<std::vector<PartitionSeal>> collect_copies(const Seal& seal) const {
    std::vector<PartitionSeal> copies = seal.partitions;
    for (PartitionSeal& copy : copies) {
      const auto is_match = [&](const PartitionSeal& reported) {
        return reported.log.partition == copy.log.partition &&
               reported.log.seal_term == seal.term && reported.holder == copy.holder;
      };
      for (const Member holder : peer_reports_.get_view().get_group(copy.holder).live) {
        if (const NodeReport* report = peer_reports_.find_report(holder)) {
          const auto match = std::ranges::find_if(report->sealed_logs, is_match);
          copy = match == report->sealed_logs.end() ? copy : *match;
        }
      }
      if (copy.epoch == Epoch{}) {
        return std::nullopt;
      }
    }
    return copies;
  }

  // The former nodes and witnesses stay listed, so that they keep the logs that they hold.
  void complete_seal(Seal& seal, std::vector<PartitionSeal> copies) {
    const auto is_serving = [this](const GroupView& other) { return this->is_serving(other); };
    if (is_witness_group() || has_working_replica() ||
        std::ranges::none_of(next_.groups, is_serving)) {
      return;
    }
    seal.state = SealState::kSealed;
    seal.epoch = std::ranges::max(copies, {}, &PartitionSeal::epoch).epoch;
    seal.partitions = std::move(copies);
    group_ = {.term = group_.term,
              .suspended = group_.get_replicas(),
              .former_witnesses = group_.list_witness_sets(),
              .primaries = group_.primaries,
              .seal = seal,
              .earlier_seals = group_.earlier_seals};
    builder_.add_cause(
        fmt::format("group {} is offline from epoch {}", group_id_, group_.seal.value().epoch));
  }

  // Prefers a replica that is not degraded.
  [[nodiscard]] std::optional<Member> find_returning_replica() const {
    std::optional<Member> best;
    for (const NodeId node : peer_reports_.get_members(group_id_)) {
      const Member process{node, peer_reports_.get_node(node).incarnation};
      if (peer_reports_.get_replication_report(process).is_at_seal &&
          (builder_.is_admissible(process) || must_send_copy(process)) &&
          !(is_lagging_group(peer_reports_, group_id_) &&
            peer_reports_.get_node(node).was_degraded) &&
          (!best || (is_degraded(*peer_reports_.find_report(*best)) &&
                     !is_degraded(*peer_reports_.find_report(process))))) {
        best = process;
      }
    }
    return best;
  }

  void start_return(Seal& seal) {
    if (const std::optional<Member> replica = find_returning_replica();
        replica &&
        std::ranges::any_of(next_.groups, std::bind_front(&OfflinePlanner::can_start_term, this))) {
      seal.state = SealState::kReturning;
      seal.return_term = next_.number;
      builder_.add_cause(
          fmt::format("node {} has reached the seal of group {}", replica->node, group_id_));
      start_term_elsewhere(seal);
    }
  }

  // A leader of an earlier view ignores the reports of that term, so it closes no further epoch.
  void start_term_elsewhere(const Seal& seal) {
    const auto other =
        std::ranges::find_if(next_.groups, std::bind_front(&OfflinePlanner::can_start_term, this));
    if (other != next_.groups.end() &&
        std::ranges::none_of(next_.groups, [&](const GroupView& candidate) {
          return can_start_term(candidate) && candidate.term >= seal.return_term;
        })) {
      other->term = next_.number;
      builder_.add_cause(fmt::format("started a term of group {}", other - next_.groups.begin()));
    }
  }

  // Returns an epoch above every watermark of a view before `seal.return_term`.
  [[nodiscard]] std::optional<Epoch> find_resume_epoch(const Seal& seal) const {
    Epoch epoch = std::max(seal.epoch, {next_.get_generation(), 1});
    bool is_known = false;
    for (const GroupView& other : peer_reports_.get_view().groups) {
      if (other.seal) {
        epoch = std::max(epoch, other.seal->resume_epoch);
      }
      bool is_started = is_serving(other) && other.term >= seal.return_term;
      for (const Member member : other.live) {
        const WorkerReport& report = peer_reports_.get_replication_report(member);
        is_started &= report.is_started;
        epoch = std::max(epoch, report.start_epoch);
      }
      is_known |= is_started;
    }
    return is_known ? std::optional(epoch) : std::nullopt;
  }

  void continue_return(Seal& seal) {
    const std::optional<Member> replica = find_returning_replica();
    if (!replica) {
      // Another proposer may reach the replica, and would start the return again at once.
      if (std::ranges::any_of(peer_reports_.get_members(group_id_), [&](NodeId node) {
            const PeerState& peer = peer_reports_.get_node(node);
            return peer.report == nullptr && !peer.is_refusing && !peer.is_overdue;
          })) {
        return;
      }
      seal.state = SealState::kSealed;
      builder_.add_cause(fmt::format("cancelled the return of group {}", group_id_));
    } else if (const std::optional<Epoch> epoch = find_resume_epoch(seal);
               epoch && choose_holder_group()) {
      seal.state = SealState::kResumed;
      seal.return_term = next_.number;
      seal.resume_epoch = *epoch;
      group_.last_outage = {seal.epoch, *epoch};
      builder_.make_live(*replica,
                         fmt::format("group {} is online from epoch {} with", group_id_, *epoch));
      builder_.mark_connected(*replica);
    } else {
      start_term_elsewhere(seal);
    }
  }

  [[nodiscard]] bool has_reported(const std::vector<Member>& members,
                                  bool NodeReport::*flag) const {
    return std::ranges::any_of(members, [&](Member member) {
      const NodeReport* report = peer_reports_.find_report(member);
      return report != nullptr && report->view == peer_reports_.get_view().number && report->*flag;
    });
  }

  void drop_seal() {
    group_.seal.reset();
    group_.earlier_seals.clear();
    builder_.add_cause(fmt::format("the return of group {} is durable", group_id_));
  }

  void drop_earlier_seals() {
    if (!group_.earlier_seals.empty() && has_reported(list_live_nodes(peer_reports_.get_view()),
                                                      &NodeReport::are_earlier_seals_obsolete)) {
      group_.earlier_seals.clear();
      builder_.add_cause(fmt::format("the last seal of group {} is durable", group_id_));
    }
  }

  ViewBuilder& builder_;
  const PeerReportSet& peer_reports_;
  View& next_;
  GroupId group_id_;
  GroupView& group_;
};

}  // namespace

void plan_offline_groups(ViewBuilder& builder) {
  for (GroupId group; group.value < builder.get_next_view().groups.size(); ++group.value) {
    OfflinePlanner planner(builder, group);
    planner.plan_seal();
    planner.update_catch_up_flag();
  }
}

}  // namespace tessdb
