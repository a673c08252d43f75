#include "cluster/guard/guard_layout.h"

#include <gtest/gtest.h>

namespace tessdb {
namespace {

View make_view(std::uint16_t group_count) {
  View view{.topology = Topology::make_uniform({.group_count = group_count}), .leader = {1}};
  for (const GroupId id : view.topology.list_groups()) {
    GroupView& group = view.groups.emplace_back();
    for (const NodeId node : view.topology.list_members(id)) {
      group.live.push_back({node, {node.value}});
      group.primaries.push_back(node);
    }
  }
  return view;
}

std::vector<int> list_collectors(const View& view) {
  const GuardLayout layout = plan_guard_layout(view, {});
  std::vector<int> nodes;
  for (const Member collector : layout.sections.at(0).collectors) {
    nodes.push_back(collector.node.value);
  }
  return nodes;
}

TEST(GuardLayoutTest, ThreeGroupsHaveNoCollector) {
  EXPECT_TRUE(plan_guard_layout(make_view(3), {}).is_direct);
  EXPECT_TRUE(list_collectors(make_view(3)).empty());
}

TEST(GuardLayoutTest, SecondCollectorIsInAnotherGroupAndRack) {
  View view = make_view(12);
  EXPECT_EQ(list_collectors(view), (std::vector{1, 14}));
  view.topology.nodes[7].description.failure_domain = "other";
  EXPECT_EQ(list_collectors(view), (std::vector{1, 7}));
}

TEST(GuardLayoutTest, NodeWithoutPrimariesDoesNotCollect) {
  View view = make_view(12);
  view.groups[6].primaries = {{13}, {13}};
  EXPECT_EQ(list_collectors(view), (std::vector{1, 16}));
}

TEST(GuardLayoutTest, NodeThatIsBeingPromotedDoesNotCollect) {
  View view = make_view(4);
  view.groups[0].is_promoting = true;
  EXPECT_EQ(list_collectors(view), (std::vector{3, 6}));
}

TEST(GuardLayoutTest, SectionsBoundTheLinksOfACollector) {
  EXPECT_EQ(plan_guard_layout(make_view(32), {}).sections.size(), 1);
  for (const std::uint16_t group_count : {33, 72, 256}) {
    const View view = make_view(group_count);
    const GuardLayout layout = plan_guard_layout(view, {});
    std::vector<GroupId> groups;
    for (const GuardSection& section : layout.sections) {
      EXPECT_LE(section.node_count + 2 * (layout.sections.size() - 1), 64);
      ASSERT_EQ(section.collectors.size(), 2);
      for (const Member collector : section.collectors) {
        EXPECT_EQ(&layout.sections[layout.find_section(view.topology.get_group(collector.node))],
                  &section);
      }
      groups.insert(groups.end(), section.groups.begin(), section.groups.end());
    }
    EXPECT_EQ(groups, view.topology.list_groups());
  }
}

}  // namespace
}  // namespace tessdb
