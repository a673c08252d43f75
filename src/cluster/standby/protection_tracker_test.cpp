#include "cluster/standby/protection_tracker.h"

#include <gmock/gmock.h>

#include "cluster/durability/test_view.h"

namespace tessdb {
namespace {

constexpr PairingId kPairing{5};

// The standby has the groups {1, 2} and {3, 4}, so three of its five processes are a majority.
class ProtectionTrackerTest : public testing::Test {
 protected:
  ProtectionTrackerTest() {
    description_.primary_view.site.pairing = kPairing;
    description_.topology = description_.primary_view.topology;
  }

  static StandbyReport make_report(std::uint64_t last_restorable, std::uint64_t watermark = 0) {
    return {.pairing = kPairing,
            .is_voter = true,
            .watermark = watermark == 0 ? Epoch{} : Epoch{1, watermark},
            .restorable = {{{{1, 1}, {1, last_restorable}}}}};
  }
  void send_reports(std::initializer_list<std::uint16_t> nodes, const StandbyReport& report) {
    for (const std::uint16_t node : nodes) {
      tracker_.record_report({{node}, {node}}, report, now_, now_);
    }
    tracker_.update_epochs(now_);
  }

  StandbyDescription description_{.pairing = kPairing, .primary_view = make_test_view(2)};
  ProtectionTracker tracker_{description_};
  TimePoint now_{10s};
};

TEST_F(ProtectionTrackerTest, WatermarkNeedsADiskOfEveryGroup) {
  send_reports({1, 2}, make_report(9));
  EXPECT_EQ(tracker_.get_watermark(), Epoch{});
  send_reports({3}, make_report(7));
  EXPECT_EQ(tracker_.get_watermark(), (Epoch{1, 7}));
}

TEST_F(ProtectionTrackerTest, EpochIsProtectedOnceAMajorityOfVotersHasSyncedIt) {
  send_reports({1, 3}, make_report(7, 7));
  StandbyReport without_vote = make_report(7, 7);
  without_vote.is_voter = false;
  send_reports({2}, without_vote);
  EXPECT_EQ(tracker_.get_protected_epoch(), Epoch{});
  send_reports({4}, make_report(7, 6));
  EXPECT_EQ(tracker_.get_protected_epoch(), (Epoch{1, 6}));
}

TEST_F(ProtectionTrackerTest, CommonVersionNeedsARecentReportOfEveryProcess) {
  StandbyReport report = make_report(7);
  report.max_version = get_supported_versions().max;
  for (const NodeId node : description_.topology.list_processes()) {
    send_reports({node.value}, report);
  }
  EXPECT_EQ(tracker_.find_common_version(now_), report.max_version);
  now_ += 1s;
  for (const NodeId node : description_.topology.list_processes()) {
    EXPECT_EQ(tracker_.find_common_version(now_), ProtocolVersion{});
    send_reports({node.value}, report);
  }
  EXPECT_EQ(tracker_.find_common_version(now_), report.max_version);
}

// Node 1 loses its disk after its report, and another supervisor admits its successor while only
// node 2 has the watermark.
TEST_F(ProtectionTrackerTest, MajorityMustHoldTheWatermarkAtOneTime) {
  send_reports({1, 2}, make_report(7, 7));
  now_ += 5s;
  send_reports({2, 3}, make_report(7, 7));
  now_ += 1ms;
  send_reports({2, 3}, make_report(7, 7));
  EXPECT_EQ(tracker_.get_protected_epoch(), Epoch{});
  now_ += 1ms;
  tracker_.record_report({{1}, {11}}, make_report(7, 6), now_, now_);
  tracker_.update_epochs(now_);
  EXPECT_EQ(tracker_.get_protected_epoch(), Epoch{});
  now_ += 1ms;
  send_reports({2, 3}, make_report(7, 7));
  EXPECT_EQ(tracker_.get_protected_epoch(), (Epoch{1, 6}));
  send_reports({2, 3, 4}, make_report(7, 7));
  EXPECT_EQ(tracker_.get_protected_epoch(), (Epoch{1, 7}));
}

TEST_F(ProtectionTrackerTest, EchoesThatLagBehindTheWatermarksStillProtectEpochs) {
  for (std::uint64_t number = 1; number <= 20; ++number) {
    now_ += 40ms;
    for (const std::uint16_t node : {1, 2, 3}) {
      tracker_.record_report({{node}, {node}}, make_report(number, number), now_ - 120ms, now_);
    }
    EXPECT_TRUE(tracker_.update_epochs(now_));
  }
  EXPECT_EQ(tracker_.get_protected_epoch(), (Epoch{1, 17}));
}

TEST_F(ProtectionTrackerTest, StalledNodeDelaysTheWatermarkOnlyBrieflyAndRetainsTheLog) {
  send_reports({1, 2, 3, 4}, make_report(7, 7));
  send_reports({1, 2, 3}, make_report(8, 7));
  EXPECT_EQ(tracker_.get_watermark(), (Epoch{1, 7}));
  now_ += 600ms;
  send_reports({4}, make_report(7, 7));
  send_reports({1, 2, 3}, make_report(9, 7));
  EXPECT_EQ(tracker_.get_watermark(), (Epoch{1, 9}));
  send_reports({1, 2, 3}, make_report(9, 9));
  EXPECT_EQ(tracker_.get_protected_epoch(), (Epoch{1, 9}));
  EXPECT_EQ(tracker_.get_retained_epoch(), (Epoch{1, 7}));
}

TEST_F(ProtectionTrackerTest, LostEpochNeverBecomesTheWatermark) {
  description_.primary_view.restart_epochs = {{1, 5}};
  send_reports({1, 2, 3, 4}, make_report(7));
  EXPECT_EQ(tracker_.get_watermark(), (Epoch{1, 5}));
}

TEST_F(ProtectionTrackerTest, FrozenMajorityGrantsNoLeaseAndAdmitsNoProcess) {
  StandbyReport without_vote = make_report(7);
  without_vote.is_voter = false;
  send_reports({4}, without_vote);
  now_ += 1ms;
  send_reports({0, 1, 2}, make_report(7));
  EXPECT_EQ(tracker_.get_unfrozen_time(), now_);
  EXPECT_EQ(tracker_.find_admissible_process({4}), Incarnation{4});

  StandbyReport frozen = make_report(7);
  frozen.is_frozen = true;
  send_reports({2}, frozen);
  EXPECT_EQ(tracker_.get_unfrozen_time(), TimePoint::min());
  EXPECT_EQ(tracker_.find_admissible_process({4}), std::nullopt);
}

}  // namespace
}  // namespace tessdb
