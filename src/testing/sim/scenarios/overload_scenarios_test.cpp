#include <gtest/gtest.h>

#include "engine/transaction/transaction_messages.h"
#include "protocol/local_messages.h"
#include "testing/sim/charge_load.h"

namespace tessdb::sim {
namespace {

// Six nodes with default settings, whose workers are about seven times as slow as real ones, run
// handoffs like those of the charging workload at an open-loop rate.
class OverloadScenarioTest : public testing::Test {
 protected:
  static constexpr ServiceTime kServiceTime{
      .per_packet = 10us, .per_frame = 55us, .per_byte = 10ns};
  static constexpr double kCapacity = 24'000;  // Transactions per second.

  using Tally = ChargeLoad::Tally;

  explicit OverloadScenarioTest(const ClusterConfig& config = {})
      : cluster_({.shape = {.group_count = 3, .partitions_per_worker = 2}, .config = config}) {}

  void SetUp() override {
    ASSERT_TRUE(cluster_.start().is_ok());
    load_.emplace(cluster_, ChargeLoad::Options());
    for (const NodeId node : cluster_.list_processes()) {
      simulation_.set_service_time(node, kServiceTime);
    }
    simulation_.add_observer([this](const FrameEvent& event) {
      if (const std::optional<EpochUpdate> update = event.decode_as<EpochUpdate>()) {
        max_durable_lag_ = std::max<Duration>(
            max_durable_lag_, (update->announced.number - update->durable.number) *
                                  simulation_.get_config().durability.epoch_interval);
      }
    });
  }

  void TearDown() override {
    offer_load(0, 1s);
    EXPECT_EQ(load_->get_pending_count(), 0);
    EXPECT_EQ(load_->read_total_spent(), load_->get_commit_count());
    EXPECT_LE(max_durable_lag_ / 1ms, 1000);
    EXPECT_TRUE(cluster_.get_monitor().get_violation().is_ok());
  }

  void slow_down_network() { simulation_.get_network().get_conditions().latency = {1ms, 4500us}; }

  Tally offer_load(double rate, Duration duration) { return load_->offer_load(rate, duration); }

  void expect_capacity_during_overload(double factor) {
    const ViewNumber view = cluster_.get_monitor().get_view().number;
    const Tally normal = offer_load(kCapacity / 2, 500ms);
    Tally overload = offer_load(factor * kCapacity, 4s);
    EXPECT_GE(overload.commit_count, 0.9 * 4 * kCapacity);
    EXPECT_EQ(overload.error_counts.erase(ErrorCode::kOverloaded), 1);
    EXPECT_TRUE(overload.error_counts.empty());

    EXPECT_FALSE(offer_load(kCapacity / 2, 1s).error_counts.contains(ErrorCode::kOutcomeUnknown));
    const Tally recovered = offer_load(kCapacity / 2, 500ms);
    EXPECT_TRUE(recovered.error_counts.empty());
    EXPECT_LE(recovered.get_max_latency() / 1us, 2 * normal.get_max_latency() / 1us);
    EXPECT_EQ(cluster_.get_monitor().get_view().number, view);
  }

  // Pauses the next of `nodes` for 300 ms every 500 ms.
  void expect_no_error_during_pauses(double rate, const std::vector<NodeId>& nodes) {
    const ViewNumber view = cluster_.get_monitor().get_view().number;
    offer_load(rate, 500ms);
    for (const NodeId node : nodes) {
      simulation_.pause_process(node, 300ms);
      EXPECT_TRUE(offer_load(rate, 500ms).error_counts.empty());
    }
    EXPECT_TRUE(offer_load(0, 1s).error_counts.empty());
    EXPECT_GT(cluster_.get_monitor().get_view().number, view);
  }

  Cluster cluster_;
  Simulation& simulation_ = cluster_.get_simulation();

 private:
  std::optional<ChargeLoad> load_;
  Duration max_durable_lag_{};
};

TEST_F(OverloadScenarioTest, CompletesItsCapacityAndRefusesTheExcess) {
  expect_capacity_during_overload(4);
}

TEST_F(OverloadScenarioTest, CompletesItsCapacityOnASlowNetwork) {
  slow_down_network();
  expect_capacity_during_overload(2);
}

// No view changes, however late a node answers.
class StableOverloadScenarioTest : public OverloadScenarioTest {
 protected:
  StableOverloadScenarioTest()
      : OverloadScenarioTest({.membership = {.min_suspicion_timeout = 1s,
                                             .descheduled_worker_timeout = 2s,
                                             .exclusion_timeout = 2s,
                                             .slow_node_timeout = 60s,
                                             .control_timeout = 1s}}) {}
};

TEST_F(StableOverloadScenarioTest, DelayAtIdleWorkersLimitsNoThroughput) {
  constexpr double kRate = 0.7 * kCapacity;
  offer_load(kRate, 500ms);
  simulation_.get_network().get_conditions().latency = {18ms, 24ms};
  EXPECT_TRUE(offer_load(kRate, 3s).error_counts.empty());
  const Tally tally = offer_load(kRate, 1s);
  EXPECT_TRUE(tally.error_counts.empty());
  EXPECT_GE(tally.commit_count, 0.97 * kRate);
  EXPECT_LE(tally.get_max_latency() / 1ms, 400);  // Six hops and the guard take about 300 ms.
}

// The round trip exceeds the shortest one by more than the target delay of the clients' windows.
TEST_F(StableOverloadScenarioTest, DelayAtIdleWorkersLeavesTheSendWindowsOpen) {
  constexpr double kRate = 0.6 * kCapacity;
  offer_load(kRate, 500ms);
  for (const NodeId host : cluster_.get_client_hosts()) {
    simulation_.get_network().get_conditions().host_links[host].delay = {70ms, 70ms};
  }
  offer_load(kRate, 2s);
  const Tally tally = offer_load(kRate, 1s);
  EXPECT_TRUE(tally.error_counts.empty());
  EXPECT_GE(tally.commit_count, 0.97 * kRate);
  EXPECT_LE(tally.get_max_latency() / 1ms, 150);
}

TEST_F(StableOverloadScenarioTest, BacklogAtOneWorkerRefusesOnlyTheTransactionsThatNeedIt) {
  constexpr NodeId kSlowNode{3};
  constexpr double kRate = 0.7 * kCapacity;
  const GroupId slow_group = cluster_.get_topology().get_group(kSlowNode);
  simulation_.set_service_time(kSlowNode,
                               {.per_packet = 20us, .per_frame = 110us, .per_byte = 20ns});
  offer_load(kRate, 4s);
  const Tally tally = offer_load(kRate, 2s);
  EXPECT_TRUE(tally.error_counts.contains(ErrorCode::kOverloaded));
  for (const ChargeLoad::Charge& charge : tally.charges) {
    if (charge.session_group != slow_group && charge.account_group != slow_group) {
      ASSERT_EQ(charge.code, ErrorCode::kOk);
      ASSERT_LE(charge.latency / 1ms, 100);
    }
  }
  EXPECT_EQ(simulation_.sum_counters()["forwarded_requests_total"], 0);
  simulation_.set_service_time(kSlowNode, kServiceTime);
}

TEST_F(StableOverloadScenarioTest, SlowBackupCausesFewStatusRequestsOfItsPeer) {
  constexpr NodeId kSlowNode{3};
  constexpr NodeId kPeer{4};
  const auto request_count = std::make_shared<int>();
  simulation_.add_observer([request_count, kPeer](const FrameEvent& event) {
    *request_count +=
        event.sender.node == kPeer && event.frame.type == CommitStatusRequest::kType ? 1 : 0;
  });
  for (int index = 0; index < 10; ++index) {
    simulation_.pause_process(kSlowNode, 150ms, PauseKind::kDescheduled);
    EXPECT_TRUE(offer_load(kCapacity / 4, 200ms).error_counts.empty());
  }
  EXPECT_LE(*request_count, 60);
}

TEST_F(OverloadScenarioTest, PausesInTurnCauseNoError) {
  expect_no_error_during_pauses(0.6 * kCapacity,
                                {{1}, {3}, {5}, {2}, {4}, {6}, {1}, {3}, {5}, {2}});
}

// Each pause delays the durable epoch, so the next witnesses have more log to backfill.
TEST_F(OverloadScenarioTest, PausesInTurnCauseNoErrorWithLimitedBandwidth) {
  simulation_.get_network().get_conditions().transmission_time_per_byte = 60ns;
  expect_no_error_during_pauses(kCapacity / 2, {{1}, {3}, {5}, {2}, {4}, {6}, {1}, {3}, {5}, {2}});
}

TEST_F(OverloadScenarioTest, CommitsDoNotWaitForTheLogSinceTheDurableEpoch) {
  constexpr double kRate = kCapacity / 6;
  simulation_.get_network().get_conditions().transmission_time_per_byte = 200ns;
  offer_load(kRate, 500ms);
  simulation_.get_disk({2}).get_conditions().stalled_until = simulation_.get_time() + 750ms;
  offer_load(kRate, 700ms);
  simulation_.pause_process({3}, 300ms);
  EXPECT_LE(offer_load(kRate, 1s).get_max_latency() / 1ms, 250);
}

TEST_F(OverloadScenarioTest, NodeThatLosesCpuTimeGivesUpItsPrimariesAndStaysLive) {
  constexpr NodeId kNode{3};
  constexpr double kRate = 0.55 * kCapacity;
  const auto count_primaries = [&] {
    return std::ranges::count(cluster_.get_monitor().get_view().get_group(kNode).primaries, kNode);
  };
  for (Duration elapsed{}; elapsed < 6s; elapsed += 5ms) {
    simulation_.pause_thread(get_worker_endpoint(kNode, 0), 2ms, PauseKind::kDescheduled);
    EXPECT_TRUE(offer_load(kRate, 5ms).error_counts.empty());
    ASSERT_TRUE(cluster_.get_monitor().is_live(kNode));
  }
  EXPECT_EQ(count_primaries(), 0);
  simulation_.pause_process(cluster_.get_monitor().get_view().leader, 300ms);
  EXPECT_FALSE(cluster_.run_until([&] { return count_primaries() > 0; }, 5s));
  EXPECT_TRUE(cluster_.run_until([&] { return count_primaries() == 2; }, 20s));
}

TEST_F(OverloadScenarioTest, LeaderThatLosesCpuTimeHandsOverTheLeadership) {
  const auto get_leader = [&] { return cluster_.get_monitor().get_view().leader; };
  const NodeId slow_node = get_leader();
  for (Duration elapsed{}; elapsed < 8s && get_leader() == slow_node; elapsed += 5ms) {
    simulation_.pause_thread(get_worker_endpoint(slow_node, 0), 2ms, PauseKind::kDescheduled);
    EXPECT_TRUE(offer_load(0.1 * kCapacity, 5ms).error_counts.empty());
    ASSERT_TRUE(cluster_.get_monitor().is_live(slow_node));
  }
  EXPECT_NE(get_leader(), slow_node);
}

TEST_F(OverloadScenarioTest, FlappingNodesOnASlowNetworkCauseNoError) {
  slow_down_network();
  for (const NodeId node : {NodeId{1}, NodeId{3}}) {
    simulation_.set_service_time(node, {.per_packet = 15us, .per_frame = 80us, .per_byte = 15ns});
  }
  expect_no_error_during_pauses(0.35 * kCapacity,
                                {{1}, {3}, {1}, {3}, {1}, {3}, {1}, {3}, {1}, {3}});
}

}  // namespace
}  // namespace tessdb::sim
