// The final check of each scenario compares the replicas.

#include "cluster/replication/messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class CopyResumeScenarioTest : public ScenarioTest {
 protected:
  CopyResumeScenarioTest() {
    options_.workload.key_count = 256;
    options_.config.replication.copy_piece_bytes = 64;
    options_.config.replication.max_copy_bytes_per_second = 16 * kKiB;
  }

  void start_copy_to_a() {
    start_cluster();
    cluster_->set_load(300);
    run_for(1s);
    restart_with_empty_disk(kA);
    wait_for_increment("replication_copies_total");
    run_for(300ms);
  }

  // Repeats `interrupt` until A is live.
  void expect_one_copy(const std::function<void()>& interrupt) {
    for (int count = 0; !is_live(kA); ++count) {
      ASSERT_LT(count, 12);
      interrupt();
    }
    EXPECT_GT(get_counter("replication_resumed_copies_total"), 2);
    EXPECT_EQ(get_counter("replication_copies_total"),
              cluster_->get_topology().list_partitions({0}).size());
  }
};

INSTANTIATE_TEST_SUITE_P(Replicas, CopyResumeScenarioTest, testing::Values(2),
                         testing::PrintToStringParamName());

TEST_P(CopyResumeScenarioTest, CopySurvivesBrokenConnections) {
  start_copy_to_a();
  expect_one_copy([&] {
    intercept_first_frame<CopyPiece>(FrameAction::kBreak, match_receiver(kA));
    run_for(1s);
  });
}

TEST_P(CopyResumeScenarioTest, CopySurvivesPausesThatTakeItsGroupOffline) {
  start_copy_to_a();
  expect_one_copy([&] {
    pause_nodes({kB}, 800ms);
    wait_until("the offline group", [&] { return get_view().get_group(kB).is_offline(); });
    wait_until("the return", [&] { return is_live(kB) && !get_view().get_group(kB).seal; });
    run_for(1s);
  });
}

TEST_P(CopyResumeScenarioTest, MoveSurvivesTheSuspensionOfItsPrimary) {
  options_.shape.partitions_per_worker = 2;
  start_cluster();
  cluster_->set_load(300);
  run_for(1s);
  NodeId source;
  const int& piece_count = count_deliveries<CopyPiece>([&](const FrameEvent& event, const auto&) {
    source = event.sender.node;
    return true;
  });
  cluster_->set_load(50);
  add_group();
  wait_until("the first copy", [&] { return piece_count > 8; });
  const Nodes sources{source};
  pause_nodes(sources, 300ms);
  wait_until_removed(sources);
  wait_until_healthy();
  EXPECT_GT(get_counter("replication_resumed_copies_total"), 0);
  EXPECT_EQ(get_counter("replication_copies_total"),
            GetParam() * get_counter("partition_moves_total"));
}

// The source sends pieces with the effects of writes that no witness has, and then revokes those.
TEST_P(CopyResumeScenarioTest, CopyOmitsTheWritesThatItsSourceRevokes) {
  start_copy_to_a();
  expect_one_copy([&] {
    Nodes others = cluster_->list_processes();
    std::erase(others, kA);
    std::erase(others, kB);
    get_network().partition_hosts({kA, kB}, others);
    wait_until("the offline group", [&] { return get_view().get_group(kB).is_offline(); });
    get_network().heal_partitions();
    wait_until("the return", [&] { return is_live(kB) && !get_view().get_group(kB).seal; });
    run_for(1s);
  });
  EXPECT_GT(get_counter("replication_revocations_total"), 0);
}

}  // namespace
}  // namespace tessdb::sim
