#include "cluster/membership/messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"
#include "testing/sim/transient_faults.h"

namespace tessdb::sim {
namespace {

class PacketLossScenarioTest : public ScenarioTest {
 protected:
  PacketLossScenarioTest() {
    options_.shape.group_count = 3;
    options_.config.membership = {};
  }

  void expect_exclusion(
      NodeId lossy_node, double loss_probability, Duration settling_time,
      DurationRange retransmission_delay = NetworkConditions().retransmission_delay) {
    start_cluster();
    key_ = find_key(lossy_node);
    cluster_->set_load(50);
    get_network().get_conditions().lossy_host = lossy_node;
    get_network().get_conditions().loss_probability = loss_probability;
    get_network().get_conditions().retransmission_delay = retransmission_delay;
    run_for(settling_time);
    const ViewNumber view = get_view().number;
    for (int count = 0; count < 300; ++count) {
      Call write = start_write();
      run_for(50ms);  // Half of a retransmission timeout.
      EXPECT_EQ(write.completion, Completion::kSucceeded) << count;
      run_for(50ms);
    }
    EXPECT_EQ(get_view().number.value, view.value);
    for (const NodeId node : cluster_->list_processes()) {
      EXPECT_EQ(is_live(node), node != lossy_node) << node.value;
    }
    get_network().get_conditions().loss_probability = 0;
    wait_until(
        "the readmission", [&] { return is_live(lossy_node); }, 11s);
  }
};
INSTANTIATE_TEST_SUITE_P(Replicas, PacketLossScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

TEST_P(PacketLossScenarioTest, LeaderWithFivePercentLossStaysOut) {
  expect_exclusion(kA, 0.05, 15s);
}

TEST_P(PacketLossScenarioTest, NodeWithOnePercentLossStaysOut) {
  expect_exclusion(NodeId{5}, 0.01, 30s);
}

// Later packets of a connection let TCP repair a loss before its timeout.
TEST_P(PacketLossScenarioTest, NodeWithQuicklyRepairedLossesStaysOut) {
  expect_exclusion(NodeId{5}, 0.01, 10s, {10ms, 40ms});
}

TEST_P(PacketLossScenarioTest, NodeWithTenPercentLossStaysOut) {
  expect_exclusion(NodeId{5}, 0.1, 15s);
}

// Retransmissions are lost too, so many delays exceed control_timeout, as those of a split do.
TEST_P(PacketLossScenarioTest, NodeWithThirtyPercentLossKeepsItsDiagnosis) {
  constexpr NodeId kLossyNode{5};
  start_cluster();
  cluster_->set_load(50);
  get_network().get_conditions().lossy_host = kLossyNode;
  get_network().get_conditions().loss_probability = 0.3;
  get_network().get_conditions().retransmission_delay = {200ms, 700ms};
  run_for(8s);
  const ViewNumber view = get_view().number;
  const int& healthy_report_count =
      count_deliveries<Heartbeat>([&](const FrameEvent& event, const Heartbeat& heartbeat) {
        return event.sender.node == kLossyNode && !heartbeat.report.has_lossy_link;
      });
  run_for(30s);
  EXPECT_EQ(healthy_report_count, 0);
  EXPECT_EQ(get_view().number.value, view.value);
  EXPECT_FALSE(is_live(kLossyNode));
  get_network().get_conditions().loss_probability = 0;
}

TEST_P(PacketLossScenarioTest, PausesOfARackDoNotCountAsPacketLoss) {
  start_cluster();
  const int& report_count = count_deliveries<Heartbeat>(
      [](const auto&, const Heartbeat& heartbeat) { return heartbeat.report.has_lossy_link; });
  for (int count = 0; count < 10; ++count) {
    run_with_paused_nodes(*cluster_, list_rack(*cluster_, kA), 90ms + count * 30ms);
    run_for(500ms);
  }
  EXPECT_EQ(report_count, 0);
}

TEST_P(PacketLossScenarioTest, DelaysDoNotCountAsPacketLoss) {
  start_cluster();
  const int& report_count = count_deliveries<Heartbeat>(
      [](const auto&, const Heartbeat& heartbeat) { return heartbeat.report.has_lossy_link; });
  get_network().get_conditions().delay_probability = 0.05;
  get_network().get_conditions().delay = {80ms, 150ms};
  run_for(10s);
  get_network().get_conditions().delay_probability = 0;
  EXPECT_EQ(report_count, 0);
}

}  // namespace
}  // namespace tessdb::sim
