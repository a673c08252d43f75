// Writes of a client that confirms by itself that all groups are live.

#include "cluster/guard/guard_messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class GroupConfirmationScenarioTest : public ScenarioTest {
 protected:
  GroupConfirmationScenarioTest() {
    options_.shape.group_count = 5;
    options_.client.confirming_calls_per_group = 0;
  }

  Call start_remote_write() { return start_call({{history::StepKind::kSetStamp, remote_key_}}); }

  double measure_write_milliseconds() {
    Call write = start_remote_write();
    EXPECT_EQ(wait_for_completion(write), Completion::kSucceeded);
    return Duration(write.end_time - write.start_time) / 1.0ms;
  }

  void start_idle_cluster() {
    start_cluster();
    cluster_->set_load(0);
    measure_write_milliseconds();
    run_for(1500ms);
  }

  void lose_confirmations_of(const Nodes& nodes) {
    intercept_frames<TermConfirmationRequest>(
        FrameAction::kHold, [nodes](const FrameEvent& event, const auto&) {
          return std::ranges::count(nodes, event.receiver.node) > 0;
        });
  }
};
INSTANTIATE_TEST_SUITE_P(Replicas, GroupConfirmationScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

TEST_P(GroupConfirmationScenarioTest, WriteTakesTwoRoundTrips) {
  start_idle_cluster();
  get_network().get_conditions().latency = {1ms, 1ms};
  for (int index = 0; index < 10; ++index) {
    measure_write_milliseconds();  // Opens the connections.
  }
  EXPECT_LT(measure_write_milliseconds(), 4.5);
}

TEST_P(GroupConfirmationScenarioTest, NeitherTheLeaderNorAReplicaDelaysAWrite) {
  start_idle_cluster();
  ASSERT_EQ(get_view().leader, kA);
  lose_confirmations_of({kA});
  intercept_frames<GuardRequest>(FrameAction::kHold, match_receiver(kA));
  for (int index = 0; index < 6; ++index) {
    EXPECT_LT(measure_write_milliseconds(), 4);
  }
  EXPECT_EQ(get_counter("client_unconfirmed_writes_total"), 0);
}

TEST_P(GroupConfirmationScenarioTest, PrimaryConfirmsAGroupThatTheClientDoesNotReach) {
  start_idle_cluster();
  lose_confirmations_of(peers_ + Nodes{kA});
  EXPECT_NEAR(measure_write_milliseconds(), 18, 3);
  EXPECT_LT(measure_write_milliseconds(), 3);
  EXPECT_EQ(get_counter("client_unconfirmed_writes_total"), 1);
}

TEST_P(GroupConfirmationScenarioTest, NoWriteIsAcknowledgedAfterAGroupHasStopped) {
  start_idle_cluster();
  const Nodes group = get_view().topology.list_members(GroupId{1});
  crash_nodes(group);
  Call write = start_remote_write();
  run_for(500ms);
  EXPECT_NE(write.completion, Completion::kSucceeded);
  EXPECT_EQ(get_counter("client_unconfirmed_writes_total"), 1);
  start_nodes(group);
}

TEST_P(GroupConfirmationScenarioTest, NoWriteIsAcknowledgedAfterAGroupHasRestarted) {
  start_idle_cluster();
  const Nodes group = get_view().topology.list_members(GroupId{1});
  crash_nodes(group);
  start_nodes(group);
  std::vector<const history::Operation*> writes;
  for (int index = 0; index < 40; ++index, run_for(2ms)) {
    writes.push_back(&start_remote_write());
  }
  wait_until_healthy();
  for (const history::Operation* write : writes) {
    EXPECT_FALSE(wait_for_completion(*write) == Completion::kSucceeded &&
                 is_epoch_lost(get_view().restart_epochs, write->epoch));
  }
  EXPECT_GT(get_view().get_generation(), 1);
}

// The client reaches every group, which shows nothing about the links between them.
TEST_P(GroupConfirmationScenarioTest, OnlyTheLeadersSideOfASplitAcknowledges) {
  start_idle_cluster();
  Nodes others = first_side_ + second_side_;
  std::erase_if(others, [&](NodeId node) { return std::ranges::count(witnesses_, node) > 0; });
  get_network().partition_hosts(others, witnesses_);
  Call leader_side_write = start_write();
  Call other_side_write = start_remote_write();
  run_for(3s);
  EXPECT_EQ(leader_side_write.completion, Completion::kSucceeded);
  EXPECT_NE(other_side_write.completion, Completion::kSucceeded);
}

}  // namespace
}  // namespace tessdb::sim
