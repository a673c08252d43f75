#include <gmock/gmock.h>

#include "membership/test_facts.h"

namespace tessdb {
namespace {

using testing::ElementsAre;

class RecoveryPlannerTest : public testing::Test {
 protected:
  // The disk of `node` has the watermark 1.`watermark` and restores 1.1 to 1.`last_restorable`.
  void fence_node(std::uint16_t node, std::uint64_t watermark, std::uint64_t last_restorable) {
    facts_.get_report(node).fenced_disk =
        DiskSummary{.watermark_state = WatermarkState::kValid,
                    .watermark = {1, watermark},
                    .covered_term = {1},
                    .restorable = {{{1, 1}, {1, last_restorable}}}};
  }

  void lose_second_group() {
    facts_.restart_node(3);
    facts_.restart_node(4);
  }

  template <typename Outcome>
  Outcome get_plan() {
    return std::get<Outcome>(plan_recovery(facts_.collect_facts(), GroupId{1}));
  }

  TestFacts facts_{2, 2};
};

TEST_F(RecoveryPlannerTest, RefusedConnectionDoesNotProveALoss) {
  facts_.restart_node(3);
  facts_.silence_node(4, 1, Fault::kStopped);
  EXPECT_EQ(find_lost_group(facts_.collect_facts()), std::nullopt);
  facts_.restart_node(4);
  EXPECT_EQ(find_lost_group(facts_.collect_facts()), GroupId{1});
}

TEST_F(RecoveryPlannerTest, DeclarationHoldsOnlyForASilentProcess) {
  facts_.restart_node(3);
  facts_.get_report(2).declared_stopped = {facts_.get_member(4)};
  EXPECT_EQ(find_lost_group(facts_.collect_facts()), std::nullopt);
  facts_.set_answering(4, false);
  EXPECT_EQ(find_lost_group(facts_.collect_facts()), GroupId{1});
}

TEST_F(RecoveryPlannerTest, WaitsUntilEachSurvivingGroupIsFenced) {
  lose_second_group();
  fence_node(3, 8, 9);
  fence_node(4, 8, 9);
  EXPECT_THAT(get_plan<Blocker>().awaited_nodes, ElementsAre(NodeId{1}, NodeId{2}));
  fence_node(2, 8, 9);
  EXPECT_EQ(format_groups(get_plan<Proposal>().view), "2 | 3 4");
}

TEST_F(RecoveryPlannerTest, ListsOnlyDisksThatRestoreTheHighestWatermark) {
  lose_second_group();
  fence_node(1, 9, 10);
  fence_node(2, 8, 9);
  fence_node(3, 5, 6);
  EXPECT_THAT(get_plan<Blocker>().awaited_nodes, ElementsAre(NodeId{4}));
  fence_node(4, 8, 9);
  const View view = get_plan<Proposal>().view;
  EXPECT_EQ(format_groups(view), "1 2 | 4");
  EXPECT_EQ(view.groups[1].live.front(), facts_.get_member(4));
  EXPECT_THAT(view.restart_epochs, ElementsAre(Epoch{1, 9}));
  EXPECT_TRUE(is_well_formed(view));
}

}  // namespace
}  // namespace tessdb
