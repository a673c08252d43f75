#include <gmock/gmock.h>

#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

using ::testing::ElementsAre;

// All writes have the home 0. An older write of the home 3 has locked ids[1], and its vote is held.
struct ConflictQueueTest : ::testing::Test, AccountCluster {
  explicit ConflictQueueTest(const TransactionSettings& settings = {}) : AccountCluster(settings) {
    should_hold = [this](const SentFrame& frame) {
      return frame.type == Vote::kType && frame.receiver == get_primary({3}).endpoint;
    };
    TestRequest blocker = build_request(make_transfer(ids[3], ids[1], 0));
    blocker.fields.flags.age_milliseconds = 10'000;
    send_request(blocker);
  }

  static Program make_increments(const std::vector<std::int64_t>& keys) {
    Program program;
    for (const std::int64_t key : keys) {
      program.upsert("account", {key}).set("balance", column("balance") + 1);
    }
    return program;
  }
  // The first one loses its attempts, and so enters the queue.
  std::vector<RequestId> send_contended_writes(std::size_t count) {
    std::vector<RequestId> requests;
    while (requests.size() < count) {
      requests.push_back(send_program(make_increments({ids[0], ids[1], ids[2]})));
      run_for(1ms);
    }
    return requests;
  }
};

TEST_F(ConflictQueueTest, OnlyTheOldestOfTheConflictingWritesRetries) {
  const std::vector<RequestId> requests = send_contended_writes(50);
  EXPECT_LT(sum_counter("attempt_retries_total"), 20);
  release_held_frames();
  run_for(20ms);
  for (const RequestId request : requests) {
    EXPECT_EQ(find_code(request), ErrorCode::kOk);
  }
  EXPECT_LT(sum_counter("attempt_retries_total"), 20);
  EXPECT_THAT(read_balances(), ElementsAre(150, 150, 150, 100));
}

TEST_F(ConflictQueueTest, DependentWritesWaitToo) {
  Program program;
  const Expression zero =
      program.update("account", {ids[0]}).set("note", "n").set_as_home().get_column("id") * 0;
  for (const std::int64_t key : {ids[1], ids[2]}) {
    program.update("account", {zero + key}).set("balance", column("balance") + 1);
  }
  for (int count = 0; count < 50; ++count) {
    send_program(program);
    run_for(1ms);
  }
  EXPECT_LT(sum_counter("attempt_retries_total"), 20);
  release_held_frames();
  run_for(20ms);
  EXPECT_THAT(read_balances(), ElementsAre(100, 150, 150, 100));
}

TEST_F(ConflictQueueTest, WriteOfOtherKeysOrOfOneRemoteKeyDoesNotWait) {
  send_contended_writes(5);
  EXPECT_EQ(
      find_code(send_program(make_increments({ids[0], allocate_key({1}), allocate_key({2})}))),
      ErrorCode::kOk);
  EXPECT_EQ(find_code(send_program(make_increments({ids[0], ids[2]}))), ErrorCode::kOk);
}

TEST_F(ConflictQueueTest, WaiterIsRefusedAtHalfOfItsTimeout) {
  send_contended_writes(2);
  TestRequest request = build_request(make_increments({ids[0], ids[1], ids[2]}));
  request.fields.header.timeout_milliseconds = 100;
  const RequestId send = send_request(request);
  run_for(49ms);
  EXPECT_EQ(find_refusal(send), std::nullopt);
  run_for(1ms);
  EXPECT_EQ(find_refusal(send), RefusalReason::kOverloaded);
}

TEST_F(ConflictQueueTest, StalledPartitionDelaysOtherWritesOnlyOnce) {
  const std::vector<RequestId> requests = send_contended_writes(20);
  stalled_partitions.insert({1});
  release_held_frames();
  const RequestId other = send_program(make_increments({ids[0], ids[2], allocate_key({2})}));
  run_for(500ms);
  EXPECT_EQ(find_code(other), ErrorCode::kOk);
  stalled_partitions.clear();
  run_for(500ms);
  for (const RequestId request : requests) {
    EXPECT_EQ(find_code(request), ErrorCode::kOk);
  }
}

TEST_F(ConflictQueueTest, FailoverOfTheHomeEmptiesTheQueue) {
  const std::vector<RequestId> requests = send_contended_writes(5);
  fail_over({0});
  release_held_frames();
  run_for(300ms);
  for (const RequestId request : requests) {
    EXPECT_EQ(find_refusal(request), RefusalReason::kNotPrimary);
  }
  EXPECT_THAT(read_balances(), ElementsAre(100, 100, 100, 100));
}

TEST_F(ConflictQueueTest, OwnerOfLeasesDoesNotWait) {
  send_contended_writes(5);
  TestRequest commit = build_request(make_increments({ids[0], ids[2], allocate_key({2})}));
  commit.fields.flags.lease.owner = 1;
  EXPECT_EQ(find_code(send_request(commit)), ErrorCode::kOk);
}

// One write finishes every 20 ms, and three arrive, as when many sessions start over 4 s.
TEST_F(ConflictQueueTest, GrowingBacklogWaitsWhileItsTimeoutAllows) {
  std::vector<RequestId> requests = send_contended_writes(2);
  const auto send_write = [&] {
    TestRequest request = build_request(make_increments({ids[0], ids[1], ids[2]}));
    request.fields.header.timeout_milliseconds = 60'000;
    requests.push_back(send_request(request));
  };
  should_hold = [](const SentFrame& frame) { return frame.type == Vote::kType; };
  for (int step = 0; step < 200; ++step) {
    for (int count = 0; count < 3; ++count) {
      send_write();
    }
    deliver_held_frames();
    run_for(20ms);
  }
  EXPECT_GT(sum_counter("conflict_waits_total"), 500);
  release_held_frames();
  run_for(100ms);
  EXPECT_EQ(std::ranges::count_if(
                requests, [&](RequestId request) { return find_code(request) != ErrorCode::kOk; }),
            0);
  EXPECT_THAT(read_balances(), ElementsAre(702, 702, 702, 100));
}

struct FullConflictQueueTest : ConflictQueueTest {
  FullConflictQueueTest() : ConflictQueueTest({.max_running_transactions = 16}) {}
};

TEST_F(FullConflictQueueTest, RefusesNewWritesButNotAnOlderResend) {
  const std::vector<RequestId> requests = send_contended_writes(6);
  EXPECT_EQ(find_refusal(requests[4]), std::nullopt);
  EXPECT_EQ(find_refusal(requests[5]), RefusalReason::kOverloaded);
  TestRequest resend = build_request(make_increments({ids[0], ids[1], ids[2]}));
  resend.fields.flags.age_milliseconds = 100;
  const RequestId send = send_request(resend);
  run_for(5ms);
  release_held_frames();
  run_for(50ms);
  EXPECT_EQ(find_code(send), ErrorCode::kOk);
}

}  // namespace
}  // namespace tessdb::transaction_testing
