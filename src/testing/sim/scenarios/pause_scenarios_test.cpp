#include "cluster/membership/messages.h"
#include "cluster/replication/messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

TEST_P(ScenarioTest, Case02EvictedNodeResumes) {
  start_cluster();
  // The second client can reach only A, so it does not learn of the eviction.
  get_network().partition_hosts({clients_[1]}, peers_ + witnesses_);
  pause_nodes({kA});
  wait_until_removed({kA});
  Call write = commit_write();
  const int& queued_count = count_deliveries<ExecuteRequest>(
      [&](const FrameEvent& event, const auto&) { return event.sender.node == clients_[1]; });
  Call read = start_read(1);
  run_for(5ms);

  // The worker runs first, while it still believes that it is the primary.
  get_simulation().pause_thread(get_worker_endpoint(kA, 0), {});
  run_for(5ms);
  EXPECT_GT(queued_count, 0);
  resume_nodes({kA});
  if (wait_for_completion(read) == Completion::kSucceeded) {
    EXPECT_EQ(read.reads.at(0).minimum, write.id);
  }
  wait_until_healthy();
  for (const auto& [number, view] : get_monitor().get_views()) {
    EXPECT_NE(find_member(view.get_group(kB).live, kB), nullptr) << number.value;
  }
}

TEST_P(ScenarioTest, Case13RetryStorm) {
  constexpr int kRate = 4000;
  options_.workload.key_count = 64;
  options_.workload.timeout = 100ms;
  start_cluster();
  cluster_->set_load(kRate);
  const int& request_count =
      count_deliveries<ExecuteRequest>([](const auto&, const auto&) { return true; });
  run_for(500ms);
  const int normal_request_count = request_count;
  pause_nodes({kA}, 300ms);
  run_for(500ms);
  EXPECT_GT(get_counter("node_suspensions_total"), 0);
  EXPECT_LT(request_count - normal_request_count, 1.5 * normal_request_count);

  const history::Timestamp recovery_time = get_simulation().get_time().time_since_epoch().count();
  run_for(500ms);
  const auto is_fast_after_recovery = [&](Call operation) {
    return operation.start_time > recovery_time && operation.completion != Completion::kFailed &&
           Duration(operation.end_time - operation.start_time) < 5ms;
  };
  const auto& operations = cluster_->get_history().operations;
  EXPECT_GT(std::count_if(operations.begin(), operations.end(), is_fast_after_recovery),
            0.9 * kRate / 2);
}

TEST_P(ScenarioTest, Case32PromotionWhileThePrimaryStillCommits) {
  start_cluster();
  pause_nodes({kB});
  wait_until("the suspension", [&] { return get_monitor().is_suspended(kB); });
  commit_write();
  // Only the control threads of B's peers stop, so their workers keep committing.
  for (const NodeId node : cluster_->list_peers(kB)) {
    get_simulation().pause_thread(get_control_endpoint(node), kIndefinitely);
  }
  get_network().partition_hosts({kB}, cluster_->list_peers(kB));
  get_network().partition_hosts({clients_[1]}, witnesses_ + Nodes{kB});
  const int& fetch_count = count_deliveries<FetchResponse>(
      [&](const auto&, const auto&) { return get_view().get_group(kB).is_promoting; });
  resume_nodes({kB});

  history::OperationId last_commit = 0;
  while (fetch_count == 0) {
    Call write = start_write(1);
    wait_until("a commit or the fetch",
               [&] { return fetch_count > 0 || write.end_time != history::kNoCompletion; });
    last_commit = write.completion == Completion::kSucceeded ? write.id : last_commit;
    ASSERT_LT(get_simulation().get_time(), TimePoint(10s));
  }
  EXPECT_GT(last_commit, 0);
  EXPECT_GE(read_field(key_, history::kStamp), last_commit);
  EXPECT_TRUE(is_live(kB));
}

TEST_P(ScenarioTest, Case33WitnessPausesAndThePeersOfBothDie) {
  options_.shape.group_count = 3;
  start_cluster();
  const NodeId witness = first_side_[1];
  // The next witnesses cannot store the older records, so the promotion needs the former ones.
  for (const NodeId node : witnesses_) {
    get_simulation().pause_thread({node, kWitnessStoreActor}, kIndefinitely);
  }
  pause_nodes({kA});
  run_for(1s);
  ASSERT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
  ASSERT_NE(find_member(get_view().get_group(kA).witnesses, witness), nullptr);
  pause_nodes({witness});
  Call stalled_write = commit_write();
  EXPECT_LT(Duration(stalled_write.end_time - stalled_write.start_time), 50ms);
  run_for(1s);
  Call write = commit_write();
  crash_nodes(second_side_);
  resume_nodes(first_side_);
  run_for(1s);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  expect_transfer_count(1);
  EXPECT_EQ(get_view().get_generation(), 1);
  EXPECT_GT(get_counter("replication_former_witness_fetches_total"), 0);
}

TEST_P(ScenarioTest, Case33WitnessesReturnToTheirFirstGroup) {
  options_.shape.group_count = 3;
  start_cluster();
  pause_nodes({kA});
  ASSERT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
  for (const NodeId witness : {first_side_[1], first_side_[2]}) {
    pause_nodes({witness});
    commit_write();
    resume_nodes({witness});
    wait_until("the resumption", [&] { return is_live(witness); });
    run_for(200ms);
  }
  Call write = commit_write();
  ASSERT_EQ(get_counter("witness_replacements_total"), 2);
  ASSERT_NE(find_member(get_view().get_group(kA).witnesses, first_side_[1]), nullptr);
  crash_nodes(second_side_);
  resume_nodes({kA});
  run_for(1s);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  expect_transfer_count(1);
  EXPECT_EQ(get_view().get_generation(), 1);
}

TEST_P(ScenarioTest, WitnessesAreReplacedDuringAPromotion) {
  options_.shape.group_count = 3;
  start_cluster();
  pause_nodes({kA});
  Call write = commit_write();
  const int& response_count =
      intercept_frames<FetchResponse>(FrameAction::kHold, match_receiver(kA));
  crash_nodes(peers_);
  resume_nodes({kA});
  wait_until("the fetch", [&] { return response_count > 0; });
  crash_nodes({first_side_[1]});
  wait_until("the replacement", [&] { return !get_view().get_group(kA).former_witnesses.empty(); });
  ASSERT_TRUE(get_view().get_group(kA).is_promoting);
  release_frames();
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  EXPECT_EQ(get_view().get_generation(), 1);
}

TEST_P(ScenarioTest, Case33WithTwoGroupsAndTheLossOfOneGroupsPeers) {
  start_cluster();
  pause_nodes({kA});
  ASSERT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
  pause_nodes({first_side_[1]});
  Call write = commit_write();
  EXPECT_LT(Duration(write.end_time - write.start_time), 60ms);
  crash_nodes(peers_);
  run_for(3s);
  resume_nodes(first_side_);
  run_for(2s);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  expect_transfer_count(1);
  EXPECT_EQ(get_view().get_generation(), 1);
}

TEST_P(ScenarioTest, Case33WithTwoGroupsBeforeTheExclusionTimeout) {
  start_cluster();
  pause_nodes({kA});
  Call write = commit_write();
  pause_nodes({first_side_[1]});
  run_for(300ms);
  crash_nodes(second_side_);
  run_for(3s);
  resume_nodes(first_side_);
  run_for(2s);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  EXPECT_EQ(get_view().get_generation(), 1);
}

TEST_P(ScenarioTest, Case33WithTwoGroupsAndTheLossOfAllPeers) {
  start_cluster();
  pause_nodes({kA});
  wait_until("the suspension", [&] { return get_monitor().is_suspended(kA); });
  ASSERT_NE(find_member(get_view().get_group(kA).witnesses, first_side_[1]), nullptr);
  pause_nodes({first_side_[1]});
  wait_until("both exclusions",
             [&] { return !is_live(first_side_[0]) && !is_live(first_side_[1]); });
  ASSERT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
  Call write = commit_write();
  crash_nodes(second_side_);
  resume_nodes(first_side_);
  run_for(1s);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  expect_transfer_count(1);
  EXPECT_EQ(get_view().get_generation(), 1);
}

TEST_P(ScenarioTest, Case34PrimaryDiesBeforeItUsesTheWitnesses) {
  start_cluster();
  // From the moment of the reply, A replicates nothing, not even the commit LSN.
  const int& reply_count = intercept_frames<ExecuteReply>(
      FrameAction::kDeliver,
      [&](const FrameEvent& event, const auto&) { return event.receiver.node == clients_[0]; });
  const auto is_after_reply = [&](const FrameEvent& event, const auto&) {
    return reply_count > 0 && event.sender.node == kA;
  };
  intercept_frames<LogBatch>(FrameAction::kBreak, is_after_reply);
  intercept_frames<StreamProbe>(FrameAction::kBreak, is_after_reply);
  intercept_frames<StreamStart>(FrameAction::kBreak, is_after_reply);
  Call write = commit_write();
  pause_nodes({kB});
  wait_until("the suspension", [&] { return get_monitor().is_suspended(kB); });
  crash_nodes(cluster_->list_peers(kB));
  resume_nodes({kB});

  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  EXPECT_GT(get_counter("replication_promotions_total"), 0);
  EXPECT_EQ(get_view().get_generation(), 1);
}

TEST_P(ScenarioTest, NodeThrottledInPhaseWithTheEpochsIsRemovedUnderLoad) {
  start_cluster();
  for (int period_count = 0; period_count < 500; ++period_count) {
    pause_nodes({kB}, 9ms);
    run_for(10ms);
  }
  EXPECT_FALSE(is_live(kB));
  EXPECT_TRUE(is_live(kA));
}

class ThreeReplicaScenarioTest : public ScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Replicas, ThreeReplicaScenarioTest, testing::Values(3),
                         testing::PrintToStringParamName());

TEST_P(ThreeReplicaScenarioTest, PromotedNodeHasTrimmedItsLogBeyondTheWitnesses) {
  constexpr NodeId kThirdReplica{3};
  options_.config.replication.retained_log_bytes = 1;
  options_.config.durability.epoch_interval = 500ms;
  start_cluster();
  cluster_->set_load(0);
  commit_write({.is_durable = true});
  // Only B learns the last commit LSN, and the witnesses receive no record.
  commit_write();
  const auto involves_third_replica = [&](const FrameEvent& event, const auto&) {
    return event.sender.node == kThirdReplica || event.receiver.node == kThirdReplica;
  };
  intercept_frames<LogBatch>(FrameAction::kHold, involves_third_replica);
  get_network().block_direction(kA, kThirdReplica);
  const int& start_count =
      count_deliveries<StreamStart>([&](const FrameEvent& event, const StreamStart& start) {
        return event.sender.node == kThirdReplica && start.header.partition == PartitionId{0};
      });
  run_for(12ms);
  pause_nodes({kB});
  crash_nodes({kA});
  wait_until("a witness log", [&] { return start_count > 0; });
  crash_nodes({kThirdReplica});
  resume_nodes({kB});
  EXPECT_EQ(commit_write().epoch.generation, 1);
}

// The first view makes the arbitrator a supervisor, and the new leader needs a second one at once.
TEST_P(ScenarioTest, ArbitratorDoesNotCompeteWithANewLeader) {
  options_.shape.group_count = 3;
  start_cluster();
  run_for(1s);
  get_network().get_conditions().latency = {1ms, 1ms};
  const int& request_count =
      count_deliveries<VoteRequest>([](const FrameEvent& event, const VoteRequest&) {
        return event.sender.node == kArbitratorId;
      });
  intercept_frames<Heartbeat>(FrameAction::kHold, [&](const FrameEvent& event, const Heartbeat&) {
    return event.sender.node == kArbitratorId && event.receiver.node == kB &&
           get_view().leader == kB;
  });
  crash_nodes({kA, first_side_[1]});
  pause_nodes({first_side_[2]});
  wait_until_removed({kA});
  run_for(40ms);
  release_frames();
  run_for(50ms);
  EXPECT_EQ(request_count, 0);
}

}  // namespace
}  // namespace tessdb::sim
