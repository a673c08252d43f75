#include <gmock/gmock.h>

#include "cluster/membership/diagnostics.h"
#include "cluster/membership/test_facts.h"

namespace tessdb {
namespace {

using testing::ElementsAre;

TEST(ViewPlannerTest, SilenceWithoutSuspicionChangesNothing) {
  TestFacts facts(2, 2);
  facts.set_answering(0, false);
  facts.set_answering(3, false);
  EXPECT_EQ(facts.change_view(), "unchanged");
}

TEST(ViewPlannerTest, KeepsTheWitnessesOfAStoppedNodeAndChangesOnlyItsGroup) {
  TestFacts facts(2, 2);
  facts.silence_node(3, 4, Fault::kStopped);
  EXPECT_EQ(facts.change_view(), "1 2 | 4 s3 w1 w2");
  facts.silence_node(3, 1, Fault::kStopped);
  EXPECT_EQ(facts.change_view(), "unchanged");
  facts.restart_node(3);
  EXPECT_EQ(plan_view(facts.collect_facts()).value_or(Proposal{}).cause, "failed node 3 (stopped)");
  EXPECT_EQ(facts.change_view(), "1 2 | 4 w1 w2");
  EXPECT_EQ(facts.get_view().groups[0].term, Term{1});
  EXPECT_EQ(facts.get_view().groups[1].term, Term{3});
  EXPECT_THAT(facts.get_view().groups[1].primaries, ElementsAre(NodeId{4}, NodeId{4}));
}

TEST(ViewPlannerTest, KeepsARestartedNodeUntilItsPeerAnswers) {
  TestFacts facts(2, 2);
  facts.restart_node(3);
  facts.silence_node(4, 1, Fault::kUnreachable);
  EXPECT_EQ(facts.change_view(), "unchanged");
  facts.set_answering(4, true);
  EXPECT_EQ(facts.change_view(), "1 2 | 4 w1 w2");
}

TEST(ViewPlannerTest, IgnoresASuspicionOfAnEarlierIncarnation) {
  TestFacts facts(2, 2);
  facts.get_report(4).suspicions.push_back({{{3}, Incarnation{999}}, Fault::kStopped});
  EXPECT_EQ(facts.change_view(), "unchanged");
}

TEST(ViewPlannerTest, SuspendsAndResumesASilentLeader) {
  TestFacts facts(3, 2);
  facts.silence_node(1, 2, Fault::kSilent);
  EXPECT_EQ(facts.change_view(2), "2 s1 w3 w4 | 3 4 | 5 6");
  EXPECT_EQ(facts.get_view().leader, NodeId{2});
  EXPECT_EQ(facts.get_view().groups[0].witness_term, Term{2});
  facts.report_ready(1);
  EXPECT_EQ(facts.change_view(2), "1 2 | 3 4 | 5 6");
  EXPECT_EQ(facts.get_view().live_since[1], Term{3});
  EXPECT_THAT(facts.get_view().groups[0].primaries, ElementsAre(NodeId{1}, NodeId{2}));
}

TEST(ViewPlannerTest, SpreadsWitnessesOverHealthyGroups) {
  TestFacts facts(5, 2);
  facts.silence_node(2, 1, Fault::kSilent);
  facts.silence_node(4, 3, Fault::kSilent);
  facts.set_answering(5, false);
  EXPECT_EQ(facts.change_view(), "1 s2 w7 w8 | 3 s4 w9 w10 | 5 6 | 7 8 | 9 10");
}

TEST(ViewPlannerTest, AvoidsWitnessesThatWereRecentlySuspended) {
  TestFacts facts(3, 2);
  facts.silence_node(4, 3, Fault::kSilent);
  ASSERT_EQ(facts.change_view(), "1 2 | 3 s4 w5 w6 | 5 6");
  facts.report_ready(4);
  ASSERT_EQ(facts.change_view(), "1 2 | 3 4 | 5 6");
  facts.silence_node(2, 1, Fault::kSilent);
  EXPECT_EQ(facts.change_view(), "1 s2 w5 w6 | 3 4 | 5 6");
}

TEST(ViewPlannerTest, SuspendsASilentWitnessOntoAThirdGroup) {
  TestFacts facts(3, 2);
  facts.silence_node(2, 1, Fault::kSilent);
  ASSERT_EQ(facts.change_view(), "1 s2 w3 w4 | 3 4 | 5 6");
  facts.silence_node(3, 1, Fault::kSilent);
  ASSERT_EQ(facts.change_view(), "1 s2 w5 w6 | 4 s3 w5 w6 | 5 6");

  // Only nodes 3 and 4 hold the first part of the log that node 2 has missed.
  const GroupView& group = facts.get_view().groups[0];
  EXPECT_THAT(group.former_witnesses,
              ElementsAre(WitnessSet{Term{2}, {facts.get_member(3), facts.get_member(4)}}));
  facts.get_replication(1).is_started = true;
  facts.report_backfill(5);
  EXPECT_EQ(facts.change_view(), "unchanged");
  facts.report_backfill(6);
  EXPECT_EQ(facts.change_view(), "1 s2 w5 w6 | 4 s3 w5 w6 | 5 6");
  EXPECT_THAT(group.former_witnesses, ElementsAre());
}

TEST(ViewPlannerTest, ListsEachFormerWitnessOnceWhileNoBackfillCompletes) {
  TestFacts facts(3, 2);
  facts.silence_node(2, 1, Fault::kStopped);
  facts.change_view();
  for (int index = 0; index < 10; ++index) {
    const std::uint16_t witness = facts.get_view().groups[0].witnesses.front().node.value;
    facts.get_replication(1).is_started = true;
    facts.silence_node(witness, 1, Fault::kSilent);
    facts.change_view();
    facts.report_ready(witness);
    facts.change_view();
  }
  EXPECT_EQ(facts.get_view().groups[0].former_witnesses.size(), 2);
}

TEST(ViewPlannerTest, ArbitratorWitnessesUntilAGroupIsWhole) {
  TestFacts facts(3, 2);
  for (const std::uint16_t node : {2, 4, 6}) {
    facts.silence_node(node, node - 1, Fault::kSilent);
  }
  ASSERT_EQ(facts.change_view(), "1 s2 w0 | 3 s4 w0 | 5 s6 w0");
  facts.get_replication(1).is_started = facts.get_replication(3).is_started = true;
  facts.report_ready(6);
  EXPECT_EQ(facts.change_view(), "1 s2 w5 w6 | 3 s4 w5 w6 | 5 6");
}

void drain_nodes(TestFacts& facts, const std::vector<std::uint16_t>& nodes) {
  for (const std::uint16_t node : nodes) {
    facts.get_report(node).is_draining = true;
    facts.report_switchable(node);
    facts.change_view();
    facts.set_answering(node, false);
  }
}

void declare_nodes(TestFacts& facts, const std::vector<std::uint16_t>& nodes) {
  for (const std::uint16_t node : nodes) {
    facts.set_answering(node, false);
    facts.get_report(1).declared_stopped = {facts.get_member(node)};
    facts.change_view();
  }
}

TEST(ViewPlannerTest, ReplacesADrainingArbitratorByWitnessesInAnotherFailureDomain) {
  TestFacts facts(3, 2);
  declare_nodes(facts, {2, 4, 6});
  ASSERT_EQ(format_groups(facts.get_view()), "1 w0 | 3 w0 | 5 w0");
  facts.set_failure_domain(5, "other rack");
  facts.get_report(0).is_draining = true;
  EXPECT_EQ(facts.change_view(), "1 w5 | 3 w5 | 5 w1");
}

TEST(ViewPlannerTest, KeepsADrainingArbitratorForASilentRackAndAdmitsItsSuccessor) {
  TestFacts facts(3, 2);
  for (const std::uint16_t node : {2, 4, 6}) {
    facts.silence_node(node, node - 1, Fault::kSilent);
  }
  facts.change_view();
  facts.get_report(0).is_draining = true;
  EXPECT_EQ(facts.change_view(), "1 s2 w0 | 3 s4 w0 | 5 s6 w0");
  EXPECT_THAT(facts.get_view().absent_voters, ElementsAre());
  facts.silence_node(0, 1, Fault::kStopped);
  EXPECT_EQ(facts.change_view(), "unchanged");
  facts.restart_node(0);
  EXPECT_EQ(facts.change_view(), "1 s2 w0 | 3 s4 w0 | 5 s6 w0");
  EXPECT_EQ(facts.get_view().absent_voters.size(), 3);
}

TEST(ViewPlannerTest, DrainingArbitratorKeepsTheAbsentVotersIfTheLiveNodesHaveStopped) {
  TestFacts facts(2, 2);
  facts.silence_node(2, 1, Fault::kStopped);
  facts.silence_node(4, 1, Fault::kStopped);
  ASSERT_EQ(facts.change_view(), "1 s2 w0 | 3 s4 w0");
  facts.get_report(0).is_draining = true;
  for (const std::uint16_t node : {2, 4}) {
    facts.restart_node(node);
    facts.silence_node(node - 1, 0, Fault::kStopped);
  }
  facts.change_view();
  EXPECT_THAT(facts.get_view().absent_voters,
              ElementsAre(facts.get_member(2), facts.get_member(4)));
}

TEST(ViewPlannerTest, NoGroupReturnsToADrainingArbitrator) {
  TestFacts facts(2, 2);
  declare_nodes(facts, {2, 4});
  View view = facts.get_view();
  view.groups[1].witnesses = view.groups[0].live;
  facts.install_view(view);
  facts.get_report(0).is_draining = true;
  EXPECT_EQ(facts.change_view(), "1 w3 | 3 w1");
}

// The plan seems to have no quorum, but an acceptor keeps it, and a later proposer must adopt it.
TEST(ViewPlannerTest, NamesASilentArbitratorIfTheLastSafeWitnessStops) {
  TestFacts facts(3, 2);
  facts.silence_node(2, 1, Fault::kSilent);
  facts.silence_node(6, 5, Fault::kSilent);
  facts.set_answering(0, false);
  ASSERT_EQ(facts.change_view(), "1 s2 w3 w4 | 3 4 | 5 s6 w3 w4");
  declare_nodes(facts, {3});
  ASSERT_EQ(format_groups(facts.get_view()), "1 s2 w4 | 4 w5 | 5 s6 w4");
  facts.restart_node(4);
  facts.silence_node(4, 5, Fault::kUnreachable);
  facts.change_view();
  EXPECT_TRUE(facts.get_view().groups[0].is_witnessed_by_arbitrator());
  EXPECT_TRUE(facts.get_view().groups[2].is_witnessed_by_arbitrator());
}

TEST(ViewPlannerTest, OnlyLiveNodeDropsTheArbitratorOnlyAfterADeclaration) {
  TestFacts facts(1, 2);
  drain_nodes(facts, {2});
  facts.silence_node(0, 1, Fault::kStopped);
  EXPECT_EQ(facts.change_view(), "unchanged");
  facts.get_report(1).declared_stopped = {facts.get_member(0)};
  EXPECT_EQ(facts.change_view(), "1");
  EXPECT_EQ(facts.change_view(), "unchanged");
}

TEST(ViewPlannerTest, WaitsForASilentWitnessIfOnlyAPartOfAnotherGroupAnswers) {
  TestFacts facts(3, 2);
  facts.silence_node(2, 1, Fault::kSilent);
  ASSERT_EQ(facts.change_view(), "1 s2 w3 w4 | 3 4 | 5 6");
  facts.restart_node(3);
  for (const std::uint16_t node : {0, 4, 6}) {
    facts.set_answering(node, false);
  }
  EXPECT_EQ(facts.change_view(), "1 s2 w5 w6 | 3 4 | 5 6");
}

TEST(ViewPlannerTest, AbsentNodeVotesAfterAnOverflow) {
  TestFacts facts(1, 2);
  facts.silence_node(2, 1, Fault::kSilent);
  ASSERT_EQ(facts.change_view(), "1 s2 w0");
  facts.get_replication(0).overflowed_groups = {GroupId{0}};
  facts.report_suspicion(0, 2, Fault::kUnreachable);
  facts.report_suspicion(1, 2, Fault::kUnreachable);
  EXPECT_EQ(facts.change_view(), "unchanged");
  EXPECT_THAT(facts.get_view().absent_voters, ElementsAre(facts.get_member(2)));
}

TEST(ViewPlannerTest, KeepsAFailedArbitratorForNodesThatRefuseConnections) {
  TestFacts facts(2, 2);
  facts.silence_node(2, 1, Fault::kStopped);
  facts.silence_node(4, 1, Fault::kStopped);
  ASSERT_EQ(facts.change_view(), "1 s2 w0 | 3 s4 w0");
  EXPECT_THAT(facts.get_view().absent_voters,
              ElementsAre(facts.get_member(2), facts.get_member(4)));
  for (const std::uint16_t node : {0, 2, 4}) {
    facts.silence_node(node, 1, Fault::kStopped);
  }
  EXPECT_EQ(facts.change_view(), "unchanged");
}

TEST(ViewPlannerTest, ReplacesAFailedArbitratorIfTheAbsentNodesWereDeclared) {
  TestFacts facts(2, 2);
  declare_nodes(facts, {2, 4});
  ASSERT_EQ(format_groups(facts.get_view()), "1 w0 | 3 w0");
  EXPECT_THAT(facts.get_view().absent_voters, ElementsAre());
  facts.silence_node(0, 1, Fault::kSilent);
  EXPECT_EQ(facts.change_view(), "unchanged");
  facts.silence_node(0, 1, Fault::kUnreachable);
  EXPECT_EQ(facts.change_view(), "1 w3 | 3 w1");
}

TEST(ViewPlannerTest, KeepsAFailedArbitratorIfTheAbsentNodesWereDrained) {
  TestFacts facts(2, 2);
  drain_nodes(facts, {2, 4});
  ASSERT_EQ(format_groups(facts.get_view()), "1 s2 w0 | 3 s4 w0");
  EXPECT_THAT(facts.get_view().absent_voters, ElementsAre());
  facts.silence_node(0, 1, Fault::kStopped);
  EXPECT_EQ(facts.change_view(), "unchanged");
}

TEST(ViewPlannerTest, PromotesNoNodeWithTheSameBrokenLink) {
  TestFacts facts(3, 2);
  facts.silence_node(4, 3, Fault::kSilent);
  ASSERT_EQ(facts.change_view(), "1 2 | 3 s4 w5 w6 | 5 6");
  facts.report_log_state(4, LogState::kCurrent);
  facts.report_suspicion(1, 3, Fault::kUnreachable);
  facts.report_suspicion(1, 4, Fault::kUnreachable);
  EXPECT_EQ(facts.change_view(), "unchanged");
}

TEST(ViewPlannerTest, KeepsAnUnreachableNodeWithoutAWholeGroupOrTheArbitrator) {
  TestFacts facts(2, 2);
  facts.set_answering(0, false);
  facts.silence_node(4, 3, Fault::kSilent);
  ASSERT_EQ(facts.change_view(), "1 2 | 3 s4 w1 w2");
  facts.silence_node(2, 1, Fault::kUnreachable);
  EXPECT_EQ(facts.change_view(), "unchanged");
  facts.silence_node(3, 1, Fault::kUnreachable);
  EXPECT_EQ(facts.change_view(), "unchanged");
}

TEST(ViewPlannerTest, AdmitsNoNodeWithoutALinkToTheWitnessingArbitrator) {
  TestFacts facts(1, 3);
  facts.silence_node(2, 1, Fault::kSilent);
  facts.silence_node(3, 1, Fault::kSilent);
  ASSERT_EQ(facts.change_view(), "1 s2 s3 w0");
  facts.report_ready(2);
  facts.report_suspicion(2, 0, Fault::kUnreachable);
  EXPECT_EQ(facts.change_view(), "unchanged");
}

TEST(ViewPlannerTest, AvoidsAndReplacesWitnessesWithBadDisks) {
  TestFacts facts(3, 2);
  facts.silence_node(2, 1, Fault::kSilent);
  facts.get_report(3).has_bad_disk = true;
  ASSERT_EQ(facts.change_view(), "1 s2 w5 w6 | b3 4 | 5 6");
  facts.get_report(3).has_bad_disk = facts.get_replication(5).has_bad_witness_disk = true;
  EXPECT_EQ(facts.change_view(), "1 s2 w0 | b3 4 | 5 6");
  facts.get_report(3).has_bad_disk = facts.get_replication(5).has_bad_witness_disk = true;
  facts.get_replication(0).has_bad_witness_disk = facts.get_replication(1).is_started = true;
  facts.get_replication(3).has_bad_witness_disk = true;
  facts.change_view();
  for (const std::uint16_t node : {0, 3, 5}) {
    facts.get_replication(node).has_bad_witness_disk = true;
  }
  facts.get_report(3).has_bad_disk = facts.get_replication(1).is_started = true;
  EXPECT_EQ(facts.change_view(), "unchanged");
  EXPECT_THAT(describe_unavailable_groups(facts.collect_facts()).reason,
              testing::HasSubstr("cannot write the witness log"));
}

TEST(ViewPlannerTest, ReplacesAnArbitratorWithABadDiskIfTheAbsentNodesWereDeclared) {
  TestFacts facts(2, 2);
  declare_nodes(facts, {2, 4});
  for (const char* expected : {"1 w3 | 3 w1", "unchanged"}) {
    facts.get_replication(0).has_bad_witness_disk = true;
    EXPECT_EQ(facts.change_view(), expected);
  }
  // Without a log, only its voter state shows the stall.
  facts.get_replication(0).has_bad_witness_disk = false;
  facts.get_report(0).cannot_sync_votes = true;
  EXPECT_EQ(facts.change_view(), "unchanged");
  facts.get_report(0).cannot_sync_votes = false;
  EXPECT_EQ(facts.change_view(), "1 w0 | 3 w0");
}

TEST(ViewPlannerTest, MutualSuspicionKeepsTheLeader) {
  TestFacts facts(2, 2);
  facts.report_suspicion(1, 2, Fault::kSilent);
  facts.report_suspicion(2, 1, Fault::kSilent);
  EXPECT_EQ(facts.change_view(3), "1 s2 w3 w4 | 3 4");
}

TEST(ViewPlannerTest, RemovesTheNodeWithTheMostSuspicions) {
  TestFacts facts(1, 3);
  for (const std::uint16_t node : {2, 3}) {
    facts.report_suspicion(1, node, Fault::kUnreachable);
    facts.report_suspicion(node, 1, Fault::kUnreachable);
  }
  EXPECT_EQ(facts.change_view(), "2 3 s1 w0");
}

TEST(ViewPlannerTest, MovesTheLeaderIfNeitherEndOfABrokenLinkCanBeRemoved) {
  TestFacts facts(3, 2);
  facts.restart_node(2);
  facts.restart_node(4);
  ASSERT_EQ(facts.change_view(), "1 w5 w6 | 3 w5 w6 | 5 6");
  facts.report_suspicion(1, 3, Fault::kUnreachable);
  facts.report_suspicion(3, 1, Fault::kUnreachable);
  EXPECT_EQ(facts.change_view(6), "1 w5 w6 | 3 w5 w6 | 5 6");
  EXPECT_EQ(facts.get_view().leader, NodeId{6});
}

TEST(ViewPlannerTest, DrainNeedsAPeerWithACompleteDisk) {
  TestFacts facts(1, 2);
  facts.get_report(1).is_draining = true;
  facts.report_switchable(1);
  facts.get_report(2).has_complete_disk = false;
  EXPECT_EQ(facts.change_view(), "unchanged");
  facts.get_report(2).has_complete_disk = true;
  facts.get_report(2).is_draining = true;
  facts.report_switchable(2);
  EXPECT_EQ(facts.change_view(), "2 s1 w0");
}

TEST(ViewPlannerTest, ExcludesABadDiskOnlyWhileAGoodOneIsLive) {
  TestFacts facts(1, 2);
  facts.get_report(1).has_bad_disk = facts.get_report(2).has_bad_disk = true;
  EXPECT_EQ(facts.change_view(), "unchanged");
  facts.get_report(1).has_bad_disk = false;
  EXPECT_EQ(facts.change_view(), "b2 1");
  facts.get_report(2).has_bad_disk = true;
  facts.silence_node(1, 2, Fault::kStopped);
  EXPECT_EQ(facts.change_view(), "2 s1 w0");
  EXPECT_EQ(facts.get_view().live_since[2], facts.get_view().number);
}

TEST(ViewPlannerTest, BrokenLinkRemovesTheEndWithABadDisk) {
  TestFacts facts(1, 2);
  facts.get_report(1).has_bad_disk = true;
  ASSERT_EQ(facts.change_view(), "b1 2");
  facts.get_report(1).has_bad_disk = true;
  facts.report_suspicion(1, 2, Fault::kUnreachable);
  facts.report_suspicion(2, 1, Fault::kUnreachable);
  EXPECT_EQ(facts.change_view(), "2 s1 w0");
}

TEST(ViewPlannerTest, AdmitsANewArbitratorWithoutChangingATerm) {
  TestFacts facts(1, 2);
  facts.restart_node(0);
  EXPECT_EQ(facts.change_view(), "1 2");
  EXPECT_EQ(facts.get_view().arbitrator, facts.get_member(0));
  EXPECT_EQ(facts.get_view().groups[0].term, Term{1});
}

TEST(ViewPlannerTest, EndsAFenceThatNoRecoveryFollows) {
  TestFacts facts(1, 2);
  facts.get_report(2).fenced_disk = DiskSummary{};
  EXPECT_EQ(facts.change_view(), "1 2");
}

// Node 3 has restarted and been failed.
class AdmissionTest : public testing::Test {
 protected:
  void SetUp() override {
    facts_.restart_node(3);
    ASSERT_EQ(facts_.change_view(), "1 2 w4 w5 w6 | 4 5 6");
    facts_.report_ready(3);
  }

  TestFacts facts_{2, 3};
};

TEST_F(AdmissionTest, AdmitsAReadyLearner) { EXPECT_EQ(facts_.change_view(), "1 2 3 | 4 5 6"); }

TEST_F(AdmissionTest, NeedsEveryPartition) {
  facts_.get_replication(1).ready_learners.pop_back();
  EXPECT_EQ(facts_.change_view(), "unchanged");
}

TEST_F(AdmissionTest, IgnoresReadinessInAnEarlierTerm) {
  facts_.get_report(2).replication.term = Term{1};
  EXPECT_EQ(facts_.change_view(), "unchanged");
}

TEST_F(AdmissionTest, IgnoresReadinessOfAnEarlierIncarnation) {
  facts_.restart_node(3);
  EXPECT_EQ(facts_.change_view(), "unchanged");
}

TEST_F(AdmissionTest, NeedsAHealthyDisk) {
  facts_.get_report(3).has_bad_disk = true;
  EXPECT_EQ(facts_.change_view(), "unchanged");
}

TEST_F(AdmissionTest, NeedsALinkToEveryLiveNode) {
  facts_.get_report(5).suspicions.push_back({{{3}}, Fault::kUnreachable});
  EXPECT_EQ(facts_.change_view(), "unchanged");
}

TEST_F(AdmissionTest, ChangesTheTermForAStalledLearner) {
  facts_.set_answering(3, false);
  facts_.get_replication(1).needs_new_term = true;
  EXPECT_EQ(facts_.change_view(), "1 2 w4 w5 w6 | 4 5 6");
  EXPECT_EQ(facts_.get_view().groups[0].term, Term{3});
}

// Node 4 is suspended, and group 0 witnesses for it.
class SuspensionTest : public testing::Test {
 protected:
  void SetUp() override {
    facts_.silence_node(4, 3, Fault::kSilent);
    ASSERT_EQ(facts_.change_view(), "1 2 | 3 s4 w1 w2");
  }

  TestFacts facts_{2, 2};
};

TEST_F(SuspensionTest, GroupIsLostOnlyWithItsWitnessesOrIfNoLogIsUsable) {
  facts_.restart_node(3);
  facts_.report_log_state(3, LogState::kUnusable);
  EXPECT_EQ(facts_.change_view(), "unchanged");
  EXPECT_EQ(find_lost_group(facts_.collect_facts()), std::nullopt);
  facts_.report_log_state(4, LogState::kBlocked);
  EXPECT_EQ(find_lost_group(facts_.collect_facts()), std::nullopt);
  facts_.report_log_state(4, LogState::kUnusable);
  EXPECT_EQ(find_lost_group(facts_.collect_facts()), GroupId{1});

  facts_.report_log_state(4, LogState::kCurrent);
  facts_.restart_node(1);
  EXPECT_THAT(facts_.collect_facts().list_possible_survivors({1}), ElementsAre(NodeId{4}));
  facts_.restart_node(2);
  EXPECT_THAT(facts_.collect_facts().list_possible_survivors({1}), ElementsAre());
}

TEST_F(SuspensionTest, GroupIsLostIfItsPromotedNodeIsBlockedOnRestartedWitnesses) {
  facts_.restart_node(3);
  facts_.report_log_state(3, LogState::kUnusable);
  facts_.report_log_state(4, LogState::kBehind);
  EXPECT_EQ(facts_.change_view(), "1 2 | 4 w1 w2");
  facts_.report_log_state(4, LogState::kBlocked);
  facts_.restart_node(1);
  EXPECT_THAT(facts_.collect_facts().list_possible_survivors({1}), testing::Contains(NodeId{4}));
  facts_.restart_node(2);
  EXPECT_THAT(facts_.collect_facts().list_possible_survivors({1}), ElementsAre());
}

TEST_F(SuspensionTest, WitnessIsSuspendedWithoutAThirdGroup) {
  facts_.silence_node(2, 1, Fault::kSilent);
  EXPECT_EQ(facts_.change_view(), "1 s2 w0 | 3 s4 w0");
  facts_.get_replication(3).is_started = true;
  facts_.report_ready(2);
  EXPECT_EQ(facts_.change_view(), "1 2 | 3 s4 w1 w2");
}

TEST_F(SuspensionTest, PromotionFromAnIncompleteGroupAddsTheArbitrator) {
  facts_.silence_node(2, 1, Fault::kUnreachable);
  facts_.silence_node(3, 1, Fault::kUnreachable);
  facts_.report_log_state(4, LogState::kCurrent);
  EXPECT_EQ(facts_.change_view(), "1 s2 w0 | 4 s3 w0 w1");
  facts_.get_replication(4).is_started = true;
  EXPECT_EQ(facts_.change_view(), "1 s2 w0 | 4 s3 w0");
}

TEST_F(SuspensionTest, PromotionKeepsARestartedArbitratorThatHasNotAnswered) {
  facts_.silence_node(2, 1, Fault::kUnreachable);
  facts_.silence_node(3, 1, Fault::kUnreachable);
  facts_.report_log_state(4, LogState::kCurrent);
  ASSERT_EQ(facts_.change_view(), "1 s2 w0 | 4 s3 w0 w1");
  facts_.restart_node(0);
  facts_.set_answering(0, false);
  facts_.set_answering(4, false);
  EXPECT_EQ(facts_.change_view(), "unchanged");
}

TEST_F(SuspensionTest, PromotesARestartedNodeAfterItsRestore) {
  facts_.restart_node(3);
  facts_.report_log_state(3, LogState::kRestoring);
  EXPECT_EQ(facts_.change_view(), "unchanged");
  facts_.report_log_state(3, LogState::kCurrent);
  EXPECT_EQ(facts_.change_view(), "1 2 | 3 s4 w1 w2");
  EXPECT_TRUE(facts_.get_view().groups[1].is_promoting);
  EXPECT_EQ(facts_.get_view().groups[1].get_suspension_term(facts_.get_member(3)), Term{});
}

TEST_F(SuspensionTest, ReturningPrimaryReplacesAPromotedNodeWithABacklog) {
  facts_.silence_node(3, 1, Fault::kUnreachable);
  facts_.report_log_state(4, LogState::kCurrent);
  ASSERT_EQ(facts_.change_view(), "1 2 | 4 s3 w1 w2");
  facts_.report_log_state(3, LogState::kCurrent);
  facts_.report_log_state(4, LogState::kCurrent);
  EXPECT_EQ(facts_.change_view(), "unchanged");
  facts_.report_log_state(4, LogState::kBehind);
  EXPECT_EQ(facts_.change_view(), "1 2 | 3 s4 w1 w2");
  EXPECT_EQ(facts_.get_view().groups[1].get_suspension_term(facts_.get_member(3)), Term{3});
  EXPECT_EQ(facts_.get_view().groups[1].get_suspension_term(facts_.get_member(4)), Term{2});
}

TEST_F(SuspensionTest, PromotionAdmitsNoLearnerUntilTheTermHasStarted) {
  facts_.report_log_state(4, LogState::kCurrent);
  facts_.silence_node(3, 1, Fault::kSilent);
  EXPECT_EQ(facts_.change_view(), "unchanged");
  facts_.restart_node(3);
  EXPECT_EQ(facts_.change_view(), "1 2 | 4 w1 w2");
  EXPECT_TRUE(facts_.get_view().groups[1].is_promoting);
  facts_.report_ready(3);
  EXPECT_EQ(facts_.change_view(), "unchanged");
  facts_.get_replication(4).is_started = true;
  EXPECT_EQ(facts_.change_view(), "1 2 | 4 w1 w2");
  EXPECT_FALSE(facts_.get_view().groups[1].is_promoting);
}

TEST(ViewPlannerTest, SuspendsASilentPeerIfBothReplicasLosePackets) {
  TestFacts facts(2, 2);
  facts.silence_node(4, 3, Fault::kSilent);
  facts.get_report(3).has_lossy_link = facts.get_report(3).yields_to_peer = true;
  EXPECT_EQ(facts.change_view(), "unchanged");
  facts.get_report(3).yields_to_peer = false;
  EXPECT_EQ(facts.change_view(), "1 2 | 3 s4 w1 w2");
}

}  // namespace
}  // namespace tessdb
