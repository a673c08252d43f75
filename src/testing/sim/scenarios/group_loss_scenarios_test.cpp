// All nodes of the first group stop, one shortly after the others.

#include "cluster/replication/messages.h"
#include "engine/transaction/transaction_messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class GroupLossScenarioTest : public ScenarioTest {
 protected:
  GroupLossScenarioTest() { options_.shape.group_count = 3; }

  // Returns the writes to another group that were started during `duration`.
  std::vector<const history::Operation*> write_remote_key_for(Duration duration) {
    constexpr Duration kInterval = 50ms;
    std::vector<const history::Operation*> writes;
    for (; duration > 0s; duration -= kInterval) {
      writes.push_back(&start_call({{history::StepKind::kSetStamp, remote_key_}}, {kInterval}));
      run_for(kInterval);
    }
    return writes;
  }

  void expect_bounded_loss(Duration interval) {
    SCOPED_TRACE(fmt::format("A stops {} us later", interval / 1us));
    crash_nodes(peers_);
    run_for(interval);
    crash_nodes({kA});
    release_frames();
    run_for(50ms);
    start_nodes(peers_);
    run_for(250ms);
    const std::vector<const history::Operation*> writes = write_remote_key_for(1500ms);
    start_nodes({kA});
    wait_until_healthy();
    const auto is_discarded = [&](const history::Operation* write) {
      return write->completion == Completion::kSucceeded &&
             is_epoch_lost(get_view().restart_epochs, write->epoch);
    };
    EXPECT_EQ(std::ranges::count_if(writes, is_discarded), 0);
    run_for(300ms);
  }
};
INSTANTIATE_TEST_SUITE_P(Replicas, GroupLossScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

TEST_P(GroupLossScenarioTest, RestartOfTheFirstNodeResumesNoWriteThatTheRecoveryDiscards) {
  start_cluster();
  for (const Duration interval : {0ms, 1ms, 2ms, 16ms}) {
    expect_bounded_loss(interval);
  }
}

TEST_P(GroupLossScenarioTest, RestartResumesNoSuchWriteIfTheWitnessesReceivedNoLog) {
  start_cluster();
  for (const Duration interval : {16ms, 255ms}) {
    intercept_frames<StreamStart>(FrameAction::kBreak, [](const FrameEvent& event, const auto&) {
      return event.sender.node == kA;
    });
    expect_bounded_loss(interval);
  }
}

TEST_P(GroupLossScenarioTest, InitiatorOfAHandoffReportsTheCommitInTheSealOfItsDecider) {
  options_.config.transaction.retry_backoff = 2s;  // A second attempt would miss the deadline.
  start_cluster();
  crash_nodes(peers_);
  run_for(500ms);
  cluster_->set_load(0);
  run_for(100ms);
  const int& resolution_count = intercept_frames<Resolution>(
      FrameAction::kBreak, [](const FrameEvent& event, const Resolution& resolution) {
        return event.sender.node == kA && resolution.decision;
      });
  Call transfer = start_call(
      {{history::StepKind::kCredit, remote_key_, kAmount},
       {.kind = history::StepKind::kDebit, .key = key_, .value = kAmount, .has_derived_key = true}},
      {.timeout = 500ms});
  wait_until("the decision", [&] { return resolution_count > 0; });
  crash_nodes({kA});
  EXPECT_EQ(wait_for_completion(transfer), Completion::kSucceeded) << transfer.error;
  EXPECT_TRUE(get_view().get_group(kA).is_sealed());
  EXPECT_EQ(get_counter("sealed_commits_total"), 1);
  release_frames();
  start_nodes({kA});
  wait_until("the return", [&] { return !get_view().get_group(kA).seal; });
  expect_transfer_count(1);
}

}  // namespace
}  // namespace tessdb::sim
