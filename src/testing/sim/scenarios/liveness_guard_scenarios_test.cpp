// Writes to a healthy group while the first group stops, or while single nodes are late.

#include "cluster/guard/guard_messages.h"
#include "cluster/replication/messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class LivenessGuardScenarioTest : public ScenarioTest {
 protected:
  // With 5 groups, there are two collectors. With 3, there is none.
  LivenessGuardScenarioTest() { options_.shape.group_count = 5; }

  Call start_remote_write() { return start_call({{history::StepKind::kSetStamp, remote_key_}}); }

  void expect_commit_within(Duration timeout) {
    Call write = start_remote_write();
    EXPECT_EQ(wait_for_completion(write), Completion::kSucceeded);
    EXPECT_LT(Duration(write.end_time - write.start_time) / 1.0ms, timeout / 1.0ms);
  }

  // A stops `interval` after its peers, and all of them restart at once.
  void expect_no_discarded_write(Duration interval) {
    SCOPED_TRACE(fmt::format("A stops {} us later", interval / 1us));
    crash_nodes(peers_);
    run_for(interval);
    crash_nodes({kA});
    release_frames();
    start_nodes(peers_ + Nodes{kA});
    std::vector<const history::Operation*> writes;
    for (int index = 0; index < 20; ++index, run_for(10ms)) {
      writes.push_back(&start_remote_write());
    }
    wait_until_healthy();
    const auto is_discarded = [&](const history::Operation* write) {
      return wait_for_completion(*write) == Completion::kSucceeded &&
             is_epoch_lost(get_view().restart_epochs, write->epoch);
    };
    EXPECT_EQ(std::ranges::count_if(writes, is_discarded), 0);
    run_for(1500ms);
  }

  void expect_no_discarded_writes() {
    start_cluster();
    for (const Duration interval : {0ms, 1ms, 4ms, 16ms}) {
      expect_no_discarded_write(interval);
    }
    EXPECT_GT(get_view().get_generation(), 1);
  }
};
INSTANTIATE_TEST_SUITE_P(Replicas, LivenessGuardScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

TEST_P(LivenessGuardScenarioTest, RecoveryDiscardsNoWriteThatStartedAfterTheStop) {
  expect_no_discarded_writes();
}

TEST_P(LivenessGuardScenarioTest, RecoveryDiscardsNoSuchWriteWithoutACollector) {
  options_.shape.group_count = 3;
  expect_no_discarded_writes();
}

TEST_P(LivenessGuardScenarioTest, RecoveryDiscardsNoSuchWriteInAnotherSection) {
  options_.config.replication.max_guard_section_nodes = 6;
  expect_no_discarded_writes();
}

TEST_P(LivenessGuardScenarioTest, RecoveryDiscardsNoSuchWriteThatIsRare) {
  options_.config.replication.rare_write_gap_per_node = 10us;
  expect_no_discarded_writes();
}

TEST_P(LivenessGuardScenarioTest, WitnessesWithoutTheLogDoNotAnswer) {
  start_cluster();
  intercept_frames<StreamStart>(FrameAction::kBreak, [](const FrameEvent& event, const auto&) {
    return event.sender.node == kA;
  });
  expect_no_discarded_write(100ms);
}

TEST_P(LivenessGuardScenarioTest, PeerAnswersForAReplicaThatDoesNot) {
  start_cluster();
  const int& lost_count = intercept_frames<GuardProbe>(FrameAction::kBreak, match_receiver(kA));
  expect_commit_within(5ms);
  EXPECT_GT(lost_count, 0);
}

TEST_P(LivenessGuardScenarioTest, WorkersReplaceACollectorThatDoesNotAnswer) {
  start_cluster();
  const int& lost_count =
      intercept_frames<GuardRequest>(FrameAction::kBreak, [](const auto&...) { return true; });
  expect_commit_within(25ms);
  expect_commit_within(5ms);
  EXPECT_GT(lost_count, 0);
}

TEST_P(LivenessGuardScenarioTest, WitnessesAnswerForAPausedLastReplica) {
  start_cluster();
  crash_nodes(peers_);
  run_for(2s);
  pause_nodes({kA}, 300ms);
  expect_commit_within(50ms);
}

}  // namespace
}  // namespace tessdb::sim
