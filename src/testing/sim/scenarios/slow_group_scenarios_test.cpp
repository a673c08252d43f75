// All nodes of one group are slow. That costs only the requests that need the group.

#include "testing/sim/charge_load.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class SlowGroupScenarioTest : public ScenarioTest {
 protected:
  SlowGroupScenarioTest() {
    options_.shape.group_count = 3;
    options_.config.membership = {};
    // A slow disk writes few large files.
    options_.config.durability.log_segment_bytes = DurabilitySettings().log_segment_bytes;
    options_.config.replication.copy_piece_bytes = 16 * kKiB;
  }

  void start_cluster() {
    ScenarioTest::start_cluster();
    cluster_->set_load(50);
  }
  void set_sync_latency(const Nodes& nodes, Duration latency) {
    for (const NodeId node : nodes) {
      get_disk(node).get_conditions().sync_latency = {latency, latency};
    }
  }
  void expect_no_refusal_in_other_group(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      Call write = start_call({{history::StepKind::kSetStamp, remote_key_}}, {.timeout = 100ms});
      run_for(100ms);
      ASSERT_EQ(write.completion, Completion::kSucceeded) << elapsed / 1ms;
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Replicas, SlowGroupScenarioTest, testing::Values(2),
                         testing::PrintToStringParamName());

TEST_P(SlowGroupScenarioTest, SlowLastDiskGoesOfflineWhileOtherDisksAreSlightlySlow) {
  start_cluster();
  crash_nodes(peers_);
  run_for(1s);
  set_sync_latency(witnesses_, 60ms);
  set_sync_latency({kA}, 1700ms);
  expect_no_refusal_in_other_group(12s);
  EXPECT_EQ(get_counter("group_outages_total"), 1);
}

// The parameter is the factor by which the workers of the last group become slower.
class SlowWorkersScenarioTest : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Factors, SlowWorkersScenarioTest, testing::Values(50, 100),
                         testing::PrintToStringParamName());

TEST_P(SlowWorkersScenarioTest, OtherGroupsKeepWriting) {
  constexpr GroupId kSlowGroup{2};
  constexpr double kRate = 3000;
  Cluster cluster({.shape = {.group_count = 3, .partitions_per_worker = 2},
                   .config = {.membership = {.min_suspicion_timeout = 5s,
                                             .descheduled_worker_timeout = 10s,
                                             .exclusion_timeout = 10s,
                                             .slow_node_timeout = 60s}}});
  ASSERT_TRUE(cluster.start().is_ok());
  Simulation& simulation = cluster.get_simulation();
  ChargeLoad load(cluster, {.account_count = 1'000'000, .timeout = 2s});
  load.offer_load(kRate, 500ms);
  for (const NodeId node : cluster.list_group(kSlowGroup)) {
    simulation.set_service_time(node, {.per_frame = GetParam() * 10us});
  }
  const ChargeLoad::Tally tally = load.offer_load(kRate, 12s);
  for (const ChargeLoad::Charge& charge : tally.charges) {
    if (charge.session_group != kSlowGroup && charge.account_group != kSlowGroup) {
      ASSERT_EQ(charge.code, ErrorCode::kOk);
    }
  }
  EXPECT_EQ(simulation.sum_counters()["write_refusal_periods_total"], 0);
  load.offer_load(0, 3s);
  EXPECT_EQ(load.get_pending_count(), 0);
}

// The parameter is ChargeLoad::Options::omits_sessions.
class SlowWitnessScenarioTest : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(OnePartition, SlowWitnessScenarioTest, testing::Bool(),
                         testing::PrintToStringParamName());

TEST_P(SlowWitnessScenarioTest, WritesContinueAtTheRateOfTheArbitratorsLink) {
  constexpr double kRate = 4500;
  Cluster cluster({.shape = {.group_count = 3, .partitions_per_worker = 2}});
  ASSERT_TRUE(cluster.start().is_ok());
  Simulation& simulation = cluster.get_simulation();
  ChargeLoad load(cluster,
                  {.account_count = 1'000'000, .omits_sessions = GetParam(), .timeout = 2s});
  const auto byte_count = std::make_shared<std::int64_t>();
  simulation.add_observer([byte_count](const FrameEvent& event) {
    *byte_count += event.sender.node == NodeId{1} && event.receiver.node == kArbitratorId
                       ? std::ssize(event.frame.payload)
                       : 0;
  });
  for (const GroupId group : cluster.get_topology().list_groups()) {
    simulation.crash_process(cluster.list_group(group).back());
  }
  load.offer_load(kRate, 1s);
  *byte_count = 0;
  load.offer_load(kRate, 500ms);
  simulation.get_network().get_conditions().site_link = {
      .remote_hosts = {kArbitratorId},
      .transmission_time_per_byte = Duration(3 * 500ms) / *byte_count};
  load.offer_load(kRate, 5s);
  const ChargeLoad::Tally tally = load.offer_load(kRate, 3s);
  EXPECT_GE(tally.commit_count, 0.6 * kRate);
  EXPECT_LE(simulation.sum_metrics(
                cluster.get_monitor().get_view().leader)["durable_epoch_lag_milliseconds"],
            1500);
  load.offer_load(0, 4s);
  EXPECT_EQ(load.get_pending_count(), 0);
}

}  // namespace
}  // namespace tessdb::sim
