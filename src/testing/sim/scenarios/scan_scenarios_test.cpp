#include "cluster/replication/messages.h"
#include "protocol/scan_messages.h"
#include "testing/history/workload_schema.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

// The load transfers money between partitions, so only a consistent snapshot has the initial sum.
class ScanScenarioTest : public ScenarioTest {
 protected:
  ScanScenarioTest() {
    options_.config.transaction.scan_page_bytes = 256;
    options_.workload.key_count = 256;
  }

  AsyncClient& get_library() { return cluster_->get_client(clients_[0]).get_library(); }

  void open_scan() {
    ScanQuery query;
    query.program.scan(history::kAccountTable).returning_columns({"key", "balance"});
    std::optional<Result<ScanCursor>> cursor;
    get_library().open_scan_async({query},
                                  [&](Result<ScanCursor> result) { cursor = std::move(result); });
    wait_until("an open scan", [&] { return cursor.has_value(); });
    ASSERT_TRUE(cursor.value().is_ok()) << cursor.value().get_status().get_message();
    cursor_ = *cursor.value();
  }

  // Reads until the scan ends or has delivered `count` more pages.
  Status read_pages(std::size_t count) {
    for (; count > 0 && !is_finished_; --count) {
      std::optional<Result<ScanPage>> page;
      get_library().read_scan_page_async(
          cursor_, [&](Result<ScanPage> result) { page = std::move(result); });
      wait_until("a page", [&] { return page.has_value(); });
      TESSDB_RETURN_IF_ERROR(page.value().get_status());
      for (const ResultRow& row : page.value()->rows.get_rows()) {
        keys_.insert(row.at(0).get_int64());
        balance_sum_ += row.at(1).get_int64();
      }
      is_finished_ = page.value()->is_last;
    }
    return {};
  }

  void read_some_pages() {
    EXPECT_EQ(to_string(read_pages(10)), "ok");
    EXPECT_FALSE(is_finished_);
    run_for(100ms);
  }

  void expect_exact_snapshot() {
    EXPECT_EQ(to_string(read_pages(SIZE_MAX)), "ok");
    const std::size_t key_count = options_.workload.key_count + options_.reserved_key_count;
    EXPECT_EQ(keys_.size(), key_count);
    EXPECT_EQ(std::set(keys_.begin(), keys_.end()).size(), key_count);
    EXPECT_EQ(balance_sum_, key_count * history::kInitialBalance);
  }

  void suspend_node(NodeId node) {
    pause_nodes({node});
    wait_until_removed({node});
  }

  void resume_node(NodeId node) {
    resume_nodes({node});
    wait_until("the resumption", [&] { return is_live(node); });
  }

  bool has_primary(NodeId node) {
    return std::ranges::count(get_view().get_group(node).primaries, node) > 0;
  }

  ScanCursor cursor_;
  std::multiset<std::int64_t> keys_;
  std::int64_t balance_sum_ = 0;
  bool is_finished_ = false;
};

INSTANTIATE_TEST_SUITE_P(Replicas, ScanScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

TEST_P(ScanScenarioTest, SnapshotIsExactThroughSuspensionsOfEachReplica) {
  start_cluster();
  open_scan();
  for (const NodeId node : Nodes{kA, witnesses_.front()} + peers_ + Nodes{kA}) {
    suspend_node(node);
    read_some_pages();
    resume_node(node);
    read_some_pages();
  }
  expect_exact_snapshot();
}

TEST_P(ScanScenarioTest, ResumedNodeGetsItsPrimariesBackDuringTheScan) {
  start_cluster();
  open_scan();
  suspend_node(kA);
  read_some_pages();
  run_for(2s);
  resume_node(kA);
  wait_until("the return of the primaries", [&] { return has_primary(kA); });
  expect_exact_snapshot();
}

TEST_P(ScanScenarioTest, DeposedPrimaryKeepsAScanThatOpenedDuringItsPause) {
  start_cluster();
  suspend_node(kA);
  open_scan();
  read_some_pages();
  // Its workers receive the copies before its control thread installs the view.
  resume_nodes({kA});
  get_simulation().pause_thread(get_control_endpoint(kA), 10ms);
  wait_until("the return of the primaries", [&] { return has_primary(kA); });
  read_some_pages();
  crash_nodes(peers_);
  expect_exact_snapshot();
}

TEST_P(ScanScenarioTest, ReplicaKeepsTheScanThroughASuspensionBeyondTheIdleTimeout) {
  options_.config.transaction.scan_idle_timeout = 1s;
  start_cluster();
  open_scan();
  // It hears its peers, but cannot return.
  const int& held_count = intercept_frames<StreamAck>(
      FrameAction::kHold,
      [](const FrameEvent& event, const auto&) { return event.sender.node == kA; });
  wait_until_removed({kA});
  for (int count = 0; count < 8; ++count) {
    EXPECT_EQ(to_string(read_pages(4)), "ok");
    run_for(200ms);
  }
  EXPECT_GT(held_count, 0);
  release_frames();
  while (!is_live(kA)) {
    EXPECT_EQ(to_string(read_pages(1)), "ok");
    run_for(200ms);
  }
  crash_nodes(peers_);
  ASSERT_FALSE(is_finished_);
  expect_exact_snapshot();
}

TEST_P(ScanScenarioTest, SnapshotIsExactIfThePagesOfACrashedPrimaryWereLost) {
  start_cluster();
  open_scan();
  read_some_pages();
  const int& held_count = intercept_frames<ResumableScanPageReply>(
      FrameAction::kHold,
      [](const FrameEvent& event, const auto&) { return event.sender.node == kA; });
  while (held_count == 0) {
    read_some_pages();
  }
  crash_nodes({kA});
  read_some_pages();
  release_frames();
  expect_exact_snapshot();
}

TEST_P(ScanScenarioTest, PrimaryThatHasRestartedSinceTheOpeningUsesTheScanOfAPeer) {
  start_cluster();
  open_scan();
  read_some_pages();
  crash_nodes({kA});
  read_some_pages();
  start_nodes({kA});
  wait_until("the return", [&] { return is_live(kA); });
  run_for(1s);
  for (const NodeId node : peers_) {
    suspend_node(node);
  }
  for (const NodeId node : peers_) {
    pause_nodes({node}, 500ms);
  }
  EXPECT_TRUE(has_primary(kA));
  expect_exact_snapshot();
}

TEST_P(ScanScenarioTest, ScanAbortsIfEveryReplicaHasRestarted) {
  start_cluster();
  open_scan();
  for (const NodeId node : Nodes{kA} + peers_) {
    crash_nodes({node});
    wait_until_removed({node});
    start_nodes({node});
    wait_until("the return", [&] { return is_live(node); });
    run_for(1s);
  }
  EXPECT_EQ(read_pages(SIZE_MAX).get_code(), ErrorCode::kAborted);
}

TEST_P(ScanScenarioTest, MoveWaitsForAnIdleReaderWhoseConnectionsAreReset) {
  start_cluster();
  open_scan();
  retire_group({1});
  run_for(1s);
  get_network().break_connections(clients_[0]);
  run_for(5s);
  expect_exact_snapshot();
  wait_until("the retirement", [&] { return cluster_->is_retired(witnesses_.front()); });
}

}  // namespace
}  // namespace tessdb::sim
