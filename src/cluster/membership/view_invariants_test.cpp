// Applies the planner to random facts, and checks the rules that every view change must keep.

#include <gtest/gtest.h>

#include <random>

#include "cluster/membership/test_facts.h"

namespace tessdb {
namespace {

void apply_random_event(TestFacts& facts, std::mt19937& random) {
  const auto draw_node = [&] {
    return static_cast<std::uint16_t>(1 + random() % facts.get_view().topology.get_node_count());
  };
  const std::uint16_t node = draw_node();
  const auto fault = static_cast<Fault>(1 + random() % 4);
  const std::vector<std::function<void()>> events{
      [&] { facts.silence_node(node, draw_node(), fault); },
      [&] { facts.report_suspicion(draw_node(), node, fault); },
      [&] { facts.set_answering(node, true); },
      [&] { facts.report_ready(node); },
      [&] { facts.get_replication(node).is_started = true; },
      [&] { facts.restart_node(node); },
      [&] { facts.get_replication(node).log_state = static_cast<LogState>(random() % 6); },
      [&] { facts.get_report(node).is_draining = true; },
      [&] { facts.get_report(node).has_bad_disk = true; },
      [&] { facts.get_replication(node).needs_new_term = true; },
      [&] { facts.report_backfill(node); },
      [&] { facts.get_replication(node).has_lost_data = true; }};
  events[std::discrete_distribution<>({6, 6, 8, 16, 8, 1, 8, 1, 1, 1, 8, 1})(random)]();
}

// Until a record of the current witnesses' term is committed, a promotion needs every earlier set.
void check_witness_sets(const View& view, const GroupView& previous, const GroupView& group) {
  const std::vector<WitnessSet> sets = group.list_witness_sets();
  for (const WitnessSet& previous_set : previous.list_witness_sets()) {
    const auto set = std::ranges::find(sets, previous_set.term, &WitnessSet::term);
    ASSERT_NE(set, sets.end());
    for (const Member member : previous_set.members) {
      EXPECT_EQ(contains_member(set->members, member),
                contains_member(view.get_group(member.node).get_replicas(), member));
    }
  }
}

void check_witness_rules(const ClusterFacts& facts, const View& view, const GroupView& previous,
                         const GroupView& group) {
  for (const Member witness : group.witnesses) {
    EXPECT_TRUE(contains_member(view.get_group(witness.node).live, witness));
  }
  EXPECT_TRUE(group.witnesses == previous.witnesses || group.witnesses.empty() ||
              group.witness_term == view.number);
  if (group.live.size() == view.topology.list_members({0}).size()) {
    EXPECT_TRUE(group.list_witness_sets().empty());
    return;
  }
  EXPECT_TRUE(!group.witnesses.empty() || (previous.witnesses.empty() && !group.is_promoting));
  if (std::ranges::none_of(previous.live, [&](Member member) {
        return facts.get_replication_report(member).is_started;
      })) {
    check_witness_sets(view, previous, group);
  }
}

void check_group_change(const ClusterFacts& facts, const View& view, const GroupView& previous,
                        const GroupView& group) {
  check_witness_rules(facts, view, previous, group);
  EXPECT_TRUE(group == previous || group.term == view.number);
  EXPECT_FALSE(group.list_counted_disks().empty());
  EXPECT_TRUE(!group.is_promoting || group.live.size() == 1);
  EXPECT_TRUE(std::ranges::any_of(previous.get_ack_set(), [&](Member member) {
    return contains_member(group.get_ack_set(), member);
  }));
  if (!contains_members(group.live, previous.live)) {
    EXPECT_TRUE(std::ranges::any_of(
        group.live, [&](Member member) { return facts.find_report(member) != nullptr; }));
  }
  for (const Member member : previous.get_replicas()) {
    EXPECT_TRUE(view.groups.size() == 1 || facts.has_lost_memory(member) ||
                contains_member(group.get_replicas(), member));
  }
  for (const auto& [member, term] : group.suspension_terms) {
    const bool has_served = !previous.is_promoting && contains_member(previous.live, member);
    EXPECT_EQ(term, has_served ? view.number : previous.get_suspension_term(member));
  }
}

TEST(ViewInvariantsTest, HoldForRandomFacts) {
  int promotion_count = 0;
  for (unsigned seed = 0; seed < 1500 && !HasFailure(); ++seed) {
    std::mt19937 random(seed);
    TestFacts facts(1 + seed % 4, 2 + seed / 4 % 2);
    for (int step = 0; step < 40 && !find_lost_group(facts.collect_facts()); ++step) {
      for (unsigned event_count = 1 + random() % 4; event_count > 0; --event_count) {
        apply_random_event(facts, random);
      }
      const std::optional<Proposal> proposal = plan_view(facts.collect_facts());
      if (!proposal) {
        continue;
      }
      const View& view = proposal->view;
      SCOPED_TRACE(fmt::format("seed {}: {} -> {}", seed, format_groups(facts.get_view()),
                               format_groups(view)));
      ASSERT_TRUE(is_well_formed(view));
      EXPECT_NE(find_member(view.get_group(view.leader).live, view.leader), nullptr);
      for (std::size_t index = 0; index < view.groups.size(); ++index) {
        check_group_change(facts.collect_facts(), view, facts.get_view().groups[index],
                           view.groups[index]);
        promotion_count += view.groups[index].is_promoting;
      }
      facts.install_view(view);
    }
  }
  EXPECT_GT(promotion_count, 100);
}

}  // namespace
}  // namespace tessdb
