#include "cluster/replication/messages.h"
#include "protocol/local_messages.h"
#include "testing/history/workload_schema.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class PlacementScenarioTest : public ScenarioTest {
 protected:
  PlacementScenarioTest() { options_.config.transaction.scan_page_bytes = 256; }

  AsyncClient& get_library() { return cluster_->get_client(clients_[0]).get_library(); }

  Result<ScanCursor> open_scan(AsyncClient& library) {
    std::optional<Result<ScanCursor>> cursor;
    library.open_scan_async({ScanQuery::for_table(history::kAccountTable)},
                            [&](Result<ScanCursor> result) { cursor = std::move(result); });
    wait_until("an open scan", [&] { return cursor.has_value(); });
    return std::move(cursor).value();
  }

  // Reads a scan that opens before `start_change` only 3 s after it.
  void expect_scan_to_survive(const std::function<void()>& start_change) {
    Result<ScanCursor> cursor = open_scan(get_library());
    ASSERT_TRUE(cursor.is_ok());
    start_change();
    run_for(3s);
    std::size_t row_count = 0;
    for (bool is_last = false; !is_last;) {
      std::optional<Result<ScanPage>> page;
      get_library().read_scan_page_async(
          *cursor, [&](Result<ScanPage> result) { page = std::move(result); });
      wait_until("a page", [&] { return page.has_value(); });
      ASSERT_TRUE(page.value().is_ok()) << page.value().get_status().get_message();
      row_count += page.value()->rows.get_row_count();
      is_last = page.value()->is_last;
    }
    EXPECT_EQ(row_count, options_.workload.key_count + options_.reserved_key_count);
  }

  Nodes add_group_and_wait_for_copy() {
    Nodes nodes = add_group();
    const int& piece_count = count_deliveries<CopyPiece>(match_receiver(nodes.front()));
    wait_until("the first copy", [&] { return piece_count > 0; });
    return nodes;
  }

  std::int64_t count_running_moves() {
    return std::ranges::count_if(get_view().topology.partitions, [](const auto& partition) {
      return partition.move_target.has_value();
    });
  }

  void expect_durable_commit() {
    Call write = commit_write({.is_durable = true});
    EXPECT_EQ(read_field(key_, history::kStamp), write.id);
    EXPECT_EQ(get_view().get_generation(), 1);
  }
};

INSTANTIATE_TEST_SUITE_P(Replicas, PlacementScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

TEST_P(PlacementScenarioTest, NewGroupDiesDuringItsFirstCopy) {
  start_cluster();
  crash_nodes(add_group_and_wait_for_copy());
  run_for(3s);
  expect_durable_commit();
  EXPECT_EQ(get_counter("write_refusal_periods_total"), 0);
}

TEST_P(PlacementScenarioTest, NewGroupOfOneGroupClusterLosesPowerDuringItsFirstCopy) {
  options_.shape.group_count = 1;
  start_cluster();
  cut_power(add_group_and_wait_for_copy());
  run_for(3s);
  expect_durable_commit();
  EXPECT_EQ(get_counter("write_refusal_periods_total"), 0);
}

TEST_P(PlacementScenarioTest, ArbitratorThatKnowsNoCurrentNodeRejoins) {
  options_.shape.group_count = 1;
  start_cluster();
  const DiskImage old_image = get_disk(kArbitratorId).get_durable_image();
  change_nodes({1}, GetParam(), cluster_->list_group({0}));
  wait_until("the retirement", [&] { return cluster_->is_retired(kA); });
  wait_until_healthy();
  crash_nodes({kArbitratorId});
  get_disk(kArbitratorId).set_image(old_image);
  start_nodes({kArbitratorId});
  wait_until("the admission", [&] { return is_live(kArbitratorId); });
  expect_durable_commit();
}

TEST_P(PlacementScenarioTest, SingleVoterStartsNoNodeThatOnlyItsDiskLists) {
  options_.shape.group_count = 1;
  start_cluster();
  serve_from(kB);
  cluster_->get_operator().send_command(kArbitratorId, DrainCommand{true});
  wait_until("the exit", [&] { return !get_simulation().is_running(kArbitratorId); });
  const Nodes nodes = add_group();
  run_for(2s);
  ASSERT_TRUE(get_view().topology.is_member(nodes.front()));
  EXPECT_FALSE(is_live(nodes.front()));
  start_nodes({kArbitratorId});
  wait_until("the start of the group", [&] { return is_live(nodes.front()); });
}

TEST_P(PlacementScenarioTest, NewGroupRestartsDuringItsFirstCopy) {
  start_cluster();
  const Nodes nodes = add_group_and_wait_for_copy();
  cut_power(nodes);
  start_nodes(nodes);
  wait_until("a partition of the new group",
             [&] { return !get_view().get_group(nodes.front()).primaries.empty(); });
  wait_until_healthy();
  expect_durable_commit();
}

TEST_P(PlacementScenarioTest, LeadersGroupDiesAfterItsLastMove) {
  start_cluster();
  const GroupId group = get_view().topology.get_group(get_view().leader);
  const Nodes nodes = cluster_->list_group(group);
  retire_group(group);
  // A process of another group must know the view, because its predecessor needs the group's vote.
  const int& install_count =
      count_deliveries<InstallView>([&](const FrameEvent& event, const InstallView& install) {
        return install.view.groups[group.value].primaries.empty() &&
               std::ranges::count(nodes, event.receiver.node) == 0;
      });
  wait_until(
      "the last move", [&] { return install_count > 0; }, 60s);
  cut_power(nodes);
  wait_until("the retirement", [&] { return cluster_->is_retired(nodes.front()); });
  expect_durable_commit();
  EXPECT_EQ(get_counter("write_refusal_periods_total"), 0);
}

TEST_P(PlacementScenarioTest, CopySurvivesTheSuspensionOfItsReceiver) {
  options_.config.replication.max_copy_bytes_per_second = 16 * kKiB;
  start_cluster();
  const NodeId receiver = add_group_and_wait_for_copy().front();
  pause_nodes({receiver}, 300ms);
  wait_until_removed({receiver});
  wait_until_healthy();
  EXPECT_EQ(get_counter("cancelled_partition_moves_total"), 0);
  EXPECT_GT(get_counter("partition_moves_total"), 0);
  EXPECT_EQ(get_counter("replication_copies_total"),
            GetParam() * get_counter("partition_moves_total"));
}

TEST_P(PlacementScenarioTest, MoveSurvivesASuspensionInItsSource) {
  options_.config.replication.max_copy_bytes_per_second = 16 * kKiB;
  options_.config.placement.max_moves_per_group = 2;
  options_.shape.partitions_per_worker = 2;
  start_cluster();
  add_group_and_wait_for_copy();
  ASSERT_EQ(count_running_moves(), 2);
  pause_nodes({witnesses_.back()}, 300ms);
  wait_until_removed({witnesses_.back()});
  wait_until_healthy();
  EXPECT_EQ(get_counter("cancelled_partition_moves_total"), 0);
  EXPECT_GE(get_counter("partition_moves_total"), 2);
}

TEST_P(PlacementScenarioTest, MovesSurviveShortPausesOfAllNodes) {
  options_.shape.partitions_per_worker = 3;
  options_.config.membership.min_suspicion_timeout = 200ms;
  start_cluster();
  const Nodes nodes = add_group() + cluster_->list_group({0}) + witnesses_;
  Random random(GetParam());
  for (int step = 0; step < 400 && get_counter("partition_moves_total") < 2 * GetParam(); ++step) {
    pause_nodes({nodes[step % nodes.size()]}, random.draw_duration({60ms, 150ms}));
    run_for(70ms);
  }
  EXPECT_EQ(get_counter("partition_moves_total"), 2 * GetParam());
  EXPECT_EQ(get_counter("cancelled_partition_moves_total"), 0);
}

TEST_P(PlacementScenarioTest, CancelledMovesBackOff) {
  options_.config.replication.max_copy_bytes_per_second = 16 * kKiB;
  start_cluster();
  const NodeId receiver = add_group_and_wait_for_copy().front();
  for (const Duration min_delay : {1s, 2s, 4s}) {
    crash_nodes({receiver});
    start_nodes({receiver});
    const TimePoint crash_time = get_simulation().get_time();
    wait_until("the cancellation", [&] { return count_running_moves() == 0; });
    wait_until("the next move", [&] { return count_running_moves() > 0; });
    EXPECT_GE(get_simulation().get_time() - crash_time, min_delay);
  }
}

TEST_P(PlacementScenarioTest, CopiesOfOneNodeShareOneRate) {
  constexpr std::size_t kBytesPerSecond = 16 * kKiB;
  options_.config.replication.max_copy_bytes_per_second = kBytesPerSecond;
  options_.config.placement.max_moves_per_group = 2;
  options_.shape.partitions_per_worker = 2;
  options_.workload.key_count = 2048;
  start_cluster();
  std::size_t copied_bytes = 0;
  const NodeId receiver = add_group_and_wait_for_copy().front();
  run_for(200ms);
  count_deliveries<CopyPiece>([&](const FrameEvent& event, const CopyPiece& piece) {
    copied_bytes += event.receiver.node == receiver ? piece.piece.bytes.size() : 0;
    return true;
  });
  run_for(1s);
  EXPECT_EQ(count_running_moves(), 2);
  EXPECT_NEAR(copied_bytes, 2.0 * kBytesPerSecond / GetParam(), 0.1 * kBytesPerSecond);
}

TEST_P(PlacementScenarioTest, MoveWaitsForAnOpenScan) {
  start_cluster();
  expect_scan_to_survive([&] { retire_group({1}); });
  wait_until("the retirement", [&] { return cluster_->is_retired(witnesses_.front()); });
}

TEST_P(PlacementScenarioTest, MoveContinuesWhenItsTargetEndsATransferOfWitnessLogs) {
  options_.config.replication.copy_piece_bytes = ReplicationSettings().copy_piece_bytes;
  start_cluster();
  cluster_->set_load(1000);
  run_for(2s);
  cluster_->set_load(100);
  retire_group({1});
  for (int count = 0; count < 10; ++count) {
    get_simulation().inject_message(get_worker_endpoint(kB, 0), get_worker_endpoint(kA, 0),
                                    PieceMarker{});
    run_for(50ms);
  }
  wait_until(
      "the retirement", [&] { return cluster_->is_retired(witnesses_.front()); }, 3s);
}

TEST_P(PlacementScenarioTest, ReplacementOfANodeWaitsForAnOpenScan) {
  start_cluster();
  expect_scan_to_survive([&] { change_nodes({0}, 1, {kA}); });
  wait_until("the retirement", [&] { return cluster_->is_retired(kA); });
}

TEST_P(PlacementScenarioTest, DrainWaitsForAnOpenScan) {
  start_cluster();
  expect_scan_to_survive([&] { cluster_->get_operator().send_command(kA, DrainCommand{}); });
  wait_until(
      "the exit", [&] { return !get_simulation().is_running(kA); }, 1s);
}

TEST_P(PlacementScenarioTest, DrainDoesNotWaitForTheScanOfACrashedClient) {
  start_cluster();
  const NodeId host = cluster_->add_client({});
  ASSERT_TRUE(open_scan(cluster_->get_client(host).get_library()).is_ok());
  get_simulation().crash_process(host);
  cluster_->get_operator().send_command(kA, DrainCommand{});
  wait_until(
      "the exit", [&] { return !get_simulation().is_running(kA); }, 2s);
}

TEST_P(PlacementScenarioTest, ResumedNodeGetsItsPrimariesAfterAnOpenScan) {
  start_cluster();
  pause_nodes({kA});
  wait_until_removed({kA});
  expect_scan_to_survive([&] {
    resume_nodes({kA});
    wait_until(
        "the resumption", [&] { return is_live(kA); }, 1s);
  });
  wait_until_healthy();
}

TEST_P(PlacementScenarioTest, OverlappingScansNeitherFailNorPreventAResize) {
  start_cluster();
  const auto start_scan = [&] {
    cluster_->get_client(clients_[0])
        .get_recording_client()
        .scan_tables(
            {ScanQuery::for_table(history::kAccountTable)}, [](const ScanPage&) {},
            [](const Result<Epoch>& epoch) {
              EXPECT_TRUE(epoch.is_ok()) << epoch.get_status().get_message();
            });
  };
  retire_group({1});
  for (int scan_count = 0; !cluster_->is_retired(witnesses_.front()); ++scan_count) {
    ASSERT_LT(scan_count, 200);
    start_scan();
    run_for(50ms);
  }
  run_for(5s);
}

TEST_P(PlacementScenarioTest, OnlyWitnessGroupRestartsBeforeItHasAPartition) {
  options_.shape.group_count = 1;
  start_cluster();
  const Nodes nodes = add_group_and_wait_for_copy();
  pause_nodes({kB});
  wait_until_removed({kB});
  run_for(500ms);
  ASSERT_NE(find_member(get_view().get_group(kA).witnesses, nodes.front()), nullptr);
  cut_power(nodes);
  start_nodes(nodes);
  expect_durable_commit();
}

}  // namespace
}  // namespace tessdb::sim
