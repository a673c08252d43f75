// The rack of A is cut off. The other processes serve, stop, and are then declared stopped.

#include "cluster/durability/epoch_messages.h"
#include "cluster/membership/messages.h"
#include "cluster/membership/view_delta.h"
#include "cluster/replication/messages.h"
#include "engine/transaction/transaction_messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class ForkScenarioTest : public ScenarioTest {
 protected:
  void isolate_rack() {
    common_view_ = get_view().number;
    common_epoch_ = get_monitor().get_durable_epoch();
    is_split_ = true;
    // The rack learns neither the views nor the epochs of the other side from late frames.
    const auto crosses_split = [this](const FrameEvent& event, const auto&) {
      const auto is_in_rack = [&](NodeId node) {
        return std::ranges::count(first_side_, node) > 0;
      };
      return is_split_ && is_in_rack(event.receiver.node) && !is_in_rack(event.sender.node);
    };
    intercept_frames<ChosenView>(FrameAction::kHold, crosses_split);
    intercept_frames<VoteRequest>(FrameAction::kHold, crosses_split);
    intercept_frames<ViewDelta>(FrameAction::kHold, crosses_split);
    intercept_frames<EpochAnnouncement>(FrameAction::kHold, crosses_split);
    if (last_isolated_node_) {
      Nodes nodes = first_side_;
      std::erase(nodes, *last_isolated_node_);
      isolate_nodes(nodes);
      run_for(150ms);
    }
    isolate_nodes(first_side_);
    if (!delivers_late_records_) {
      intercept_frames<LogBatch>(FrameAction::kHold, crosses_split);
      intercept_frames<StreamAck>(FrameAction::kHold, crosses_split);
    }
  }

  void serve_without_rack() {
    start_cluster();
    cluster_->set_load(3000);
    run_for(200ms + options_.seed % 40 * 1ms);
    isolate_rack();
    run_for(200ms);
    cluster_->set_load(200);
    run_for(1s);
  }

  void stop_other_side() {
    cut_power(list_other_side());
    run_for(3s);
    is_split_ = false;
    get_network().heal_partitions();
    cluster_->discard_history(common_view_, common_epoch_);
  }

  void declare_other_side() {
    stop_other_side();
    const Status status =
        cluster_->get_operator().run_command(kA, DeclareStoppedCommand{list_other_side()}, 5s);
    ASSERT_EQ(to_string(status), "ok");
  }

  // B prepares a transfer in a view without the rack. Its vote overtakes that view at the home,
  // whose batch with the decision still reaches the rack.
  void decide_in_the_common_view(const std::function<void()>& before_split = [] {}) {
    start_cluster();
    const NodeId home = witnesses_.back();
    const NodeId backup = witnesses_.front();
    cluster_->set_load(0);
    run_for(300ms);
    const history::Key home_key = find_key(home);
    const history::Key participant_key = find_key(kB);
    before_split();
    intercept_frames<InstallView>(FrameAction::kHold, [=, this](const auto& event, const auto&) {
      return is_split_ && event.receiver.node == home;
    });
    isolate_rack();
    get_network().heal_partitions();
    for (const NodeId node : list_other_side()) {
      for (const NodeId rack_node : first_side_) {
        get_network().block_direction(rack_node, node);
        if (node != home || rack_node != backup) {
          get_network().block_direction(node, rack_node);
        }
      }
    }
    const int& vote_count = count_deliveries<Vote>([=](const FrameEvent& event, const Vote& vote) {
      return event.receiver.node == home && vote.position.lsn != 0;
    });
    start_call({{history::StepKind::kDebit, home_key, kAmount},
                {history::StepKind::kCredit, participant_key, kAmount}});
    wait_until("the vote", [&] { return vote_count > 0; });
    run_for(5ms);
  }

  [[nodiscard]] Nodes list_other_side() const { return Nodes{kArbitratorId} + second_side_; }

  ViewNumber common_view_;
  Epoch common_epoch_;
  std::optional<NodeId> last_isolated_node_;
  bool is_split_ = false;
  bool delivers_late_records_ = false;
};
INSTANTIATE_TEST_SUITE_P(Replicas, ForkScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

// The final check compares the status of each epoch, and the outcomes of unknown ones, with the
// data.
TEST_P(ForkScenarioTest, StatusesAgreeWithTheDataUnderLoad) {
  serve_without_rack();
  declare_other_side();
}

// The rack then has a different part of the other history in each partition.
TEST_P(ForkScenarioTest, LateRecordsOfTheOtherSideLeaveNoPartialTransaction) {
  delivers_late_records_ = true;
  serve_without_rack();
  declare_other_side();
}

// A is the witness of the others, so they are promoted during the declaration.
TEST_P(ForkScenarioTest, LeaderIsCutOffAfterTheRestOfItsRack) {
  options_.shape.group_count = 3;
  last_isolated_node_ = kA;
  serve_without_rack();
  declare_other_side();
}

// The workers of that node must not acknowledge decisions whose prepares only the other side has.
TEST_P(ForkScenarioTest, NodeThatMissesAViewLeavesNoPartialTransaction) {
  options_.shape.group_count = 3;
  last_isolated_node_ = NodeId{static_cast<std::uint16_t>(2 * GetParam() + 1)};
  serve_without_rack();
  declare_other_side();
}

// The other groups keep their terms, so no term of their late records reveals that view.
TEST_P(ForkScenarioTest, LateRecordsDependOnAViewThatChangedOneGroup) {
  options_.shape.group_count = 3;
  delivers_late_records_ = true;
  start_cluster();
  cluster_->set_load(6000);
  run_for(200ms + options_.seed % 40 * 1ms);
  intercept_frames<WorkerSuspicions>(
      FrameAction::kHold, [this](const FrameEvent& event, const auto&) {
        return is_split_ && std::ranges::count(second_side_, event.sender.node) > 0 &&
               std::ranges::count(peers_, event.sender.node) == 0;
      });
  isolate_rack();
  run_for(200ms);
  ASSERT_FALSE(is_live(kA));
  ASSERT_TRUE(is_live(first_side_.back()));
  cluster_->set_load(200);
  const auto is_late = [this](const FrameEvent& event, const auto& message) {
    return std::ranges::count(first_side_, event.receiver.node) > 0 &&
           message.last_view > common_view_ &&
           std::ranges::count(second_side_, event.sender.node) > 0;
  };
  const int& batch_count = count_deliveries<LogBatch>(is_late);
  const int& vote_count = count_deliveries<Vote>(is_late);
  const int& handoff_count = count_deliveries<Handoff>(is_late);
  const int& resolution_count = count_deliveries<Resolution>(is_late);
  const int& acknowledgement_count = count_deliveries<CommitAcknowledgement>(is_late);
  declare_other_side();
  const int late_count =
      batch_count + vote_count + handoff_count + resolution_count + acknowledgement_count;
  const ForkBounds bounds = get_view().forks.at(0).bounds.value();
  EXPECT_EQ(get_view().restart_epochs.front() == bounds.last_common_epoch, late_count > 0);
}

TEST_P(ForkScenarioTest, VoteOvertakesTheViewOfTheOtherSide) {
  delivers_late_records_ = true;
  decide_in_the_common_view();
  declare_other_side();
}

// The second group has closed no epoch of the new generation.
TEST_P(ForkScenarioTest, LateDecisionFollowsARecoveryAtOnce) {
  options_.shape.group_count = 3;
  delivers_late_records_ = true;
  decide_in_the_common_view([this] {
    const Nodes group = cluster_->list_group({1});
    crash_nodes(group);
    intercept_frames<EpochAnnouncement>(
        FrameAction::kBreak, [=, this](const FrameEvent& event, const auto& announcement) {
          return !is_split_ && announcement.announced.generation == 2 && get_view().forks.empty() &&
                 std::ranges::count(group, event.receiver.node) > 0;
        });
    start_nodes(group);
    wait_until("the recovery", [&] { return get_view().get_generation() == 2; });
    run_for(20ms);
    commit_write();  // The client reloads the catalog.
  });
  declare_other_side();
}

// No partition has closed the epoch of the seal.
TEST_P(ForkScenarioTest, LateDecisionFollowsASealAtOnce) {
  options_.shape.group_count = 3;
  options_.config.durability.epoch_interval = 200ms;
  delivers_late_records_ = true;
  decide_in_the_common_view([this] {
    const NodeId last_node = first_side_[1];
    crash_nodes(cluster_->list_peers(last_node));
    wait_until_removed(cluster_->list_peers(last_node));
    run_for(1s);
    crash_nodes({last_node});
    wait_until("the seal", [&] { return get_view().get_group(last_node).is_sealed(); });
    run_for(5ms);
  });
  // The recovery then waits for a disk of the sealed group, as after a power loss.
  stop_other_side();
  cluster_->get_operator().send_command(kA, DeclareStoppedCommand{list_other_side()});
  wait_until("the last epoch", [&] { return get_view().last_kept_epoch.has_value(); });
  run_for(1s);
  start_nodes({first_side_[1]});
  wait_until("the recovery", [&] { return get_view().get_generation() > 1; });
}

TEST_P(ForkScenarioTest, RackExitsBetweenALateDecisionAndTheDeclaration) {
  delivers_late_records_ = true;
  decide_in_the_common_view();
  cut_power(list_other_side());
  for (const NodeId node : first_side_) {
    cluster_->get_operator().send_exit_signal(node);
    wait_until("the exit", [&] { return !get_simulation().is_running(node); });
  }
  start_nodes(first_side_);
  declare_other_side();
}

TEST_P(ForkScenarioTest, EpochsAfterAnIdleSplitAreLost) {
  start_cluster();
  cluster_->set_load(0);
  run_for(1s);
  isolate_rack();
  run_for(2s);
  commit_write();
  declare_other_side();
  const Epoch kept = get_view().restart_epochs.front();
  EXPECT_TRUE(is_epoch_forked(get_view(), kept));
  EXPECT_FALSE(is_epoch_forked(get_view(), {kept.generation, kept.number + 1}));
}

TEST_P(ForkScenarioTest, PowerLossInterruptsTheDeclaration) {
  serve_without_rack();
  stop_other_side();
  cluster_->get_operator().send_command(kA, DeclareStoppedCommand{list_other_side()});
  wait_until("the declaration", [&] { return get_view().is_discarding_epochs; });
  run_for(options_.seed % 8 * options_.seed % 50 * 1ms);
  cut_power(first_side_);
  start_nodes(first_side_);
  run_for(3s);
  if (!get_monitor().is_serving(kA)) {
    (void)cluster_->get_operator().run_command(kA, DeclareStoppedCommand{list_other_side()}, 5s);
  }
}

}  // namespace
}  // namespace tessdb::sim
