// Orderly exits while the last commits are not durable.

#include "cluster/durability/disk_messages.h"
#include "cluster/durability/epoch_messages.h"
#include "cluster/replication/exit_record.h"
#include "cluster/replication/messages.h"
#include "cluster/replication/witness_store_messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class ExitScenarioTest : public ScenarioTest {
 protected:
  void start_cluster() {
    ScenarioTest::start_cluster();
    get_simulation().set_exit_handler(
        [this](NodeId node, const Status& status) { exit_codes_[node] = status.get_code(); });
  }

  // No epoch becomes durable until release_frames.
  Call commit_volatile_writes() {
    intercept_frames<EpochReport>(FrameAction::kHold,
                                  [](const FrameEvent&, const auto&) { return true; });
    EXPECT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
    return commit_write();
  }

  // The hosts restart afterwards.
  void terminate_nodes(const Nodes& nodes, ErrorCode expected_code = ErrorCode::kOk) {
    exit_codes_.clear();
    for (const NodeId node : nodes) {
      cluster_->get_operator().send_exit_signal(node);
    }
    wait_until(
        "the exits", [&] { return exit_codes_.size() == nodes.size(); }, 5s);
    for (const NodeId node : nodes) {
      EXPECT_EQ(exit_codes_.at(node), expected_code) << "node " << node.value;
    }
    cut_power(nodes);
  }

  // The isolation keeps every view from changing meanwhile.
  void terminate_at_once(const Nodes& nodes) {
    for (const NodeId node : nodes) {
      isolate_nodes({node});
    }
    terminate_nodes(nodes);
    release_frames();
    cluster_->heal_network();
  }

  void wait_until_serving(NodeId node) {
    wait_until("service", [&] { return get_monitor().is_serving(node); });
    run_for(2s);  // The clients refuse requests until they have reconnected.
  }

  void expect_no_loss(Call write, NodeId serving_node = kA) {
    wait_until_serving(serving_node);
    EXPECT_EQ(read_field(key_, history::kStamp), write.id);
    expect_transfer_count(1);
    EXPECT_EQ(query_outcome(write), Answer::kCommitted);
    const Epoch epoch = get_monitor().get_durable_epoch();
    wait_until("a durable epoch",
               [&] { return get_monitor().get_durable_epoch().number > epoch.number + 5; });
    EXPECT_EQ(get_view().get_generation(), 1);
  }

  void expect_no_loss_after_exit_of_all() {
    start_cluster();
    Call write = commit_volatile_writes();
    terminate_at_once(cluster_->list_processes());
    start_nodes(cluster_->list_processes());
    expect_no_loss(write);
  }

  std::map<NodeId, ErrorCode> exit_codes_;
};

INSTANTIATE_TEST_SUITE_P(Replicas, ExitScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

TEST_P(ExitScenarioTest, AllProcessesExit) { expect_no_loss_after_exit_of_all(); }

TEST_P(ExitScenarioTest, AllProcessesWithSeveralWorkersExit) {
  options_.shape.group_count = 3;
  options_.shape.worker_count = 2;
  expect_no_loss_after_exit_of_all();
}

TEST_P(ExitScenarioTest, OneGroupExitsWhileTheOthersRun) {
  start_cluster();
  Call write = commit_volatile_writes();
  terminate_at_once(Nodes{kA} + peers_);
  run_for(3s);
  start_nodes(peers_);
  expect_no_loss(write, kB);
}

TEST_P(ExitScenarioTest, BackupKeepsTheRecordsThatItDidNotKnowToBeCommitted) {
  start_cluster();
  const int& tail_count =
      count_deliveries<WriteWitnessPiece>([](const FrameEvent& event, const auto& piece) {
        return event.sender.node == kB && piece.header.coverage && !piece.records.bytes.empty();
      });
  Call write = commit_volatile_writes();
  crash_nodes({kA});
  get_disk(kA).set_image({});
  terminate_at_once(peers_);
  EXPECT_GT(tail_count, 0);
  start_nodes(Nodes{kA} + peers_);
  expect_no_loss(write);
}

TEST_P(ExitScenarioTest, WitnessesExitWithTheOnlyCopyOfACommit) {
  start_cluster();
  crash_nodes({kA});
  run_for(1s);
  Call write = commit_volatile_writes();
  crash_nodes(peers_);
  for (const NodeId peer : peers_) {
    get_disk(peer).set_image({});
  }
  terminate_at_once(witnesses_ + Nodes{kArbitratorId});
  start_nodes(cluster_->list_processes());
  expect_no_loss(write);
}

TEST_P(ExitScenarioTest, AllProcessesExitWhileARackIsAbsent) {
  start_cluster();
  cut_power(second_side_);
  run_for(2s);
  Call write = commit_volatile_writes();
  terminate_at_once(first_side_ + Nodes{kArbitratorId});
  start_nodes(first_side_ + Nodes{kArbitratorId});
  expect_no_loss(write);
}

// A view that it has not learned may list it in the place of the crashed one.
TEST_P(ExitScenarioTest, RestartedArbitratorSavesTheLogThatItFollowsUnlisted) {
  start_cluster();
  cut_power(second_side_);
  run_for(2s);
  cut_power({kArbitratorId});
  start_nodes({kArbitratorId});
  run_for(500ms);
  ASSERT_FALSE(is_live(kArbitratorId));
  std::map<PartitionId, LogPosition> recorded_ends;
  std::map<PartitionId, LogPosition> stored_ends;
  count_deliveries<LogsClosed>([&](const FrameEvent&, const LogsClosed& closed) {
    recorded_ends = closed.ends.witnesses;
    return true;
  });
  terminate_nodes({kArbitratorId});
  count_deliveries<StoredWitnessLog>([&](const FrameEvent&, const StoredWitnessLog& stored) {
    stored_ends[stored.partition] = stored.tail.value().header.last;
    return true;
  });
  start_nodes({kArbitratorId});
  run_for(500ms);
  EXPECT_EQ(recorded_ends.size(), cluster_->get_topology().get_partition_count());
  EXPECT_EQ(stored_ends, recorded_ends);
}

// No witness has had the records between the end of A's disk and that of B's.
TEST_P(ExitScenarioTest, SuspendedSuccessorKeepsTheRecordsThatACrashedPeerLacks) {
  options_.shape.replica_count = 2;
  options_.config.durability.checkpoint_interval = 1h;
  start_cluster();
  // The drain must end before the next epoch, whose held reports block the links to the leader. A
  // scan of the load would delay it.
  cluster_->set_load(0);
  run_for(300ms);
  const Epoch epoch = get_monitor().get_durable_epoch();
  wait_until("an epoch", [&] { return get_monitor().get_durable_epoch() > epoch; });
  run_for(15ms);  // All reports of that epoch arrive.
  Call write = commit_volatile_writes();
  run_for(10ms);
  intercept_frames<StreamRequest>(FrameAction::kBreak, [](const FrameEvent& event, const auto&) {
    return event.receiver.node == kA;
  });
  cluster_->get_operator().send_exit_signal(kB);
  wait_until_removed({kB});
  cluster_->set_load(200);
  run_for(5ms);
  const Nodes others = witnesses_ + Nodes{kArbitratorId};
  pause_nodes(others);
  cut_power({kA});
  terminate_nodes({kB});
  release_frames();
  start_nodes({kB});
  run_for(500ms);
  resume_nodes(others);
  expect_no_loss(write, kB);
  restart_with_empty_disk(kB);
  start_nodes({kA});
  expect_no_loss(write);
}

TEST_P(ExitScenarioTest, AllProcessesExitWhileAGroupIsOffline) {
  options_.shape.group_count = 3;
  start_cluster();
  const Nodes offline_nodes = cluster_->list_group(GroupId{1});
  Nodes others = cluster_->list_processes();
  for (const NodeId node : offline_nodes) {
    crash_nodes({node});
    std::erase(others, node);
    run_for(1s);
  }
  ASSERT_TRUE(get_view().get_group(offline_nodes.front()).is_sealed());
  Call write = commit_volatile_writes();
  terminate_at_once(others);
  start_nodes(others);
  expect_no_loss(write);
}

TEST_P(ExitScenarioTest, SuccessorsExitAndCrashDuringTheirRestores) {
  start_cluster();
  Call write = commit_volatile_writes();
  const Nodes group = Nodes{kA} + peers_;
  terminate_at_once(group);
  const int& restore_count = intercept_frames<RestoreEnded>(
      FrameAction::kHold, [](const FrameEvent&, const auto&) { return true; });
  for (const bool is_crash : {true, false, true}) {
    const int earlier_count = restore_count;
    start_nodes(group);
    run_for(3s);
    EXPECT_GT(restore_count, earlier_count);
    is_crash ? cut_power(group) : terminate_nodes(group);
    run_for(3s);
  }
  release_frames();
  start_nodes(group);
  expect_no_loss(write);
}

TEST_P(ExitScenarioTest, PowerFailsWhileOnlyOneGroupIsStillRestoring) {
  start_cluster();
  Call write = commit_volatile_writes();
  terminate_at_once(cluster_->list_processes());
  intercept_frames<RestoreEnded>(FrameAction::kHold, [&](const FrameEvent& event, const auto&) {
    return std::ranges::count(witnesses_, event.receiver.node) > 0;
  });
  start_nodes(cluster_->list_processes());
  run_for(5s);
  cut_power(cluster_->list_processes());
  release_frames();
  start_nodes(cluster_->list_processes());
  expect_no_loss(write);
}

TEST_P(ExitScenarioTest, DrainedRackKeepsTheCommitsThroughADeclaration) {
  start_cluster();
  for (const NodeId node : first_side_) {
    terminate_nodes({node});
  }
  Nodes last_nodes = {kB, witnesses_.back()};
  for (const NodeId node : second_side_) {
    if (std::ranges::count(last_nodes, node) == 0) {
      terminate_nodes({node});
    }
  }
  Call write = commit_volatile_writes();
  terminate_at_once(last_nodes + Nodes{kArbitratorId});
  for (const NodeId node : last_nodes) {
    get_disk(node).set_image({});
  }
  start_nodes(first_side_ + Nodes{kArbitratorId});
  run_for(3s);
  ASSERT_EQ(
      to_string(cluster_->get_operator().run_command(kA, DeclareStoppedCommand{second_side_}, 20s)),
      "ok");
  wait_until_serving(kA);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  expect_transfer_count(1);
}

TEST_P(ExitScenarioTest, FormerWitnessDoesNotWaitForAStoppedArbitrator) {
  start_cluster();
  for (const NodeId peer : peers_) {
    terminate_nodes({peer});
  }
  intercept_frames<BackfillRequest>(FrameAction::kHold, [](const FrameEvent& event, const auto&) {
    return event.sender.node == kArbitratorId;
  });
  const NodeId witness = witnesses_.back();
  cluster_->get_operator().send_exit_signal(witness);
  wait_until_removed({witness});
  crash_nodes({kArbitratorId});
  wait_until(
      "the exit", [&] { return exit_codes_.contains(witness); }, 3s);
  release_frames();
}

TEST_P(ExitScenarioTest, ExitReplacesADeletedCheckpoint) {
  start_cluster();
  run_for(3s);
  for (const NodeId peer : peers_) {
    restart_with_empty_disk(peer);
  }
  wait_until_healthy();
  Call write = commit_volatile_writes();
  crash_nodes({kA});
  get_disk(kA).set_image({});
  for (const NodeId peer : peers_) {
    for (const auto& [name, content] : get_disk(peer).get_image()) {
      if (name.starts_with("checkpoint")) {
        get_disk(peer).remove_file(name);
      }
    }
    isolate_nodes({peer});
    cluster_->get_operator().send_exit_signal(peer, /*is_repeated=*/true);
  }
  terminate_at_once(peers_);
  start_nodes(Nodes{kA} + peers_);
  expect_no_loss(write);
}

TEST_P(ExitScenarioTest, SuccessorsHaveOtherWorkerCounts) {
  start_cluster();
  Call write = commit_volatile_writes();
  terminate_at_once(cluster_->list_processes());
  ClusterConfig config = get_simulation().get_config();
  for (const NodeId node : cluster_->get_topology().list_members()) {
    config.topology.nodes[node.value].description.worker_count = 2;
  }
  get_simulation().set_config(std::move(config));
  start_nodes(cluster_->list_processes());
  expect_no_loss(write);
}

TEST_P(ExitScenarioTest, LeadersRackReturnsAlone) {
  start_cluster();
  Call write = commit_volatile_writes();
  terminate_at_once(cluster_->list_processes());
  start_nodes(first_side_ + Nodes{kArbitratorId});
  expect_no_loss(write);
}

// The leader's rack may have served since, if the arbitrator's directory is an old copy.
TEST_P(ExitScenarioTest, OtherRackWaitsForTheLeaderOrADeclaration) {
  start_cluster();
  Call write = commit_volatile_writes();
  terminate_at_once(cluster_->list_processes());
  const Nodes rack = {kB, witnesses_.back()};
  start_nodes(rack + Nodes{kArbitratorId});
  run_for(5s);
  EXPECT_FALSE(get_monitor().is_serving(kB));
  DeclareStoppedCommand declaration{cluster_->get_topology().list_members()};
  std::erase_if(declaration.nodes, [&](NodeId node) { return std::ranges::count(rack, node) > 0; });
  ASSERT_EQ(to_string(cluster_->get_operator().run_command(kB, declaration, 20s)), "ok");
  wait_until_serving(kB);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  expect_transfer_count(1);
  for (const NodeId node : declaration.nodes) {
    get_disk(node).set_image({});
  }
}

TEST_P(ExitScenarioTest, RecordOfAnEarlierExitProvesNothing) {
  start_cluster();
  const Nodes group = Nodes{kA} + peers_;
  terminate_at_once(group);
  const DiskImage old_image = get_disk(kA).get_image();
  start_nodes(group);
  wait_until_healthy();
  Call write = commit_write();
  run_for(1s);
  cut_power(group);
  get_disk(kA).set_image(old_image);
  start_nodes(group);
  wait_until_serving(kB);
  EXPECT_EQ(get_view().get_generation(), 2);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

TEST_P(ExitScenarioTest, SuccessorWithoutItsTailDoesNotServeIt) {
  start_cluster();
  commit_volatile_writes();
  crash_nodes({kA});
  terminate_at_once(peers_);
  for (const NodeId peer : peers_) {
    DiskImage image = get_disk(peer).get_image();
    EXPECT_GT(
        std::erase_if(image, [](const auto& file) { return file.first.starts_with("witness."); }),
        0);
    get_disk(peer).set_image(image);
  }
  start_nodes(Nodes{kA} + peers_);
  wait_until_healthy();
  EXPECT_EQ(get_view().get_generation(), 2);
}

TEST_P(ExitScenarioTest, ExitFailsIfTheDiskDoes) {
  start_cluster();
  get_disk(kB).get_conditions().is_failing = true;
  commit_write();
  terminate_nodes({kB}, ErrorCode::kIoError);
}

TEST_P(ExitScenarioTest, ExitFailsIfTheDiskIsFull) {
  start_cluster();
  commit_write();
  get_disk(kB).get_conditions().is_full = true;
  isolate_nodes({kB});
  terminate_nodes({kB}, ErrorCode::kIoError);
}

}  // namespace
}  // namespace tessdb::sim
