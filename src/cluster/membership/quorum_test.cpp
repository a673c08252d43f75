#include "cluster/membership/quorum.h"

#include <gtest/gtest.h>

#include "cluster/membership/test_peer_reports.h"

namespace tessdb {
namespace {

// Bit n of `mask` stands for node n.
NodeSet make_set(const View& view, unsigned mask) {
  NodeSet nodes = make_node_set(view.topology);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    nodes[index] = (mask >> index & 1) != 0;
  }
  return nodes;
}

bool can_recover(const View& view, unsigned verified, unsigned unverified, unsigned declared = 0,
                 bool is_every_process_present = false) {
  Responders responders(view.topology);
  responders.verified = make_set(view, verified);
  responders.unverified = make_set(view, unverified);
  return is_recovery_quorum(view, responders, {make_set(view, declared), is_every_process_present});
}

TEST(QuorumTest, NeedsEveryAckSetAndATieBreaker) {
  const View view = TestPeerReports(2, 3).get_view();
  EXPECT_TRUE(is_quorum(view, make_set(view, 0b100'001'1)));
  EXPECT_FALSE(is_quorum(view, make_set(view, 0b011'110'0)));
  EXPECT_TRUE(is_quorum(view, make_set(view, 0b001'111'0)));
  EXPECT_FALSE(is_quorum(view, make_set(view, 0b000'111'1)));
}

TEST(QuorumTest, AnyTwoQuorumsIntersect) {
  TestPeerReports peer_reports(3, 2);
  const View complete = peer_reports.get_view();
  peer_reports.silence_node(2, 1, Fault::kSilent);
  ASSERT_EQ(peer_reports.change_view(), "1 s2 w3 w4 | 3 4 | 5 6");
  EXPECT_TRUE(is_quorum(peer_reports.get_view(), make_set(complete, 0b01'01'00'1)));
  for (const View& view : {complete, peer_reports.get_view()}) {
    for (unsigned mask = 0; mask < 1U << 7; ++mask) {
      EXPECT_FALSE(is_quorum(view, make_set(view, mask)) && is_quorum(view, make_set(view, ~mask)));
    }
  }
}

// The second node of each group is suspended.
View make_rack_outage_view(std::uint16_t group_count) {
  TestPeerReports peer_reports(group_count, 2);
  for (std::uint16_t node = 2; node <= 2 * group_count; node += 2) {
    peer_reports.silence_node(node, node - 1, Fault::kSilent);
  }
  peer_reports.change_view();
  return peer_reports.get_view();
}

TEST(QuorumTest, AnyTwoFailureDomainsAreAQuorumWhileTheArbitratorWitnesses) {
  constexpr unsigned kLiveRack = 0b01'01'01'01'01'0;
  constexpr unsigned kAbsentRack = kLiveRack << 1;
  for (std::uint16_t group_count = 1; group_count <= 5; ++group_count) {
    const View view = make_rack_outage_view(group_count);
    ASSERT_TRUE(is_arbitrator_witness(view));
    for (const unsigned domain : {1U, kLiveRack, kAbsentRack}) {
      EXPECT_TRUE(is_quorum(view, make_set(view, ~domain)));
    }
    for (unsigned mask = 0; mask < 2U << 2 * group_count; ++mask) {
      EXPECT_FALSE(is_quorum(view, make_set(view, mask)) && is_quorum(view, make_set(view, ~mask)));
      EXPECT_FALSE(is_provisional_quorum(view, make_set(view, mask)));
    }
  }
}

TEST(QuorumTest, GroupCanGoOfflineAndARackCanRestartWhileTheArbitratorWitnesses) {
  const View view = make_rack_outage_view(3);
  EXPECT_TRUE(is_quorum(view, make_set(view, 0b01'01'00'1)));
  EXPECT_TRUE(can_recover(view, 0b00'00'00'1, 0b10'10'10'0));
  // The absent rack may have chosen a view with the arbitrator.
  EXPECT_FALSE(can_recover(view, 0b01'01'01'0, 0b00'00'00'1));
}

TEST(QuorumTest, VotersOfASealedGroupHelpARestartedRackAndNeedNoDeclaration) {
  View view = make_rack_outage_view(2);
  view.absent_voters.push_back(view.groups[0].live.front());
  view.groups[0] = {.seal = Seal{SealState::kSealed}};
  EXPECT_TRUE(can_recover(view, 0b00'00'1, 0b10'10'0));
  EXPECT_FALSE(can_recover(view, 0b00'00'1, 0b10'00'0));
  EXPECT_TRUE(can_recover(view, 0, 0b10'00'0, 0b01'00'1));
  for (unsigned mask = 0; mask < 1U << 5; ++mask) {
    EXPECT_FALSE(is_quorum(view, make_set(view, mask)) && is_quorum(view, make_set(view, ~mask)));
  }
}

TEST(QuorumTest, RecoveryToleratesOneRolledBackVoter) {
  const View view = TestPeerReports(2, 2).get_view();
  EXPECT_TRUE(can_recover(view, 0, 0b11'11'1));
  EXPECT_TRUE(can_recover(view, 0, 0b11'10'1));
  // The absent nodes 1 and 3 may have chosen a view with the arbitrator.
  EXPECT_FALSE(can_recover(view, 0b10'10'0, 0b00'00'1));
  // The absent arbitrator and node 1 may have chosen a view with node 3.
  EXPECT_FALSE(can_recover(view, 0b10'10'0, 0b01'00'0));
}

TEST(QuorumTest, ProposalNeedsNoSyncOfALastReplicaIfEveryRecoveryFindsIt) {
  View view = TestPeerReports(2, 2).get_view();
  view.groups[0].live.pop_back();
  const NodeSet accepted = make_set(view, 0b11'01'1);
  EXPECT_TRUE(is_visible_to_every_recovery(view, accepted, make_set(view, 0b11'00'0)));
  // Nodes 1 and 4 may restart without it, and node 3 with an old disk.
  EXPECT_FALSE(is_visible_to_every_recovery(view, accepted, make_set(view, 0b01'00'1)));
  EXPECT_FALSE(is_visible_to_every_recovery(view, accepted, make_set(view, 0)));
}

TEST(QuorumTest, RestartedVoterWithAnExcludedDiskDoesNotRuleOutAViewOfItsPeers) {
  View view = TestPeerReports(1, 3).get_view();
  view.groups[0].witnesses = {view.arbitrator};
  view.groups[0].bad_disks = {view.groups[0].live.front()};
  ASSERT_TRUE(is_visible_to_every_recovery(view, make_set(view, 0b111'0), make_set(view, 0b110'0)));
  Responders responders(view.topology);
  responders.unverified = make_set(view, 0b001'1);
  EXPECT_TRUE(may_miss_chosen_view(view, responders));
  responders.unverified = make_set(view, 0b011'1);
  EXPECT_FALSE(may_miss_chosen_view(view, responders));
}

TEST(QuorumTest, OnlyASuspensionOntoAWholeAckSetCanBeProvisional) {
  TestPeerReports peer_reports(2, 2);
  const View complete = peer_reports.get_view();
  peer_reports.silence_node(2, 1, Fault::kStopped);
  ASSERT_EQ(peer_reports.change_view(), "1 s2 w3 w4 | 3 4");
  const View suspension = peer_reports.get_view();
  peer_reports.silence_node(4, 3, Fault::kStopped);
  ASSERT_EQ(peer_reports.change_view(), "1 s2 w0 | 3 s4 w0");
  EXPECT_TRUE(can_be_provisional(complete, suspension));
  EXPECT_FALSE(can_be_provisional(complete, peer_reports.get_view()));
  EXPECT_FALSE(can_be_provisional(suspension, peer_reports.get_view()));
}

TEST(QuorumTest, SuccessorsOfExitsNeedARunningArbitratorOrTheLeader) {
  const View view = TestPeerReports(2, 2).get_view();
  const auto can_resume = [&](unsigned verified, unsigned exited) {
    Responders responders(view.topology);
    responders.verified = make_set(view, verified);
    responders.unverified = make_set(view, exited);
    RecoveryEvidence evidence{make_set(view, 0)};
    std::ranges::copy_if(view.topology.list_processes(),
                         std::back_inserter(evidence.stopped_voters),
                         [&](NodeId node) -> bool { return responders.unverified[node.value]; });
    return is_recovery_quorum(view, responders, evidence);
  };
  EXPECT_TRUE(can_resume(0, 0b10'01'1));
  EXPECT_FALSE(can_recover(view, 0, 0b10'01'1));
  EXPECT_FALSE(can_resume(0, 0b01'10'1));
  EXPECT_TRUE(can_resume(0b00'00'1, 0b01'10'0));
  EXPECT_FALSE(can_resume(0, 0b01'11'0));
  EXPECT_FALSE(can_resume(0, 0b00'11'1));
}

TEST(QuorumTest, DeclarationNeedsAllRemainingVoters) {
  const View view = TestPeerReports(2, 2).get_view();
  EXPECT_TRUE(can_recover(view, 0, 0b10'10'1, 0b01'01'0));
  EXPECT_FALSE(can_recover(view, 0, 0b10'10'1, 0b01'00'0));
  EXPECT_FALSE(can_recover(view, 0, 0, 0b11'11'1));
}

TEST(QuorumTest, RestartedOnlyNodeNeedsEveryProcess) {
  TestPeerReports peer_reports(1, 2);
  peer_reports.set_answering(0, false);
  peer_reports.restart_node(2);
  ASSERT_EQ(peer_reports.change_view(), "1 w0");
  EXPECT_FALSE(can_recover(peer_reports.get_view(), 0b00'1, 0b01'0));
  EXPECT_TRUE(can_recover(peer_reports.get_view(), 0b00'1, 0b01'0, 0, true));
  EXPECT_FALSE(can_recover(peer_reports.get_view(), 0, 0b01'0, 0, true));
}

}  // namespace
}  // namespace tessdb
