// One machine has a slow disk or link. It costs only its own group, which moves off it.

#include "cluster/membership/messages.h"
#include "cluster/replication/messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class SlowMachineScenarioTest : public ScenarioTest {
 protected:
  SlowMachineScenarioTest() {
    options_.shape.group_count = 3;
    options_.config.membership = {};
    // A slow disk writes few large files.
    options_.config.durability.log_segment_bytes = DurabilitySettings().log_segment_bytes;
    options_.config.replication.copy_piece_bytes = 16 * kKiB;
  }

  void start_cluster() {
    ScenarioTest::start_cluster();
    cluster_->set_load(50);
  }
  void set_sync_latency(NodeId node, DurationRange latency) {
    get_disk(node).get_conditions().sync_latency = latency;
  }
  void set_link_delay(NodeId node, DurationRange delay) {
    get_network().get_conditions().host_links[node].delay = delay;
  }
  void reset_links() { get_network().get_conditions().host_links.clear(); }

  // Returns the share of the writes to `key` that take over 5 ms. None may fail.
  double measure_late_share(history::Key key, Duration duration) {
    std::vector<const history::Operation*> writes;
    int late_count = 0;
    for (Duration elapsed{}; elapsed < duration; elapsed += 50ms) {
      writes.push_back(&start_call({{history::StepKind::kSetStamp, key}}, {.timeout = 200ms}));
      run_for(5ms);
      late_count += writes.back()->completion == Completion::kSucceeded ? 0 : 1;
      run_for(45ms);
      max_durable_lag_ =
          std::max(max_durable_lag_,
                   Duration(1ms * get_simulation().sum_metrics(
                                      get_view().leader)["durable_epoch_lag_milliseconds"]));
    }
    run_for(200ms);
    EXPECT_EQ(std::ranges::count(writes, Completion::kSucceeded, &history::Operation::completion),
              std::ssize(writes));
    return static_cast<double>(late_count) / static_cast<double>(writes.size());
  }

  // Returns how many of `write_count` writes take over 10 ms.
  int count_late_writes(int write_count) {
    int late_count = 0;
    for (int index = 0; index < write_count; ++index) {
      Call write = start_write();
      run_for(10ms);
      late_count += write.completion == Completion::kSucceeded ? 0 : 1;
    }
    return late_count;
  }

  void expect_lasting_disk_exclusion(DurationRange latency) {
    start_cluster();
    set_sync_latency(kA, latency);
    EXPECT_LE(measure_late_share(remote_key_, 5s), 0.03);
    EXPECT_TRUE(has_bad_disk(kA));
    max_durable_lag_ = {};
    for (int second = 0; second < 15; ++second) {
      EXPECT_EQ(measure_late_share(remote_key_, 1s), 0);
      ASSERT_TRUE(has_bad_disk(kA)) << second;
    }
    EXPECT_LE(max_durable_lag_ / 1ms, 300);
    EXPECT_EQ(get_counter("write_refusal_periods_total"), 0);
    set_sync_latency(kA, DiskConditions().sync_latency);
    wait_until(
        "the return of the disk", [&] { return !has_bad_disk(kA); }, 5s);
  }

  void expect_lasting_suspension(NodeId node, DurationRange delay) {
    start_cluster();
    const history::Key key = find_key(node);
    set_link_delay(node, delay);
    wait_until(
        "the suspension", [&] { return !is_live(node); }, 6s);
    run_for(1s);
    const ViewNumber view = get_view().number;
    EXPECT_EQ(measure_late_share(key, 15s), 0);
    EXPECT_EQ(get_view().number, view);
    reset_links();
    wait_until(
        "the readmission", [&] { return is_live(node); }, 6s);
  }

  void expect_suspension_of_stalled_worker(PauseKind kind, Duration timeout) {
    start_cluster();
    run_for(2s);
    set_link_delay(kA, {15ms, 16ms});
    run_for(500ms);
    ASSERT_TRUE(is_live(kA) && is_live(kB));
    get_simulation().pause_thread(get_worker_endpoint(kB, 0), 2s, kind);
    wait_until(
        "a suspension", [&] { return !is_live(kA) || !is_live(kB); }, timeout);
    EXPECT_TRUE(is_live(kA));
  }

  Duration max_durable_lag_{};
};
INSTANTIATE_TEST_SUITE_P(Replicas, SlowMachineScenarioTest, testing::Values(2),
                         testing::PrintToStringParamName());

TEST_P(SlowMachineScenarioTest, DiskWithSyncsOf300MsStaysExcluded) {
  expect_lasting_disk_exclusion({300ms, 300ms});
}

TEST_P(SlowMachineScenarioTest, DiskWithSyncsOf650MsStaysExcluded) {
  expect_lasting_disk_exclusion({650ms, 650ms});
}

TEST_P(SlowMachineScenarioTest, DiskWithSyncsOfUpToTwoSecondsStaysExcluded) {
  expect_lasting_disk_exclusion({300ms, 2s});
}

TEST_P(SlowMachineScenarioTest, DiskThatStallsRepeatedlyReturnsAfterABackoff) {
  start_cluster();
  for (int count = 0; count < 12; ++count) {
    stall_disks({kA}, 2500ms);
    EXPECT_LE(measure_late_share(remote_key_, 5s), 0.03);
  }
  EXPECT_LE(get_counter("view_changes_total"), 7);
}

TEST_P(SlowMachineScenarioTest, NewLeaderKeepsTheExclusionOfADisk) {
  start_cluster();
  const NodeId node = witnesses_.front();
  set_sync_latency(node, {650ms, 650ms});
  wait_until("the exclusion", [&] { return has_bad_disk(node); });
  crash_nodes({get_view().leader});
  EXPECT_FALSE(cluster_->run_until([&] { return !has_bad_disk(node); }, 5s));
}

TEST_P(SlowMachineScenarioTest, EquallySlowDisksAndLinksChangeNoView) {
  start_cluster();
  const ViewNumber view = get_view().number;
  for (const NodeId node : cluster_->list_processes()) {
    set_sync_latency(node, {100ms, 400ms});
    set_link_delay(node, {3ms, 8ms});
  }
  run_for(30s);
  EXPECT_EQ(get_view().number, view);
}

TEST_P(SlowMachineScenarioTest, LogLeavesAWitnessWithASlowDisk) {
  start_cluster();
  crash_nodes({kA});
  wait_until_removed({kA});
  const NodeId witness = get_view().groups[0].witnesses.front().node;
  set_sync_latency(witness, {650ms, 650ms});
  EXPECT_LE(measure_late_share(remote_key_, 5s), 0.03);
  EXPECT_EQ(find_member(get_view().groups[0].witnesses, witness), nullptr);
  max_durable_lag_ = {};
  EXPECT_EQ(measure_late_share(key_, 10s), 0);
  EXPECT_LE(max_durable_lag_ / 1ms, 300);
}

TEST_P(SlowMachineScenarioTest, SlowDiskOfTheOnlyWitnessDelaysNoCommit) {
  options_.shape.group_count = 8;
  options_.config.replication.copy_piece_bytes = kKiB;
  options_.config.replication.catch_up_log_bytes = 512 * kKiB;  // 8 s of log, as at full load.
  options_.config.replication.uncommitted_log_bytes = 64 * kKiB;
  start_cluster();
  cluster_->set_load(200);
  crash_nodes(first_side_);
  run_for(1s);
  set_sync_latency(kArbitratorId, {1s, 1s});
  EXPECT_LE(measure_late_share(key_, 30s), 0.03);
  EXPECT_EQ(get_counter("write_refusal_periods_total"), 0);
}

TEST_P(SlowMachineScenarioTest, LastReplicaWithSyncsOfOneSecondKeepsEveryGroupWriting) {
  start_cluster();
  crash_nodes(peers_);
  run_for(1s);
  set_sync_latency(kA, {1s, 1s});
  EXPECT_LE(measure_late_share(remote_key_, 25s), 0.03);
  EXPECT_EQ(get_counter("write_refusal_periods_total"), 0);
  EXPECT_EQ(get_counter("group_outages_total"), 0);
}

TEST_P(SlowMachineScenarioTest, StallThatHasEndedDoesNotTakeTheLastReplicaOffline) {
  start_cluster();
  // The stall of another group keeps the durable lag near its limit.
  const Duration max_lag = options_.config.durability.max_durable_lag;
  stall_disks(witnesses_, max_lag - 200ms);
  stall_disks({kA}, max_lag - 1500ms);
  run_for(max_lag - 1s);
  crash_nodes(peers_);
  run_for(3s);
  EXPECT_EQ(get_counter("group_outages_total"), 0);
}

TEST_P(SlowMachineScenarioTest, LastReplicaWithSlowerSyncsStaysOfflineUntilItsDiskRecovers) {
  start_cluster();
  crash_nodes(peers_);
  run_for(1s);
  Call write = commit_write();
  set_sync_latency(kA, {1500ms, 2s});
  EXPECT_LE(measure_late_share(remote_key_, 25s), 0.03);
  EXPECT_EQ(get_counter("group_outages_total"), 1);
  EXPECT_EQ(get_counter("group_returns_total"), 0);
  set_sync_latency(kA, DiskConditions().sync_latency);
  wait_until("the return", [&] { return !get_view().groups[0].is_offline(); });
  run_for(1500ms);  // The client learns the view.
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

TEST_P(SlowMachineScenarioTest, TransfersOfWitnessLogsDoNotQueueOnTheLinkOfTheArbitrator) {
  options_.shape = {.group_count = 4, .replica_count = 2, .partitions_per_worker = 3};
  options_.config.replication.retained_log_bytes = kKiB;
  options_.config.replication.catch_up_log_bytes = 4 * kKiB;
  options_.config.replication.learner_window_bytes = 64 * kKiB;
  options_.config.replication.copy_piece_bytes = 4 * kKiB;
  start_cluster();
  crash_nodes(second_side_);
  cluster_->set_load(1500);
  run_for(4s);
  cluster_->set_load(0);
  run_for(500ms);
  // A piece takes 1 ms, like one of the default size at 1 Gbit/s.
  get_network().get_conditions().host_links[kArbitratorId].transmission_time_per_byte = 250ns;
  start_nodes({second_side_.back()});
  EXPECT_LE(count_late_writes(150), 2);
  EXPECT_GT(get_counter("replication_backfilled_pieces_total"), 100);
  EXPECT_TRUE(get_view().groups[0].former_witnesses.empty());
  EXPECT_FALSE(is_arbitrator_witness(get_view()));
}

TEST_P(SlowMachineScenarioTest, PrimariesDoNotFillTheLinksOfNewWitnesses) {
  options_.shape = {.group_count = 4, .replica_count = 2, .partitions_per_worker = 8};
  options_.config.replication.copy_piece_bytes = 4 * kKiB;
  start_cluster();
  crash_nodes(second_side_);
  cluster_->set_load(1500);
  run_for(4s);
  cluster_->set_load(0);
  run_for(500ms);
  // The arbitrator answers late, so the new witnesses ask the primaries too.
  intercept_frames<BackfillResponse>(FrameAction::kHold, [](const FrameEvent& event, const auto&) {
    return event.sender.node == kArbitratorId;
  });
  for (const NodeId node : first_side_) {
    get_network().get_conditions().host_links[node].transmission_time_per_byte = 250ns;
  }
  start_nodes({second_side_.back()});
  EXPECT_LE(count_late_writes(150), 2);
  EXPECT_GT(get_counter("replication_backfilled_pieces_total"), 100);
}

TEST_P(SlowMachineScenarioTest, LeaderWithALinkDelayOf10MsStaysOut) {
  expect_lasting_suspension(kA, {10ms, 10ms});
}

TEST_P(SlowMachineScenarioTest, NodeWithALinkDelayOf4MsStaysOut) {
  expect_lasting_suspension(NodeId{6}, {4ms, 4ms});
}

TEST_P(SlowMachineScenarioTest, NodeWithAJitteryLinkStaysOut) {
  expect_lasting_suspension(NodeId{4}, {2ms, 20ms});
}

TEST_P(SlowMachineScenarioTest, LinkThatIsSlowRepeatedlyReturnsAfterABackoff) {
  start_cluster();
  for (int count = 0; count < 6; ++count) {
    set_link_delay(kB, {10ms, 10ms});
    run_for(5s);
    reset_links();
    run_for(7s);
  }
  EXPECT_EQ(get_counter("node_suspensions_total"), 3);
}

TEST_P(SlowMachineScenarioTest, LogLeavesAWitnessWithASlowLink) {
  start_cluster();
  crash_nodes({kA});
  wait_until_removed({kA});
  set_link_delay(get_view().groups[0].witnesses.front().node, {10ms, 10ms});
  run_for(6s);
  EXPECT_EQ(measure_late_share(key_, 5s), 0);
}

TEST_P(SlowMachineScenarioTest, LastReplicaWithASlowLinkHandsTheLeadershipOver) {
  start_cluster();
  crash_nodes(second_side_);
  wait_until_removed(second_side_);
  ASSERT_EQ(get_view().leader, kA);
  set_link_delay(kA, {10ms, 10ms});
  run_for(6s);
  EXPECT_NE(get_view().leader, kA);
  const ViewNumber view = get_view().number;
  run_for(20s);
  EXPECT_EQ(get_view().number, view);
  commit_write();
}

// Both nodes of the group are late, so neither reports the other.
TEST_P(SlowMachineScenarioTest, FormerWitnessThatOnlyAnotherGroupReportsAsSlowDoesNotFlap) {
  start_cluster();
  crash_nodes({kA});
  wait_until_removed({kA});
  const std::vector<Member> witnesses = get_view().get_group(kA).witnesses;
  const std::uint32_t first_view = get_view().number.value;
  for (Duration elapsed{}; elapsed < 8s; elapsed += 25ms) {
    for (const Member witness : witnesses) {
      get_simulation().pause_thread(get_worker_endpoint(witness.node, 0), 15ms);
    }
    run_for(25ms);
  }
  EXPECT_NE(get_view().get_group(kA).witnesses, witnesses);
  // A suspension with new witnesses, the return, the backfill, and two changes of primaries.
  EXPECT_LE(get_view().number.value - first_view, 5);
}

TEST_P(SlowMachineScenarioTest, SlowNodeIsNotReplacedByASlowerArbitrator) {
  options_.shape.group_count = 2;
  start_cluster();
  set_link_delay(kArbitratorId, {20ms, 20ms});
  crash_nodes({witnesses_.back()});
  run_for(5s);
  set_link_delay(kB, {5ms, 5ms});
  run_for(10s);
  EXPECT_TRUE(is_live(kB));
}

TEST_P(SlowMachineScenarioTest, SlowLastReplicaReturnsFromASealInFewViews) {
  start_cluster();
  crash_nodes(peers_);
  wait_until_removed(peers_);
  const auto run_slowly = [&](Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 25ms) {
      get_simulation().pause_process(kA, 20ms, PauseKind::kDescheduled);
      run_for(25ms);
    }
  };
  run_slowly(6s);
  const int& cancellation_count =
      count_deliveries<ChosenView>([](const auto&, const ChosenView& chosen) {
        return chosen.proposal.cause.find("cancelled the return") != std::string::npos;
      });
  for (int count = 0; count < 3; ++count) {
    pause_nodes({kA}, 800ms);
    run_for(800ms);
    run_slowly(3s);
  }
  EXPECT_EQ(get_counter("group_returns_total"), 3);
  EXPECT_EQ(cancellation_count, 0);
}

TEST_P(SlowMachineScenarioTest, CongestedLastReplicaGetsNoWitnessSuspended) {
  start_cluster();
  crash_nodes(peers_);
  wait_until_removed(peers_);
  set_link_delay(kA, {10ms, 20ms});
  run_for(2s);
  const std::int64_t suspension_count = get_counter("node_suspensions_total");
  for (std::size_t index = 0; index < 4; ++index) {
    // As after a full queue has dropped a packet twice.
    get_network().block_direction(get_view().groups[0].witnesses.at(index % 2).node, kA);
    run_for(600ms);
    get_network().heal_partitions();
    run_for(1s);
  }
  EXPECT_EQ(get_counter("node_suspensions_total"), suspension_count);
  EXPECT_EQ(get_counter("group_outages_total"), 0);
  commit_write();
}

TEST_P(SlowMachineScenarioTest, BrokenLinkOfACongestedLastReplicaIsRepaired) {
  start_cluster();
  crash_nodes(peers_);
  wait_until_removed(peers_);
  set_link_delay(kA, {10ms, 20ms});
  run_for(2s);
  get_network().block_direction(get_view().groups[0].witnesses.front().node, kA);
  run_for(4s);
  commit_write();
}

TEST_P(SlowMachineScenarioTest, StoppedWorkerIsSuspendedInsteadOfItsCongestedPeer) {
  expect_suspension_of_stalled_worker(PauseKind::kStopped, 250ms);
}

TEST_P(SlowMachineScenarioTest, DescheduledWorkerIsSuspendedInsteadOfItsCongestedPeer) {
  expect_suspension_of_stalled_worker(PauseKind::kDescheduled, 500ms);
}

TEST_P(SlowMachineScenarioTest, CongestedReplicasAreNotPromotedInTurn) {
  start_cluster();
  for (const NodeId node : witnesses_) {
    set_link_delay(node, {10ms, 20ms});
  }
  run_for(5s);
  const auto get_group = [&] { return get_view().get_group(witnesses_.front()); };
  const auto keep_peer_out = [&] {
    get_network().block_direction(witnesses_.front(), witnesses_.back());
    get_network().block_direction(witnesses_.back(), witnesses_.front());
  };
  keep_peer_out();
  run_for(3s);
  ASSERT_EQ(get_group().live.size(), 1);
  const NodeId replica = get_group().live.front().node;
  for (int count = 0; count < 4; ++count) {
    get_network().block_direction(replica, get_group().witnesses.at(0).node);
    run_for(600ms);
    get_network().heal_partitions();
    keep_peer_out();
    run_for(1s);
    ASSERT_TRUE(is_live(replica)) << count;
  }
}

TEST_P(SlowMachineScenarioTest, TimeoutFollowsTheFrequentPausesOfOneHost) {
  start_cluster();
  for (int count = 0; count < 10; ++count) {
    pause_nodes({kB}, 110ms + count % 3 * 30ms);
    run_for(2500ms);
  }
  EXPECT_EQ(get_counter("node_suspensions_total"), 3);
  pause_nodes({kB}, 300ms);
  run_for(250ms);
  EXPECT_FALSE(is_live(kB));
}

TEST_P(SlowMachineScenarioTest, StarvedHostThatAlsoPausesStaysOutUntilItRecovers) {
  start_cluster();
  const auto starve_node = [&](Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 2ms) {
      get_simulation().pause_process(kB, 1ms, PauseKind::kDescheduled);
      run_for(2ms);
    }
  };
  starve_node(3s);
  for (int count = 0; count < 6; ++count) {
    starve_node(3s);
    EXPECT_EQ(is_live(kB), count < 2) << count;
    get_simulation().pause_process(kB, 300ms, PauseKind::kDescheduled);
    run_for(300ms);
  }
  EXPECT_EQ(get_counter("node_suspensions_total"), 2);
  wait_until(
      "the return", [&] { return is_live(kB); }, 25s);
}

class SaturatedGroupScenarioTest : public SlowMachineScenarioTest {};
INSTANTIATE_TEST_SUITE_P(Replicas, SaturatedGroupScenarioTest, testing::Values(3),
                         testing::PrintToStringParamName());

TEST_P(SaturatedGroupScenarioTest, ReplicasAreNotSuspendedInTurn) {
  start_cluster();
  crash_nodes({peers_.back()});
  run_for(500ms);
  pause_nodes({kB}, 300ms);
  get_network().block_direction(kA, kB);
  // A node that has all primaries of its group is late by its own work.
  const auto saturate_last_replica = [&](Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 25ms) {
      if (const std::vector<Member>& live = get_view().groups[0].live; live.size() == 1) {
        get_simulation().pause_thread(get_worker_endpoint(live.front().node, 0), 22ms,
                                      PauseKind::kComputing);
      }
      run_for(25ms);
    }
  };
  saturate_last_replica(6s);
  get_network().heal_partitions();
  const std::int64_t suspension_count = get_counter("node_suspensions_total");
  saturate_last_replica(15s);
  EXPECT_EQ(get_counter("node_suspensions_total"), suspension_count);
  EXPECT_EQ(get_view().groups[0].live.size(), 2);
}

}  // namespace
}  // namespace tessdb::sim
