// Applies the planner to random facts, and checks the rules that every view change must keep.

#include <gtest/gtest.h>

#include <random>

#include "membership/test_facts.h"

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
      [&] { facts.accuse_node(draw_node(), node, fault); },
      [&] { facts.set_answering(node, true); },
      [&] { facts.report_ready(node); },
      [&] { facts.get_replication(node).is_started = true; },
      [&] { facts.restart_node(node); },
      [&] { facts.expire_suspension(node); },
      [&] { facts.get_report(node).is_draining = true; },
      [&] { facts.get_report(node).has_bad_disk = true; },
      [&] { facts.get_replication(node).needs_new_term = true; },
      [&] { facts.get_replication(node).needs_suspension_end = true; },
      [&] { facts.get_replication(node).has_lost_data = true; }};
  events[std::discrete_distribution<>({6, 6, 8, 16, 8, 1, 1, 1, 1, 1, 1, 1})(random)]();
}

void check_witness_rules(const View& view, const GroupView& previous, const GroupView& group) {
  EXPECT_TRUE(std::ranges::any_of(view.groups, [&](const GroupView& other) {
    return contains_members(group.get_ack_set(), other.get_replicas());
  }));
  EXPECT_EQ(group.witnesses.empty(), group.suspended.empty() && !group.is_promoting);
  const std::vector<WitnessSet> previous_sets = previous.list_witness_sets();
  const std::vector<WitnessSet> sets = group.list_witness_sets();
  EXPECT_TRUE(sets.empty() || sets.size() >= previous_sets.size());
  for (std::size_t index = 0; index < sets.size(); ++index) {
    const std::vector<Member>& members = sets[index].members;
    EXPECT_TRUE(contains_members(members, view.get_group(members.at(0).node).get_replicas()));
    if (index < previous_sets.size()) {
      EXPECT_TRUE(contains_members(previous_sets[index].members, members));
      EXPECT_EQ(sets[index].term, previous_sets[index].term);
    }
  }
  EXPECT_TRUE(contains_members(previous.get_replicas(), group.suspended));
  if (group.is_promoting) {
    EXPECT_EQ(group.live.size(), 1);
    EXPECT_TRUE(contains_members(previous.get_replicas(), group.live));
  }
}

void check_group_change(const ClusterFacts& facts, const View& view, const GroupView& previous,
                        const GroupView& group) {
  check_witness_rules(view, previous, group);
  EXPECT_TRUE(group == previous || group.term == view.number);
  EXPECT_TRUE(std::ranges::any_of(previous.get_ack_set(), [&](Member member) {
    return contains_member(group.get_ack_set(), member);
  }));
  if (!contains_members(group.live, previous.live) ||
      !contains_members(group.get_replicas(), previous.suspended)) {
    EXPECT_TRUE(std::ranges::any_of(group.live, [&](Member member) {
      return facts.find_report(member) != nullptr && !facts.has_lost_memory(member);
    }));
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
      const std::optional<Proposal> proposal = plan_view(facts.collect_facts(), true);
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
