// Faults of the links between the workers of two groups, which share no ack set.

#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

void break_worker_link(Network& network, NodeId local, NodeId remote,
                       bool passes_control_frames = false) {
  network.set_interceptor([=](const FrameEvent& event) {
    const bool is_broken =
        std::minmax(event.sender.node, event.receiver.node) == std::minmax(local, remote) &&
        event.receiver.lane != kControlLane &&
        !(passes_control_frames && event.sender.lane == kControlLane);
    return is_broken ? FrameAction::kHold : FrameAction::kDeliver;
  });
}

TEST_P(ScenarioTest, OneEndOfABrokenWorkerLinkBetweenGroupsIsSuspended) {
  options_.shape.group_count = 3;
  start_cluster();
  const NodeId remote = witnesses_.front();
  break_worker_link(get_network(), kA, remote);
  EXPECT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
  run_for(2s);
  const ViewNumber view = get_view().number;
  run_for(3s);
  EXPECT_EQ(get_view().number.value, view.value);
  EXPECT_NE(is_live(kA), is_live(remote));
  commit_write({.is_durable = true});
}

TEST_P(ScenarioTest, LateControlThreadsDoNotHideABrokenWorkerLink) {
  options_.shape.group_count = 3;
  start_cluster();
  const NodeId remote = witnesses_.front();
  break_worker_link(get_network(), kA, remote, /*passes_control_frames=*/true);
  start_transfer();
  for (int count = 0; count < 9; ++count) {
    for (const NodeId node : {kA, remote}) {
      get_simulation().pause_thread(get_control_endpoint(node), count % 4 == 0 ? 250ms : 0ms);
    }
    run_for(500ms);
  }
  EXPECT_NE(is_live(kA), is_live(remote));
}

}  // namespace
}  // namespace tessdb::sim
