// Splits with a whole group on each side, and faults of the leader that must not look like one.

#include "cluster/guard/guard_messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class SplitGuardScenarioTest : public ScenarioTest {
 protected:
  Call start_stamp(history::Key key) { return start_call({{history::StepKind::kSetStamp, key}}); }

  // The clients reach both sides. The leader's side has the other groups.
  void split_off_last_group(const Nodes& leader_side_extra, const Nodes& other_side_extra) {
    Nodes others = first_side_ + second_side_;
    std::erase_if(others, [&](NodeId node) { return std::ranges::count(witnesses_, node) > 0; });
    ASSERT_EQ(std::ranges::count(others, get_view().leader), 1);
    get_network().partition_hosts(others + leader_side_extra, witnesses_ + other_side_extra);
  }

  void expect_commit_within(Duration timeout) {
    Call write = start_stamp(remote_key_);
    EXPECT_EQ(wait_for_completion(write), Completion::kSucceeded);
    EXPECT_LT(Duration(write.end_time - write.start_time) / 1.0ms, timeout / 1.0ms);
  }

  void expect_commits_of_one_side() {
    start_cluster();
    const Nodes arbitrator{kArbitratorId};
    for (const auto& [first, second] :
         {std::pair(arbitrator, Nodes{}), std::pair(Nodes{}, arbitrator),
          std::pair(Nodes{}, Nodes{})}) {
      split_off_last_group(first, second);
      Call leader_side_write = start_stamp(key_);
      Call other_side_write = start_stamp(remote_key_);
      run_for(20ms);
      Call read = start_call({{history::StepKind::kReadField, remote_key_, 0, history::kStamp}});
      // The leader's side commits, but acknowledges nothing, because the other group may be lost.
      EXPECT_EQ(read_field(key_, history::kStamp), leader_side_write.id);
      run_for(3s);
      EXPECT_NE(leader_side_write.completion, Completion::kSucceeded);
      EXPECT_NE(other_side_write.completion, Completion::kSucceeded);
      EXPECT_EQ(read.completion, Completion::kFailed);
      get_network().heal_partitions();
      wait_until_healthy();
      run_for(1s);
      expect_commit_within(50ms);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Replicas, SplitGuardScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

TEST_P(SplitGuardScenarioTest, OnlyOneSideCommitsWhereverTheArbitratorIs) {
  options_.shape.group_count = 3;
  expect_commits_of_one_side();
}

TEST_P(SplitGuardScenarioTest, SideWithTheSecondCollectorDoesNotCommit) {
  options_.config.replication.max_direct_guard_groups = 1;
  expect_commits_of_one_side();
}

TEST_P(SplitGuardScenarioTest, SideWithAWholeSectionDoesNotCommit) {
  options_.shape.group_count = 4;
  options_.config.replication.max_guard_section_nodes = GetParam();
  expect_commits_of_one_side();
}

// Backups relay the handoff and its decision before either record is committed.
TEST_P(SplitGuardScenarioTest, HandoffWithinTheOtherSideIsNotAcknowledged) {
  start_cluster();
  cluster_->set_load(0);  // find_key would count its requests.
  run_for(500ms);
  const history::Key peer_key = find_key(witnesses_.back());
  const std::vector<history::Step> steps = {
      {history::StepKind::kDebit, remote_key_, 1},
      {.kind = history::StepKind::kCredit, .key = peer_key, .value = 1, .has_derived_key = true}};
  commit_steps(steps);
  split_off_last_group({kArbitratorId}, {});
  const std::int64_t handoff_count = get_counter("handoffs_total");
  Call transfer = start_call(steps);
  run_for(3s);
  EXPECT_GT(get_counter("handoffs_total"), handoff_count);
  EXPECT_NE(transfer.completion, Completion::kSucceeded);
}

TEST_P(SplitGuardScenarioTest, OtherGroupsReplaceALeaderThatDoesNotReply) {
  options_.shape.group_count = 3;
  start_cluster();
  const ViewNumber view = get_view().number;
  const int& lost_count =
      intercept_frames<GuardRequest>(FrameAction::kBreak, match_receiver(get_view().leader));
  intercept_frames<GuardProbe>(FrameAction::kBreak, match_receiver(get_view().leader));
  expect_commit_within(5ms);
  expect_commit_within(5ms);
  EXPECT_GT(lost_count, 0);
  EXPECT_EQ(get_view().number, view);
}

}  // namespace
}  // namespace tessdb::sim
