#include <gmock/gmock.h>

#include "cluster/membership/test_peer_reports.h"

namespace tessdb {
namespace {

using testing::ElementsAre;

// The disk has the watermark 1.`watermark` and restores 1.1 to 1.`last_restorable`.
DiskSummary make_summary(std::uint64_t watermark, std::uint64_t last_restorable) {
  return {.watermark_state = WatermarkState::kValid,
          .watermark = {1, watermark},
          .covered_term = {1},
          .restorable = {{{1, 1}, {1, last_restorable}}}};
}

class RecoveryPlannerTest : public testing::Test {
 protected:
  void fence_node(std::uint16_t node, std::uint64_t watermark, std::uint64_t last_restorable) {
    peer_reports_.get_report(node).fenced_disk = make_summary(watermark, last_restorable);
  }

  void lose_second_group() {
    peer_reports_.restart_node(3);
    peer_reports_.restart_node(4);
  }

  template <typename Outcome>
  Outcome get_plan() {
    return std::get<Outcome>(plan_recovery(peer_reports_.collect_peer_reports(), GroupId{1}));
  }

  TestPeerReports peer_reports_{2, 2};
};

TEST_F(RecoveryPlannerTest, RefusedConnectionDoesNotProveALoss) {
  peer_reports_.restart_node(3);
  peer_reports_.silence_node(4, 1, Fault::kStopped);
  EXPECT_EQ(find_lost_group(peer_reports_.collect_peer_reports()), std::nullopt);
  peer_reports_.restart_node(4);
  EXPECT_EQ(find_lost_group(peer_reports_.collect_peer_reports()), GroupId{1});
}

TEST_F(RecoveryPlannerTest, GroupStaysOfflineFromItsSealUntilItsResumeEpoch) {
  lose_second_group();
  View view = peer_reports_.get_view();
  view.groups[0].seal =
      Seal{.state = SealState::kResumed, .epoch = {1, 10}, .resume_epoch = {1, 20}};
  peer_reports_.install_view(view);
  const auto stays_offline = [&](std::uint64_t watermark) {
    for (const std::uint16_t node : {1, 2, 3, 4}) {
      fence_node(node, watermark, 30);
    }
    const GroupView restarted = get_plan<Proposal>().view.groups[0];
    EXPECT_EQ(restarted.live.empty(), restarted.is_sealed());
    return restarted.seal.has_value();
  };
  EXPECT_FALSE(stays_offline(9));
  EXPECT_TRUE(stays_offline(10));
  EXPECT_TRUE(stays_offline(19));
  EXPECT_FALSE(stays_offline(20));
}

TEST_F(RecoveryPlannerTest, RestoringNodeIsNeitherDrainedNorAbsent) {
  lose_second_group();
  View view = peer_reports_.get_view();
  view.drained_processes = {view.groups[0].live[0]};
  view.absent_voters = {view.groups[0].live[1]};
  peer_reports_.install_view(view);
  for (const std::uint16_t node : {1, 2, 3, 4}) {
    fence_node(node, 10, 30);
  }
  const View recovered = get_plan<Proposal>().view;
  EXPECT_THAT(recovered.drained_processes, testing::IsEmpty());
  EXPECT_THAT(recovered.absent_voters, testing::IsEmpty());
}

TEST_F(RecoveryPlannerTest, DeclarationHoldsOnlyForASilentProcess) {
  peer_reports_.restart_node(3);
  peer_reports_.get_report(2).declared_stopped = {peer_reports_.get_member(4)};
  EXPECT_EQ(find_lost_group(peer_reports_.collect_peer_reports()), std::nullopt);
  peer_reports_.set_answering(4, false);
  EXPECT_EQ(find_lost_group(peer_reports_.collect_peer_reports()), GroupId{1});
}

TEST_F(RecoveryPlannerTest, WaitsUntilEachSurvivingGroupIsFenced) {
  lose_second_group();
  fence_node(3, 8, 9);
  fence_node(4, 8, 9);
  EXPECT_THAT(get_plan<Blocker>().awaited_nodes, ElementsAre(NodeId{1}, NodeId{2}));
  fence_node(2, 8, 9);
  EXPECT_EQ(format_groups(get_plan<Proposal>().view), "2 w3 w4 | 3 4");
}

TEST_F(RecoveryPlannerTest, ListsOnlyDisksThatRestoreTheHighestWatermark) {
  lose_second_group();
  fence_node(1, 9, 10);
  fence_node(2, 8, 9);
  fence_node(3, 5, 6);
  EXPECT_THAT(get_plan<Blocker>().awaited_nodes, ElementsAre(NodeId{4}));
  fence_node(4, 8, 9);
  const View view = get_plan<Proposal>().view;
  EXPECT_EQ(format_groups(view), "1 2 | 4 w1 w2");
  EXPECT_EQ(view.groups[1].live.front(), peer_reports_.get_member(4));
  EXPECT_THAT(view.restart_epochs, ElementsAre(Epoch{1, 9}));
  EXPECT_TRUE(is_well_formed(view));
}

TEST_F(RecoveryPlannerTest, DoesNotTrustTheWatermarkOfASingleRestartedNode) {
  TestPeerReports peer_reports(1, 3);
  for (const std::uint16_t node : {1, 2, 3}) {
    peer_reports.restart_node(node);
  }
  peer_reports.get_report(1).fenced_disk = make_summary(4, 5);  // An old copy of the disk.
  EXPECT_THAT(std::get<Blocker>(plan_recovery(peer_reports.collect_peer_reports(), GroupId{0}))
                  .awaited_nodes,
              ElementsAre(NodeId{2}, NodeId{3}));
  peer_reports.get_report(2).fenced_disk = make_summary(11, 12);
  peer_reports.get_report(0).fenced_disk = DiskSummary{};
  const View view =
      std::get<Proposal>(plan_recovery(peer_reports.collect_peer_reports(), GroupId{0})).view;
  EXPECT_THAT(view.restart_epochs, ElementsAre(Epoch{1, 11}));
}

TEST_F(RecoveryPlannerTest, ANewlyAdmittedNodeDoesNotVouchForTheLastReplicaOfAnotherGroup) {
  peer_reports_.restart_node(2);
  peer_reports_.restart_node(4);
  ASSERT_EQ(peer_reports_.change_view(), "1 w0 | 3 w0");
  View view = peer_reports_.get_view();
  view.live_since[1] = view.number;
  peer_reports_.install_view(view);
  peer_reports_.restart_node(3);
  fence_node(1, 4, 12);
  fence_node(3, 4, 5);  // An old copy of the disk.
  EXPECT_THAT(get_plan<Blocker>().awaited_nodes, ElementsAre(NodeId{2}, NodeId{4}));
}

TEST_F(RecoveryPlannerTest, FallsBackToAnEarlierEpochOnlyAfterADeclaration) {
  peer_reports_.set_answering(3, false);
  peer_reports_.restart_node(4);
  fence_node(1, 11, 12);
  fence_node(2, 11, 12);
  fence_node(4, 4, 5);
  EXPECT_THAT(get_plan<Blocker>().reason, testing::HasSubstr("a declaration recovers epoch 1.5"));
  EXPECT_THAT(get_plan<Blocker>().awaited_nodes, ElementsAre(NodeId{3}));
  peer_reports_.get_report(1).declared_stopped = {peer_reports_.get_member(3)};
  EXPECT_THAT(get_plan<Proposal>().view.restart_epochs, ElementsAre(Epoch{1, 5}));
}

TEST_F(RecoveryPlannerTest, NeedsADamagedWatermarkOnlyWithoutTheArbitrator) {
  TestPeerReports peer_reports(1, 2);
  View view = peer_reports.get_view();
  view.live_since[1] = view.number;  // Node 1 has synced no watermark since its admission.
  peer_reports.install_view(view);
  peer_reports.restart_node(1);
  peer_reports.restart_node(2);
  peer_reports.get_report(1).fenced_disk =
      DiskSummary{WatermarkState::kValid, {1, 4}, {}, {{{1, 1}, {1, 7}}}};
  peer_reports.get_report(2).fenced_disk = DiskSummary{WatermarkState::kDamaged};
  peer_reports.get_report(0).fenced_disk = DiskSummary{.watermark = {1, 6}};
  const View next =
      std::get<Proposal>(plan_recovery(peer_reports.collect_peer_reports(), GroupId{0})).view;
  EXPECT_THAT(next.restart_epochs, ElementsAre(Epoch{1, 6}));
  peer_reports.set_answering(0, false);
  EXPECT_THAT(std::get<Blocker>(plan_recovery(peer_reports.collect_peer_reports(), GroupId{0}))
                  .awaited_nodes,
              ElementsAre(NodeId{2}));
}

}  // namespace
}  // namespace tessdb
