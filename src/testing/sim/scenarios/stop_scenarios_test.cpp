// `cluster stop` while nodes fail.

#include "cluster/durability/epoch_messages.h"
#include "cluster/membership/messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class StopScenarioTest : public ScenarioTest {
 protected:
  // Returns once `node` has received the request from the leader.
  void request_stop(NodeId node) {
    get_simulation().set_exit_handler(
        [this](NodeId exited, const Status& /*status*/) { exited_nodes_.insert(exited); });
    const int& count = count_deliveries<EpochAnnouncement>(
        [node](const FrameEvent& event, const EpochAnnouncement& announcement) {
          return event.receiver.node == node && announcement.stop_phase != StopPhase::kRunning;
        });
    cluster_->get_operator().send_command(get_view().leader, StopClusterCommand{});
    wait_until("the request", [&] { return count > 0; });
  }

  // Stops the cluster while `absent` is cut off, and starts it again without a cluster recovery.
  void restart_cluster_without(NodeId absent) {
    crash_nodes({kA});
    wait_until_removed({kA});
    run_for(500ms);
    // The arbitrator keeps its logs, so the next start needs no cluster recovery.
    intercept_frames<ClusterStopped>(FrameAction::kBreak, match_receiver(kArbitratorId));
    request_stop(absent);
    isolate_nodes({absent});
    wait_until("the exits", [&] { return exited_nodes_.size() == 2; });
    release_frames();
    start_nodes(cluster_->list_processes());
    wait_until("service", [&] { return get_monitor().is_serving(kB); });
    ASSERT_EQ(get_view().get_generation(), 1);
    exited_nodes_.clear();
  }

  void expect_rejoin_and_second_stop(NodeId absent) {
    run_for(5s);
    EXPECT_TRUE(exited_nodes_.empty());
    EXPECT_TRUE(get_monitor().is_serving(absent) && get_monitor().accepts_writes(absent));
    request_stop(absent);
    wait_until("the second stop", [&] { return exited_nodes_.size() == 5; });
  }

  std::set<NodeId> exited_nodes_;
};
INSTANTIATE_TEST_SUITE_P(Replicas, StopScenarioTest, testing::Values(2),
                         testing::PrintToStringParamName());

TEST_P(StopScenarioTest, NodeThatWasCutOffDoesNotRepeatTheStop) {
  start_cluster();
  const NodeId absent = witnesses_.front();
  restart_cluster_without(absent);
  get_network().heal_partitions();
  expect_rejoin_and_second_stop(absent);
}

// The host of the leader retransmits its last announcement after the heal.
TEST_P(StopScenarioTest, DelayedEndOfAStopEndsNoProcessOfTheRestartedCluster) {
  start_cluster();
  const NodeId absent = witnesses_.front();
  EpochAnnouncement last_announcement;
  count_deliveries<EpochAnnouncement>([&](const auto&, const EpochAnnouncement& announcement) {
    if (announcement.stop_phase >= StopPhase::kStopped) {
      last_announcement = announcement;
    }
    return true;
  });
  restart_cluster_without(absent);
  get_network().heal_partitions();
  ASSERT_EQ(last_announcement.stop_phase, StopPhase::kStopped);
  get_simulation().inject_message(get_control_endpoint(kB), get_control_endpoint(absent),
                                  last_announcement);
  expect_rejoin_and_second_stop(absent);
}

TEST_P(StopScenarioTest, StopOutlivesTheLeader) {
  start_cluster();
  request_stop(kB);
  crash_nodes({get_view().leader});
  wait_until("the exits", [&] { return exited_nodes_.size() == 4; });
}

}  // namespace
}  // namespace tessdb::sim
