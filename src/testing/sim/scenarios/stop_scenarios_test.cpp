// `cluster stop` while nodes fail.

#include "cluster/durability/epoch_messages.h"
#include "cluster/membership/messages.h"
#include "cluster/membership/view_delta.h"
#include "protocol/admin_messages.h"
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

TEST_P(StopScenarioTest, NodeThatMissesTheViewOfARestartedLeaderCancelsItsStop) {
  start_cluster();
  get_simulation().set_keeps_shared_memory(true);
  const NodeId absent = witnesses_.back();
  const int& cancellation_count =
      count_deliveries<AdminReply>([](const FrameEvent& /*event*/, const AdminReply& reply) {
        return reply.status.get_message().starts_with("the stop was cancelled");
      });
  // Retransmissions after the heal must not deliver the views in between.
  intercept_frames<ChosenView>(FrameAction::kBreak, match_receiver(absent));
  intercept_frames<ViewDelta>(FrameAction::kBreak, match_receiver(absent));
  isolate_nodes({absent});
  cluster_->get_operator().send_command(absent, StopClusterCommand{});
  wait_until_removed({absent});
  run_for(500ms);
  crash_nodes({kA, kB});
  start_nodes({kA, kB});
  wait_until("the successors", [&] { return is_live(kA) && is_live(kB); });
  ASSERT_EQ(get_view().leader, kA);
  // The next leader is the only process that `absent` knows.
  for (const NodeId node : {kA, kB}) {
    run_for(500ms);
    crash_nodes({node});
  }
  wait_until("the next leader", [&] { return get_view().leader == witnesses_.front(); });
  ASSERT_EQ(get_view().get_generation(), 1);
  release_frames();
  cluster_->end_faults();
  wait_until_healthy();
  EXPECT_EQ(cancellation_count, 1);
}

TEST_P(StopScenarioTest, StopOutlivesTheLeader) {
  start_cluster();
  request_stop(kB);
  crash_nodes({get_view().leader});
  wait_until("the exits", [&] { return exited_nodes_.size() == 4; });
}

}  // namespace
}  // namespace tessdb::sim
