// A is absent for longer than its peers keep the log, so only the witnesses' files have it.

#include <set>

#include "cluster/replication/messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class WitnessLogScenarioTest : public ScenarioTest {
 protected:
  WitnessLogScenarioTest() {
    options_.shape.group_count = 3;
    options_.config.replication.retained_log_bytes = 256;
    options_.config.replication.catch_up_log_bytes = 1 * kKiB;
  }

  // The second group becomes the witnesses.
  void commit_transfer_without_a() {
    pause_nodes({kA});
    ASSERT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
  }

  void expect_promotion_without_loss() {
    Call write = commit_write();
    crash_nodes(peers_);
    resume_nodes({kA});
    EXPECT_EQ(read_field(key_, history::kStamp), write.id);
    expect_transfer_count(1);
    EXPECT_EQ(get_view().get_generation(), 1);
  }

  std::size_t count_witness_files(NodeId node) {
    return std::ranges::count_if(get_disk(node).get_image(), [](const auto& file) {
      return file.first.starts_with("witness.");
    });
  }

  void wait_for_promotion() {
    wait_until("the promotion",
               [&] { return is_live(kA) && !get_view().get_group(kA).is_promoting; });
  }

  void lose_backfill_requests() {
    intercept_frames<BackfillRequest>(FrameAction::kBreak, [](const auto&...) { return true; });
  }

  void wait_for_overflow() {
    wait_until("an overflow", [&] { return get_counter("witness_log_overflows_total") > 0; });
  }
};
INSTANTIATE_TEST_SUITE_P(Replicas, WitnessLogScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

TEST_P(WitnessLogScenarioTest, ReturningNodeCatchesUpWithoutACopyAndTheFilesAreRemoved) {
  start_cluster();
  commit_transfer_without_a();
  run_for(3s);
  EXPECT_GT(count_witness_files(first_side_[1]), 0);
  resume_nodes({kA});
  wait_until_healthy();
  EXPECT_EQ(get_counter("replication_copies_total"), 0);
  EXPECT_EQ(count_witness_files(first_side_[1]), 0);
}

// After the loss of a piece, the requester would conclude that the witness lacks its records.
TEST_P(WitnessLogScenarioTest, OnlyTheFirstPieceOfAWindowNamesTheTailOfTheRequester) {
  options_.config.replication.copy_piece_bytes = 256;
  start_cluster();
  commit_transfer_without_a();
  run_for(1s);
  const int& continued_count = count_deliveries<FetchResponse>(
      [](const FrameEvent&, const FetchResponse& response) { return response.has_next_piece; });
  const int& gap_count = count_deliveries<FetchResponse>([](const FrameEvent&,
                                                            const FetchResponse& response) {
    return response.requester_tail.lsn > 0 && response.piece.base.lsn > response.requester_tail.lsn;
  });
  crash_nodes(cluster_->list_peers(kA));
  resume_nodes({kA});
  wait_for_promotion();
  EXPECT_GT(continued_count, 0);
  EXPECT_EQ(gap_count, 0);
}

TEST_P(WitnessLogScenarioTest, SuspendedNodeThatMissedTheLastCommitLsnNeedsNoBackfill) {
  start_cluster();
  lose_backfill_requests();
  StreamHeader last_write;
  count_deliveries<LogBatch>([&](const FrameEvent& event, const LogBatch& batch) {
    if (event.receiver.node == kA && !batch.records.bytes.empty()) {
      last_write = batch.header;
    }
    return true;
  });
  bool is_paused = false;
  count_deliveries<StreamAck>([&](const FrameEvent& event, const StreamAck& ack) {
    if (event.sender.node == kA && ack.header.stream == last_write.stream &&
        ack.header.sequence == last_write.sequence && !std::exchange(is_paused, true)) {
      get_network().partition_hosts({kA}, peers_);
      pause_nodes({kA});
    }
    return true;
  });
  wait_until_removed({kA});
  ASSERT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
  run_for(2s);
  ASSERT_GT(count_witness_files(first_side_[1]), 0);
  expect_promotion_without_loss();
  wait_for_promotion();
  EXPECT_EQ(get_counter("replication_backfilled_pieces_total"), 0);
}

TEST_P(WitnessLogScenarioTest, BackfillExtendsTheStalledDiskOfACrashedNode) {
  start_cluster();
  stall_disks({kA}, 1s);
  ASSERT_EQ(wait_for_completion(start_transfer()), Completion::kSucceeded);
  run_for(500ms);
  cut_power({kA});
  run_for(1s);
  Call write = commit_write();
  crash_nodes(peers_);
  start_nodes({kA});
  wait_for_promotion();
  run_for(10ms);  // The client learns the view.
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  expect_transfer_count(1);
  EXPECT_EQ(get_view().get_generation(), 1);
}

TEST_P(WitnessLogScenarioTest, GroupThatStopsBeforeItsBackfillIsNotSealedBeyondItsLastDisk) {
  start_cluster();
  lose_backfill_requests();
  stall_disks({kA}, 200ms);
  run_for(150ms);
  cut_power({kA});
  run_for(1s);
  crash_nodes(peers_);
  run_for(1s);
  EXPECT_FALSE(get_view().get_group(kA).is_sealed());
}

TEST_P(WitnessLogScenarioTest, RestartedWitnessRemovesItsFiles) {
  start_cluster();
  const NodeId witness = first_side_[1];
  commit_transfer_without_a();
  wait_until("a file", [&] { return count_witness_files(witness) > 0; });
  crash_nodes({witness});
  start_nodes({witness});
  run_for(50ms);
  EXPECT_EQ(count_witness_files(witness), 0);
}

TEST_P(WitnessLogScenarioTest, WitnessWithAFullDiskGivesUpItsFilesAndKeepsAcknowledging) {
  start_cluster();
  const NodeId witness = first_side_[1];
  commit_transfer_without_a();
  run_for(1s);
  get_disk(witness).get_conditions().is_full = true;
  wait_for_overflow();
  wait_until("the removal of the files", [&] { return count_witness_files(witness) == 0; });
  expect_promotion_without_loss();
}

TEST_P(WitnessLogScenarioTest, AnotherWitnessReplacesOneWithUnreadableFiles) {
  start_cluster();
  commit_transfer_without_a();
  run_for(1s);
  // The promotion must not end before a read has failed.
  const Endpoint intact_store{first_side_[1], kWitnessStoreLane};
  for (const NodeId witness : cluster_->list_peers(first_side_[1])) {
    Disk& disk = get_disk(witness);
    disk.set_observer(
        [this, &disk, intact_store](DiskOperation operation, const std::string& name) {
          if (operation == DiskOperation::kRead && name.starts_with("witness.")) {
            disk.get_conditions().is_failing = true;
            get_simulation().pause_thread(intact_store, {});
          }
        });
  }
  get_simulation().pause_thread(intact_store, kIndefinitely);
  expect_promotion_without_loss();
  EXPECT_GT(get_counter("witness_log_overflows_total"), 0);
}

TEST_P(WitnessLogScenarioTest, WitnessWithAStalledDiskBoundsItsMemory) {
  options_.config.replication.uncommitted_log_bytes = 16 * kKiB;
  start_cluster();
  get_simulation().pause_thread({first_side_[1], kWitnessStoreLane}, kIndefinitely);
  commit_transfer_without_a();
  wait_for_overflow();
  expect_promotion_without_loss();
}

TEST_P(WitnessLogScenarioTest, NodeThatMissedMoreThanTheLimitIsCopiedAndNeverPromotedWithAGap) {
  options_.config.replication.min_witness_log_bytes = 1 * kKiB;
  start_cluster();
  commit_transfer_without_a();
  wait_for_overflow();
  run_for(5s);
  Call write = commit_write();
  crash_nodes(peers_);
  resume_nodes({kA});
  wait_until("the seal", [&] { return get_view().get_group(kA).is_sealed(); });
  run_for(1s);
  EXPECT_FALSE(is_live(kA));
  start_nodes(peers_);
  wait_until_healthy();
  EXPECT_GT(get_counter("replication_copies_total"), 0);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  EXPECT_EQ(get_view().get_generation(), 1);
}

TEST_P(WitnessLogScenarioTest, WitnessLogSurvivesTheRestartOfEveryWitnessInTurn) {
  start_cluster();
  commit_transfer_without_a();
  for (NodeId node = first_side_[1]; node.value <= 3 * GetParam(); ++node.value) {
    crash_nodes({node});
    run_for(100ms);
    start_nodes({node});
    wait_until("the release of the former witnesses",
               [&] { return is_live(node) && get_view().get_group(kA).former_witnesses.empty(); });
  }
  expect_promotion_without_loss();
  EXPECT_GT(get_counter("replication_backfilled_pieces_total"), 0);
}

TEST_P(WitnessLogScenarioTest, WitnessesThatReturnAfterAGapKeepTheOnlyCopyOfTheOlderLog) {
  start_cluster();
  for (const NodeId node : witnesses_) {
    get_simulation().pause_thread({node, kWitnessStoreLane}, kIndefinitely);
  }
  commit_transfer_without_a();
  // The primary forgets the transfer before the first replacement.
  run_for(2s);
  for (const NodeId witness : {first_side_[1], first_side_[2]}) {
    pause_nodes({witness}, 100ms);
    run_for(1s);
  }
  ASSERT_EQ(get_counter("witness_replacements_total"), 2);
  expect_promotion_without_loss();
}

TEST_P(WitnessLogScenarioTest, OtherGroupsKeepWritingWhileAPromotedNodeHasALongBacklog) {
  options_.config.replication.copy_piece_bytes = 64;
  options_.config.replication.learner_window_bytes = 64;
  options_.config.durability.disk_timeout = 200ms;
  options_.config.durability.max_durable_lag = 600ms;
  start_cluster();
  pause_nodes({kA});
  run_for(40s);
  Call write = commit_write();
  crash_nodes(peers_);
  resume_nodes({kA});
  wait_until("the end of the backlog",
             [&] { return is_live(kA) && !get_view().get_group(kA).is_promoting; });
  run_for(10ms);  // The client learns the view.
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
  EXPECT_EQ(get_counter("node_promotions_total"), 1);
  std::set<Term> seal_terms;
  for (const auto& [number, view] : get_monitor().get_views()) {
    if (const std::optional<Seal>& seal = view.get_group(kA).seal) {
      seal_terms.insert(seal->term);
    }
  }
  EXPECT_EQ(seal_terms.size(), 1);
  EXPECT_EQ(get_counter("write_refusal_periods_total"), 0);
}

}  // namespace
}  // namespace tessdb::sim
