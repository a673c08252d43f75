#include <gmock/gmock.h>

#include "engine/program/result_codec.h"
#include "engine/transaction/large_request_queue.h"
#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

struct LargeRequestTest : ::testing::Test, AccountCluster {
  static constexpr std::size_t kDataSize = 200 * kKiB;

  LargeRequestTest() {
    const TableSchema schema{.name = "file",
                             .columns = {{"owner"}, {"number"}, {"data", ValueType::kText}},
                             .primary_key = {"owner", "number"},
                             .partition_key = {"owner"},
                             .indexes = {{"by_number", {"number"}}}};
    EXPECT_EQ(find_code(send_schema_change(CreateTable{schema})), ErrorCode::kOk);
  }

  void TearDown() override {
    run_for(600ms);
    EXPECT_EQ(count_prepares(), 0);
  }

  void insert_files(std::int64_t owner, int file_count) {
    Program program;
    for (int number = 0; number < file_count; ++number) {
      program.insert("file", {owner, number}).set("data", parameter(0));
    }
    ASSERT_EQ(find_code(send_request(build_request(program, {std::string(kDataSize, 'd')}))),
              ErrorCode::kOk);
  }
  // The partition of `home` decides, and writes the files to an owner in that of ids[1].
  Program make_dependent_insertion(std::int64_t home, int first_number, int file_count) {
    const std::int64_t owner = allocate_key({1});
    Program program;
    auto source = program.read("account", {home}).set_as_home();
    const Expression balance = source.get_column("balance");
    for (int number = first_number; number < first_number + file_count; ++number) {
      program.insert("file", {balance * 0 + owner, number})
          .set("data", std::string(kDataSize, 'd'));
    }
    return program;
  }
  static Program add_file_read(Program program, KeySelector key) {
    program.read("file", std::move(key)).returning_columns({"data"});
    return program;
  }
  std::size_t count_returned_files(RequestId request) {
    run_for(100ms);
    EXPECT_EQ(to_string(get_answer(request).status), "ok");
    return get_answer(request).results.bytes.size() / kDataSize;
  }
};

TEST_F(LargeRequestTest, ReadOfKnownKeysMayExamineMoreThanADependentOneCanFetch) {
  Program program;
  for (const std::int64_t owner : {ids[1], ids[2], ids[3]}) {
    insert_files(owner, 50);
    program.read("file", by_prefix({owner})).returning({if_else(column("data") > "a", 1, 0)});
  }
  hold_messages<Resolution>();
  const RequestId read = send_program(program);
  run_for(100ms);
  EXPECT_EQ(to_string(get_answer(read).status), "ok");
  EXPECT_EQ(count_prepares(), 2);
  release_held_frames();
}

// Two participants fill a round of steps and fail, so the third one receives no step.
TEST_F(LargeRequestTest, ExceededLimitIsReportedIfTheHomeUsesAResultOfALaterRound) {
  Program program;
  const auto source = program.read("account", {ids[3]});
  program.update("account", {ids[0]}).set("balance", source.get_column("balance"));
  program.insert("file", {ids[1], 0}).set("data", parameter(0));
  program.insert("file", {ids[2], 0}).set("data", parameter(0));
  const RequestId request = send_request(build_request(program, {std::string(9 * kMiB, 'd')}));
  run_for(100ms);
  EXPECT_EQ(find_code(request), ErrorCode::kLimitExceeded) << to_string(get_answer(request).status);
  EXPECT_EQ(get_answer(request).failed_operation_index, 2);
}

TEST_F(LargeRequestTest, OneRunsAtATimeAndSmallRequestsOvertakeTheOthers) {
  insert_files(ids[1], 20);
  should_hold = [](const SentFrame& frame) {
    return frame.type == Vote::kType && frame.payload.size() > 19 * kDataSize;
  };
  std::array<RequestId, 3> requests{};
  for (RequestId& request : requests) {
    Program program;
    program.read("account", {ids[0]}).set_as_home();
    request = send_program(add_file_read(program, by_prefix({ids[1]})));
  }
  EXPECT_EQ(held_frames.size(), 1);
  EXPECT_EQ(find_code(send_program(make_transfer(ids[0], ids[1], 1))), ErrorCode::kOk);
  release_held_frames();
  for (const RequestId request : requests) {
    EXPECT_EQ(count_returned_files(request), 20);
  }
}

TEST_F(LargeRequestTest, DeclinedAttemptIsRepeatedOnlyAfterItsOtherVotesHaveArrived) {
  insert_files(ids[1], 20);
  insert_files(ids[2], 20);
  should_hold = [](const SentFrame& frame) {
    return frame.type == Vote::kType && frame.payload.size() > 19 * kDataSize;
  };
  const RequestId request = send_program(add_file_read(
      add_file_read(make_debit(ids[0], 1), by_prefix({ids[1]})), by_prefix({ids[2]})));
  ASSERT_EQ(held_frames.size(), 2);
  const std::int64_t attempt_count = sum_counter("large_attempts_total");
  SentFrame frame = std::move(held_frames.back());
  held_frames.pop_back();
  const Vote vote = decode<Vote>(frame.payload).value();
  frame.payload = encode_to_string(Vote{vote.id, vote.step_kind, VoteKind::kRetry});
  deliver_frame(std::move(frame));
  run_for(5ms);  // Later, the home would take the held vote for lost.
  EXPECT_EQ(sum_counter("large_attempts_total"), attempt_count);
  EXPECT_EQ(held_frames.size(), 1);
  release_held_frames();
  EXPECT_EQ(count_returned_files(request), 40);
  EXPECT_EQ(sum_counter("large_attempts_total"), attempt_count + 1);
}

TEST_F(LargeRequestTest, OnlyTheDeclinedStepOfASmallReadIsRepeated) {
  constexpr int kDeclineCount = 5;
  std::map<PartitionId, int> step_counts;
  should_hold = [&](const SentFrame& frame) {
    if (frame.type != ParticipantRequest::kType) {
      return false;
    }
    const auto step = decode<ParticipantRequest>(frame.payload).value();
    return step.kind == StepKind::kRead && ++step_counts[step.partition] <= kDeclineCount &&
           step.partition == PartitionId{2};
  };
  const RequestId request = send_program(make_read({ids.begin(), ids.end()}));
  for (int count = 0; count < kDeclineCount; ++count) {
    ASSERT_EQ(held_frames.size(), 1);
    const SentFrame frame = std::exchange(held_frames, {}).front();
    const auto step = decode<ParticipantRequest>(frame.payload).value();
    deliver_frame({frame.receiver, frame.sender, Vote::kType,
                   encode_to_string(Vote{step.id, step.kind, VoteKind::kRetry})});
    // A row that was fetched before is validated, so the read sees all of this transfer or none.
    if (count == kDeclineCount - 1) {
      EXPECT_EQ(step_counts[{1}], 1);
      EXPECT_EQ(find_code(send_program(make_transfer(ids[1], ids[2], 10))), ErrorCode::kOk);
    }
    run_for(5ms);
  }
  run_for(20ms);
  EXPECT_THAT(get_values(request), ::testing::ElementsAre(100, 90, 110, 100));
}

TEST_F(LargeRequestTest, BacklogOfAProgramSkipsTheClassesThatItHasExceeded) {
  constexpr int kRequestCount = 30;
  insert_files(ids[1], 4);
  int small_step_count = 0;
  should_hold = [&](const SentFrame& frame) {
    if (frame.type != ParticipantRequest::kType) {
      return false;
    }
    const bool has_slot = decode<ParticipantRequest>(frame.payload).value().has_queue_slot;
    small_step_count += has_slot ? 0 : 1;
    return has_slot;
  };
  const Program program = add_file_read(make_read({ids[0]}), by_prefix({parameter(0)}));
  std::vector<RequestId> requests;
  while (requests.size() < kRequestCount) {
    requests.push_back(send_request(build_request(program, {ids[1]})));
  }
  EXPECT_EQ(small_step_count, 9);  // One for each slot, and one for the first waiter.
  release_held_frames();
  for (const RequestId request : requests) {
    EXPECT_EQ(count_returned_files(request), 4);
  }
  // Without a backlog, the same program starts small again.
  EXPECT_EQ(count_returned_files(send_request(build_request(program, {ids[2]}))), 0);
  EXPECT_EQ(sum_counter("medium_attempts_total"), kRequestCount);
}

TEST_F(LargeRequestTest, WriteCommitsOnceAfterItsDeciderExceededTheBudget) {
  insert_files(ids[2], 20);
  Program program;
  const auto debit = program.update("account", {ids[0]}).set("balance", column("balance") - 1);
  const Expression owner = debit.get_column("balance") - 99 + ids[2];
  program.update("account", {owner}).set("balance", column("balance") + 1);
  EXPECT_EQ(count_returned_files(send_program(add_file_read(program, by_prefix({owner})))), 20);
  EXPECT_EQ(sum_counter("handoffs_total"), 1);
  EXPECT_THAT(read_balances(), ::testing::ElementsAre(99, 100, 101, 100));
}

TEST_F(LargeRequestTest, DependentWritesOfLargeRequestsRunOneAtATime) {
  hold_messages<Vote>();
  std::vector<RequestId> requests;
  for (const int first_number : {0, 100}) {
    requests.push_back(send_program(make_dependent_insertion(ids[0], first_number, 20)));
  }
  EXPECT_EQ(held_frames.size(), 1);
  release_held_frames();
  run_for(100ms);
  for (const RequestId request : requests) {
    EXPECT_EQ(find_code(request), ErrorCode::kOk);
  }
}

TEST_F(LargeRequestTest, ParticipantReservesTheWritesOfADecision) {
  std::size_t reserved_bytes = 0;
  should_hold = [&](const SentFrame& frame) {
    if (frame.type == ParticipantRequest::kType) {
      reserved_bytes += decode<ParticipantRequest>(frame.payload)->reserved_log_bytes.value_or(0);
    }
    return false;
  };
  EXPECT_EQ(find_code(send_program(make_dependent_insertion(ids[0], 0, 20))), ErrorCode::kOk);
  should_hold = nullptr;
  EXPECT_EQ(reserved_bytes / kDataSize, 20);

  PrepareBudget budget;
  const PrepareBudget::Entry entry{.reserved_log_bytes = kMaxWriteSetSize / 2};
  for (const bool expected : {true, true, false}) {
    EXPECT_EQ(budget.has_capacity(entry), expected);
    budget.add_entry(entry);
  }
}

TEST(PrepareBudgetTest, BroadcastLimitGrowsWithThePartitionsThatAWorkerHasTakenOver) {
  PrepareBudget budget;
  const PrepareBudget::Entry entry{.broadcast_row_count = kMaxExaminedRowCount / 2};
  for (std::size_t count = 1; count <= 4; ++count) {
    EXPECT_TRUE(budget.check_attempt(entry, 2).is_ok());
    EXPECT_EQ(budget.check_attempt(entry, 4).is_ok(), count <= 2);
    budget.add_entry(entry);
  }
}

TEST_F(LargeRequestTest, FullLogDelaysOnlyLargeWrites) {
  bool is_log_full = true;
  get_primary({1}).service.set_log_checks([] { return false; }, [&] { return is_log_full; });
  Program local_insertion;
  local_insertion.insert("file", {ids[1], 100}).set("data", std::string(kDataSize, 'd'));
  const std::array requests = {send_program(local_insertion),
                               send_program(make_dependent_insertion(ids[0], 0, 20))};
  run_for(100ms);
  EXPECT_EQ(find_code(send_program(make_transfer(ids[0], ids[1], 1))), ErrorCode::kOk);
  for (const RequestId request : requests) {
    EXPECT_EQ(find_code(request), std::nullopt);
  }
  is_log_full = false;
  run_for(500ms);
  for (const RequestId request : requests) {
    EXPECT_EQ(find_code(request), ErrorCode::kOk);
  }
}

TEST_F(LargeRequestTest, WriteThatExceedsALimitTakesNoLock) {
  insert_files(ids[1], 50);
  insert_files(ids[2], 50);
  Program program = make_dependent_insertion(ids[0], 100, 20);
  program.update("file", by_index("by_number")).set("data", column("data")).limit_rows(100);
  std::size_t prepare_count = 0;
  should_hold = [&](const SentFrame& frame) {
    prepare_count += frame.type == ParticipantRequest::kType &&
                     decode<ParticipantRequest>(frame.payload)->kind == StepKind::kPrepare;
    return false;
  };
  const RequestId request = send_program(program);
  run_for(100ms);
  should_hold = nullptr;
  EXPECT_EQ(find_code(request), ErrorCode::kLimitExceeded);
  EXPECT_EQ(prepare_count, 0);
}

TEST_F(LargeRequestTest, ReadTakesLocksAfterOneFailedValidation) {
  insert_files(ids[1], 20);
  hold_messages<ParticipantRequest>();
  Program program;
  program.read("account", {ids[0]}).set_as_home();
  const RequestId request = send_program(add_file_read(program, by_index("by_number")));
  Program update;
  update.update("file", {ids[1], 0}).set("data", column("data"));
  for (int round = 0; round < 100 && !find_code(request); ++round, run_for(1ms)) {
    send_program(update);
    for (SentFrame& frame : std::exchange(held_frames, {})) {
      deliver_frame(std::move(frame));
    }
  }
  EXPECT_EQ(count_returned_files(request), 20);
  EXPECT_EQ(sum_counter("failed_read_validations_total"), 1);
}

TEST_F(LargeRequestTest, PartitionMayReturnMoreThanItsShare) {
  insert_files(ids[1], 60);
  insert_files(ids[2], 25);
  Program program;
  const Expression offset = program.read("account", {ids[0]}).set_as_home().get_column("balance");
  EXPECT_EQ(count_returned_files(send_program(add_file_read(program, by_index("by_number")))), 85);
  for (const std::int64_t owner : {ids[1], ids[2]}) {
    program = add_file_read(program, by_prefix({offset - 100 + owner}));
  }
  EXPECT_EQ(count_returned_files(send_program(program)), 85);
}

TEST_F(LargeRequestTest, AllPartitionsTogetherSendAtMostTheBudget) {
  for (const std::int64_t owner : ids) {
    insert_files(owner, 80);
  }
  std::size_t vote_bytes = 0;
  should_hold = [&](const SentFrame& frame) {
    vote_bytes += frame.type == Vote::kType ? frame.payload.size() : 0;
    return false;
  };
  EXPECT_EQ(find_code(send_program(add_file_read({}, by_index("by_number")))),
            ErrorCode::kLimitExceeded);
  EXPECT_LT(vote_bytes, 2 * kMaxResultsSize);
  should_hold = nullptr;
}

TEST_F(LargeRequestTest, EachParticipantReceivesOnlyItsPartAndReportsTheIndexesOfTheRequest) {
  constexpr std::uint32_t kFileCount = 40;
  Program program;
  for (std::uint32_t number = 0; number < kFileCount; ++number) {
    const std::int64_t owner = ids[number % ids.size()];
    const Expression balance = program.read("account", {owner}).get_column("balance");
    program.insert("file", {owner, parameter(number % 3) + number})
        .set("data", std::string(kDataSize, 'd'))
        .returning({balance + new_column("number")});
  }
  std::size_t step_bytes = 0;
  should_hold = [&](const SentFrame& frame) {
    step_bytes += frame.type == ParticipantRequest::kType ? frame.payload.size() : 0;
    return false;
  };
  const RequestId insertion = send_request(build_request(program, {0, 1000, 2000}));
  run_for(100ms);
  should_hold = nullptr;
  EXPECT_LT(step_bytes, kFileCount * kDataSize);
  std::vector<OperationResult> results;
  ASSERT_TRUE(ResultCodec::parse_results(get_answer(insertion).results.bytes, results));
  ASSERT_EQ(results.size(), 2 * kFileCount);
  for (std::uint32_t number = 0; number < kFileCount; ++number) {
    EXPECT_EQ(results[2 * number + 1].get_value(0).get_int64(), 100 + number % 3 * 1000 + number);
  }
  const RequestId duplicate = send_request(build_request(program, {3000, 4000, 2000}));
  run_for(100ms);
  EXPECT_EQ(find_code(duplicate), ErrorCode::kDuplicateKey);
  EXPECT_THAT(to_string(get_answer(duplicate).status), ::testing::HasSubstr("operation 5 on"));
}

TEST_F(LargeRequestTest, VotesLeaveCapacityForSmallReplies) {
  insert_files(ids[1], 80);
  stalled_partitions.insert({1});
  std::vector<RequestId> requests;
  for (const int home : {0, 2, 3}) {
    requests.push_back(send_program(add_file_read(make_debit(ids[home], 1), by_prefix({ids[1]}))));
  }
  run_for(20ms);
  const RequestId insertion = send_program(make_insert(allocate_key({1}), 1));
  stalled_partitions.clear();
  for (const RequestId request : requests) {
    EXPECT_EQ(count_returned_files(request), 80);
  }
  EXPECT_EQ(find_code(insertion), ErrorCode::kOk);
}

TEST_F(LargeRequestTest, RangesOfAReadSetCountTowardTheBudget) {
  constexpr std::size_t kFileCount = 2000;
  Program insertion, read;
  for (std::size_t number = 0; number < kFileCount; ++number) {
    insertion.insert("file", {ids[1], number});
  }
  send_program(insertion);
  read.read("file", by_index("by_number"));
  TestRequest first_read = build_request(read);
  first_read.fields.flags = kReturnReadSetFlag;
  const std::string read_set(get_answer(send_request(first_read)).read_set);
  for (const Program& program : {read, make_debit(ids[0], 1)}) {
    for (const std::size_t row_count : {kMaxTotalRowCount / 4, 2 * kMaxTotalRowCount}) {
      TestRequest request = build_request(program);
      for (std::size_t count = 0; count < row_count / kFileCount; ++count) {
        request.read_set += read_set;
      }
      EXPECT_EQ(find_code(send_request(request)),
                row_count < kMaxTotalRowCount ? ErrorCode::kOk : ErrorCode::kLimitExceeded);
    }
  }
}

TEST_F(LargeRequestTest, ClientsTakeTurnsAndAttemptsPauseForOtherTraffic) {
  TestNode& node = get_primary({0});
  const ClusterConfig config;
  const ActorContext context{config, node.endpoint, {}, 0, node, node.metrics, node};
  LargeRequestQueue queue(context, 1);
  std::vector<std::unique_ptr<LargeRequestQueue::Ticket>> tickets;
  for (const ActorIndex connection : {1, 1, 1, 2}) {
    tickets.push_back(queue.add_request({{0}, tickets.size(), {kClientNodeId, connection}}, false));
  }
  std::vector<std::uint64_t> numbers;
  const auto poll_queue = [&](Duration time, Duration request_time, Duration backlog_time = -1s) {
    queue.poll(
        TimePoint(time), {TimePoint(request_time), TimePoint(backlog_time)},
        [&](LargeRequestQueue::Request request) {
          tickets[numbers.emplace_back(request.transaction_number)].reset();
        },
        [](const LargeRequestQueue::Request& /*request*/) { return true; });
    return numbers.size();
  };
  EXPECT_EQ(poll_queue(0ms, 0ms), 1);
  EXPECT_EQ(poll_queue(100ms, 100ms), 1);
  EXPECT_EQ(poll_queue(299ms, 299ms), 1);
  EXPECT_EQ(poll_queue(300ms, 300ms), 2);
  EXPECT_EQ(poll_queue(400ms, 300ms), 3);
  EXPECT_EQ(poll_queue(500ms, 300ms, 500ms), 3);
  EXPECT_EQ(poll_queue(2099ms, 300ms, 2099ms), 3);
  EXPECT_EQ(poll_queue(2100ms, 300ms, 2100ms), 4);
  EXPECT_THAT(numbers, ::testing::ElementsAre(0, 3, 1, 2));
}

}  // namespace
}  // namespace tessdb::transaction_testing
