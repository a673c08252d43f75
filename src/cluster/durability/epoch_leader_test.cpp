#include "cluster/durability/epoch_leader.h"

#include <gmock/gmock.h>

#include "cluster/durability/test_view.h"

namespace tessdb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

EpochReport make_report(std::uint64_t closed, std::uint64_t watermark) {
  return {.term = {1},
          .closed = {1, closed},
          .disk = {WatermarkState::kValid, {1, watermark}, {1}, {{{}, {1, closed}}}}};
}

class EpochLeaderTest : public testing::Test {
 protected:
  void send_reports(std::initializer_list<std::uint16_t> nodes, const EpochReport& report) {
    for (const std::uint16_t node : nodes) {
      leader_.record_report({{node}, {node}}, report);
    }
  }
  const EpochAnnouncement& announce_epoch(Duration delay = 40ms) {
    now_ += delay;
    return known_ = leader_.make_announcement(known_, now_);
  }

  View view_ = make_test_view(2);
  DurabilitySettings settings_{.disk_timeout = 1s};
  EpochLeader leader_{view_, settings_};
  EpochAnnouncement known_{.announced = {1, 20}};
  TimePoint now_;
};

TEST_F(EpochLeaderTest, WaitsForEveryLiveReplicaInBothSteps) {
  send_reports({1, 2, 3}, make_report(9, 0));
  EXPECT_EQ(announce_epoch().watermark, Epoch{});
  send_reports({4}, make_report(7, 2));
  EXPECT_EQ(announce_epoch().watermark, (Epoch{1, 7}));
  send_reports({1, 2, 3}, make_report(9, 7));
  EXPECT_EQ(announce_epoch().durable, (Epoch{1, 2}));
  send_reports({4}, make_report(7, 7));
  EXPECT_EQ(announce_epoch().durable, (Epoch{1, 7}));
  EXPECT_EQ(known_.announced, (Epoch{1, 24}));
  EXPECT_THAT(known_.non_durable_replicas, IsEmpty());
}

TEST_F(EpochLeaderTest, SkipsToTheSealOfAnOfflineGroupAndWaitsDuringItsReturn) {
  send_reports({1, 2, 3, 4}, make_report(7, 0));
  announce_epoch();
  GroupView& group = view_.groups[0];
  group.live.clear();
  Seal& seal = group.seal.emplace(Seal{.state = SealState::kSealed, .epoch = {1, 10}});
  send_reports({3, 4}, make_report(9, 7));
  EXPECT_EQ(announce_epoch().watermark, (Epoch{1, 7}));
  send_reports({3, 4}, make_report(11, 7));
  EXPECT_EQ(announce_epoch().watermark, (Epoch{1, 11}));
  seal.state = SealState::kReturning;
  send_reports({3, 4}, make_report(13, 11));
  EXPECT_EQ(announce_epoch().watermark, (Epoch{1, 11}));
  EXPECT_EQ(known_.durable, (Epoch{1, 11}));
}

TEST_F(EpochLeaderTest, ListsAGroupThatDelaysTheDurableEpochForALimitedTime) {
  const auto run_for = [&](Duration duration, std::uint64_t slow_closed) {
    for (Duration elapsed{}; elapsed < duration; elapsed += settings_.epoch_interval) {
      send_reports({1, 2}, make_report(known_.announced.number - 1, known_.watermark.number));
      send_reports({3, 4}, make_report(slow_closed, known_.watermark.number));
      announce_epoch();
    }
  };
  run_for(3s, 19);
  EXPECT_THAT(leader_.list_lagging_groups(), IsEmpty());
  run_for(1s, 19);
  EXPECT_THAT(leader_.list_lagging_groups(), ElementsAre(GroupId{1}));
  run_for(10s, 19);
  EXPECT_THAT(leader_.list_lagging_groups(), IsEmpty());
  run_for(3s, 19);
  EXPECT_THAT(leader_.list_lagging_groups(), ElementsAre(GroupId{1}));
  run_for(200ms, known_.announced.number);
  EXPECT_THAT(leader_.list_lagging_groups(), IsEmpty());
}

TEST_F(EpochLeaderTest, NamesASilentGroupUnlessWitnessesHoldItsLog) {
  send_reports({1, 2}, make_report(7, 0));
  for (int count = 1; count <= kMaxSilentEpochCount; ++count) {
    send_reports({3}, make_report(7, 0));
    EXPECT_EQ(announce_epoch().silent_group.has_value(), count == kMaxSilentEpochCount);
  }
  GroupView& group = view_.groups[0];
  group.witnesses = view_.groups[1].live;
  group.witness_term = {2};
  EXPECT_EQ(announce_epoch().silent_group, GroupId{0});
  group.witness_term = {1};
  EXPECT_EQ(announce_epoch().silent_group, std::nullopt);
}

TEST_F(EpochLeaderTest, GroupStaysSilentUntilAReplicaWithItsLogReports) {
  const Member restarted{{1}, {99}};
  const auto find_silent_group = [&] {
    for (int count = 0; count < kMaxSilentEpochCount; ++count) {
      leader_.record_report(restarted, make_report(7, 0));
      send_reports({3}, make_report(7, 0));
      announce_epoch();
    }
    return known_.silent_group;
  };
  EXPECT_EQ(find_silent_group(), GroupId{0});
  view_.groups[0].live = {restarted};
  view_.groups[0].is_promoting = true;
  EXPECT_EQ(find_silent_group(), GroupId{0});
  EXPECT_EQ(EpochLeader(view_, settings_).make_announcement(known_, now_).silent_group, GroupId{0});
  view_.groups[0].is_promoting = false;
  EXPECT_EQ(find_silent_group(), std::nullopt);
}

TEST_F(EpochLeaderTest, NextLeaderKnowsThatWitnessesHoldTheLogOfASilentGroup) {
  view_.groups[0].witnesses = view_.groups[1].live;
  view_.groups[0].witness_term = {1};
  send_reports({1}, make_report(7, 0));
  announce_epoch();
  EpochLeader next_leader(view_, settings_);
  for (int count = 0; count < 2 * kMaxSilentEpochCount; ++count) {
    next_leader.record_report({{3}, {3}}, make_report(7, 0));
    known_ = next_leader.make_announcement(known_, now_);
    EXPECT_EQ(known_.silent_group, std::nullopt);
  }
}

TEST_F(EpochLeaderTest, IgnoresReportsOfAnotherIncarnationOrALaterTerm) {
  EpochReport report = make_report(9, 0);
  send_reports({1, 2, 3}, report);
  leader_.record_report({{4}, {99}}, report);
  report.term = {2};
  send_reports({4}, report);
  EXPECT_EQ(announce_epoch().watermark, Epoch{});
}

TEST_F(EpochLeaderTest, NeverAdvancesIntoTheLostEpochsOfAnEarlierGeneration) {
  view_.restart_epochs = {{1, 5}};
  known_ = {.announced = {2, 1}, .watermark = {1, 5}, .durable = {1, 5}};
  send_reports({1, 2, 3, 4}, make_report(9, 8));
  EXPECT_EQ(announce_epoch().watermark, (Epoch{1, 5}));
  EXPECT_EQ(known_.durable, (Epoch{1, 5}));
}

TEST_F(EpochLeaderTest, RequiresARestoringDiskInEveryGroup) {
  send_reports({1, 2, 3}, make_report(9, 0));
  EpochReport copied = make_report(12, 0);
  copied.disk.restorable[0].first = {1, 11};
  send_reports({4}, copied);
  EXPECT_EQ(announce_epoch().watermark, (Epoch{1, 9}));
  EXPECT_THAT(known_.non_durable_replicas, ElementsAre(NodeId{4}));

  view_.groups[1].live = {{{4}, {4}}};
  send_reports({1, 2}, make_report(10, 9));
  EXPECT_EQ(announce_epoch().watermark, (Epoch{1, 9}));
  send_reports({1, 2}, make_report(11, 9));
  EXPECT_EQ(announce_epoch().watermark, (Epoch{1, 11}));
  EXPECT_THAT(known_.non_durable_replicas, IsEmpty());
}

TEST_F(EpochLeaderTest, ALaggingDiskIsUnhealthyAndStillBlocksTheWatermark) {
  send_reports({1, 2, 3, 4}, make_report(5, 5));
  announce_epoch();
  EXPECT_THAT(announce_epoch(5s).unhealthy_disks, IsEmpty());  // All disks are equally late.
  send_reports({1, 2, 3}, make_report(8, 5));
  announce_epoch();
  EXPECT_THAT(announce_epoch(5s).unhealthy_disks, IsEmpty());  // Node 3 may have died.
  EpochReport report = make_report(9, 5);
  send_reports({1, 2, 3}, report);
  EXPECT_THAT(announce_epoch().unhealthy_disks, IsEmpty());
  EXPECT_THAT(announce_epoch(2s).unhealthy_disks, ElementsAre(NodeId{4}));
  EXPECT_THAT(known_.non_durable_replicas, ElementsAre(NodeId{4}));
  EpochReport lagging_report = make_report(5, 5);
  lagging_report.announced = report.announced = known_.announced;
  send_reports({3}, report);
  send_reports({4}, lagging_report);
  EXPECT_EQ(announce_epoch().watermark, (Epoch{1, 5}));
  send_reports({4}, report);
  EXPECT_THAT(announce_epoch().unhealthy_disks, IsEmpty());
  EXPECT_EQ(known_.watermark, (Epoch{1, 9}));
}

TEST_F(EpochLeaderTest, PassesAFailedDiskForANewPeerOnceBothHaveReportedAgain) {
  EpochReport failed = make_report(5, 5);
  failed.has_disk_failure = true;
  EpochReport copied = make_report(9, 5);
  copied.disk.restorable[0].first = {1, 8};
  send_reports({1, 2}, make_report(9, 5));
  send_reports({3}, copied);
  send_reports({4}, failed);
  const Epoch listed_at = announce_epoch().announced;
  const auto find_watermark = [&](Epoch peer_announced, Epoch own_announced) {
    copied.announced = peer_announced;
    failed.announced = own_announced;
    send_reports({3}, copied);
    send_reports({4}, failed);
    return announce_epoch().watermark;
  };
  EXPECT_EQ(find_watermark(listed_at, {}), (Epoch{1, 5}));
  EXPECT_EQ(find_watermark({}, listed_at), (Epoch{1, 5}));
  EXPECT_EQ(find_watermark(listed_at, listed_at), (Epoch{1, 9}));
  EXPECT_EQ(known_.durable, (Epoch{1, 5}));
}

TEST_F(EpochLeaderTest, StopsOnlyWhenAnEpochAfterTheLastFenceIsDurable) {
  known_.stop_phase = StopPhase::kRefusingRequests;
  const auto complete_epoch = [&](std::initializer_list<std::uint16_t> fenced_nodes) {
    EpochReport report = make_report(known_.announced.number, known_.announced.number);
    send_reports({1, 2, 3, 4}, report);
    report.is_fenced = true;
    send_reports(fenced_nodes, report);
    return announce_epoch().stop_phase;
  };
  complete_epoch({1, 2, 3});
  EXPECT_EQ(complete_epoch({1, 2, 3}), StopPhase::kRefusingRequests);
  EXPECT_EQ(complete_epoch({1, 2, 3, 4}), StopPhase::kRefusingRequests);
  EXPECT_EQ(complete_epoch({1, 2, 3, 4}), StopPhase::kStopped);
}

TEST_F(EpochLeaderTest, PassesARemovedReplicaOnlyAfterItsPeerReportsAgain) {
  send_reports({1, 2, 3}, make_report(9, 0));
  send_reports({4}, make_report(7, 0));
  EXPECT_EQ(announce_epoch().watermark, (Epoch{1, 7}));
  view_.groups[1].live.pop_back();
  view_.groups[1].term = {2};
  EXPECT_EQ(announce_epoch().watermark, (Epoch{1, 7}));
  EpochReport report = make_report(9, 7);
  report.term = {2};
  send_reports({3}, report);
  EXPECT_EQ(announce_epoch().watermark, (Epoch{1, 9}));
}

}  // namespace
}  // namespace tessdb
