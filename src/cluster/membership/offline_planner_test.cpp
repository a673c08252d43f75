#include <gmock/gmock.h>

#include "cluster/membership/test_peer_reports.h"

namespace tessdb {
namespace {

// Node 3 is the last replica of group 1, and nodes 5 and 6 are its witnesses.
class OfflinePlannerTest : public testing::Test {
 protected:
  OfflinePlannerTest() {
    peer_reports_.silence_node(4, 3, Fault::kSilent);
    EXPECT_EQ(peer_reports_.change_view(), "1 2 | 3 s4 w5 w6 | 5 6");
  }

  [[nodiscard]] const Seal& get_seal() const {
    return peer_reports_.get_view().groups[1].seal.value();
  }

  void start_seal() {
    peer_reports_.silence_node(3, 5, Fault::kUnreachable);
    ASSERT_EQ(peer_reports_.change_view(), "1 2 | sealing 3 s4 w5 w6 | 5 6");
  }

  void report_copy(PartitionSeal copy, std::uint64_t epoch_number) {
    copy.epoch = {1, epoch_number};
    peer_reports_.get_report(peer_reports_.get_view().get_primary(copy.holder).value)
        .sealed_logs.push_back(copy);
  }

  void complete_seal() {
    start_seal();
    for (const PartitionSeal& copy : get_seal().partitions) {
      report_copy(copy, 10);
    }
    ASSERT_EQ(peer_reports_.change_view(), "1 2 | offline s3 s4 | 5 6");
  }

  void report_at_seal(std::uint16_t node) {
    peer_reports_.set_answering(node, true);
    peer_reports_.get_replication(node).is_at_seal = true;
  }

  void report_start(std::uint16_t node, std::uint64_t epoch_number) {
    peer_reports_.get_replication(node).is_started = true;
    peer_reports_.get_replication(node).start_epoch = {1, epoch_number};
  }

  TestPeerReports peer_reports_{3, 2};
};

TEST_F(OfflinePlannerTest, NeedsTheSuspicionOfAWitnessForTheExclusionTimeout) {
  peer_reports_.silence_node(3, 1, Fault::kUnreachable);
  peer_reports_.report_suspicion(5, 3, Fault::kSilent);
  EXPECT_EQ(peer_reports_.change_view(), "unchanged");
  start_seal();
  EXPECT_EQ(peer_reports_.get_view().topology.get_group(get_seal().partitions[0].holder),
            GroupId{0});
}

TEST_F(OfflinePlannerTest, CancelledSealWaitsForASilentArbitratorIfNoGroupIsWhole) {
  start_seal();
  peer_reports_.silence_node(6, 5, Fault::kUnreachable);
  ASSERT_EQ(peer_reports_.change_view(), "1 2 | sealing 3 s4 w5 | 5 s6 w1 w2");
  peer_reports_.set_answering(0, false);
  peer_reports_.silence_node(2, 1, Fault::kStopped);
  peer_reports_.set_answering(3, true);
  EXPECT_EQ(peer_reports_.change_view(), "1 s2 w0 | 3 s4 w0 | 5 s6 w0");
}

TEST_F(OfflinePlannerTest, WaitsForASilentReplicaWhenTheLastOneHasJustStopped) {
  peer_reports_.silence_node(3, 5, Fault::kStopped);
  EXPECT_EQ(peer_reports_.change_view(), "unchanged");
}

TEST_F(OfflinePlannerTest, LaggingGroupOfDegradedNodesStaysOfflineWhileItIsListed) {
  peer_reports_.get_report(1).lagging_groups = {{0}, {1}};
  EXPECT_EQ(peer_reports_.change_view(), "unchanged");
  peer_reports_.get_report(3).has_congested_link = true;
  ASSERT_EQ(peer_reports_.change_view(), "1 2 | sealing 3 s4 w5 w6 | 5 6");
  const auto report_slow_group = [&] {
    peer_reports_.get_report(1).lagging_groups = {{1}};
    peer_reports_.get_report(3).has_congested_link = true;
  };
  report_slow_group();
  for (const PartitionSeal& copy : get_seal().partitions) {
    report_copy(copy, 10);
  }
  ASSERT_EQ(peer_reports_.change_view(), "1 2 | offline s3 s4 | 5 6");
  report_slow_group();
  report_at_seal(3);
  peer_reports_.change_view();
  EXPECT_EQ(get_seal().state, SealState::kSealed);
  report_at_seal(3);
  peer_reports_.get_report(1).lagging_groups.clear();
  peer_reports_.change_view();
  EXPECT_EQ(get_seal().state, SealState::kReturning);
}

TEST(SlowGroupPlannerTest, WholeGroupGetsWitnessesUnlessOtherGroupsAreSlowToo) {
  TestPeerReports peer_reports{3, 2};
  peer_reports.get_report(1).lagging_groups = {{1}, {2}};
  for (const std::uint16_t node : {3, 4, 5, 6}) {
    peer_reports.get_report(node).has_cpu_shortage = true;
  }
  EXPECT_EQ(peer_reports.change_view(), "unchanged");
  peer_reports.get_report(5).has_cpu_shortage = peer_reports.get_report(6).has_cpu_shortage = false;
  EXPECT_EQ(peer_reports.change_view(), "1 2 | 3 s4 w5 w6 | 5 6");
}

TEST_F(OfflinePlannerTest, PromotionCancelsTheSeal) {
  start_seal();
  peer_reports_.silence_node(3, 5, Fault::kUnreachable);
  peer_reports_.report_log_state(4, LogState::kCurrent);
  EXPECT_EQ(peer_reports_.change_view(), "1 2 | 4 s3 w5 w6 | 5 6");
}

TEST_F(OfflinePlannerTest, SealsAtTheHighestEpochOnceEveryLogIsCopied) {
  start_seal();
  const std::vector<PartitionSeal> copies = get_seal().partitions;
  for (const PartitionSeal& copy : std::span(copies).subspan(1)) {
    report_copy(copy, 10);
  }
  EXPECT_EQ(peer_reports_.change_view(), "unchanged");
  report_copy(copies.front(), 12);
  EXPECT_EQ(peer_reports_.change_view(), "1 2 | offline s3 s4 | 5 6");
  EXPECT_EQ(get_seal().epoch, (Epoch{1, 12}));
  EXPECT_EQ(find_lost_group(peer_reports_.collect_peer_reports()), std::nullopt);
}

TEST_F(OfflinePlannerTest, ResumesAtTheEpochOfANewTermOfAnotherGroup) {
  complete_seal();
  report_at_seal(4);
  peer_reports_.change_view();
  ASSERT_EQ(get_seal().state, SealState::kReturning);
  ASSERT_EQ(peer_reports_.get_view().groups[0].term, get_seal().return_term);

  report_at_seal(4);
  report_start(1, 30);
  report_start(5, 20);
  report_start(6, 20);
  EXPECT_EQ(peer_reports_.change_view(), "unchanged");
  report_start(2, 31);
  EXPECT_EQ(peer_reports_.change_view(), "1 2 | 4 s3 w5 w6 | 5 6");
  EXPECT_EQ(get_seal().resume_epoch, (Epoch{1, 31}));

  peer_reports_.get_report(4).is_return_durable = true;
  peer_reports_.change_view();
  EXPECT_FALSE(peer_reports_.get_view().groups[1].seal);
}

TEST_F(OfflinePlannerTest, RefusalDoesNotSealAGroupWhoseReplicaAWitnessReaches) {
  peer_reports_.set_refusing(3);
  peer_reports_.set_refusing(4);
  peer_reports_.report_suspicion(5, 3, Fault::kStopped);
  EXPECT_EQ(peer_reports_.change_view(5), "unchanged");
  peer_reports_.report_suspicion(6, 3, Fault::kStopped);
  EXPECT_EQ(peer_reports_.change_view(5), "1 2 | sealing 3 s4 w5 w6 | 5 6");
}

TEST_F(OfflinePlannerTest, ReplicaDoesNotReturnWhileItRefusesALiveNode) {
  complete_seal();
  report_at_seal(3);
  peer_reports_.report_suspicion(1, 3, Fault::kStopped);
  EXPECT_EQ(peer_reports_.change_view(2), "unchanged");
}

TEST_F(OfflinePlannerTest, ReplicaWithABadDiskDoesNotReturn) {
  complete_seal();
  report_at_seal(3);
  peer_reports_.get_report(3).has_bad_disk = true;
  EXPECT_EQ(peer_reports_.change_view(), "unchanged");
}

TEST_F(OfflinePlannerTest, HealthyReplicaReturnsBeforeOneWithACpuShortage) {
  complete_seal();
  report_at_seal(3);
  report_at_seal(4);
  peer_reports_.get_report(3).has_cpu_shortage = true;
  EXPECT_THAT(plan_view(peer_reports_.collect_peer_reports()).value().cause,
              testing::StartsWith("node 4 has reached the seal"));
}

}  // namespace
}  // namespace tessdb
