#include "cluster/membership/messages.h"
#include "cluster/replication/messages.h"
#include "protocol/local_messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

bool has_ready_learner(const FrameEvent& /*event*/, const WorkerReport& report) {
  return !report.ready_learners.empty();
}

TEST_P(ScenarioTest, IsolatedNodeProbesItsLinksBeforeItIsLiveAgain) {
  start_cluster();
  const int& probe_count =
      intercept_frames<LinkProbe>(FrameAction::kDeliver, match_receiver(witnesses_.back()));
  isolate_nodes({kA});
  wait_until_removed({kA});
  run_for(2s);
  EXPECT_EQ(probe_count, 0);
  get_network().heal_partitions();
  wait_until("the resumption", [&] { return is_live(kA); });
  EXPECT_EQ(probe_count, 1);
}

TEST_P(ScenarioTest, Case14RestartBeforeDetection) {
  start_cluster();
  Call write = commit_write();
  const int& pieces_to_a = count_deliveries<CopyPiece>(match_receiver(kA));
  const int& pieces_to_b = count_deliveries<CopyPiece>(match_receiver(kB));
  cut_power({kA});  // No connection closes.
  restart_with_empty_disk(kA);
  wait_until_healthy();
  EXPECT_EQ(get_counter("node_suspensions_total"), 0);
  serve_from(kA);
  EXPECT_GT(pieces_to_a, 0);
  EXPECT_EQ(pieces_to_b, 0);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

TEST_P(ScenarioTest, Case15ResynchronizationLoop) {
  constexpr std::size_t kLogBytes = 16 * kKiB;
  options_.config.replication.retained_log_bytes = kLogBytes;
  options_.config.replication.catch_up_log_bytes = kLogBytes;
  options_.config.replication.learner_window_bytes = kLogBytes / 4;
  options_.config.durability.disk_backlog_bytes = 64 * kKiB;
  options_.workload.key_count = 256;
  start_cluster();
  cluster_->set_load(4000);
  run_for(4s);
  // The log now takes most of the copy's window.
  get_network().get_conditions().latency = {1500us, 2ms};
  std::size_t concurrent_log_bytes = 0;
  std::set<PartitionId> copying_partitions;
  count_deliveries<CopyPiece>([&](const auto&, const CopyPiece& piece) {
    return piece.piece.bytes.empty() ? copying_partitions.erase(piece.header.partition) > 0
                                     : copying_partitions.insert(piece.header.partition).second;
  });
  count_deliveries<LogBatch>([&](const FrameEvent& event, const LogBatch& batch) {
    const bool is_concurrent =
        event.receiver.node == kA && copying_partitions.contains(batch.header.partition);
    concurrent_log_bytes += is_concurrent ? batch.records.bytes.size() : 0;
    return is_concurrent;
  });
  restart_with_empty_disk(kA);
  wait_until("the admission", [&] { return is_live(kA); });
  cluster_->set_load(200);

  const std::uint32_t partition_count = cluster_->get_topology().list_partitions({0}).size();
  EXPECT_GT(concurrent_log_bytes, partition_count * kLogBytes);
  EXPECT_EQ(get_counter("replication_copies_total"), partition_count);
}

TEST_P(ScenarioTest, Case16CopySourceFails) {
  start_cluster();
  crash_nodes(cluster_->list_peers(kB));
  Call write = commit_write({.is_durable = true});
  const int& piece_count = count_deliveries<CopyPiece>(match_receiver(kA));
  restart_with_empty_disk(kA);
  wait_until("the copy", [&] { return piece_count > 2; });
  crash_nodes({kB});
  EXPECT_EQ(wait_for_completion(start_read()), Completion::kFailed);
  run_for(5s);
  EXPECT_FALSE(is_live(kA));
  EXPECT_EQ(get_view().get_generation(), 1);

  cluster_->end_faults();
  serve_from(kA);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

TEST_P(ScenarioTest, Case17StaleJoinMessage) {
  start_cluster();
  Call write = commit_write();
  crash_nodes({kA});
  wait_until_removed({kA});
  const int& held_count = intercept_frames<WorkerReport>(FrameAction::kHold, has_ready_learner);
  restart_with_empty_disk(kA);
  wait_until("the ready reports", [&] { return held_count >= std::ssize(peers_); });
  run_for(5ms);

  intercept_frames<CopyPiece>(FrameAction::kBreak, match_receiver(kA));
  restart_with_empty_disk(kA);
  run_for(20ms);
  const int& report_count = count_deliveries<WorkerReport>(has_ready_learner);
  get_network().release_held_frames();
  run_for(300ms);
  EXPECT_GT(report_count, 0);
  EXPECT_FALSE(is_live(kA));

  release_frames();
  serve_from(kA);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

TEST_P(ScenarioTest, Case18DeletedRowsReappear) {
  start_cluster();
  commit_steps({{history::StepKind::kInsertItem, key_}});
  run_for(3 * options_.config.durability.checkpoint_interval);
  ASSERT_GT(get_simulation().sum_metrics(kA)["checkpoints_total"], GetParam());
  crash_nodes({kA});
  commit_steps({{history::StepKind::kEraseItem, key_}}, {.is_durable = true});
  start_nodes({kA});
  serve_from(kA);
  EXPECT_GT(get_simulation().sum_metrics(kA)["restored_bytes_total"], 0);
  EXPECT_EQ(read_field(key_, history::kFirstItem), 0);
  power_cycle_cluster();
  EXPECT_EQ(read_field(key_, history::kFirstItem), 0);
}

TEST_P(ScenarioTest, Case28CopiedPieceArrivesAfterADelete) {
  start_cluster();
  const std::string stamp =
      encode_to_string(commit_steps({{history::StepKind::kInsertItem, key_}}).id);
  const auto has_row = [&](const FrameEvent&, const CopyPiece& piece) {
    return piece.piece.bytes.find(stamp) != ByteView::npos;
  };
  const int& held_count = intercept_first_frame<CopyPiece>(FrameAction::kBreakAndHold, has_row);
  restart_with_empty_disk(kA);
  wait_until("the piece", [&] { return held_count > 0; });
  commit_steps({{history::StepKind::kEraseItem, key_}});
  wait_until("the admission", [&] { return is_live(kA); });

  const int& late_count = count_deliveries<CopyPiece>(has_row);
  release_frames();
  serve_from(kA);
  EXPECT_EQ(late_count, 1);
  EXPECT_EQ(read_field(key_, history::kFirstItem), 0);
}

TEST_P(ScenarioTest, Case31TermChangesAfterTheReadyReport) {
  start_cluster();
  crash_nodes({kA});
  wait_until_removed({kA});
  // The first ballot to admit A proves that every primary has reported it ready.
  run_for(10ms);
  const int& ballot_count = intercept_frames<VoteRequest>(
      FrameAction::kHold, [&](const auto&, const VoteRequest& request) {
        return !get_monitor().is_suspended(kA) && request.instance.view == get_view().number;
      });
  start_nodes({kA});
  wait_until("the ballot", [&] { return ballot_count > 0; });
  const Term term = get_view().get_group(kA).term;
  get_simulation().pause_thread(get_worker_endpoint(kA, 0), kIndefinitely);
  // In a group of 2, B is the only possible primary, and the stalled learner ends its term.
  if (GetParam() > 2) {
    crash_nodes({kB});
  }
  run_for(100ms);
  release_frames();
  Call write = commit_write();
  ASSERT_GT(get_view().get_group(kA).term, term);
  ASSERT_FALSE(is_live(kA));

  cluster_->end_faults();
  serve_from(kA);
  EXPECT_EQ(read_field(key_, history::kStamp), write.id);
}

TEST_P(ScenarioTest, BurstAboveTheCatchUpLimitDoesNotRestartACopy) {
  options_.config.replication.retained_log_bytes = 256;
  options_.config.replication.catch_up_log_bytes = 256;
  options_.config.replication.copy_piece_bytes = 64;
  options_.config.replication.learner_window_bytes = 128;
  start_cluster();
  cluster_->set_load(1000);
  run_for(1s);
  restart_with_empty_disk(kA);
  wait_until("the admission", [&] { return is_live(kA); });
  EXPECT_EQ(get_counter("replication_copies_total"),
            cluster_->get_topology().list_partitions({0}).size());
}

}  // namespace
}  // namespace tessdb::sim
