#include "cluster/membership/witness_planner.h"

#include <fmt/format.h>

#include "cluster/membership/absent_voters.h"
#include "cluster/membership/lost_nodes.h"
#include "cluster/membership/witness_room.h"
#include "common/errors.h"

namespace tessdb {
namespace {

struct GroupCensus {
  std::size_t member_count = 0;
  // It has a live node, and each other member has never been live and so has no rows.
  bool is_whole = false;
};

// The result is indexed by GroupId.
std::vector<GroupCensus> take_census(const View& view) {
  std::vector<GroupCensus> census;
  for (const GroupView& group : view.groups) {
    census.push_back({.is_whole = !group.live.empty()});
  }
  for (const NodeId node : view.topology.list_members()) {
    GroupCensus& group = census[view.topology.get_group(node).value];
    ++group.member_count;
    group.is_whole &= find_member(view.get_group(node).live, node) != nullptr ||
                      view.live_since[node.value] == kNeverLive;
  }
  return census;
}

class WitnessPlanner {
 public:
  // `census` is that of the next view.
  WitnessPlanner(ViewBuilder& builder, const std::vector<GroupCensus>& census, GroupId group_id)
      : builder_(builder),
        census_(census),
        peer_reports_(builder.get_peer_reports()),
        next_(builder.get_next_view()),
        group_id_(group_id),
        previous_(peer_reports_.get_view().groups[group_id.value]),
        group_(next_.groups[group_id.value]) {}

  void plan_witnesses() {
    if ((group_.live.size() == census_[group_id_.value].member_count || group_.is_vacant()) &&
        !group_.is_promoting && !has_lagging_disk()) {
      if (!group_.witnesses.empty() && !builder_.has_cause()) {
        builder_.add_cause(fmt::format("released the witnesses of group {}", group_id_));
      }
      return release_witnesses();
    }
    if (std::vector<Member> witnesses = choose_witnesses();
        witnesses != group_.witnesses ||
        (witnesses.empty() && !group_.suspended.empty() && !group_.is_sealed())) {
      install_witnesses(std::move(witnesses));
    } else if (is_backfill_complete()) {
      group_.former_witnesses.clear();
      builder_.add_cause(fmt::format("released the former witnesses of group {}", group_id_));
    }
    std::size_t lost_count = 0;
    for (WitnessSet& set : group_.former_witnesses) {
      if (peer_reports_.has_restored_arbitrator_log(group_id_)) {
        std::ranges::replace(set.members, peer_reports_.get_view().arbitrator, next_.arbitrator);
      }
      lost_count += std::erase_if(set.members, [&](Member member) {
        const Member* listed = find_member(next_, member.node);
        return listed == nullptr || *listed != member || has_lost_log(member);
      });
    }
    // A promotion would wait for their answers.
    if (lost_count > 0 && !builder_.has_cause()) {
      builder_.add_cause(fmt::format("a former witness of group {} has stopped", group_id_));
    }
  }

 private:
  using Members = std::vector<Member>;
  using Eligibility = bool (ViewBuilder::*)(Member) const;

  [[nodiscard]] bool has_all_replicas() const {
    return group_.live.size() == census_[group_id_.value].member_count && !group_.is_promoting &&
           !group_.is_offline();
  }

  // Returns true if the disk of a live node may need the witnesses' log after a crash. A disk that
  // counts again has skipped records until it is complete.
  [[nodiscard]] bool has_lagging_disk() const {
    const bool had_lagging_disk =
        !previous_.witnesses.empty() &&
        previous_.live.size() == peer_reports_.get_view().topology.list_members(group_id_).size();
    return std::ranges::any_of(group_.live, [&](Member member) {
      const NodeReport* report = peer_reports_.find_report(member);
      return report == nullptr ? had_lagging_disk
                               : report->replication.needs_witnesses ||
                                     (had_lagging_disk && !report->has_complete_disk);
    });
  }

  [[nodiscard]] bool has_lost_log(Member holder) const {
    // Its successor may have the log, which is known only in the view that admits that process.
    if (holder.node == kArbitratorId) {
      return peer_reports_.get_recovery_evidence().declared_stopped[kArbitratorId.value];
    }
    const Member* listed = find_member(peer_reports_.get_view(), holder.node);
    return listed != nullptr && *listed == holder && peer_reports_.find_report(holder) == nullptr &&
           peer_reports_.has_lost_memory(holder);
  }

  [[nodiscard]] bool are_safe(const Members& witnesses) const {
    return std::ranges::any_of(witnesses, [&](Member witness) {
      return witness.node == kArbitratorId ||
             (census_[next_.topology.get_group(witness.node).value].is_whole &&
              contains_members(witnesses, next_.get_group(witness.node).live));
    });
  }

  // Returns true if an absent replica may be able to take over from the witnesses.
  [[nodiscard]] bool has_promotable_replica() const { return !is_ack_set_safe(next_, group_.live); }

  [[nodiscard]] bool is_ack_set_safe_with(Members witnesses) const {
    witnesses.insert(witnesses.end(), group_.live.begin(), group_.live.end());
    return is_ack_set_safe(next_, witnesses);
  }

  // Without absent voters, the only live node is a quorum by itself. If it could drop the
  // arbitrator, then after its restart nothing would show whether the arbitrator's log has every
  // commit.
  [[nodiscard]] bool can_drop_witnesses() const {
    return has_one_unsealed_group(next_) && !group_.is_promoting && !group_.is_offline() &&
           (group_.live.size() > 1 || !peer_reports_.get_view().absent_voters.empty() ||
            peer_reports_.get_recovery_evidence().declared_stopped[kArbitratorId.value]);
  }

  // With a bad disk, it withholds its acknowledgements.
  [[nodiscard]] bool should_avoid_arbitrator() const {
    const NodeReport* report = peer_reports_.find_report(next_.arbitrator);
    return builder_.is_arbitrator_resigning() ||
           (report != nullptr &&
            (report->replication.has_bad_witness_disk || report->cannot_sync_votes));
  }

  // Returns true if a record of the current term is committed in every partition.
  [[nodiscard]] bool has_term_started() const {
    return std::ranges::any_of(previous_.live, [&](Member member) {
      return peer_reports_.get_replication_report(member).is_started;
    });
  }

  [[nodiscard]] Members choose_witnesses() const {
    if (group_.is_sealed()) {
      return {};
    }
    Members remaining = group_.witnesses;
    std::erase_if(remaining, [&](Member witness) {
      return !is_live_process(next_, witness) || has_lost_log(witness);
    });
    // New witnesses get their log from a primary, and the ack set must keep one of its members.
    const bool has_primary = std::ranges::any_of(group_.live, [&](Member member) {
      return contains_member(previous_.live, member) && builder_.is_connected(member);
    });
    Members best = find_best_candidate(remaining, has_primary);
    // A group without an absent replica is safe by itself. A witness that cannot write the log for
    // its lagging disk protects nothing, and would stop its commits.
    if (has_primary && has_all_replicas() && std::ranges::any_of(best, [&](Member witness) {
          return builder_.is_healthy(witness) && !builder_.can_store_log(witness);
        })) {
      return find_best_witnesses(&ViewBuilder::can_store_log);
    }
    if (remaining.empty() || has_primary) {
      return best;
    }
    if (are_safe(remaining) || group_.is_offline() ||
        (is_ack_set_safe_with(remaining) && find_safe_witnesses().empty())) {
      return remaining;
    }
    Members witnesses;
    std::ranges::set_union(remaining, best, std::back_inserter(witnesses));
    return witnesses;
  }

  // Returns the best acceptable witnesses. `remaining` are the current ones that are live. The last
  // resort is the arbitrator, which is safe even if it has stopped: commits then wait for it.
  [[nodiscard]] Members find_best_candidate(const Members& remaining, bool has_primary) const {
    const bool has_fault =
        remaining != group_.witnesses || std::ranges::any_of(remaining, [&](Member witness) {
          return builder_.get_health(witness).fault != Fault::kNone ||
                 next_.topology.nodes[witness.node.value].stage != NodeStage::kActive;
        });
    // Commits wait for faulty witnesses as long as an absent replica may need their log.
    // A short silence of the arbitrator is not worth its log in any case.
    const bool must_wait = has_promotable_replica() ||
                           (group_.is_witnessed_by_arbitrator() &&
                            builder_.get_health(next_.arbitrator).fault < Fault::kUnreachable);
    const bool can_stay = !(group_.is_witnessed_by_arbitrator() && should_avoid_arbitrator());
    const auto is_acceptable = [&](const Members& members) {
      return !members.empty() && is_ack_set_safe_with(members);
    };
    // Each search ranks all groups, so it runs only if the better candidates have failed.
    Members safe = find_safe_witnesses();
    if (can_stay && are_safe(remaining) &&
        (safe.empty() ? !has_fault || must_wait : !has_fault && !is_improvement(safe)) &&
        is_acceptable(remaining)) {
      return remaining;
    }
    if (is_acceptable(safe)) {
      return safe;
    }
    if (Members whole = find_best_whole_group(&ViewBuilder::is_connected); is_acceptable(whole)) {
      return whole;
    }
    // As a new witness, an unreachable arbitrator would become necessary for a quorum.
    if (must_wait && is_arbitrator_witness(peer_reports_.get_view()) &&
        !should_avoid_arbitrator()) {
      return {next_.arbitrator};
    }
    if (can_stay && (!has_fault || (must_wait && builder_.has_connected(remaining))) &&
        is_acceptable(remaining)) {
      return remaining;
    }
    if (Members healthy = find_best_witnesses(&ViewBuilder::is_healthy); is_acceptable(healthy)) {
      return healthy;
    }
    if (remaining.empty()) {
      if (Members connected = find_best_witnesses(&ViewBuilder::is_connected);
          is_acceptable(connected)) {
        return connected;
      }
    }
    bool needs_none = (group_.witnesses.empty() && group_.suspended.empty()) ||
                      (has_primary && can_drop_witnesses());
    if (!needs_none) {
      if (is_acceptable(remaining)) {
        return remaining;
      }
      if (Members running = find_best_witnesses(&ViewBuilder::may_be_running);
          is_acceptable(running)) {
        return running;
      }
      // A declared arbitrator does not return.
      needs_none = has_primary && !group_.is_promoting && !group_.is_offline() &&
                   (next_.is_discarding_epochs ||
                    peer_reports_.get_recovery_evidence().declared_stopped[kArbitratorId.value]);
    }
    return needs_none && is_ack_set_safe_with({}) ? Members() : Members{next_.arbitrator};
  }

  // Returns true if the log should be on `target`, because `source` is slow or runs out of space.
  [[nodiscard]] bool is_relief(const Members& source, const Members& target) const {
    return (has_slow_member(source) && !has_slow_member(target) && room_.has_room(target)) ||
           room_.is_relief(source, target);
  }

  [[nodiscard]] bool has_slow_member(const Members& members) const {
    return std::ranges::any_of(members, [&](Member member) { return builder_.is_slow(member); });
  }

  // Returns an empty set if there are none.
  [[nodiscard]] Members find_safe_witnesses() const {
    const auto can_arbitrator_store_log = [&] {
      return builder_.can_store_log(next_.arbitrator) &&
             std::ranges::none_of(group_.live, [&](Member replica) {
               return peer_reports_.is_link_broken(replica.node, kArbitratorId);
             });
    };
    if (Members best = find_best_whole_group(&ViewBuilder::can_store_log); !best.empty()) {
      const Members arbitrator{next_.arbitrator};
      return has_promotable_replica() && is_relief(best, arbitrator) && can_arbitrator_store_log()
                 ? arbitrator
                 : best;
    }
    if (Members best = find_best_whole_group(&ViewBuilder::is_healthy);
        !best.empty() && !can_arbitrator_store_log()) {
      return best;
    }
    const auto lacks_link = [&](Member replica) {
      return builder_.is_connected(replica) &&
             has_suspicion(*peer_reports_.find_report(replica), kArbitratorId, Fault::kUnreachable);
    };
    return builder_.can_arbitrator_witness() && !should_avoid_arbitrator() &&
                   (has_promotable_replica() || std::ranges::none_of(group_.live, lacks_link))
               ? Members{next_.arbitrator}
               : Members{};
  }

  // A whole group replaces the arbitrator, whose failure then stops nothing. After a heal the other
  // replicas are about to return too, so their logs are not copied.
  [[nodiscard]] bool is_improvement(const Members& safe) const {
    const auto is_returning = [&](Member voter) {
      const NodeReport* report = peer_reports_.find_report(voter);
      return !contains_member(group_.live, voter) && report != nullptr && !report->yields_to_peer;
    };
    const auto is_settled = [&](Member witness) {
      return peer_reports_.find_report(witness)->has_complete_disk &&
             builder_.can_store_log(witness);
    };
    // It delays the durable epochs, and withholds its acknowledgements once its memory is full.
    const auto has_bad_disk = [&](Member witness) {
      const NodeReport* report = peer_reports_.find_report(witness);
      return report != nullptr &&
             (report->replication.has_bad_witness_disk ||
              (witness.node != kArbitratorId &&
               contains_member(next_.get_group(witness.node).bad_disks, witness)));
    };
    if (std::ranges::any_of(group_.witnesses, has_bad_disk) &&
        std::ranges::all_of(safe,
                            [&](Member witness) { return builder_.can_store_log(witness); })) {
      return true;
    }
    return has_term_started() &&
           (contains_members(group_.witnesses, safe) ||
            (group_.former_witnesses.empty() && is_relief(group_.witnesses, safe)) ||
            (group_.is_witnessed_by_arbitrator() && std::ranges::all_of(safe, is_settled) &&
             !has_slow_member(safe) && room_.has_ample_room(safe) &&
             std::ranges::none_of(list_group_voters(next_, group_), is_returning)));
  }

  [[nodiscard]] std::size_t count_other_witnessed_groups(const Members& witnesses) const {
    return std::ranges::count_if(next_.groups, [&](const GroupView& group) {
      return &group != &group_ &&
             std::ranges::find_first_of(group.witnesses, witnesses) != group.witnesses.end();
    });
  }

  [[nodiscard]] bool is_in_other_failure_domain(Member witness) const {
    return std::ranges::none_of(group_.live, [&](Member replica) {
      return next_.topology.get_description(replica.node).failure_domain ==
             next_.topology.get_description(witness.node).failure_domain;
    });
  }

  // As a witness it would have to cancel the move.
  [[nodiscard]] bool receives_partition(Member member,
                                        const std::vector<PartitionId>& partitions) const {
    const Topology& topology = next_.topology;
    return std::ranges::any_of(partitions, [&](PartitionId partition) {
      return topology.get_target_group(partition) == topology.get_group(member.node);
    });
  }

  [[nodiscard]] Term find_last_admission(const Members& members) const {
    Term last_admission;
    for (const Member member : members) {
      last_admission = std::max(last_admission, next_.live_since[member.node.value]);
    }
    return last_admission;
  }

  // Returns an empty set unless all nodes of some whole group are eligible.
  [[nodiscard]] Members find_best_whole_group(Eligibility is_eligible) const {
    return find_best_members([&](GroupId id) {
      const Members& live = next_.groups[id.value].live;
      return census_[id.value].is_whole &&
                     std::ranges::all_of(live, std::bind_front(is_eligible, &builder_))
                 ? live
                 : Members();
    });
  }

  [[nodiscard]] Members find_best_witnesses(Eligibility is_eligible) const {
    return find_best_members([&](GroupId id) {
      Members members = next_.groups[id.value].live;
      std::erase_if(members, std::not_fn(std::bind_front(is_eligible, &builder_)));
      return members;
    });
  }

  // Prefers a whole group, all running nodes of a group, another failure domain, disk space, no
  // slow node, nodes that already hold the log, no move, a low load, more nodes, the longest time
  // without a fault, and then the next group in order.
  template <typename Function>
  [[nodiscard]] Members find_best_members(Function list_eligible_members) const {
    std::vector<PartitionId> partitions;
    const std::vector<Member> holders =
        group_.witnesses.empty() ? group_.list_log_holders() : group_.witnesses;
    const auto get_rank = [&](const std::vector<Member>& members) {
      return std::tuple(
          are_safe(members), are_safe(members) || is_ack_set_safe(next_, members),
          std::ranges::any_of(members,
                              [&](Member member) { return is_in_other_failure_domain(member); }),
          room_.has_room(members), !has_slow_member(members),
          std::ranges::find_first_of(members, holders) != members.end(),
          !receives_partition(members.front(), partitions),
          -static_cast<std::int64_t>(count_other_witnessed_groups(members)), members.size(),
          -static_cast<std::int64_t>(find_last_admission(members).value));
    };
    std::vector<Member> best;
    decltype(get_rank(best)) best_rank;
    for (std::size_t offset = 1; offset < next_.groups.size(); ++offset) {
      Members members = list_eligible_members(
          GroupId{static_cast<std::uint16_t>((group_id_.value + offset) % next_.groups.size())});
      if (members.empty()) {
        continue;
      }
      if (best.empty()) {
        partitions = next_.topology.list_partitions(group_id_);
      }
      if (const auto rank = get_rank(members); best.empty() || rank > best_rank) {
        best = std::move(members);
        best_rank = rank;
      }
    }
    return best;
  }

  void release_witnesses() {
    group_.witnesses.clear();
    group_.witness_term = {};
    group_.former_witnesses.clear();
  }

  void install_witnesses(Members witnesses) {
    if (witnesses.empty()) {
      TESSDB_CHECK(!group_.is_promoting, "group {} would lose its witnesses", group_id_);
      group_.suspended.clear();
      builder_.add_cause(fmt::format("group {} has no witness", group_id_));
      return release_witnesses();
    }
    if (has_term_started()) {
      remove_redundant_former_witnesses();
    }
    if (!group_.witnesses.empty()) {
      group_.former_witnesses.push_back({group_.witness_term, group_.witnesses});
      builder_.add_cause(fmt::format("replaced the witnesses of group {}", group_id_));
    } else if (group_.live == previous_.live) {
      builder_.add_cause(fmt::format("added witnesses to group {}", group_id_));
    }
    // After commits without witnesses, the new ones backfill from the primary.
    if (group_.witnesses.empty() && previous_.has_ack_set() &&
        !take_census(peer_reports_.get_view())[group_id_.value].is_whole) {
      group_.former_witnesses.push_back({previous_.term});
    }
    group_.witnesses = std::move(witnesses);
    group_.witness_term = next_.number;
  }

  // Once the current witnesses hold a record of their term, a promotion needs the former ones only
  // as sources of older records. Listing each of them once bounds the size of the view.
  void remove_redundant_former_witnesses() {
    std::vector<Member> listed = group_.witnesses;
    for (auto set = group_.former_witnesses.rbegin(); set != group_.former_witnesses.rend();
         ++set) {
      std::erase_if(set->members, [&](Member member) { return contains_member(listed, member); });
      listed.insert(listed.end(), set->members.begin(), set->members.end());
    }
    std::erase_if(group_.former_witnesses,
                  [](const WitnessSet& set) { return set.members.empty(); });
  }

  [[nodiscard]] bool is_backfill_complete() const {
    return !group_.former_witnesses.empty() && has_term_started() &&
           std::ranges::all_of(group_.witnesses, [&](Member witness) {
             return std::ranges::count(
                        peer_reports_.get_replication_report(witness).backfilled_groups,
                        std::pair(group_id_, group_.witness_term)) > 0;
           });
  }

  ViewBuilder& builder_;
  const std::vector<GroupCensus>& census_;
  const PeerReportSet& peer_reports_;
  View& next_;
  GroupId group_id_;
  const GroupView& previous_;
  GroupView& group_;
  WitnessRoom room_{peer_reports_, next_, group_id_};
};

bool has_safe_witnesses(const ViewBuilder& builder, GroupId group_id, bool accepts_slow_members) {
  const View& next = builder.get_next_view();
  const auto is_fast_enough = [&](Member member) {
    return accepts_slow_members || !builder.is_slow(member);
  };
  if (builder.can_arbitrator_witness() && is_fast_enough(next.arbitrator)) {
    return true;
  }
  const std::vector<GroupCensus> census = take_census(next);
  return std::ranges::any_of(next.topology.list_groups(), [&](GroupId other) {
    return other != group_id && census[other.value].is_whole &&
           std::ranges::all_of(next.groups[other.value].live, [&](Member member) {
             return builder.is_healthy(member) && is_fast_enough(member);
           });
  });
}

}  // namespace

bool can_have_safe_witnesses(const ViewBuilder& builder, GroupId group_id) {
  return has_safe_witnesses(builder, group_id, /*accepts_slow_members=*/true);
}

bool can_have_fast_witnesses(const ViewBuilder& builder, GroupId group_id) {
  return has_safe_witnesses(builder, group_id, /*accepts_slow_members=*/false);
}

bool can_have_witnesses(const ViewBuilder& builder, GroupId group_id) {
  const GroupView& group = builder.get_next_view().groups[group_id.value];
  return !group.witnesses.empty() || builder.can_arbitrator_witness() ||
         std::ranges::any_of(builder.get_next_view().groups, [&](const GroupView& other) {
           return &other != &group && builder.has_connected(other.live);
         });
}

void plan_witnesses(ViewBuilder& builder) {
  const View& view = builder.get_peer_reports().get_view();
  View& next = builder.get_next_view();
  mark_lost_nodes(builder.get_peer_reports(), next);
  next.absent_voters = choose_absent_voters(builder);
  const std::vector<GroupCensus> census = take_census(next);
  for (GroupId group; group.value < view.topology.group_count; ++group.value) {
    WitnessPlanner(builder, census, group).plan_witnesses();
  }
  unmark_lost_nodes(builder.get_peer_reports(), next);
  if (next.lost_nodes != view.lost_nodes) {
    builder.add_cause(fmt::format("{} absent nodes count as lost", next.lost_nodes.size()));
  }
  if (!is_arbitrator_witness(next)) {
    next.absent_voters.clear();
  } else if (next.absent_voters != view.absent_voters && !builder.has_cause()) {
    builder.add_cause(fmt::format("{} absent nodes vote", next.absent_voters.size()));
  }
}

void plan_recovery_witnesses(const PeerReportSet& peer_reports, View& next) {
  mark_lost_nodes(peer_reports, next);
  const std::vector<GroupId> groups = next.topology.list_groups();
  const std::vector<GroupCensus> census = take_census(next);
  for (std::size_t index = 0; index < groups.size(); ++index) {
    GroupView& group = next.groups[groups[index].value];
    if (!group.has_ack_set() || is_ack_set_safe(next, group.live)) {
      continue;
    }
    group.witnesses = {next.arbitrator};
    group.witness_term = next.number;
    for (std::size_t offset = 1; offset < groups.size(); ++offset) {
      if (const GroupId other = groups[(index + offset) % groups.size()];
          census[other.value].is_whole) {
        group.witnesses = next.groups[other.value].live;
        break;
      }
    }
  }
  unmark_lost_nodes(peer_reports, next);
}

}  // namespace tessdb
