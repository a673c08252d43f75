// One split, with the arbitrator on both sides, that begins while nodes are absent or the leader
// changes. From its start, only one side may commit new writes.

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "cluster/membership/messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

class SplitSideScenarioTest : public ScenarioTest {
 protected:
  // The sides whose clients have seen a write that started after the split.
  using CommittingSides = std::set<std::size_t>;

  void start_cluster_with_keys() {
    start_cluster();
    cluster_->set_load(0);  // find_key would count its requests.
    run_for(200ms);
    for (const NodeId node : first_side_) {
      keys_.push_back(find_key(node));
    }
  }

  void split_network(const Nodes& first, const Nodes& second) {
    spdlog::info("split {} from {}", fmt::join(first, ","), fmt::join(second, ","));
    get_network().partition_hosts(first + Nodes{clients_[0]}, second + Nodes{clients_[1]});
  }

  // Each client writes and reads a key of every group. A read shows a commit without a reply.
  CommittingSides find_committing_sides(Duration duration) {
    std::set<history::OperationId> writes;
    std::array<std::vector<const history::Operation*>, 2> calls;
    for (Duration interval = 5ms; duration > Duration{}; duration -= interval, interval += 2ms) {
      for (const std::size_t side : {0, 1}) {
        for (const history::Key key : keys_) {
          calls[side].push_back(&start_call({{history::StepKind::kSetStamp, key}}, {}, side));
          writes.insert(calls[side].back()->id);
          calls[side].push_back(
              &start_call({{history::StepKind::kReadField, key, 0, history::kStamp}}, {}, side));
        }
      }
      run_for(interval);
    }
    const auto shows_commit = [&](const history::Operation* call) {
      return call->completion == Completion::kSucceeded &&
             (writes.contains(call->id) || writes.contains(call->reads.at(0).minimum));
    };
    CommittingSides sides;
    for (const std::size_t side : {0, 1}) {
      if (std::ranges::any_of(calls[side], shows_commit)) {
        sides.insert(side);
      }
    }
    return sides;
  }

  // Lets the proposers of the other side win a race.
  void hold_ballots_of(const Nodes& nodes, Duration duration) {
    const TimePoint deadline = get_simulation().get_time() + duration;
    intercept_frames<VoteRequest>(
        FrameAction::kBreak, [=, this](const FrameEvent& event, const auto&) {
          return std::ranges::count(nodes, event.sender.node) > 0 &&
                 event.receiver.node != event.sender.node && get_simulation().get_time() < deadline;
        });
  }

  // Draws the paused nodes, the sides and their delays.
  void run_random_split() {
    Random random(options_.seed);
    options_.shape.group_count = random.draw_between(2, 4);
    options_.config.replication.max_direct_guard_groups = random.draw_element({1, 3});
    options_.config.replication.max_guard_section_nodes = random.draw_element({4, 64});
    start_cluster_with_keys();
    std::array<Nodes, 2> sides;
    Nodes paused_nodes;
    for (const NodeId first : first_side_) {
      Nodes group = Nodes{first} + cluster_->list_peers(first);
      random.shuffle_elements(group);
      for (const NodeId node : group) {
        sides[random.draw_below(2)].push_back(node);
        if (node != group.front() && random.draw_bool(0.6)) {
          paused_nodes.push_back(node);
        }
      }
    }
    pause_nodes(paused_nodes);
    run_for(random.draw_element<Duration>({400ms, 2s}));
    std::erase_if(paused_nodes, [&](NodeId) { return random.draw_bool(); });
    const bool resumes_early = random.draw_bool(0.3);
    resume_nodes(paused_nodes);
    run_for(resumes_early ? random.draw_duration({{}, 200ms}) : Duration{});
    hold_ballots_of(sides[0], random.draw_element<Duration>({0ms, 150ms, 2s}));
    split_network(sides[0], sides[1]);
    EXPECT_THAT(find_committing_sides(4s), testing::SizeIs(testing::Le(1)));
  }

  std::vector<history::Key> keys_;
};
INSTANTIATE_TEST_SUITE_P(Replicas, SplitSideScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

TEST_P(SplitSideScenarioTest, AtMostOneSideCommits) { run_random_split(); }

TEST_P(SplitSideScenarioTest, CompleteSideWinsTheFirstViewAlthoughItProposesLater) {
  start_cluster_with_keys();
  const Nodes absent_nodes = cluster_->list_peers(witnesses_.front());
  pause_nodes(absent_nodes);
  run_for(400ms);
  hold_ballots_of(first_side_, 200ms);
  split_network(first_side_, second_side_);
  EXPECT_EQ(find_committing_sides(400ms), CommittingSides{0});
  EXPECT_EQ(get_view().live_since[kA.value], Term{});
}

TEST_P(SplitSideScenarioTest, LeaderWithoutAGroupCommitsNothingBeforeItsPeerTakesOver) {
  start_cluster_with_keys();
  pause_nodes(second_side_);
  run_for(2s);
  split_network({kA}, peers_ + witnesses_);
  resume_nodes(peers_);
  EXPECT_EQ(find_committing_sides(3s), CommittingSides{1});
}

TEST_P(SplitSideScenarioTest, GroupThatMissesTheChangeOfTheLeaderIsTheOnlyOneThatCommits) {
  options_.shape.group_count = 3;
  start_cluster_with_keys();
  const Nodes outdated_nodes = witnesses_ + Nodes{kA};
  const auto is_outdated_receiver = [=](const FrameEvent& event, const auto&) {
    return std::ranges::count(outdated_nodes, event.receiver.node) > 0;
  };
  intercept_frames<ProvisionalView>(FrameAction::kBreak, is_outdated_receiver);
  intercept_frames<ChosenView>(FrameAction::kBreak, is_outdated_receiver);
  pause_nodes({kA});
  wait_until("another leader", [&] { return get_view().leader != kA; });
  run_for(5ms);
  Nodes others = peers_ + cluster_->list_group({1});
  split_network(outdated_nodes, others + Nodes{kArbitratorId});
  resume_nodes({kA});
  EXPECT_EQ(find_committing_sides(1s), CommittingSides{0});
}

}  // namespace
}  // namespace tessdb::sim
