#include "engine/program/codecs.h"
#include "engine/transaction/transaction_messages.h"
#include "testing/sim/scenarios/scenario_fixture.h"

namespace tessdb::sim {
namespace {

// Scripts the two-phase commit of one transfer, whose coordinator is A.
class CommitScenarioTest : public ScenarioTest {
 protected:
  Call start_tracked_transfer() {
    Call transfer = start_transfer();
    // The operation's ID is one of the parameters.
    const std::string marker = encode_to_string(Value(transfer.id));
    intercept_frames<ParticipantRequest>(
        FrameAction::kDeliver,
        [=, this](const FrameEvent& event, const ParticipantRequest& request) {
          if (request.parameters.find(marker) != ByteView::npos) {
            attempts_.insert(request.id.attempt);
            last_prepare_ = event.frame.payload;
          }
          return false;
        });
    return transfer;
  }

  // Returns a predicate for the messages of the transfer.
  auto match_transfer() {
    return [this](const FrameEvent&, const auto& message) {
      if constexpr (requires { message.attempt; }) {
        return attempts_.contains(message.attempt);
      } else {
        return attempts_.contains(message.id.attempt);
      }
    };
  }

  // Returns once the transfer is acknowledged. Its participant stays prepared until release_frames.
  Call commit_transfer_without_resolution() {
    Call transfer = start_tracked_transfer();
    const int& lost_count = intercept_frames<Resolution>(FrameAction::kBreak, match_transfer());
    EXPECT_EQ(wait_for_completion(transfer), Completion::kSucceeded);
    wait_until("a lost COMMIT", [&] { return lost_count > 0; });
    return transfer;
  }

  // Returns once the coordinator waits for a vote that arrives after release_frames.
  Call start_transfer_without_vote() {
    Call transfer = start_tracked_transfer();
    const int& held_count = intercept_frames<Vote>(FrameAction::kHold, match_transfer());
    wait_until("a vote", [&] { return held_count > 0; });
    return transfer;
  }

  // Bypasses the network, which delivers each frame at most once.
  void inject_duplicate_prepare() {
    get_simulation().inject_message(get_worker_endpoint(kA, 0),
                                    get_worker_endpoint(witnesses_.front(), 0),
                                    decode<ParticipantRequest>(last_prepare_).value());
  }

  void expect_one_outcome(Call transfer) {
    wait_for_completion(transfer);
    const Answer outcome = query_outcome(transfer);
    EXPECT_NE(outcome, Answer::kNone);
    EXPECT_EQ(query_outcome(transfer), outcome);
    expect_transfer_count(outcome == Answer::kCommitted ? 1 : 0);
  }

  std::set<AttemptId> attempts_;
  std::string last_prepare_;
};

INSTANTIATE_TEST_SUITE_P(Replicas, CommitScenarioTest, testing::Values(2, 3),
                         testing::PrintToStringParamName());

TEST_P(CommitScenarioTest, Case08TakeoverBeforeTheDecision) {
  start_cluster();
  Call transfer = start_transfer_without_vote();
  const int& inquiry_count = count_deliveries<ResolutionRequest>(match_transfer());
  crash_nodes({kA});
  release_frames();
  expect_one_outcome(transfer);
  EXPECT_GT(inquiry_count, 0);
  EXPECT_EQ(transfer.completion, Completion::kSucceeded);
}

TEST_P(CommitScenarioTest, Case08TakeoverAfterTheDecision) {
  start_cluster();
  Call transfer = commit_transfer_without_resolution();
  crash_nodes({kA});
  release_frames();
  EXPECT_EQ(query_outcome(transfer), Answer::kCommitted);
  EXPECT_GT(get_counter("takeover_decisions_total"), 0);
  expect_transfer_count(1);
}

TEST_P(CommitScenarioTest, Case08SuccessorCrashesToo) {
  start_cluster();
  Call transfer = commit_transfer_without_resolution();
  crash_nodes({kA});
  wait_for_increment("takeover_decisions_total");
  const NodeId successor = get_view().get_primary(transfer.transaction_id.home);
  ASSERT_NE(successor, kA);
  crash_nodes({successor});
  release_frames();
  run_for(100ms);
  start_nodes({kA, successor});
  wait_until_healthy();
  expect_one_outcome(transfer);
}

TEST_P(CommitScenarioTest, Case09TimeoutRacesWithCommit) {
  start_cluster();
  Call transfer = start_transfer_without_vote();
  const int& lost_abort_count = intercept_frames<Resolution>(FrameAction::kBreak, match_transfer());
  wait_until("the abort", [&] { return lost_abort_count > 0; });
  const int& vote_count = count_deliveries<Vote>(match_transfer());
  get_network().release_held_frames();
  wait_until("the late vote", [&] { return vote_count > 0; });
  crash_nodes({kA});
  release_frames();
  expect_one_outcome(transfer);
}

TEST_P(CommitScenarioTest, Case10FalseAbort) {
  start_cluster();
  const int& lost_reply_count = lose_replies();
  Call debit = start_call({{history::StepKind::kDebit, key_, kAmount}}, {.timeout = 3s});
  wait_until("the reply", [&] { return lost_reply_count > 0; });
  const int& refusal_count = count_deliveries<Refusal>([&](const FrameEvent& event, const auto&) {
    return event.receiver.node == clients_[0] && event.sender.node != kA;
  });
  get_network().partition_hosts(peers_ + Nodes{kA}, witnesses_ + Nodes{clients_[0]});
  EXPECT_EQ(wait_for_completion(debit), Completion::kUnknown);
  EXPECT_GT(refusal_count, 0);

  cluster_->end_faults();
  wait_until_healthy();
  EXPECT_EQ(query_outcome(debit), Answer::kCommitted);
  EXPECT_EQ(read_field(key_, history::kBalance), history::kInitialBalance - kAmount);
}

TEST_P(CommitScenarioTest, Case11DelayedCommitMessages) {
  start_cluster();
  Call transfer = start_tracked_transfer();
  const auto match_resolution = [this](bool is_commit) {
    return [=, this](const FrameEvent& event, const Resolution& resolution) {
      return match_transfer()(event, resolution) && resolution.decision.has_value() == is_commit;
    };
  };
  intercept_first_frame<ParticipantRequest>(FrameAction::kBreakAndHold, match_transfer());
  intercept_first_frame<Resolution>(FrameAction::kBreakAndHold, match_resolution(false));
  intercept_first_frame<Resolution>(FrameAction::kBreakAndHold, match_resolution(true));
  ASSERT_EQ(wait_for_completion(transfer), Completion::kSucceeded);
  expect_transfer_count(1);
  run_for(100ms);

  const int& prepare_count = count_deliveries<ParticipantRequest>(match_transfer());
  const int& abort_count = count_deliveries<Resolution>(match_resolution(false));
  const int& commit_count = count_deliveries<Resolution>(match_resolution(true));
  Call next_transfer = start_transfer();
  run_for(300us);
  release_frames();
  EXPECT_EQ(wait_for_completion(next_transfer), Completion::kSucceeded);
  EXPECT_GT(std::min({prepare_count, abort_count, commit_count}), 0);
  expect_transfer_count(2);
}

TEST_P(CommitScenarioTest, Case12FracturedRead) {
  start_cluster();
  commit_transfer_without_resolution();
  Call read = start_call({{history::StepKind::kReadField, key_, 0, history::kBalance},
                          {history::StepKind::kReadField, remote_key_, 0, history::kBalance}});
  run_for(200ms);
  EXPECT_EQ(read.end_time, history::kNoCompletion);
  release_frames();
  ASSERT_EQ(wait_for_completion(read), Completion::kSucceeded);
  EXPECT_EQ(read.reads.at(0).minimum, history::kInitialBalance - kAmount);
  EXPECT_EQ(read.reads.at(1).minimum, history::kInitialBalance + kAmount);
}

TEST_P(CommitScenarioTest, Case25CommitDuringACheckpoint) {
  options_.config.durability.checkpoint_bytes_per_second = 20 * kKiB;
  options_.config.durability.checkpoint_max_bytes_per_second = 20 * kKiB;
  start_cluster();
  const NodeId participant = witnesses_.front();
  const std::string file_name = fmt::format("checkpoint-{}.partial", participant.value - 1);
  Call stamp = commit_steps({{history::StepKind::kSetStamp, remote_key_}});
  commit_transfer_without_resolution();
  std::map<DiskOperation, int> operation_counts;
  get_disk(participant).set_observer([&](DiskOperation operation, const std::string& name) {
    operation_counts[operation] += name == file_name;
  });
  wait_until("a checkpoint", [&] { return operation_counts[DiskOperation::kOpen] > 0; });
  operation_counts.clear();
  const int& piece_count = count_checkpoint_pieces(participant, stamp);
  wait_until("a piece with the prepared row", [&] { return piece_count > 0; });
  release_frames();
  expect_transfer_count(1);
  ASSERT_EQ(operation_counts[DiskOperation::kRename], 0);
  wait_until("its completion", [&] { return operation_counts[DiskOperation::kRename] > 0; });
  commit_write({.is_durable = true});

  power_cycle_cluster();
  serve_from(participant);
  expect_transfer_count(1);
}

TEST_P(CommitScenarioTest, Case26DuplicatePrepareBeforeCommit) {
  start_cluster();
  Call transfer = start_transfer_without_vote();
  inject_duplicate_prepare();
  wait_for_increment("duplicate_prepares_total");
  release_frames();
  EXPECT_EQ(wait_for_completion(transfer), Completion::kSucceeded);
  expect_transfer_count(1);
}

TEST_P(CommitScenarioTest, Case26DuplicatePrepareAfterCommit) {
  start_cluster();
  Call transfer = start_tracked_transfer();
  // The home keeps its decision, so it could commit the duplicate by mistake.
  const int& lost_count =
      intercept_frames<CommitAcknowledgement>(FrameAction::kBreak, match_transfer());
  ASSERT_EQ(wait_for_completion(transfer), Completion::kSucceeded);
  wait_until("the participant's commit", [&] { return lost_count > 0; });

  const int& vote_count = intercept_frames<Vote>(FrameAction::kDeliver, match_transfer());
  const int& resolution_count = count_deliveries<Resolution>(match_transfer());
  inject_duplicate_prepare();
  wait_until("the duplicate's resolution", [&] { return vote_count > 0 && resolution_count > 0; });
  release_frames();
  expect_transfer_count(1);
}

TEST_P(CommitScenarioTest, Case27OutcomeQueryWhileWaitingForVotes) {
  start_cluster();
  Call transfer = start_transfer_without_vote();
  // The vote arrives just after the query.
  const int& query_count =
      count_deliveries<OutcomeRequest>([&](const FrameEvent& event, const auto&) {
        if (event.sender.node == clients_[1]) {
          release_frames();
        }
        return event.sender.node == clients_[1];
      });
  EXPECT_EQ(query_outcome(transfer), Answer::kAborted);
  EXPECT_GT(query_count, 0);
  EXPECT_EQ(wait_for_completion(transfer), Completion::kFailed);
  expect_transfer_count(0);
}

}  // namespace
}  // namespace tessdb::sim
