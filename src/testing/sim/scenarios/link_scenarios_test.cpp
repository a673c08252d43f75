// Faults of the links between the workers of two groups, which share no ack set.

#include "engine/transaction/transaction_messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

void break_worker_link(Network& network, NodeId local, NodeId remote,
                       bool passes_control_frames = false) {
  network.set_interceptor([=](const FrameEvent& event) {
    const bool is_broken =
        std::minmax(event.sender.node, event.receiver.node) == std::minmax(local, remote) &&
        event.receiver.actor_index != kControlActor &&
        !(passes_control_frames && event.sender.actor_index == kControlActor);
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

TEST_P(ScenarioTest, OneEndOfABrokenSharedConnectionIsSuspended) {
  options_.shape.group_count = 3;
  options_.shape.worker_count = 2;
  start_cluster();
  const NodeId remote = witnesses_.front();
  break_worker_link(get_network(), kA, remote);
  EXPECT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
  run_for(5s);
  EXPECT_NE(is_live(kA), is_live(remote));
  commit_write({.is_durable = true});
}

TEST_P(ScenarioTest, StoppedWorkerIsDetectedWhileItsSharedConnectionsWork) {
  options_.shape.worker_count = 3;
  start_cluster();
  get_simulation().pause_thread(get_worker_endpoint(kA, 2), kIndefinitely);
  wait_until(
      "the suspension", [&] { return !is_live(kA); }, 200ms);
  commit_write();
}

TEST_P(ScenarioTest, BusyWorkerDelaysNoRequestOfAnother) {
  options_.shape.worker_count = 2;
  start_cluster();
  commit_write();
  int answered_count = 0;
  for (const std::uint32_t index : {0, 1}) {
    get_simulation().pause_thread(get_worker_endpoint(kA, index), 12ms, PauseKind::kComputing);
    Call read = start_read();
    ASSERT_EQ(wait_for_completion(read), Completion::kSucceeded);
    answered_count += Duration(read.end_time - read.start_time) < 5ms ? 1 : 0;
    run_for(100ms);
  }
  EXPECT_EQ(answered_count, 1);  // The other read was for the busy worker.
}

TEST_P(ScenarioTest, TransferSurvivesTheLossOfASharedConnection) {
  options_.shape.worker_count = 2;
  start_cluster();
  const int& break_count = intercept_first_frame<ParticipantRequest>(
      FrameAction::kBreak, [&](const FrameEvent& event, const ParticipantRequest&) {
        return event.sender.node == kA && event.receiver.node == witnesses_.front();
      });
  EXPECT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
  EXPECT_EQ(break_count, 1);
  expect_transfer_count(1);
}

}  // namespace
}  // namespace tessdb::sim
