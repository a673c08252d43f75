// Each queue between workers is bounded in time and in bytes by what its consumer completes.

#include <gtest/gtest.h>

#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

struct FlowControlTest : ::testing::Test, AccountCluster {
  static constexpr std::size_t kReplyLimit = 800 * kKiB;
  static constexpr std::size_t kNoteSize = 50 * kKiB;
  static constexpr int kBurstCount = 64;  // min_admitted_steps for each of four workers.

  FlowControlTest() : AccountCluster({.pending_reply_bytes = kReplyLimit}) {}

  void set_note(std::int64_t id, std::size_t size) {
    Program program;
    program.update("account", {id}).set("note", std::string(size, 'n'));
    ASSERT_EQ(find_code(send_program(program)), ErrorCode::kOk);
  }
  std::vector<RequestId> send_copies(const TestRequest& request, int count,
                                     const TestNode* receiver = nullptr) {
    std::vector<RequestId> requests(count);
    std::ranges::generate(requests, [&] { return send_request(request.get_message(), receiver); });
    return requests;
  }
  // The partition of ids[0] is the home.
  TestRequest build_remote_read(const std::string& column_name) {
    Program program;
    program.read("account", {ids[0]}).set_as_home();
    program.read("account", {ids[2]}).returning_columns({column_name});
    return build_request(program);
  }
  void expect_success(const std::vector<RequestId>& requests) {
    for (const RequestId request : requests) {
      ASSERT_EQ(find_code(request), ErrorCode::kOk);
    }
  }
  void hold_frames_for(PartitionId partition) {
    should_hold = [this, partition](const SentFrame& frame) {
      return frame.receiver == get_primary(partition).endpoint;
    };
  }
  template <typename M>
  std::int64_t count_held_frames() const {
    return std::ranges::count(held_frames, M::kType, &SentFrame::type);
  }
};

TEST_F(FlowControlTest, BulkStepsAreBoundedInBytesAndDelayNoNormalTransaction) {
  set_note(ids[2], kNoteSize);
  const TestRequest bulk_read = build_remote_read("note");
  expect_success(send_copies(bulk_read, 20));
  should_hold = [](const SentFrame& frame) {
    return frame.type == Vote::kType && frame.payload.size() > kNoteSize;
  };
  const std::vector<RequestId> requests = send_copies(bulk_read, 100);
  EXPECT_LE(held_frames.size() * kNoteSize, kReplyLimit / 4 + kNoteSize);
  expect_success(send_copies(build_remote_read("balance"), 5));
  release_held_frames();
  expect_success(requests);
}

TEST_F(FlowControlTest, BulkRepliesLeaveCapacityForNormalRequests) {
  set_note(ids[0], kNoteSize);
  stalled_partitions.insert({0});
  const std::vector<RequestId> bulk_reads =
      send_copies(build_request(make_read({ids[0]}, "note")), 40);
  EXPECT_EQ(find_refusal(bulk_reads.back()), RefusalReason::kOverloaded);
  const std::vector<RequestId> requests = {send_program(make_read({ids[0]})),
                                           send_program(make_debit(ids[0], 1))};
  stalled_partitions.clear();
  run_until_idle();
  expect_success(requests);
}

TEST_F(FlowControlTest, StepsOfExpiredTransactionsKeepCountingUntilTheirWorkerAnswers) {
  TestRequest read = build_remote_read("balance");
  read.fields.header.timeout_milliseconds = 10;
  hold_frames_for({2});
  for (int round = 0; round < 10; ++round) {
    send_copies(read, 2 * kBurstCount);
    run_for(20ms);
  }
  EXPECT_LE(count_held_frames<ParticipantRequest>(), 2 * kBurstCount);

  release_held_frames();
  expect_success(send_copies(read, 1));
  hold_frames_for({2});
  send_copies(read, kBurstCount);
  EXPECT_EQ(count_held_frames<ParticipantRequest>(), kBurstCount);
}

TEST_F(FlowControlTest, BacklogOfASlowWorkerShrinksToWhatItAnswers) {
  constexpr Duration kServiceTime = 40ms;
  const TestRequest read = build_remote_read("balance");
  hold_frames_for({2});
  for (Duration elapsed{}; elapsed < 15s; elapsed += kServiceTime) {
    announce_epoch(50 + elapsed / kServiceTime, 1 + elapsed / kServiceTime);
    send_copies(read, 3);
    run_for(kServiceTime);
    for (bool has_served_step = false; !has_served_step && !held_frames.empty();) {
      SentFrame frame = std::move(held_frames.front());
      held_frames.erase(held_frames.begin());
      has_served_step = frame.type == ParticipantRequest::kType;
      deliver_frame(std::move(frame));
    }
  }
  EXPECT_LE(count_held_frames<ParticipantRequest>() * kServiceTime, 1s);
  EXPECT_GT(count_held_frames<ParticipantRequest>(), 0);
}

TEST_F(FlowControlTest, HandoffThatWouldOutlastItsTimeoutIsRefused) {
  const auto send_handoff = [&](std::uint32_t timeout_milliseconds) {
    const std::int64_t source = allocate_key({0});
    const std::int64_t destination = allocate_key({2});
    Program program;
    program.upsert("account", {source}).set("balance", 1).set_as_home();
    program.upsert("account", {destination}).set("balance", 1);
    TestRequest request = build_request(program);
    request.fields.decider = PartitionId{2};
    request.fields.header.timeout_milliseconds = timeout_milliseconds;
    return send_request(request);
  };
  for (int round = 0; round < 8; ++round) {
    hold_frames_for({2});
    const RequestId request = send_handoff(10'000);
    run_for(400ms);
    release_held_frames();
    expect_success({request});
  }
  hold_frames_for({2});
  const RequestId accepted = send_handoff(10'000);
  const RequestId refused = send_handoff(300);
  run_for(400ms);
  release_held_frames();
  expect_success({accepted});
  EXPECT_EQ(find_refusal(refused), RefusalReason::kOverloaded);
  expect_success({send_handoff(300)});
}

TEST_F(FlowControlTest, VoteOfASmallAttemptAboveItsBudgetHasNoRows) {
  Program program;
  program.read("account", {ids[0]}).set_as_home();
  for (int index = 0; index < 16; ++index) {
    const std::int64_t id = allocate_key({2});
    expect_success({send_program(make_insert(id, 0))});
    set_note(id, kNoteSize);
    program.read("account", {id}).returning_columns({"note"});
  }
  std::size_t vote_bytes = 0;
  should_hold = [&](const SentFrame& frame) {
    vote_bytes += frame.type == Vote::kType ? frame.payload.size() : 0;
    return false;
  };
  const RequestId request = send_program(program);
  run_for(20ms);
  expect_success({request});
  EXPECT_LT(vote_bytes, 17 * kNoteSize);
}

TEST_F(FlowControlTest, BulkReadAboveItsBudgetWaitsForAllVotes) {
  set_note(ids[3], kNoteSize);
  Program program;
  program.read("account", {ids[0]}).set_as_home();
  program.read("account", {ids[3]}).returning_columns({"note"});
  for (int index = 0; index < 16; ++index) {
    const std::int64_t id = allocate_key({2});
    expect_success({send_program(make_insert(id, 0))});
    set_note(id, kNoteSize);
    program.read("account", {id}).returning_columns({"note"});
  }
  send_program(program);
  run_for(100ms);
  const std::int64_t attempt_count = sum_counter("medium_attempts_total");
  hold_frames_for({3});
  const RequestId request = send_program(program);
  EXPECT_EQ(sum_counter("medium_attempts_total"), attempt_count);
  release_held_frames();
  run_for(100ms);
  expect_success({request});
}

TEST_F(FlowControlTest, ForwarderSendsOnlyWhatThePrimaryReads) {
  const TestRequest read = build_request(make_read({ids[0]}));
  hold_frames_for({0});
  const std::vector<RequestId> requests = send_copies(read, 500, &get_primary({3}));
  EXPECT_LE(count_held_frames<ExecuteRequest>(), 8);
  expect_success(send_copies(build_request(make_read({ids[1]})), 1, &get_primary({3})));
  release_held_frames();
  expect_success(requests);
}

TEST_F(FlowControlTest, ForwarderDropsTheRequestsThatWaitTooLong) {
  hold_frames_for({0});
  std::vector<RequestId> requests(50);
  std::ranges::generate(requests, [&] {
    return send_request(build_request(make_debit(ids[0], 1)).get_message(), &get_primary({3}));
  });
  const std::int64_t sent_count = count_held_frames<ExecuteRequest>();
  run_for(600ms);
  EXPECT_EQ(find_refusal(requests.back()), RefusalReason::kNotPrimary);
  release_held_frames();
  EXPECT_EQ(read_balances()[0], 100 - sent_count);
}

TEST_F(FlowControlTest, ForwarderRecoversFromLostPings) {
  const TestRequest read = build_request(make_read({ids[0]}));
  hold_messages<Ping>();
  send_copies(read, 20, &get_primary({3}));
  should_hold = nullptr;
  run_for(1100ms);
  expect_success(send_copies(read, 20, &get_primary({3})));
}

}  // namespace
}  // namespace tessdb::transaction_testing
