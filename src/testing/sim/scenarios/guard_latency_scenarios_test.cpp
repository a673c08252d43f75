// The time that the write guard adds, on a slow network and while one node of another group is
// late.

#include "cluster/guard/guard_messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class GuardLatencyScenarioTest : public ScenarioTest {
 protected:
  // Returns the sorted latencies in ms of writes to the last group that start `gap` apart.
  std::vector<double> measure_writes(int count, Duration gap = 700us) {
    std::vector<const history::Operation*> writes;
    for (int index = 0; index < count; ++index, run_for(gap)) {
      writes.push_back(&start_call({{history::StepKind::kSetStamp, remote_key_}}));
    }
    std::vector<double> latencies;
    for (const history::Operation* write : writes) {
      EXPECT_EQ(wait_for_completion(*write), Completion::kSucceeded);
      latencies.push_back(Duration(write->end_time - write->start_time) / 1.0ms);
    }
    std::ranges::sort(latencies);
    return latencies;
  }

  // An open scan of the load would make results wait for all partitions.
  void stop_load() {
    cluster_->set_load(0);
    run_for(1s);
  }

  double measure_median_round_trips(std::uint16_t group_count) {
    options_.shape.group_count = group_count;
    start_cluster();
    get_network().get_conditions().latency = {1ms, 1ms};
    measure_writes(100);
    return measure_writes(100)[50] / 2;
  }

  template <typename... Messages>
  void hold_messages_to(NodeId node) {
    (intercept_frames<Messages>(FrameAction::kHold,
                                [this, node](const FrameEvent& event, const auto&) {
                                  const Topology& topology = get_view().topology;
                                  return event.receiver.node == node &&
                                         topology.get_group(event.sender.node) !=
                                             topology.get_group(node);
                                }),
     ...);
  }

  void expect_no_wait_for_any_node() {
    start_cluster();
    stop_load();
    measure_writes(5);
    const ViewNumber view = get_view().number;
    for (const NodeId node : get_view().topology.list_members()) {
      if (std::ranges::count(witnesses_, node) == 0) {
        SCOPED_TRACE(fmt::format("node {} gets no guard messages", node));
        hold_messages_to<GuardProbe, GuardEcho, GuardRequest, GuardAnswer>(node);
        EXPECT_LT(measure_writes(20).back(), 3.5);
        release_frames();
        run_for(20ms);
      }
    }
    EXPECT_EQ(get_view().number, view);
  }
};
INSTANTIATE_TEST_SUITE_P(Replicas, GuardLatencyScenarioTest, testing::Values(2),
                         testing::PrintToStringParamName());

TEST_P(GuardLatencyScenarioTest, WriteTakesTwoRoundTripsWithoutCollectors) {
  EXPECT_LT(measure_median_round_trips(3), 2.4);
}

TEST_P(GuardLatencyScenarioTest, FrequentWritesDoNotWaitForTheReplicationWindow) {
  options_.config.replication.copy_piece_bytes = ReplicationSettings().copy_piece_bytes;
  options_.shape.group_count = 1;
  start_cluster();
  stop_load();
  get_network().get_conditions().latency = {4ms, 4ms};
  measure_writes(100);
  const std::vector<double> latencies = measure_writes(200, 100us);
  EXPECT_LT(latencies[180] / 8, 2.3);
}

TEST_P(GuardLatencyScenarioTest, WriteTakesThreeRoundTripsOn48Nodes) {
  options_.reserved_key_count = 512;
  EXPECT_LT(measure_median_round_trips(24), 3.5);
  EXPECT_EQ(get_counter("guard_fallbacks_total"), 0);
}

TEST_P(GuardLatencyScenarioTest, RareWriteTakesTwoRoundTripsAndOneRound) {
  options_.shape.group_count = 6;
  options_.config.replication.rare_write_gap_per_node =
      ReplicationSettings().rare_write_gap_per_node;
  start_cluster();
  stop_load();
  get_network().get_conditions().latency = {1ms, 1ms};
  run_for(2s);
  const std::int64_t round_count = get_counter("guard_rounds_total");
  EXPECT_LT(measure_writes(20, 20ms)[10] / 2, 2.4);
  EXPECT_EQ(get_counter("guard_rounds_total") - round_count, 20);
}

// The records of epochs and the writes of confirming clients need only the leader's receipt.
TEST_P(GuardLatencyScenarioTest, CommitsStartNoRoundOnASlowNetwork) {
  options_.shape.group_count = 6;
  options_.client.confirming_calls_per_group = 0;
  options_.config.replication.max_guard_section_nodes = 6;
  start_cluster();
  stop_load();
  get_network().get_conditions().latency = {2ms, 2ms};
  measure_writes(100, 10ms);
  const std::int64_t round_count = get_counter("guard_rounds_total");
  EXPECT_LT(measure_writes(100)[50] / 4, 3.7);
  EXPECT_EQ(get_counter("guard_rounds_total"), round_count);
}

TEST_P(GuardLatencyScenarioTest, WriteTakesFourRoundTripsWithSections) {
  options_.config.replication.max_guard_section_nodes = 4;
  EXPECT_LT(measure_median_round_trips(6), 4.7);
  EXPECT_EQ(get_counter("guard_fallbacks_total"), 0);
}

TEST_P(GuardLatencyScenarioTest, NoNodeDelaysAWriteWithoutCollectors) {
  options_.shape.group_count = 3;
  expect_no_wait_for_any_node();
}

TEST_P(GuardLatencyScenarioTest, NoNodeDelaysAWriteWithCollectors) {
  options_.shape.group_count = 6;
  expect_no_wait_for_any_node();
}

TEST_P(GuardLatencyScenarioTest, NoNodeDelaysAWriteWithSections) {
  options_.shape.group_count = 6;
  options_.config.replication.max_guard_section_nodes = 4;
  expect_no_wait_for_any_node();
}

TEST_P(GuardLatencyScenarioTest, NodeThatDoesNotAnswerGetsFewMessages) {
  options_.shape.group_count = 6;
  start_cluster();
  stop_load();
  const auto is_from_writer = [&](const FrameEvent& event, const auto&) {
    return event.sender.node == witnesses_.front() && event.receiver.node == kA;
  };
  const int& request_count = intercept_frames<GuardRequest>(FrameAction::kHold, is_from_writer);
  const int& probe_count = intercept_frames<GuardProbe>(FrameAction::kHold, match_receiver(kB));
  EXPECT_LT(measure_writes(100).back(), 3.5);
  EXPECT_LE(request_count, 14);
  EXPECT_LE(probe_count, 7);
}

TEST_P(GuardLatencyScenarioTest, WitnessesAnswerForASlowLastReplica) {
  options_.shape.group_count = 6;
  start_cluster();
  crash_nodes(peers_);
  run_for(2s);
  stop_load();
  intercept_frames<GuardProbe>(FrameAction::kBreak, match_receiver(kA));
  intercept_frames<GuardRequest>(FrameAction::kBreak, match_receiver(kA));
  const std::vector<double> latencies = measure_writes(100);
  EXPECT_LT(latencies[90], 2.5);
  EXPECT_LT(latencies.back(), 5);
}

}  // namespace
}  // namespace tessdb::sim
