#include <gmock/gmock.h>

#include "cluster/membership/diagnostics.h"
#include "cluster/membership/test_peer_reports.h"

namespace tessdb {
namespace {

using testing::ElementsAre;

TEST(ViewPlannerTest, SilenceWithoutSuspicionChangesNothing) {
  TestPeerReports peer_reports(2, 2);
  peer_reports.set_answering(0, false);
  peer_reports.set_answering(3, false);
  EXPECT_EQ(peer_reports.change_view(), "unchanged");
}

TEST(ViewPlannerTest, KeepsTheWitnessesOfAStoppedNodeAndChangesOnlyItsGroup) {
  TestPeerReports peer_reports(2, 2);
  peer_reports.silence_node(3, 4, Fault::kStopped);
  EXPECT_EQ(peer_reports.change_view(), "1 2 | 4 s3 w1 w2");
  peer_reports.silence_node(3, 1, Fault::kStopped);
  EXPECT_EQ(peer_reports.change_view(), "unchanged");
  peer_reports.restart_node(3);
  EXPECT_EQ(plan_view(peer_reports.collect_peer_reports()).value_or(Proposal{}).cause,
            "failed node 3 (stopped)");
  EXPECT_EQ(peer_reports.change_view(), "1 2 | 4 w1 w2");
  EXPECT_EQ(peer_reports.get_view().groups[0].term, Term{1});
  EXPECT_EQ(peer_reports.get_view().groups[1].term, Term{3});
  EXPECT_THAT(peer_reports.get_view().groups[1].primaries, ElementsAre(NodeId{4}, NodeId{4}));
}

TEST(ViewPlannerTest, KeepsARestartedNodeUntilItsPeerAnswers) {
  TestPeerReports peer_reports(2, 2);
  peer_reports.restart_node(3);
  peer_reports.silence_node(4, 1, Fault::kUnreachable);
  EXPECT_EQ(peer_reports.change_view(), "unchanged");
  peer_reports.set_answering(4, true);
  EXPECT_EQ(peer_reports.change_view(), "1 2 | 4 w1 w2");
}

TEST(ViewPlannerTest, IgnoresASuspicionOfAnEarlierIncarnation) {
  TestPeerReports peer_reports(2, 2);
  peer_reports.get_report(4).suspicions.push_back({{{3}, Incarnation{999}}, Fault::kStopped});
  EXPECT_EQ(peer_reports.change_view(), "unchanged");
}

TEST(ViewPlannerTest, SuspendsAndResumesASilentLeader) {
  TestPeerReports peer_reports(3, 2);
  peer_reports.silence_node(1, 2, Fault::kSilent);
  EXPECT_EQ(peer_reports.change_view(2), "2 s1 w3 w4 | 3 4 | 5 6");
  EXPECT_EQ(peer_reports.get_view().leader, NodeId{2});
  EXPECT_EQ(peer_reports.get_view().groups[0].witness_term, Term{2});
  peer_reports.report_ready(1);
  EXPECT_EQ(peer_reports.change_view(2), "1 2 | 3 4 | 5 6");
  EXPECT_EQ(peer_reports.get_view().live_since[1], Term{3});
  EXPECT_THAT(peer_reports.get_view().groups[0].primaries, ElementsAre(NodeId{1}, NodeId{2}));
}

TEST(ViewPlannerTest, SpreadsWitnessesOverHealthyGroups) {
  TestPeerReports peer_reports(5, 2);
  peer_reports.silence_node(2, 1, Fault::kSilent);
  peer_reports.silence_node(4, 3, Fault::kSilent);
  peer_reports.set_answering(5, false);
  EXPECT_EQ(peer_reports.change_view(), "1 s2 w7 w8 | 3 s4 w9 w10 | 5 6 | 7 8 | 9 10");
}

TEST(ViewPlannerTest, AvoidsWitnessesThatWereRecentlySuspended) {
  TestPeerReports peer_reports(3, 2);
  peer_reports.silence_node(4, 3, Fault::kSilent);
  ASSERT_EQ(peer_reports.change_view(), "1 2 | 3 s4 w5 w6 | 5 6");
  peer_reports.report_ready(4);
  ASSERT_EQ(peer_reports.change_view(), "1 2 | 3 4 | 5 6");
  peer_reports.silence_node(2, 1, Fault::kSilent);
  EXPECT_EQ(peer_reports.change_view(), "1 s2 w5 w6 | 3 4 | 5 6");
}

TEST(ViewPlannerTest, SuspendsASilentWitnessOntoAThirdGroup) {
  TestPeerReports peer_reports(3, 2);
  peer_reports.silence_node(2, 1, Fault::kSilent);
  ASSERT_EQ(peer_reports.change_view(), "1 s2 w3 w4 | 3 4 | 5 6");
  peer_reports.silence_node(3, 1, Fault::kSilent);
  ASSERT_EQ(peer_reports.change_view(), "1 s2 w5 w6 | 4 s3 w5 w6 | 5 6");

  // Only nodes 3 and 4 hold the first part of the log that node 2 has missed.
  const GroupView& group = peer_reports.get_view().groups[0];
  EXPECT_THAT(
      group.former_witnesses,
      ElementsAre(WitnessSet{Term{2}, {peer_reports.get_member(3), peer_reports.get_member(4)}}));
  peer_reports.get_replication(1).is_started = true;
  peer_reports.report_backfill(5);
  EXPECT_EQ(peer_reports.change_view(), "unchanged");
  peer_reports.report_backfill(6);
  EXPECT_EQ(peer_reports.change_view(), "1 s2 w5 w6 | 4 s3 w5 w6 | 5 6");
  EXPECT_THAT(group.former_witnesses, ElementsAre());
}

TEST(ViewPlannerTest, ListsEachFormerWitnessOnceWhileNoBackfillCompletes) {
  TestPeerReports peer_reports(3, 2);
  peer_reports.silence_node(2, 1, Fault::kStopped);
  peer_reports.change_view();
  for (int index = 0; index < 10; ++index) {
    const std::uint16_t witness = peer_reports.get_view().groups[0].witnesses.front().node.value;
    peer_reports.get_replication(1).is_started = true;
    peer_reports.silence_node(witness, 1, Fault::kSilent);
    peer_reports.change_view();
    peer_reports.report_ready(witness);
    peer_reports.change_view();
  }
  EXPECT_EQ(peer_reports.get_view().groups[0].former_witnesses.size(), 2);
}

TEST(ViewPlannerTest, ArbitratorWitnessesUntilAGroupIsWhole) {
  TestPeerReports peer_reports(3, 2);
  for (const std::uint16_t node : {2, 4, 6}) {
    peer_reports.silence_node(node, node - 1, Fault::kSilent);
  }
  ASSERT_EQ(peer_reports.change_view(), "1 s2 w0 | 3 s4 w0 | 5 s6 w0");
  peer_reports.get_replication(1).is_started = peer_reports.get_replication(3).is_started = true;
  peer_reports.report_ready(6);
  EXPECT_EQ(peer_reports.change_view(), "1 s2 w5 w6 | 3 s4 w5 w6 | 5 6");
}

void drain_nodes(TestPeerReports& peer_reports, const std::vector<std::uint16_t>& nodes) {
  for (const std::uint16_t node : nodes) {
    peer_reports.get_report(node).is_draining = true;
    peer_reports.report_switchable(node);
    peer_reports.change_view();
    peer_reports.set_answering(node, false);
  }
}

void declare_nodes(TestPeerReports& peer_reports, const std::vector<std::uint16_t>& nodes) {
  for (const std::uint16_t node : nodes) {
    peer_reports.set_answering(node, false);
    peer_reports.get_report(1).declared_stopped = {peer_reports.get_member(node)};
    peer_reports.change_view();
  }
}

TEST(ViewPlannerTest, ReplacesADrainingArbitratorByWitnessesInAnotherFailureDomain) {
  TestPeerReports peer_reports(3, 2);
  declare_nodes(peer_reports, {2, 4, 6});
  ASSERT_EQ(format_groups(peer_reports.get_view()), "1 w0 | 3 w0 | 5 w0");
  peer_reports.set_failure_domain(5, "other rack");
  peer_reports.get_report(0).is_draining = true;
  EXPECT_EQ(peer_reports.change_view(), "1 w5 | 3 w5 | 5 w1");
}

TEST(ViewPlannerTest, KeepsADrainingArbitratorForASilentRackAndAdmitsItsSuccessor) {
  TestPeerReports peer_reports(3, 2);
  for (const std::uint16_t node : {2, 4, 6}) {
    peer_reports.silence_node(node, node - 1, Fault::kSilent);
  }
  peer_reports.change_view();
  peer_reports.get_report(0).is_draining = true;
  EXPECT_EQ(peer_reports.change_view(), "1 s2 w0 | 3 s4 w0 | 5 s6 w0");
  EXPECT_THAT(peer_reports.get_view().absent_voters, ElementsAre());
  peer_reports.silence_node(0, 1, Fault::kStopped);
  EXPECT_EQ(peer_reports.change_view(), "unchanged");
  peer_reports.restart_node(0);
  EXPECT_EQ(peer_reports.change_view(), "1 s2 w0 | 3 s4 w0 | 5 s6 w0");
  EXPECT_EQ(peer_reports.get_view().absent_voters.size(), 3);
}

TEST(ViewPlannerTest, DrainingArbitratorKeepsTheAbsentVotersIfTheLiveNodesHaveStopped) {
  TestPeerReports peer_reports(2, 2);
  peer_reports.silence_node(2, 1, Fault::kStopped);
  peer_reports.silence_node(4, 1, Fault::kStopped);
  ASSERT_EQ(peer_reports.change_view(), "1 s2 w0 | 3 s4 w0");
  peer_reports.get_report(0).is_draining = true;
  for (const std::uint16_t node : {2, 4}) {
    peer_reports.restart_node(node);
    peer_reports.silence_node(node - 1, 0, Fault::kStopped);
  }
  peer_reports.change_view();
  EXPECT_THAT(peer_reports.get_view().absent_voters,
              ElementsAre(peer_reports.get_member(2), peer_reports.get_member(4)));
}

TEST(ViewPlannerTest, NoGroupReturnsToADrainingArbitrator) {
  TestPeerReports peer_reports(2, 2);
  declare_nodes(peer_reports, {2, 4});
  View view = peer_reports.get_view();
  view.groups[1].witnesses = view.groups[0].live;
  peer_reports.install_view(view);
  peer_reports.get_report(0).is_draining = true;
  EXPECT_EQ(peer_reports.change_view(), "1 w3 | 3 w1");
}

// The plan seems to have no quorum, but an acceptor keeps it, and a later proposer must adopt it.
TEST(ViewPlannerTest, NamesASilentArbitratorIfTheLastSafeWitnessStops) {
  TestPeerReports peer_reports(3, 2);
  peer_reports.silence_node(2, 1, Fault::kSilent);
  peer_reports.silence_node(6, 5, Fault::kSilent);
  peer_reports.set_answering(0, false);
  ASSERT_EQ(peer_reports.change_view(), "1 s2 w3 w4 | 3 4 | 5 s6 w3 w4");
  declare_nodes(peer_reports, {3});
  ASSERT_EQ(format_groups(peer_reports.get_view()), "1 s2 w4 | 4 w5 | 5 s6 w4");
  peer_reports.restart_node(4);
  peer_reports.silence_node(4, 5, Fault::kUnreachable);
  peer_reports.change_view();
  EXPECT_TRUE(peer_reports.get_view().groups[0].is_witnessed_by_arbitrator());
  EXPECT_TRUE(peer_reports.get_view().groups[2].is_witnessed_by_arbitrator());
}

TEST(ViewPlannerTest, OnlyLiveNodeDropsTheArbitratorOnlyAfterADeclaration) {
  TestPeerReports peer_reports(1, 2);
  drain_nodes(peer_reports, {2});
  peer_reports.silence_node(0, 1, Fault::kStopped);
  EXPECT_EQ(peer_reports.change_view(), "unchanged");
  peer_reports.get_report(1).declared_stopped = {peer_reports.get_member(0)};
  EXPECT_EQ(peer_reports.change_view(), "1");
  EXPECT_EQ(peer_reports.change_view(), "unchanged");
}

TEST(ViewPlannerTest, WaitsForASilentWitnessIfOnlyAPartOfAnotherGroupAnswers) {
  TestPeerReports peer_reports(3, 2);
  peer_reports.silence_node(2, 1, Fault::kSilent);
  ASSERT_EQ(peer_reports.change_view(), "1 s2 w3 w4 | 3 4 | 5 6");
  peer_reports.restart_node(3);
  for (const std::uint16_t node : {0, 4, 6}) {
    peer_reports.set_answering(node, false);
  }
  EXPECT_EQ(peer_reports.change_view(), "1 s2 w5 w6 | 3 4 | 5 6");
}

TEST(ViewPlannerTest, AbsentNodeVotesAfterAnOverflow) {
  TestPeerReports peer_reports(1, 2);
  peer_reports.silence_node(2, 1, Fault::kSilent);
  ASSERT_EQ(peer_reports.change_view(), "1 s2 w0");
  peer_reports.get_replication(0).overflowed_groups = {GroupId{0}};
  peer_reports.report_suspicion(0, 2, Fault::kUnreachable);
  peer_reports.report_suspicion(1, 2, Fault::kUnreachable);
  EXPECT_EQ(peer_reports.change_view(), "unchanged");
  EXPECT_THAT(peer_reports.get_view().absent_voters, ElementsAre(peer_reports.get_member(2)));
}

TEST(ViewPlannerTest, KeepsAFailedArbitratorForNodesThatRefuseConnections) {
  TestPeerReports peer_reports(2, 2);
  peer_reports.silence_node(2, 1, Fault::kStopped);
  peer_reports.silence_node(4, 1, Fault::kStopped);
  ASSERT_EQ(peer_reports.change_view(), "1 s2 w0 | 3 s4 w0");
  EXPECT_THAT(peer_reports.get_view().absent_voters,
              ElementsAre(peer_reports.get_member(2), peer_reports.get_member(4)));
  for (const std::uint16_t node : {0, 2, 4}) {
    peer_reports.silence_node(node, 1, Fault::kStopped);
  }
  EXPECT_EQ(peer_reports.change_view(), "unchanged");
}

TEST(ViewPlannerTest, ReplacesAFailedArbitratorIfTheAbsentNodesWereDeclared) {
  TestPeerReports peer_reports(2, 2);
  declare_nodes(peer_reports, {2, 4});
  ASSERT_EQ(format_groups(peer_reports.get_view()), "1 w0 | 3 w0");
  EXPECT_THAT(peer_reports.get_view().absent_voters, ElementsAre());
  peer_reports.silence_node(0, 1, Fault::kSilent);
  EXPECT_EQ(peer_reports.change_view(), "unchanged");
  peer_reports.silence_node(0, 1, Fault::kUnreachable);
  EXPECT_EQ(peer_reports.change_view(), "1 w3 | 3 w1");
}

TEST(ViewPlannerTest, KeepsAFailedArbitratorIfTheAbsentNodesWereDrained) {
  TestPeerReports peer_reports(2, 2);
  drain_nodes(peer_reports, {2, 4});
  ASSERT_EQ(format_groups(peer_reports.get_view()), "1 s2 w0 | 3 s4 w0");
  EXPECT_THAT(peer_reports.get_view().absent_voters, ElementsAre());
  peer_reports.silence_node(0, 1, Fault::kStopped);
  EXPECT_EQ(peer_reports.change_view(), "unchanged");
}

TEST(ViewPlannerTest, PromotesNoNodeWithTheSameBrokenLink) {
  TestPeerReports peer_reports(3, 2);
  peer_reports.silence_node(4, 3, Fault::kSilent);
  ASSERT_EQ(peer_reports.change_view(), "1 2 | 3 s4 w5 w6 | 5 6");
  peer_reports.report_log_state(4, LogState::kCurrent);
  peer_reports.report_suspicion(1, 3, Fault::kUnreachable);
  peer_reports.report_suspicion(1, 4, Fault::kUnreachable);
  EXPECT_EQ(peer_reports.change_view(), "unchanged");
}

TEST(ViewPlannerTest, KeepsAnUnreachableNodeWithoutAWholeGroupOrTheArbitrator) {
  TestPeerReports peer_reports(2, 2);
  peer_reports.set_answering(0, false);
  peer_reports.silence_node(4, 3, Fault::kSilent);
  ASSERT_EQ(peer_reports.change_view(), "1 2 | 3 s4 w1 w2");
  peer_reports.silence_node(2, 1, Fault::kUnreachable);
  EXPECT_EQ(peer_reports.change_view(), "unchanged");
  peer_reports.silence_node(3, 1, Fault::kUnreachable);
  EXPECT_EQ(peer_reports.change_view(), "unchanged");
}

TEST(ViewPlannerTest, AdmitsNoNodeWithoutALinkToTheWitnessingArbitrator) {
  TestPeerReports peer_reports(1, 3);
  peer_reports.silence_node(2, 1, Fault::kSilent);
  peer_reports.silence_node(3, 1, Fault::kSilent);
  ASSERT_EQ(peer_reports.change_view(), "1 s2 s3 w0");
  peer_reports.report_ready(2);
  peer_reports.report_suspicion(2, 0, Fault::kUnreachable);
  EXPECT_EQ(peer_reports.change_view(), "unchanged");
}

TEST(ViewPlannerTest, AvoidsAndReplacesWitnessesWithBadDisks) {
  TestPeerReports peer_reports(3, 2);
  peer_reports.silence_node(2, 1, Fault::kSilent);
  peer_reports.get_report(3).has_bad_disk = true;
  ASSERT_EQ(peer_reports.change_view(), "1 s2 w5 w6 | b3 4 | 5 6");
  peer_reports.get_report(3).has_bad_disk = peer_reports.get_replication(5).has_bad_witness_disk =
      true;
  EXPECT_EQ(peer_reports.change_view(), "1 s2 w0 | b3 4 | 5 6");
  peer_reports.get_report(3).has_bad_disk = peer_reports.get_replication(5).has_bad_witness_disk =
      true;
  peer_reports.get_replication(0).has_bad_witness_disk =
      peer_reports.get_replication(1).is_started = true;
  peer_reports.get_replication(3).has_bad_witness_disk = true;
  peer_reports.change_view();
  for (const std::uint16_t node : {0, 3, 5}) {
    peer_reports.get_replication(node).has_bad_witness_disk = true;
  }
  peer_reports.get_report(3).has_bad_disk = peer_reports.get_replication(1).is_started = true;
  EXPECT_EQ(peer_reports.change_view(), "unchanged");
  EXPECT_THAT(describe_unavailable_groups(peer_reports.collect_peer_reports()).reason,
              testing::HasSubstr("cannot write the witness log"));
}

TEST(ViewPlannerTest, ReplacesAnArbitratorWithABadDiskIfTheAbsentNodesWereDeclared) {
  TestPeerReports peer_reports(2, 2);
  declare_nodes(peer_reports, {2, 4});
  for (const char* expected : {"1 w3 | 3 w1", "unchanged"}) {
    peer_reports.get_replication(0).has_bad_witness_disk = true;
    EXPECT_EQ(peer_reports.change_view(), expected);
  }
  // Without a log, only its voter state shows the stall.
  peer_reports.get_replication(0).has_bad_witness_disk = false;
  peer_reports.get_report(0).cannot_sync_votes = true;
  EXPECT_EQ(peer_reports.change_view(), "unchanged");
  peer_reports.get_report(0).cannot_sync_votes = false;
  EXPECT_EQ(peer_reports.change_view(), "1 w0 | 3 w0");
}

TEST(ViewPlannerTest, MutualSuspicionKeepsTheLeader) {
  TestPeerReports peer_reports(2, 2);
  peer_reports.report_suspicion(1, 2, Fault::kSilent);
  peer_reports.report_suspicion(2, 1, Fault::kSilent);
  EXPECT_EQ(peer_reports.change_view(3), "1 s2 w3 w4 | 3 4");
}

TEST(ViewPlannerTest, RemovesTheNodeWithTheMostSuspicions) {
  TestPeerReports peer_reports(1, 3);
  for (const std::uint16_t node : {2, 3}) {
    peer_reports.report_suspicion(1, node, Fault::kUnreachable);
    peer_reports.report_suspicion(node, 1, Fault::kUnreachable);
  }
  EXPECT_EQ(peer_reports.change_view(), "2 3 s1 w0");
}

TEST(ViewPlannerTest, MovesTheLeaderIfNeitherEndOfABrokenLinkCanBeRemoved) {
  TestPeerReports peer_reports(3, 2);
  peer_reports.restart_node(2);
  peer_reports.restart_node(4);
  ASSERT_EQ(peer_reports.change_view(), "1 w5 w6 | 3 w5 w6 | 5 6");
  peer_reports.report_suspicion(1, 3, Fault::kUnreachable);
  peer_reports.report_suspicion(3, 1, Fault::kUnreachable);
  EXPECT_EQ(peer_reports.change_view(6), "1 w5 w6 | 3 w5 w6 | 5 6");
  EXPECT_EQ(peer_reports.get_view().leader, NodeId{6});
}

TEST(ViewPlannerTest, DrainNeedsAPeerWithACompleteDisk) {
  TestPeerReports peer_reports(1, 2);
  peer_reports.get_report(1).is_draining = true;
  peer_reports.report_switchable(1);
  peer_reports.get_report(2).has_complete_disk = false;
  EXPECT_EQ(peer_reports.change_view(), "unchanged");
  peer_reports.get_report(2).has_complete_disk = true;
  peer_reports.get_report(2).is_draining = true;
  peer_reports.report_switchable(2);
  EXPECT_EQ(peer_reports.change_view(), "2 s1 w0");
}

TEST(ViewPlannerTest, ExcludesABadDiskOnlyWhileAGoodOneIsLive) {
  TestPeerReports peer_reports(1, 2);
  peer_reports.get_report(1).has_bad_disk = peer_reports.get_report(2).has_bad_disk = true;
  EXPECT_EQ(peer_reports.change_view(), "unchanged");
  peer_reports.get_report(1).has_bad_disk = false;
  EXPECT_EQ(peer_reports.change_view(), "b2 1");
  peer_reports.get_report(2).has_bad_disk = true;
  peer_reports.silence_node(1, 2, Fault::kStopped);
  EXPECT_EQ(peer_reports.change_view(), "2 s1 w0");
  EXPECT_EQ(peer_reports.get_view().live_since[2], peer_reports.get_view().number);
}

TEST(ViewPlannerTest, BrokenLinkRemovesTheEndWithABadDisk) {
  TestPeerReports peer_reports(1, 2);
  peer_reports.get_report(1).has_bad_disk = true;
  ASSERT_EQ(peer_reports.change_view(), "b1 2");
  peer_reports.get_report(1).has_bad_disk = true;
  peer_reports.report_suspicion(1, 2, Fault::kUnreachable);
  peer_reports.report_suspicion(2, 1, Fault::kUnreachable);
  EXPECT_EQ(peer_reports.change_view(), "2 s1 w0");
}

TEST(ViewPlannerTest, AdmitsANewArbitratorWithoutChangingATerm) {
  TestPeerReports peer_reports(1, 2);
  peer_reports.restart_node(0);
  EXPECT_EQ(peer_reports.change_view(), "1 2");
  EXPECT_EQ(peer_reports.get_view().arbitrator, peer_reports.get_member(0));
  EXPECT_EQ(peer_reports.get_view().groups[0].term, Term{1});
}

TEST(ViewPlannerTest, EndsAFenceThatNoRecoveryFollows) {
  TestPeerReports peer_reports(1, 2);
  peer_reports.get_report(2).fenced_disk = DiskSummary{};
  EXPECT_EQ(peer_reports.change_view(), "1 2");
}

// Node 3 has restarted and been failed.
class AdmissionTest : public testing::Test {
 protected:
  void SetUp() override {
    peer_reports_.restart_node(3);
    ASSERT_EQ(peer_reports_.change_view(), "1 2 w4 w5 w6 | 4 5 6");
    peer_reports_.report_ready(3);
  }

  TestPeerReports peer_reports_{2, 3};
};

TEST_F(AdmissionTest, AdmitsAReadyLearner) {
  EXPECT_EQ(peer_reports_.change_view(), "1 2 3 | 4 5 6");
}

TEST_F(AdmissionTest, NeedsEveryPartition) {
  peer_reports_.get_replication(1).ready_learners.pop_back();
  EXPECT_EQ(peer_reports_.change_view(), "unchanged");
}

TEST_F(AdmissionTest, IgnoresReadinessInAnEarlierTerm) {
  peer_reports_.get_report(2).replication.term = Term{1};
  EXPECT_EQ(peer_reports_.change_view(), "unchanged");
}

TEST_F(AdmissionTest, IgnoresReadinessOfAnEarlierIncarnation) {
  peer_reports_.restart_node(3);
  EXPECT_EQ(peer_reports_.change_view(), "unchanged");
}

TEST_F(AdmissionTest, NeedsAHealthyDisk) {
  peer_reports_.get_report(3).has_bad_disk = true;
  EXPECT_EQ(peer_reports_.change_view(), "unchanged");
}

TEST_F(AdmissionTest, NeedsALinkToEveryLiveNode) {
  peer_reports_.get_report(5).suspicions.push_back({{{3}}, Fault::kUnreachable});
  EXPECT_EQ(peer_reports_.change_view(), "unchanged");
}

TEST_F(AdmissionTest, ChangesTheTermForAStalledLearner) {
  peer_reports_.set_answering(3, false);
  peer_reports_.get_replication(1).needs_new_term = true;
  EXPECT_EQ(peer_reports_.change_view(), "1 2 w4 w5 w6 | 4 5 6");
  EXPECT_EQ(peer_reports_.get_view().groups[0].term, Term{3});
}

// Node 4 is suspended, and group 0 witnesses for it.
class SuspensionTest : public testing::Test {
 protected:
  void SetUp() override {
    peer_reports_.silence_node(4, 3, Fault::kSilent);
    ASSERT_EQ(peer_reports_.change_view(), "1 2 | 3 s4 w1 w2");
  }

  TestPeerReports peer_reports_{2, 2};
};

TEST_F(SuspensionTest, GroupIsLostOnlyWithItsWitnessesOrIfNoLogIsUsable) {
  peer_reports_.restart_node(3);
  peer_reports_.report_log_state(3, LogState::kUnusable);
  EXPECT_EQ(peer_reports_.change_view(), "unchanged");
  EXPECT_EQ(find_lost_group(peer_reports_.collect_peer_reports()), std::nullopt);
  peer_reports_.report_log_state(4, LogState::kBlocked);
  EXPECT_EQ(find_lost_group(peer_reports_.collect_peer_reports()), std::nullopt);
  peer_reports_.report_log_state(4, LogState::kUnusable);
  EXPECT_EQ(find_lost_group(peer_reports_.collect_peer_reports()), GroupId{1});

  peer_reports_.report_log_state(4, LogState::kCurrent);
  peer_reports_.restart_node(1);
  EXPECT_THAT(peer_reports_.collect_peer_reports().list_possible_survivors({1}),
              ElementsAre(NodeId{4}));
  peer_reports_.restart_node(2);
  EXPECT_THAT(peer_reports_.collect_peer_reports().list_possible_survivors({1}), ElementsAre());
}

TEST_F(SuspensionTest, GroupIsLostIfItsPromotedNodeIsBlockedOnRestartedWitnesses) {
  peer_reports_.restart_node(3);
  peer_reports_.report_log_state(3, LogState::kUnusable);
  peer_reports_.report_log_state(4, LogState::kBehind);
  EXPECT_EQ(peer_reports_.change_view(), "1 2 | 4 w1 w2");
  peer_reports_.report_log_state(4, LogState::kBlocked);
  peer_reports_.restart_node(1);
  EXPECT_THAT(peer_reports_.collect_peer_reports().list_possible_survivors({1}),
              testing::Contains(NodeId{4}));
  peer_reports_.restart_node(2);
  EXPECT_THAT(peer_reports_.collect_peer_reports().list_possible_survivors({1}), ElementsAre());
}

TEST_F(SuspensionTest, WitnessIsSuspendedWithoutAThirdGroup) {
  peer_reports_.silence_node(2, 1, Fault::kSilent);
  EXPECT_EQ(peer_reports_.change_view(), "1 s2 w0 | 3 s4 w0");
  peer_reports_.get_replication(3).is_started = true;
  peer_reports_.report_ready(2);
  EXPECT_EQ(peer_reports_.change_view(), "1 2 | 3 s4 w1 w2");
}

TEST_F(SuspensionTest, PromotionFromAnIncompleteGroupAddsTheArbitrator) {
  peer_reports_.silence_node(2, 1, Fault::kUnreachable);
  peer_reports_.silence_node(3, 1, Fault::kUnreachable);
  peer_reports_.report_log_state(4, LogState::kCurrent);
  EXPECT_EQ(peer_reports_.change_view(), "1 s2 w0 | 4 s3 w0 w1");
  peer_reports_.get_replication(4).is_started = true;
  EXPECT_EQ(peer_reports_.change_view(), "1 s2 w0 | 4 s3 w0");
}

TEST_F(SuspensionTest, PromotionKeepsARestartedArbitratorThatHasNotAnswered) {
  peer_reports_.silence_node(2, 1, Fault::kUnreachable);
  peer_reports_.silence_node(3, 1, Fault::kUnreachable);
  peer_reports_.report_log_state(4, LogState::kCurrent);
  ASSERT_EQ(peer_reports_.change_view(), "1 s2 w0 | 4 s3 w0 w1");
  peer_reports_.restart_node(0);
  peer_reports_.set_answering(0, false);
  peer_reports_.set_answering(4, false);
  EXPECT_EQ(peer_reports_.change_view(), "unchanged");
}

TEST_F(SuspensionTest, PromotesARestartedNodeAfterItsRestore) {
  peer_reports_.restart_node(3);
  peer_reports_.report_log_state(3, LogState::kRestoring);
  EXPECT_EQ(peer_reports_.change_view(), "unchanged");
  peer_reports_.report_log_state(3, LogState::kCurrent);
  EXPECT_EQ(peer_reports_.change_view(), "1 2 | 3 s4 w1 w2");
  EXPECT_TRUE(peer_reports_.get_view().groups[1].is_promoting);
  EXPECT_EQ(peer_reports_.get_view().groups[1].get_suspension_term(peer_reports_.get_member(3)),
            Term{});
}

TEST_F(SuspensionTest, ReturningPrimaryReplacesAPromotedNodeWithABacklog) {
  peer_reports_.silence_node(3, 1, Fault::kUnreachable);
  peer_reports_.report_log_state(4, LogState::kCurrent);
  ASSERT_EQ(peer_reports_.change_view(), "1 2 | 4 s3 w1 w2");
  peer_reports_.report_log_state(3, LogState::kCurrent);
  peer_reports_.report_log_state(4, LogState::kCurrent);
  EXPECT_EQ(peer_reports_.change_view(), "unchanged");
  peer_reports_.report_log_state(4, LogState::kBehind);
  EXPECT_EQ(peer_reports_.change_view(), "1 2 | 3 s4 w1 w2");
  EXPECT_EQ(peer_reports_.get_view().groups[1].get_suspension_term(peer_reports_.get_member(3)),
            Term{3});
  EXPECT_EQ(peer_reports_.get_view().groups[1].get_suspension_term(peer_reports_.get_member(4)),
            Term{2});
}

TEST_F(SuspensionTest, PromotionAdmitsNoLearnerUntilTheTermHasStarted) {
  peer_reports_.report_log_state(4, LogState::kCurrent);
  peer_reports_.silence_node(3, 1, Fault::kSilent);
  EXPECT_EQ(peer_reports_.change_view(), "unchanged");
  peer_reports_.restart_node(3);
  EXPECT_EQ(peer_reports_.change_view(), "1 2 | 4 w1 w2");
  EXPECT_TRUE(peer_reports_.get_view().groups[1].is_promoting);
  peer_reports_.report_ready(3);
  EXPECT_EQ(peer_reports_.change_view(), "unchanged");
  peer_reports_.get_replication(4).is_started = true;
  EXPECT_EQ(peer_reports_.change_view(), "1 2 | 4 w1 w2");
  EXPECT_FALSE(peer_reports_.get_view().groups[1].is_promoting);
}

TEST(ViewPlannerTest, SuspendsASilentPeerIfBothReplicasLosePackets) {
  TestPeerReports peer_reports(2, 2);
  peer_reports.silence_node(4, 3, Fault::kSilent);
  peer_reports.get_report(3).has_lossy_link = peer_reports.get_report(3).yields_to_peer = true;
  EXPECT_EQ(peer_reports.change_view(), "unchanged");
  peer_reports.get_report(3).yields_to_peer = false;
  EXPECT_EQ(peer_reports.change_view(), "1 2 | 3 s4 w1 w2");
}

}  // namespace
}  // namespace tessdb
