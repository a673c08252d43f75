#include "cluster/durability/control_durability.h"

#include "cluster/durability/test_cluster.h"

namespace tessdb {
namespace {

class ControlDurabilityTest : public testing::Test, protected DurabilityTestCluster {
 protected:
  ControlDurabilityTest() : DurabilityTestCluster(2, {}) {
    start_nodes();
    run_for(1s);
  }

  bool refuses_writes(NodeId node) { return !get_control(node).get_epochs().write_refusal.is_ok(); }
};

std::size_t measure_network_bytes(std::uint16_t group_count) {
  DurabilityTestCluster cluster(group_count, {});
  cluster.start_nodes();
  cluster.run_for(500ms);
  std::size_t byte_count = 0;
  cluster.simulation.add_observer([&](const sim::FrameEvent& event) {
    byte_count += event.sender.node != event.receiver.node ? event.frame.payload.size() : 0;
  });
  cluster.run_for(1s);
  return byte_count;
}

TEST(EpochTrafficTest, GrowsLinearlyWithTheNodeCount) {
  const auto ratio = static_cast<double>(measure_network_bytes(36)) /
                     static_cast<double>(measure_network_bytes(3));
  EXPECT_NEAR(ratio, 71.0 / 5, 1);
}

TEST_F(ControlDurabilityTest, AnEpochIsDurableAfterThreeIntervalsAndOneLogSyncEach) {
  for (int key = 0; key < 100; ++key) {
    get_partition(0, {3}).write_row(key, "value");
    run_for(10ms);
  }
  EXPECT_GE(get_metric(R"(durable_delay_milliseconds_bucket{le="130"})"), 20);
  EXPECT_LE(get_metric("log_syncs_total"), get_control().get_epochs().announced.number);
  EXPECT_TRUE(get_control({3}).is_durable_replica({2}));
}

TEST_F(ControlDurabilityTest, AnIdleClusterHasLongEpochsUntilTheNextWrite) {
  const Epoch idle_epoch = get_control().get_epochs().announced;
  run_for(800ms);
  EXPECT_NEAR(get_control().get_epochs().announced.number - idle_epoch.number, 10, 1);
  for (int key = 0; key < 10; ++key) {
    get_partition(0, {3}).write_row(key, "value");
    const Epoch commit_epoch = get_partition(0, {3}).state.get_epoch();
    run_for(165ms);
    EXPECT_GE(get_durable_epoch(), commit_epoch);
    run_for(400ms + key * 8ms);
  }
}

TEST_F(ControlDurabilityTest, ANewLeaderContinuesTheEpochs) {
  const Epoch announced = get_control().get_epochs().announced;
  simulation.crash_process({1});
  run_for(500ms);
  EXPECT_LT(get_durable_epoch({4}), announced);
  view.groups[0].live.erase(view.groups[0].live.begin());
  view.leader = {3};
  install_view();
  run_for(200ms);
  EXPECT_GE(get_durable_epoch({4}), announced);
  EXPECT_FALSE(get_control({4}).is_durable_replica({1}));
}

TEST_F(ControlDurabilityTest, AFrozenNodeBoundsTheDurableEpochByItsSummary) {
  get_control({4}).set_frozen(true);
  const Epoch watermark = get_control({4}).get_disk_summary().value_or(DiskSummary{}).watermark;
  run_for(4s);
  EXPECT_LE(get_durable_epoch(), watermark);
  get_control({4}).set_frozen(false);
  run_for(200ms);
  EXPECT_GT(get_durable_epoch(), watermark);
}

TEST_F(ControlDurabilityTest, ABadDiskBlocksTheDurableEpochAndThenWritesUntilItRecovers) {
  for (int fault = 0; fault < 3; ++fault) {
    sim::DiskConditions& conditions = simulation.get_disk({4}).get_conditions();
    conditions = {.stalled_until = simulation.get_time() + (fault == 0 ? 7s : 0s),
                  .is_full = fault == 1,
                  .is_failing = fault == 2};
    const Epoch announced = get_control().get_epochs().announced;
    run_for(3s);
    EXPECT_TRUE(get_control({2}).has_unhealthy_disk({4}));
    EXPECT_FALSE(get_control({2}).has_unhealthy_disk({3}) || refuses_writes({2}));
    run_for(3s);
    EXPECT_LT(get_durable_epoch(), announced);
    EXPECT_TRUE(refuses_writes({2}));

    conditions = {};
    run_for(2s);
    EXPECT_GT(get_durable_epoch(), announced);
    EXPECT_FALSE(get_control({2}).has_unhealthy_disk({4}) || refuses_writes({2}));
  }
}

TEST_F(ControlDurabilityTest, ACleanStopWaitsForEveryWorker) {
  simulation.pause_thread(get_worker_endpoint({2}, 0), 1s);
  get_control({4}).request_cluster_stop();
  run_for(900ms);
  EXPECT_TRUE(refuses_writes({3}));
  EXPECT_EQ(get_control({3}).get_stop_phase(), StopPhase::kRefusingWrites);
  run_for(1s);
  for (std::uint16_t node = 1; node <= 4; ++node) {
    EXPECT_EQ(get_control({node}).get_stop_phase(), StopPhase::kExiting);
  }
}

}  // namespace
}  // namespace tessdb
