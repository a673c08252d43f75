// A recovers from a fault, and its peers die before the cluster has readmitted it. P1 requires A to
// serve every acknowledged commit.

#include "testing/sim/scenarios/scenario_fixture.h"
#include "testing/sim/transient_faults.h"

namespace tessdb::sim {
namespace {

class SurvivorScenarioTest : public ScenarioTest {
 protected:
  SurvivorScenarioTest() {
    options_.shape.group_count = 3;
    options_.config.membership = {};
  }

  // Runs `inject_fault` and kills the peers of A, first with their disks and then without.
  void expect_survival(const std::function<void()>& inject_fault) {
    start_cluster();
    for (const bool destroys_disks : {false, true}) {
      inject_fault();
      kill_peers(destroys_disks);
      expect_service();
      start_nodes(peers_);
      wait_until_healthy();
    }
  }

  void kill_peers(bool destroys_disks) {
    crash_nodes(peers_);
    for (const NodeId peer : destroys_disks ? peers_ : Nodes{}) {
      get_disk(peer).set_image({});
    }
  }

  // The final check of the history finds a missing commit.
  void expect_service() {
    Call transfer = start_transfer();
    ASSERT_EQ(wait_for_completion(transfer), Completion::kSucceeded) << transfer.error;
    EXPECT_LT(Duration(transfer.end_time - transfer.start_time), 500ms);
    const Status status = cluster_->write_all_keys();
    EXPECT_TRUE(status.is_ok()) << status.get_message();
    EXPECT_EQ(get_view().get_generation(), 1);
  }

  Nodes list_rack_of_a() { return list_rack(*cluster_, kA); }
};
INSTANTIATE_TEST_SUITE_P(Replicas, SurvivorScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

TEST_P(SurvivorScenarioTest, PeersDieDuringTheBackoffAfterRepeatedPauses) {
  expect_survival([&] {
    pause_repeatedly(*cluster_, kA, 8, 300ms, 1500ms);
    run_for(5500ms);
  });
}

TEST_P(SurvivorScenarioTest, PeersDieAfterAPauseOfSixSeconds) {
  expect_survival([&] { run_with_paused_nodes(*cluster_, {kA}, 6s); });
}

TEST_P(SurvivorScenarioTest, PeersDieAfterAPauseOfTenMinutes) {
  options_.config.durability.checkpoint_interval = DurabilitySettings{}.checkpoint_interval;
  start_cluster();
  cluster_->set_load(10);
  run_with_paused_nodes(*cluster_, {kA}, 10min);
  kill_peers(/*destroys_disks=*/true);
  expect_service();
}

TEST_P(SurvivorScenarioTest, PeersDieAtTheHealOfASplit) {
  expect_survival([&] { run_with_isolated_nodes(*cluster_, list_rack_of_a(), 1s); });
}

TEST_P(SurvivorScenarioTest, PeersDieAtTheHealOfASplitOfTwoGroups) {
  options_.shape.group_count = 2;
  expect_survival([&] { run_with_isolated_nodes(*cluster_, list_rack_of_a(), 1s); });
}

TEST_P(SurvivorScenarioTest, PeersDieAfterAPauseOfTheRack) {
  expect_survival([&] { run_with_paused_nodes(*cluster_, list_rack_of_a(), 700ms); });
}

TEST_P(SurvivorScenarioTest, PeersDieAfterADiskStall) {
  expect_survival([&] { run_with_stalled_disk(*cluster_, kA, 3s); });
}

TEST_P(SurvivorScenarioTest, PeersDieAfterASlowPeriod) {
  expect_survival([&] {
    run_with_throttled_node(*cluster_, kA, 5s);
    run_for(5s);
  });
}

TEST_P(SurvivorScenarioTest, PeersDieAfterRepeatedRestarts) {
  expect_survival([&] {
    restart_repeatedly(*cluster_, kA, 9);
    run_for(2s);
  });
}

TEST_P(SurvivorScenarioTest, PeersDieWhenACrashedNodeReturnsWithItsDisk) {
  expect_survival([&] { run_with_stopped_node(*cluster_, kA, 6s); });
}

TEST_P(SurvivorScenarioTest, PeersDieWhenANodeReturnsFromAPowerLoss) {
  expect_survival([&] {
    cut_power({kA});
    run_for(2s);
    start_nodes({kA});
  });
}

// Only the rack's disks and the witnesses hold the commits of A's group.
TEST_P(SurvivorScenarioTest, PeersDieWhenTheRackReturnsFromAPowerLoss) {
  expect_survival([&] {
    cut_power(list_rack_of_a());
    run_for(2s);
    start_nodes(list_rack_of_a());
  });
}

// Some of the clients get their views only from nodes of that rack.
TEST_P(SurvivorScenarioTest, EveryClientLearnsOfTheLossOfARackSoon) {
  options_.shape.group_count = 12;
  start_cluster();
  cluster_->set_load(0);
  std::vector<NodeId> hosts(100);
  std::ranges::generate(hosts, [&] { return cluster_->add_client(options_.client); });
  const auto measure_slowest_read = [&] {
    const auto latencies = std::make_shared<std::vector<Duration>>();
    for (const NodeId host : hosts) {
      cluster_->get_client(host).get_recording_client().execute_steps(
          "read", {{history::StepKind::kReadField, key_, 0, history::kStamp}}, {},
          [latencies](Call read) {
            EXPECT_EQ(read.completion, Completion::kSucceeded) << read.error;
            latencies->push_back(Duration(read.end_time - read.start_time));
          });
    }
    wait_until("the reads", [&] { return latencies->size() == hosts.size(); });
    return std::ranges::max(*latencies);
  };
  measure_slowest_read();
  run_for(100ms);
  cut_power(list_rack_of_a());
  EXPECT_LT(measure_slowest_read() / 1ms, 100);
}

TEST_P(SurvivorScenarioTest, SilentLossOfARackStallsWritesBriefly) {
  start_cluster();
  cut_power(list_rack_of_a());
  Call transfer = start_transfer();
  ASSERT_EQ(wait_for_completion(transfer), Completion::kSucceeded);
  EXPECT_LT(Duration(transfer.end_time - transfer.start_time), 150ms);
  run_for(6s);
  for (const GroupView& group : get_view().groups) {
    EXPECT_GE(group.get_ack_set().size(), 2);
  }
}

}  // namespace
}  // namespace tessdb::sim
