#include "cluster/membership/messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

TEST_P(ScenarioTest, Case01LosingSideServes) {
  start_cluster();
  const Nodes& load_clients = cluster_->get_client_hosts();
  get_network().partition_hosts(first_side_ + Nodes{clients_[0], load_clients[0]},
                                second_side_ + Nodes{clients_[1], load_clients[1]});
  const TimePoint split_time = get_simulation().get_time();
  const std::array writes = {&start_write(0), &start_write(1)};
  const auto has_committed = [&](int side) {
    return writes[side]->completion == Completion::kSucceeded;
  };
  wait_until(
      "a commit", [&] { return has_committed(0) || has_committed(1); }, 1s);
  const int fenced_side = has_committed(0) ? 1 : 0;
  Call read = start_read(fenced_side);

  run_for(split_time + 3s - get_simulation().get_time());
  EXPECT_FALSE(has_committed(fenced_side));
  EXPECT_EQ(read.completion, Completion::kFailed);
  for (const NodeId node : fenced_side == 0 ? first_side_ : second_side_) {
    EXPECT_FALSE(get_monitor().is_serving(node));
  }
}

TEST_P(ScenarioTest, OpenWriteEndsOnASideThatHasOnlyTheArbitrator) {
  start_cluster();
  commit_write();
  get_network().partition_hosts({kArbitratorId, clients_[0]}, first_side_ + second_side_);
  Call write = start_write(0);
  run_for(3s);
  EXPECT_EQ(write.completion, Completion::kUnknown);
  get_network().heal_partitions();
  run_for(3s);
  commit_write();
}

TEST_P(ScenarioTest, ReadOutlastsAPauseOfAllDataNodes) {
  start_cluster();
  commit_write();
  pause_nodes(first_side_ + second_side_, 1500ms);
  EXPECT_EQ(wait_for_completion(start_read()), Completion::kSucceeded);
}

TEST_P(ScenarioTest, IdleClientIsRefusedInTimeOnASideThatHasOnlyTheArbitrator) {
  start_cluster();
  commit_write();
  get_network().partition_hosts({kArbitratorId, clients_[0]}, first_side_ + second_side_);
  run_for(2s);
  Call read = start_read();
  run_for(1s);
  EXPECT_EQ(read.completion, Completion::kFailed);
  get_network().heal_partitions();
  run_for(3s);
  commit_write();
}

TEST_P(ScenarioTest, Case03ArbitratorRestart) {
  start_cluster();
  const Nodes second_hosts = second_side_ + Nodes{clients_[1]};
  get_network().partition_hosts(first_side_ + Nodes{kArbitratorId, clients_[0]}, second_hosts);
  const int& request_count =
      count_deliveries<VoteRequest>([](const FrameEvent& event, const VoteRequest& request) {
        return event.receiver.node == kArbitratorId && request.proposal &&
               request.proposal->view.get_group(kA).live.size() == 1;
      });
  wait_until("the request", [&] { return request_count > 0; });
  const int& grant_count =
      count_deliveries<ViewVote>([](const FrameEvent& event, const ViewVote& vote) {
        return event.sender.node == kArbitratorId && vote.kind == ViewVoteKind::kAccepted;
      });
  wait_until("the grant", [&] { return grant_count > 0; });
  cut_power({kArbitratorId});
  wait_until_removed(second_side_);
  // A commit would be on one side alone.
  EXPECT_NE(wait_for_completion(start_write()), Completion::kSucceeded);

  // The arbitrator has only its vote: it never learned that the view was chosen.
  get_network().heal_partitions();
  get_network().partition_hosts(first_side_, second_hosts + Nodes{kArbitratorId});
  const int& contact_count = count_deliveries<Heartbeat>([](const FrameEvent& event, const auto&) {
    return event.sender.node == kB && event.receiver.node == kArbitratorId;
  });
  start_nodes({kArbitratorId});
  run_for(5s);
  EXPECT_GT(contact_count, 0);
  EXPECT_FALSE(get_monitor().is_serving(kB));
  EXPECT_NE(wait_for_completion(start_write(1)), Completion::kSucceeded);
}

TEST_P(ScenarioTest, Case04ArbitratorDisconnect) {
  options_.shape.group_count = 1;  // A second, whole group would replace the arbitrator.
  start_cluster();
  const ViewNumber view = get_view().number;
  isolate_nodes({kA});
  get_network().partition_hosts(peers_, {kArbitratorId});
  get_network().break_connections(kArbitratorId);
  Call write = start_write();
  run_for(900ms);
  EXPECT_EQ(get_view().number, view);
  EXPECT_NE(write.completion, Completion::kSucceeded);

  get_network().heal_partitions();
  isolate_nodes({kA});
  EXPECT_EQ(wait_for_completion(write), Completion::kSucceeded);
  EXPECT_TRUE(is_live(kB));
}

TEST_P(ScenarioTest, Case05PartialPartition) {
  start_cluster();
  get_network().partition_hosts({kA}, {kB});
  run_for(3s);
  const ViewNumber view = get_view().number;
  EXPECT_NE(is_live(kA), is_live(kB));
  run_for(12s);
  EXPECT_EQ(get_view().number, view);
  commit_write();
}

TEST_P(ScenarioTest, Case06RestartDuringASplit) {
  start_cluster();
  get_network().partition_hosts(first_side_ + Nodes{kArbitratorId, clients_[0]},
                                second_side_ + Nodes{clients_[1]});
  wait_until_removed(second_side_);
  crash_nodes(second_side_);
  start_nodes(second_side_);
  run_for(10s);
  EXPECT_FALSE(get_monitor().is_serving(kB));
  EXPECT_EQ(wait_for_completion(start_read(1)), Completion::kFailed);
  EXPECT_EQ(commit_write().epoch.generation, 1);
}

TEST_P(ScenarioTest, Case07CorrelatedFailure) {
  options_.shape.group_count = 4;
  start_cluster();
  Call write = commit_write();
  for (const NodeId node : first_side_) {
    crash_nodes({node});
    run_for(1ms);
  }
  const TimePoint crash_time = get_simulation().get_time();
  wait_until_removed(first_side_);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  EXPECT_LT(get_simulation().get_time() - crash_time, 500ms);
}

TEST_P(ScenarioTest, Case35TwoVotersForgetAChosenView) {
  start_cluster();
  const NodeId old_disk_node = first_side_[1];
  const DiskImage old_image = get_disk(old_disk_node).get_durable_image();
  get_network().partition_hosts(first_side_ + Nodes{kArbitratorId}, second_side_);
  wait_until_removed(second_side_);
  commit_write();
  // Connections time out, so that no frame about the chosen view arrives after the heal.
  crash_nodes(first_side_);
  run_for(6s);
  const ViewNumber chosen_view = get_view().number;

  const std::array images = {get_disk(kA).get_image(), get_disk(old_disk_node).get_image()};
  get_disk(kA).set_image({});
  get_disk(old_disk_node).set_image(old_image);
  get_network().heal_partitions();
  isolate_nodes({kArbitratorId});
  start_nodes(first_side_);
  run_for(10s);
  for (const NodeId node : {kB, old_disk_node}) {
    const NodeStatus status = cluster_->get_operator().fetch_status(node).value();
    EXPECT_LT(status.view.value().number, chosen_view);
    EXPECT_FALSE(status.is_serving);
  }

  // The original disks let the cluster recover for the final checks.
  crash_nodes(first_side_);
  get_disk(kA).set_image(images[0]);
  get_disk(old_disk_node).set_image(images[1]);
}

TEST_P(ScenarioTest, Case36ExcludedNodeKeepsItsMemory) {
  start_cluster();
  const Incarnation incarnation = get_simulation().get_incarnation(kB);
  isolate_nodes(peers_);
  wait_until_removed(peers_);
  Call write = commit_write({.is_durable = true});
  crash_nodes({kA});
  get_network().heal_partitions();
  start_nodes({kA});
  serve_from(kB);
  EXPECT_EQ(get_simulation().get_incarnation(kB), incarnation);
  EXPECT_EQ(get_view().get_generation(), 1);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

TEST_P(ScenarioTest, Case37RestartWhileThePeerIsUnreachable) {
  start_cluster();
  Call write = commit_write();
  ASSERT_LT(get_monitor().get_durable_epoch(), write.epoch);
  isolate_nodes(peers_);
  crash_nodes({kA});
  start_nodes({kA});
  Call read = start_read();
  run_for(30s);
  EXPECT_EQ(read.completion, Completion::kFailed);
  EXPECT_FALSE(is_live(kA));

  get_network().heal_partitions();
  serve_from(kA);
  EXPECT_EQ(get_view().get_generation(), 1);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

TEST_P(ScenarioTest, SplitWhileTheLeadersGroupCannotReachTheArbitrator) {
  start_cluster();
  get_network().partition_hosts({kArbitratorId}, Nodes{kA} + peers_);
  run_for(200ms);
  get_network().partition_hosts(first_side_, second_side_);
  run_for(3s);
  // The first group is offline until it reaches its witness, the arbitrator.
  EXPECT_TRUE(get_view().get_group(kA).is_sealed());
  commit_steps({{history::StepKind::kSetStamp, remote_key_}}, {.is_durable = true});
  EXPECT_FALSE(get_monitor().is_serving(kA) || get_monitor().is_serving(kB));
  get_network().heal_partitions();
  get_network().partition_hosts(first_side_, second_side_);
  run_for(1s);
  EXPECT_NE(get_monitor().is_serving(kA), get_monitor().is_serving(kB));
  commit_write();
}

class RestartDuringSplitScenarioTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Replicas, RestartDuringSplitScenarioTest, testing::Values(2),
                         testing::PrintToStringParamName());

// The arbitrator reaches both sides. It is draining, so no view can suspend either of them.
TEST_P(RestartDuringSplitScenarioTest, SuccessorDoesNotResumeTheServiceOfEitherSide) {
  start_cluster();
  const NodeId first = witnesses_.front();
  const NodeId second = witnesses_.back();
  crash_nodes({kB, second});
  wait_until_removed({kB, second});
  run_for(300ms);
  start_nodes({second});
  wait_until("new witnesses", [&] { return !get_view().get_group(kA).former_witnesses.empty(); });
  cluster_->get_operator().send_exit_signal(kArbitratorId);
  get_network().partition_hosts({kA, first}, {second});
  run_for(3s);
  for (const NodeId node : {second, first}) {
    cluster_->get_operator().send_exit_signal(node);
    wait_until("the exit", [&] { return !get_simulation().is_running(node); });
    start_nodes({node});
    wait_until("the successor", [&] { return is_live(node); });
    ASSERT_EQ(get_view().get_group(node).live.size(), 2);
    EXPECT_FALSE(cluster_->run_until(
        [&] { return get_monitor().is_serving(first) || get_monitor().is_serving(second); }, 1s));
  }
  get_network().heal_partitions();
  wait_until("the exit of the arbitrator",
             [&] { return !get_simulation().is_running(kArbitratorId); });
}

}  // namespace
}  // namespace tessdb::sim
