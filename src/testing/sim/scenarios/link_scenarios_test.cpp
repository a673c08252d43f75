// Faults of the links between the workers of two groups, which share no ack set.

#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

TEST_P(ScenarioTest, OneEndOfABrokenWorkerLinkBetweenGroupsIsSuspended) {
  options_.shape.group_count = 3;
  start_cluster();
  const NodeId remote = witnesses_.front();
  get_network().set_interceptor([remote](const FrameEvent& event) {
    const bool is_broken =
        std::minmax(event.sender.node, event.receiver.node) == std::minmax(kA, remote) &&
        event.receiver.lane != kControlLane;
    return is_broken ? FrameAction::kHold : FrameAction::kDeliver;
  });
  EXPECT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
  run_for(2s);
  const ViewNumber view = get_view().number;
  run_for(3s);
  EXPECT_EQ(get_view().number.value, view.value);
  EXPECT_NE(is_live(kA), is_live(remote));
  commit_write({.is_durable = true});
}

}  // namespace
}  // namespace tessdb::sim
