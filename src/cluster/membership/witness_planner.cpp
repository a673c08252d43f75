#include "cluster/membership/witness_planner.h"

#include <fmt/format.h>

#include "common/errors.h"

namespace tessdb {
namespace {

// Bounds the additional load of a whole group. Further groups get incomplete ones, if there are
// any.
constexpr std::size_t kMaxWitnessedGroupCount = 3;

class WitnessPlanner {
 public:
  WitnessPlanner(ViewDraft& draft, GroupId group_id)
      : draft_(draft),
        facts_(draft.get_facts()),
        next_(draft.get_next_view()),
        group_id_(group_id),
        previous_(facts_.get_view().groups[group_id.value]),
        group_(next_.groups[group_id.value]) {}

  void plan_witnesses() {
    if ((group_.live.size() == count_members(group_id_) || group_.is_vacant()) &&
        !group_.is_promoting) {
      group_.witnesses.clear();
      group_.witness_term = {};
      group_.former_witnesses.clear();
      return;
    }
    if (std::vector<Member> witnesses = choose_witnesses(); witnesses != group_.witnesses) {
      install_witnesses(std::move(witnesses));
    } else if (is_backfill_complete()) {
      group_.former_witnesses.clear();
      draft_.add_cause(fmt::format("released the former witnesses of group {}", group_id_));
    }
    for (WitnessSet& set : group_.former_witnesses) {
      std::erase_if(set.members, [&](Member member) {
        return !contains_member(next_.get_group(member.node).get_replicas(), member);
      });
    }
  }

 private:
  [[nodiscard]] std::size_t count_members(GroupId group) const {
    return next_.topology.list_members(group).size();
  }

  [[nodiscard]] bool is_live(Member member) const {
    return contains_member(next_.get_group(member.node).live, member);
  }

  // Returns true if a record of the current term is committed in every partition.
  [[nodiscard]] bool has_term_started() const {
    return std::ranges::any_of(previous_.live, [&](Member member) {
      return facts_.get_replication_report(member).is_started;
    });
  }

  [[nodiscard]] std::vector<Member> choose_witnesses() const {
    if (group_.is_sealed()) {
      return {};
    }
    std::vector<Member> remaining = group_.witnesses;
    std::erase_if(remaining, [&](Member witness) { return !is_live(witness); });
    const bool has_fault = std::ranges::any_of(group_.witnesses, [&](Member witness) {
      return !is_live(witness) || draft_.get_health(witness).fault != Fault::kNone ||
             next_.topology.nodes[witness.node.value].stage != NodeStage::kActive;
    });
    // New witnesses get their log from a primary, and the ack set must keep one of its members.
    const bool has_primary = std::ranges::any_of(group_.live, [&](Member member) {
      return contains_member(previous_.live, member) && draft_.get_health(member).is_connected;
    });
    if (!remaining.empty() && !has_primary) {
      return remaining;
    }
    std::vector<Member> best = find_best_witnesses(&ViewDraft::is_healthy);
    if (remaining.empty()) {
      return best.empty() ? find_best_witnesses(&ViewDraft::is_connected) : best;
    }
    const bool is_improvement =
        has_term_started() && is_whole_group(best) &&
        remaining.size() < count_members(next_.topology.get_group(remaining.front().node));
    return !best.empty() && (has_fault || is_improvement) ? best : remaining;
  }

  [[nodiscard]] std::size_t count_other_witnessed_groups(GroupId witness_group) const {
    return std::ranges::count_if(next_.groups, [&](const GroupView& group) {
      return &group != &group_ && !group.witnesses.empty() &&
             next_.topology.get_group(group.witnesses.front().node) == witness_group;
    });
  }

  [[nodiscard]] bool is_whole_group(const std::vector<Member>& witnesses) const {
    return !witnesses.empty() &&
           witnesses.size() == count_members(next_.topology.get_group(witnesses.front().node)) &&
           count_other_witnessed_groups(next_.topology.get_group(witnesses.front().node)) <
               kMaxWitnessedGroupCount;
  }

  [[nodiscard]] bool is_in_other_failure_domain(Member witness) const {
    return std::ranges::none_of(group_.live, [&](Member replica) {
      return next_.topology.get_description(replica.node).failure_domain ==
             next_.topology.get_description(witness.node).failure_domain;
    });
  }

  // Prefers a whole group, another failure domain, nodes that already hold the log, a low load,
  // more nodes, and then the next group in order.
  [[nodiscard]] std::vector<Member> find_best_witnesses(bool (ViewDraft::*is_eligible)(Member)
                                                            const) const {
    const std::vector<Member> holders =
        group_.witnesses.empty() ? group_.list_log_holders() : group_.witnesses;
    const auto get_rank = [&](const std::vector<Member>& members) {
      const GroupId witness_group = next_.topology.get_group(members.front().node);
      return std::tuple(
          is_whole_group(members),
          std::ranges::any_of(members,
                              [&](Member member) { return is_in_other_failure_domain(member); }),
          std::ranges::find_first_of(members, holders) != members.end(),
          -static_cast<std::int64_t>(count_other_witnessed_groups(witness_group)), members.size());
    };
    std::vector<Member> best;
    for (std::size_t offset = 1; offset < next_.groups.size(); ++offset) {
      std::vector<Member> members =
          next_.groups[(group_id_.value + offset) % next_.groups.size()].live;
      std::erase_if(members, [&](Member member) { return !(draft_.*is_eligible)(member); });
      if (!members.empty() && (best.empty() || get_rank(members) > get_rank(best))) {
        best = std::move(members);
      }
    }
    return best;
  }

  void install_witnesses(std::vector<Member> witnesses) {
    TESSDB_CHECK(!witnesses.empty(), "group {} would lose its witnesses", group_id_);
    if (has_term_started()) {
      remove_redundant_former_witnesses();
    }
    if (!group_.witnesses.empty()) {
      group_.former_witnesses.push_back({group_.witness_term, group_.witnesses});
      draft_.add_cause(fmt::format("replaced the witnesses of group {}", group_id_));
    } else if (group_.live == previous_.live) {
      draft_.add_cause(fmt::format("added witnesses to group {}", group_id_));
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
             return std::ranges::count(facts_.get_replication_report(witness).backfilled_groups,
                                       std::pair(group_id_, group_.witness_term)) > 0;
           });
  }

  ViewDraft& draft_;
  const ClusterFacts& facts_;
  View& next_;
  GroupId group_id_;
  const GroupView& previous_;
  GroupView& group_;
};

}  // namespace

bool can_have_witnesses(const ViewDraft& draft, GroupId group_id) {
  const GroupView& group = draft.get_next_view().groups[group_id.value];
  return !group.witnesses.empty() ||
         std::ranges::any_of(draft.get_next_view().groups, [&](const GroupView& other) {
           return &other != &group && draft.has_connected(other.live);
         });
}

void plan_witnesses(ViewDraft& draft) {
  for (GroupId group; group.value < draft.get_facts().get_view().topology.group_count;
       ++group.value) {
    WitnessPlanner(draft, group).plan_witnesses();
  }
}

}  // namespace tessdb
