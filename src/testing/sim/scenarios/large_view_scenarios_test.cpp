// View changes of a cluster whose views are large enough to travel as differences.

#include "cluster/membership/view_delta.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

using LargeViewScenarioTest = ScenarioTest;
INSTANTIATE_TEST_SUITE_P(Replicas, LargeViewScenarioTest, testing::Values(2),
                         testing::PrintToStringParamName());

TEST_P(LargeViewScenarioTest, FailoverSendsDifferencesAndSurvivesTheirLoss) {
  options_.shape = {.group_count = 28, .partitions_per_worker = 2};
  options_.reserved_key_count = 1024;
  start_cluster();
  cluster_->set_load(0);
  const auto has_proposal = [](const FrameEvent& event, const VoteRequest& request) {
    return event.frame.type == VoteRequest::kType && request.proposal.has_value();
  };
  const auto match_all = [](const auto&...) { return true; };
  const int& whole_count = count_deliveries<VoteRequest>(has_proposal);
  const int& delta_count = count_deliveries<ViewDelta>(match_all);
  crash_nodes({kB});
  wait_until_removed({kB});
  commit_write();
  EXPECT_EQ(whole_count, 0);
  EXPECT_GE(delta_count, 2 * 54);

  intercept_frames<ViewDelta>(FrameAction::kBreak, [](const FrameEvent& event, const auto&) {
    return event.sender.node != event.receiver.node;
  });
  crash_nodes({witnesses_.back()});
  wait_until_removed({witnesses_.back()});
  commit_steps({{history::StepKind::kSetStamp, remote_key_}}, {.is_durable = true});
  EXPECT_GT(whole_count, 0);
}

}  // namespace
}  // namespace tessdb::sim
