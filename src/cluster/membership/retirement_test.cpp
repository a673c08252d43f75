// The removal of a retiring node, as the placement planner decides it.

#include <gtest/gtest.h>

#include "cluster/membership/test_peer_reports.h"

namespace tessdb {
namespace {

// Node 3 retires from the group of nodes 3 and 4.
class RetirementTest : public testing::Test, protected TestPeerReports {
 protected:
  static constexpr GroupId kGroup{1};

  RetirementTest() : TestPeerReports(2, 2) {
    next_view_.topology.nodes[3].stage = NodeStage::kRetiring;
  }

  GroupView& get_group() { return next_view_.groups[kGroup.value]; }
  [[nodiscard]] bool is_removed() const {
    return get_view().topology.nodes[3].stage == NodeStage::kRemoved;
  }

  void move_all_partitions_away() {
    for (const PartitionId partition : next_view_.topology.list_partitions(kGroup)) {
      next_view_.topology.assign_partition(partition, NodeId{1});
    }
    get_group().primaries.clear();
    assign_primaries(next_view_.topology, GroupId{0}, next_view_.groups[0]);
  }

  void install_view_with_bad_disk() {
    get_group().bad_disks = {get_member(4)};
    install_view(next_view_);
    get_report(4).has_bad_disk = true;
  }

  View next_view_ = get_view();
};

TEST_F(RetirementTest, GroupWithPartitionsKeepsItsLastGoodDisk) {
  install_view_with_bad_disk();
  EXPECT_EQ(change_view(), "unchanged");
  get_report(4).has_bad_disk = false;
  EXPECT_EQ(change_view(), "1 2 | 3 4");
  EXPECT_EQ(change_view(), "unchanged");
  report_switchable(3);
  change_view();
  EXPECT_TRUE(is_removed());
}

TEST_F(RetirementTest, GroupWithoutPartitionsGivesUpItsLastGoodDisk) {
  move_all_partitions_away();
  install_view_with_bad_disk();
  change_view();
  EXPECT_TRUE(is_removed());
  EXPECT_TRUE(get_view().groups[kGroup.value].bad_disks.empty());
}

TEST_F(RetirementTest, GroupWithoutPartitionsGivesUpItsLastLiveNode) {
  move_all_partitions_away();
  get_group().live = {get_member(3)};
  get_group().suspended = {get_member(4)};
  get_group().witnesses = next_view_.groups[0].live;
  install_view(next_view_);
  set_answering(4, false);
  EXPECT_EQ(change_view(), "1 2");
  EXPECT_TRUE(is_removed());
  EXPECT_TRUE(get_view().groups[kGroup.value].get_replicas().empty());
  EXPECT_TRUE(get_view().groups[kGroup.value].witnesses.empty());
}

TEST_F(RetirementTest, AbsentNodeRetiresOnlyWithTheProofOfTheLeader) {
  move_all_partitions_away();
  install_view(next_view_);
  set_answering(3, false);
  for (const std::optional<Term> term : {std::optional<Term>(), std::optional(Term{})}) {
    get_report(1).subscription_term = term;
    EXPECT_EQ(change_view(), "unchanged");
  }
  get_report(1).subscription_term = get_view().number;
  change_view();
  EXPECT_TRUE(is_removed());
}

TEST_F(RetirementTest, AbsentNodeRetiresBeforeFinalizationWithTheProofOfAnUpgradedLeader) {
  constexpr ProtocolVersion kVersion5{5};
  move_all_partitions_away();
  next_view_.active_version = kVersion5;
  install_view(next_view_);
  set_answering(3, false);
  get_report(1).supported_versions.max = kVersion5;
  EXPECT_EQ(change_view(), "unchanged");
  get_report(1).supported_versions.max = kVersion6;
  get_report(1).subscription_term = Term{};
  EXPECT_EQ(change_view(), "unchanged");
  get_report(1).subscription_term = get_view().number;
  change_view();
  EXPECT_TRUE(is_removed());
}

TEST(ConcurrentRetirementTest, RemovesNodesThatAreSwitchableAtDifferentTimes) {
  TestPeerReports peer_reports(1, 4);
  View view = peer_reports.get_view();
  view.topology.nodes[3].stage = NodeStage::kRetiring;
  view.topology.nodes[4].stage = NodeStage::kRetiring;
  peer_reports.install_view(view);
  EXPECT_EQ(peer_reports.change_view(), "unchanged");
  peer_reports.report_switchable(3);
  EXPECT_EQ(peer_reports.change_view(), "1 2 4");
  peer_reports.report_switchable(4);
  EXPECT_EQ(peer_reports.change_view(), "1 2");
}

}  // namespace
}  // namespace tessdb
