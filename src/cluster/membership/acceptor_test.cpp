#include "cluster/membership/acceptor.h"

#include <gtest/gtest.h>

#include "cluster/membership/test_peer_reports.h"
#include "cluster/membership/voter_store.h"
#include "testing/sim_kernel/log_capture.h"

namespace tessdb {
namespace {

class AcceptorActor final : public Actor {
 public:
  explicit AcceptorActor(const ActorContext& context) : acceptor(context) {}
  void handle_message(const Message& message, TimePoint now) override {
    acceptor.handle_message(message, now);
  }
  TimePoint poll(TimePoint now) override { return acceptor.poll(now); }

  Acceptor acceptor;
};

std::unique_ptr<Actor> create_voter_actor(const ActorContext& context, FileSystem& file_system) {
  if (context.self.actor_index == kVoterStoreActor) {
    return std::make_unique<VoterStore>(context, file_system);
  }
  return std::make_unique<AcceptorActor>(context);
}

// Runs the acceptor and the voter store of the arbitrator of `view_`.
class AcceptorTest : public testing::Test {
 protected:
  static constexpr Endpoint kEndpoint = get_control_endpoint(kArbitratorId);

  AcceptorTest() {
    simulation_.add_observer([this](const sim::FrameEvent& event) {
      if (std::optional<ViewVote> vote = event.decode_as<ViewVote>();
          vote && vote->kind != ViewVoteKind::kAcceptedInMemory &&
          vote->kind != ViewVoteKind::kPromisedInMemory) {
        votes_.push_back(std::move(*vote));
      }
    });
    start_process();
    view_.arbitrator.incarnation = simulation_.get_incarnation(kArbitratorId);
    get_acceptor().record_chosen({view_, "first"});
    run_for(20ms);
  }

  void run_for(Duration duration) { simulation_.get_scheduler().run_for(duration); }
  sim::Disk& get_disk() { return simulation_.get_disk(kArbitratorId); }
  Acceptor& get_acceptor() {
    return dynamic_cast<AcceptorActor&>(simulation_.get_actor(kEndpoint)).acceptor;
  }

  void start_process() {
    simulation_.start_process(kArbitratorId, {kControlActor, kVoterStoreActor}, create_voter_actor);
    run_for(20ms);
  }

  // Sends phase 2 if `cause` is not empty. Returns as soon as the vote is sent.
  std::optional<ViewVoteKind> request_vote(std::uint64_t round, std::uint16_t proposer,
                                           const std::string& cause = "") {
    VoteRequest request{get_instance(view_), {is_recovery_, round, {{proposer}}}};
    if (!cause.empty()) {
      request.proposal = {view_, cause};
    }
    votes_.clear();
    simulation_.inject_message(kEndpoint, kEndpoint, request);
    const bool has_voted =
        simulation_.get_scheduler().run_until([&] { return !votes_.empty(); }, 50ms);
    return has_voted ? std::optional(votes_.back().kind) : std::nullopt;
  }

  sim::Simulation simulation_{{}, 1};
  sim::LogCapture log_capture_{simulation_, spdlog::level::off};
  View view_ = TestPeerReports(1, 2).get_view();
  std::vector<ViewVote> votes_;
  bool is_recovery_ = true;  // Of the requested ballots.
};

TEST_F(AcceptorTest, VotesSurvivePowerLoss) {
  ASSERT_EQ(request_vote(2, 1, "granted"), ViewVoteKind::kAccepted);
  simulation_.crash_process(kArbitratorId);
  get_disk().lose_power(0);
  start_process();
  EXPECT_EQ(request_vote(1, 2, "other side"), ViewVoteKind::kRejected);
  ASSERT_EQ(request_vote(3, 2), ViewVoteKind::kPromised);
  EXPECT_EQ(votes_.back().accepted.value_or(AcceptedProposal{}).proposal.cause, "granted");
}

TEST_F(AcceptorTest, ArbitratorRejectsOtherProposersForABoundedTime) {
  ASSERT_EQ(request_vote(1, 1), ViewVoteKind::kPromised);
  EXPECT_EQ(request_vote(5, 2), ViewVoteKind::kRejected);
  run_for(60ms);
  EXPECT_EQ(request_vote(2, 1), ViewVoteKind::kPromised);
  run_for(60ms);
  EXPECT_EQ(request_vote(5, 2), ViewVoteKind::kPromised);
}

TEST_F(AcceptorTest, FailedSyncWithholdsTheVote) {
  get_disk().get_conditions().failing_sync_count = 1;
  EXPECT_EQ(request_vote(1, 1), std::nullopt);
  EXPECT_FALSE(get_acceptor().get_disk_status().is_ok());
  run_for(200ms);
  EXPECT_EQ(request_vote(1, 1), ViewVoteKind::kPromised);
}

TEST_F(AcceptorTest, OrdinaryBallotIsPromisedFromMemoryAndLosesToARecoveryBallot) {
  get_disk().get_conditions().stalled_until = simulation_.get_time() + 1s;
  is_recovery_ = false;
  EXPECT_EQ(request_vote(7, 1), ViewVoteKind::kPromised);
  EXPECT_EQ(request_vote(7, 1, "not synced"), std::nullopt);
  is_recovery_ = true;
  EXPECT_EQ(request_vote(1, 1), std::nullopt);
  is_recovery_ = false;
  EXPECT_EQ(request_vote(8, 1), ViewVoteKind::kRejected);
}

TEST_F(AcceptorTest, DamagedStateCastsNoVote) {
  simulation_.crash_process(kArbitratorId);
  sim::DiskImage image = get_disk().get_image();
  image.at("voter.0")[25] ^= 1;
  image.at("voter.1")[4] ^= 1;
  get_disk().set_image(image);
  start_process();
  EXPECT_FALSE(get_acceptor().get_chosen().has_value());
  get_acceptor().record_chosen({view_, "first"});
  EXPECT_EQ(request_vote(1, 1), std::nullopt);
  EXPECT_EQ(simulation_.sum_counters()["damaged_voter_files_total"], 2);
}

TEST_F(AcceptorTest, CrashLoopKeepsTheRightToVote) {
  for (int restart_count = 0; restart_count < 100; ++restart_count) {
    simulation_.cut_power(kArbitratorId);
    start_process();
  }
  EXPECT_TRUE(get_acceptor().is_voter());
}

TEST_F(AcceptorTest, StateOfAnUnsupportedVersionEndsTheProcess) {
  View view = TestPeerReports(1, 2).get_view();
  ++view.number.value;
  ++view.active_version.value;
  get_acceptor().record_chosen({view, "finalized"});
  run_for(20ms);
  simulation_.crash_process(kArbitratorId);
  std::string message;
  simulation_.set_exit_handler(
      [&](NodeId, const Status& status) { message = status.get_message(); });
  start_process();
  EXPECT_TRUE(message.starts_with("the cluster's active version is")) << message;
}

TEST_F(AcceptorTest, SavesItsStateAgainIfTheFilesAreDeleted) {
  for (const auto& [name, content] : get_disk().get_image()) {
    get_disk().remove_file(name);
  }
  run_for(3s);
  simulation_.cut_power(kArbitratorId);
  start_process();
  EXPECT_TRUE(get_acceptor().is_voter());
}

}  // namespace
}  // namespace tessdb
