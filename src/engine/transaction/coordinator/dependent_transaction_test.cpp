#include <gmock/gmock.h>

#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

using ::testing::ElementsAre;

// `session` of partition 1 refers to the account of partition 2.
struct DependentTransactionTest : ::testing::Test, AccountCluster {
  explicit DependentTransactionTest(const TransactionSettings& settings = {})
      : AccountCluster(settings) {
    create_table({.name = "session",
                  .columns = {{"id"}, {"account_id"}, {"granted"}, {"state", ValueType::kText}},
                  .primary_key = {"id"}});
    create_table({.name = "item",
                  .columns = {{"owner"}, {"number"}, {"amount"}},
                  .primary_key = {"owner", "number"},
                  .partition_key = {"owner"}});
    set_account(session_id, ids[2]);
  }

  void TearDown() override {
    run_for(600ms);
    EXPECT_EQ(count_prepares(), 0);
    for (PartitionId partition; partition.value < ids.size(); ++partition.value) {
      EXPECT_TRUE(get_state(partition).get_open_decisions().empty());
    }
  }

  void create_table(const TableSchema& schema) {
    ASSERT_EQ(find_code(send_schema_change(CreateTable{schema})), ErrorCode::kOk);
  }
  RequestId set_account(std::int64_t id, std::int64_t account_id) {
    Program program;
    program.upsert("session", {id}).set("account_id", account_id).set("granted", 0);
    return send_program(program);
  }
  // Moves up to `amount` from the session's account to the session.
  static Program make_grant(std::int64_t id, std::int64_t amount) {
    Program program;
    const auto session = program.read("session", {id}).abort_unless(row_exists());
    const Expression grant = minimum(amount, column("balance"));
    const auto account = program.update("account", {session.get_column("account_id")})
                             .abort_unless(column("balance") > 0)
                             .set("balance", column("balance") - grant)
                             .returning({grant});
    program.update("session", {id}).set("granted", column("granted") + account.get_result(0));
    program.return_values({account.get_result(0)});
    return program;
  }
  static Program make_balance_read(std::int64_t id) {
    Program program;
    const auto session = program.read("session", {id});
    const auto account = program.read("account", {session.get_column("account_id")});
    program.return_values({account.get_column("balance")});
    return program;
  }
  // Also inserts `new_id`, in a third partition.
  Program make_grant_with_insert(std::int64_t new_id) const {
    Program program = make_grant(session_id, 30);
    program.operations.pop_back();
    program.insert("session", {new_id}).set("granted", OperationBuilder(program, 1).get_result(0));
    return program;
  }
  std::int64_t get_last_value(RequestId request) const { return get_values(request).back(); }
  std::vector<std::int64_t> read_granted(std::int64_t id) {
    Program program;
    program.read("session", {id}).returning_columns({"granted"});
    return get_values(send_program(program));
  }
  void drop_held_frames() {
    held_frames.clear();
    should_hold = nullptr;
  }

  std::int64_t session_id = allocate_key({1});
};

TEST_F(DependentTransactionTest, FollowsAReferenceAndWritesBack) {
  EXPECT_EQ(get_last_value(send_program(make_grant(session_id, 70))), 70);
  EXPECT_EQ(get_last_value(send_program(make_grant(session_id, 70))), 30);
  const ExecuteReply failure = get_answer(send_program(make_grant(session_id, 70)));
  EXPECT_EQ(failure.status.get_code(), ErrorCode::kConditionFailed);
  EXPECT_EQ(failure.failed_operation_index, 1);
  EXPECT_THAT(read_granted(session_id), ElementsAre(100));
  EXPECT_THAT(read_balances(), ElementsAre(100, 100, 0, 100));
  EXPECT_EQ(sum_counter("handoffs_total"), 3);
}

TEST_F(DependentTransactionTest, RunsUnderAnyHomeAndWithTheAccountInAnyPartition) {
  for (const std::int64_t account_id : ids) {
    set_account(session_id, account_id);
    for (PartitionId home; home.value < ids.size(); ++home.value) {
      TestRequest request = build_request(make_grant(session_id, 10));
      request.fields.header.partition = home;
      request.fields.identity = allocate_identity(home);
      EXPECT_EQ(get_last_value(send_request(request)), 10);
    }
    EXPECT_THAT(read_granted(session_id), ElementsAre(40));
  }
  EXPECT_THAT(read_balances(), ElementsAre(60, 60, 60, 60));
}

TEST_F(DependentTransactionTest, ReferencedRowIsNeverLocked) {
  const std::int64_t other_session_id = allocate_key({3});
  set_account(other_session_id, ids[2]);
  hold_messages<Resolution>();
  const RequestId first = send_program(make_grant(session_id, 30));
  const RequestId second = send_program(make_grant(other_session_id, 30));
  EXPECT_TRUE(get_state({2}).get_prepare_table().empty());
  EXPECT_THAT(get_values(send_program(make_debit(ids[2], 5))), ElementsAre(35));
  release_held_frames();
  EXPECT_EQ(get_last_value(first) + get_last_value(second), 60);
}

TEST_F(DependentTransactionTest, ReadsAndWritesOfThePreparedRowWaitForTheDecision) {
  hold_messages<Resolution>();
  send_program(make_grant(session_id, 30));
  Program read;
  read.read("session", {session_id}).returning_columns({"granted"});
  const RequestId waiting_read = send_program(read);
  const RequestId change = set_account(session_id, ids[3]);
  EXPECT_EQ(find_code(waiting_read), std::nullopt);
  EXPECT_EQ(find_code(change), std::nullopt);
  release_held_frames();
  EXPECT_THAT(get_values(waiting_read), ElementsAre(30));
  EXPECT_EQ(get_last_value(send_program(make_grant(session_id, 10))), 10);
  EXPECT_THAT(read_balances(), ElementsAre(100, 100, 70, 90));
}

TEST_F(DependentTransactionTest, VoteThatOvertakesTheHandoffCounts) {
  const std::int64_t new_id = allocate_key({3});
  hold_messages<Handoff>();
  const RequestId request = send_program(make_grant_with_insert(new_id));
  release_held_frames();
  EXPECT_EQ(find_code(request), ErrorCode::kOk);
  EXPECT_THAT(read_granted(new_id), ElementsAre(30));
  EXPECT_EQ(find_code(send_program(make_grant_with_insert(new_id))), ErrorCode::kDuplicateKey);
  EXPECT_EQ(read_balances()[2], 70);
}

TEST_F(DependentTransactionTest, HandoffRunsAtMostOnce) {
  hold_messages<Handoff>();
  const RequestId request = send_program(make_grant(session_id, 30));
  const SentFrame handoff = held_frames.at(0);
  release_held_frames();
  run_for(600ms);
  deliver_frame(handoff);
  run_until_idle();
  fail_over({2});
  deliver_frame({handoff.sender, get_primary({2}).endpoint, handoff.type, handoff.payload});
  run_until_idle();
  EXPECT_EQ(get_last_value(request), 30);
  EXPECT_EQ(read_balances()[2], 70);
}

TEST_F(DependentTransactionTest, HandoffThatArrivesAfterItsAbortDoesNotRun) {
  hold_messages<Handoff>();
  const RequestId request = send_program(make_grant(session_id, 30));
  should_hold = nullptr;
  run_for(30ms);
  EXPECT_EQ(get_last_value(request), 30);
  release_held_frames();
  EXPECT_EQ(read_balances()[2], 70);
  EXPECT_THAT(read_granted(session_id), ElementsAre(30));
}

TEST_F(DependentTransactionTest, IdIsNeitherFencedNorRepeatedWhileItIsHandedOff) {
  const TestRequest request = build_request(make_grant(session_id, 30));
  hold_messages<Resolution>();
  const RequestId first_send = send_request(request);
  const OutcomeRequest query{make_header({1}), session, request.fields.identity.value().sequence};
  EXPECT_EQ(find_refusal(send_request(query)), RefusalReason::kInterrupted);
  fail_over({1});
  EXPECT_EQ(find_refusal(first_send), RefusalReason::kInterrupted);
  EXPECT_EQ(find_refusal(send_request(request)), RefusalReason::kInterrupted);
  drop_held_frames();
  run_for(20ms);
  EXPECT_EQ(get_last_value(send_request(request)), 30);
  EXPECT_EQ(read_balances()[2], 70);
  EXPECT_THAT(read_granted(session_id), ElementsAre(30));
}

TEST_F(DependentTransactionTest, DeadlineDuringAHandoffLeavesTheOutcomeOpen) {
  TestRequest request = build_request(make_grant(session_id, 30));
  request.fields.header.timeout_milliseconds = 5;
  hold_messages<Resolution>();
  const RequestId send = send_request(request);
  run_for(10ms);
  EXPECT_EQ(find_refusal(send), RefusalReason::kInterrupted);
  release_held_frames();
  EXPECT_THAT(read_granted(session_id), ElementsAre(30));
}

TEST_F(DependentTransactionTest, DecidersFailoverRetriesALostDecisionAndDeliversAReplicatedOne) {
  stalled_partitions.insert({2});
  const RequestId retried = send_program(make_grant(session_id, 30));
  fail_over({2});
  run_for(5ms);
  EXPECT_EQ(get_last_value(retried), 30);

  hold_messages<Resolution>();
  const RequestId delivered = send_program(make_grant(session_id, 30));
  drop_held_frames();
  fail_over({2});
  EXPECT_EQ(get_last_value(delivered), 30);
  EXPECT_EQ(read_balances()[2], 40);
  EXPECT_THAT(read_granted(session_id), ElementsAre(60));
}

TEST_F(DependentTransactionTest, ReadNeedsNoValidationOfTheLastRow) {
  hold_messages<Vote>();
  const RequestId read = send_program(make_balance_read(session_id));
  send_program(make_debit(ids[2], 10));
  release_held_frames();
  EXPECT_EQ(get_last_value(read), 100);
  EXPECT_EQ(sum_counter("failed_read_validations_total"), 0);
}

TEST_F(DependentTransactionTest, ReadAcceptsAConfirmationThatOvertakesItsRows) {
  hold_messages<Vote>();
  const RequestId read = send_program(make_balance_read(session_id));
  ASSERT_EQ(held_frames.size(), 2);
  std::ranges::reverse(held_frames);
  release_held_frames();
  EXPECT_EQ(find_code(read), ErrorCode::kOk);
}

TEST_F(DependentTransactionTest, ReadWaitsForTheReplicasOfEachPartition) {
  for (const PartitionId stalled : {PartitionId{1}, PartitionId{2}}) {
    stalled_partitions = {stalled};
    const RequestId read = send_program(make_balance_read(session_id));
    EXPECT_EQ(find_code(read), std::nullopt);
    stalled_partitions.clear();
    run_until_idle();
    EXPECT_EQ(get_last_value(read), 100);
  }
}

TEST_F(DependentTransactionTest, ReadDoesNotCombineAnOldAccountWithANewSession) {
  Program program = make_balance_read(session_id);
  OperationBuilder(program, 0).returning_columns({"granted"});
  hold_messages<Vote>();
  const RequestId read = send_program(program);
  should_hold = nullptr;
  EXPECT_EQ(get_last_value(send_program(make_grant(session_id, 30))), 30);
  release_held_frames();
  run_for(2ms);
  EXPECT_THAT(get_values(read), ElementsAre(ids[2], 30, 70, 70));
}

TEST_F(DependentTransactionTest, ReadValidatesTheEarlierLinksOfAChain) {
  const std::int64_t first_id = allocate_key({0});
  set_account(first_id, session_id);
  Program program;
  const auto first = program.read("session", {first_id});
  const auto second = program.read("session", {first.get_column("account_id")});
  program.read("account", {second.get_column("account_id")}).returning_columns({"balance"});
  should_hold = [&](const SentFrame& frame) {
    return frame.type == ParticipantRequest::kType && frame.receiver == get_primary({2}).endpoint;
  };
  const RequestId read = send_program(program);
  set_account(session_id, ids[3]);
  send_program(make_debit(ids[2], 10));
  release_held_frames();
  run_for(2ms);
  EXPECT_THAT(get_values(read), ElementsAre(session_id, ids[3], 100));
}

TEST_F(DependentTransactionTest, FindsARowByADerivedUniqueKeyAndChangesThatKey) {
  const std::int64_t owner = allocate_key({3});
  send_program(make_insert(owner, 7, "100"));
  for (int index = 0; index < 8; ++index) {
    Program program;
    const auto phone = program.evaluate({std::to_string(100 + index)});
    program.update("account", by_unique_key("phone", {phone.get_result(0)}))
        .abort_unless(row_exists())
        .set("phone", std::to_string(101 + index));
    EXPECT_EQ(find_code(send_program(program)), ErrorCode::kOk);
    EXPECT_EQ(find_code(send_program(program)), ErrorCode::kConditionFailed);
  }
  EXPECT_EQ(find_code(send_program(make_insert(allocate_key({0}), 0, "108"))),
            ErrorCode::kDuplicateKey);
  EXPECT_EQ(find_code(send_program(make_insert(allocate_key({0}), 0, "100"))), ErrorCode::kOk);
  Program duplicate;
  const auto session = duplicate.read("session", {session_id});
  duplicate.update("account", {session.get_column("account_id")}).set("phone", "108");
  EXPECT_EQ(find_code(send_program(duplicate)), ErrorCode::kDuplicateKey);
}

TEST_F(DependentTransactionTest, FetchesMoreOfARemotePrefixUntilTheLimitIsReached) {
  Program items;
  for (int number = 0; number < 100; ++number) {
    items.insert("item", {ids[2], number}).set("amount", number);
  }
  send_program(items);
  Program program;
  const auto session = program.read("session", {session_id}).set_as_home();
  program.insert("item", {session.get_column("account_id"), 100}).set("amount", 140);
  program.erase("item", by_prefix({session.get_column("account_id")}))
      .skip_unless(column("amount") % 70 == 0 && column("amount") > 0)
      .limit_rows(2)
      .returning_columns({"number"});
  EXPECT_THAT(get_values(send_program(program)), ElementsAre(ids[2], 70, 100));
  Program count;
  count.return_values({count.read("item", by_prefix({ids[2]})).get_row_count()});
  EXPECT_EQ(get_last_value(send_program(count)), 99);
}

TEST_F(DependentTransactionTest, ReadsAndWritesAReferenceTableByAColumn) {
  create_table({.name = "tariff",
                .columns = {{"id"}, {"price"}},
                .primary_key = {"id"},
                .is_reference = true});
  Program write;
  const Expression account_id = write.read("session", {session_id}).get_column("account_id");
  write.insert("tariff", {account_id}).set("price", 3);
  EXPECT_EQ(find_code(send_program(write)), ErrorCode::kOk);
  for (const std::int64_t id : ids) {
    Program read;
    const auto account = read.read("account", {id});
    read.read("tariff", {account.get_column("balance") - 100 + ids[2]})
        .returning_columns({"price"});
    EXPECT_THAT(get_values(send_program(read)), ElementsAre(100, 3));
  }
}

TEST_F(DependentTransactionTest, ValidatesAndReturnsReadSets) {
  TestRequest read = build_request(make_balance_read(session_id));
  read.fields.flags = kReturnReadSetFlag;
  const std::string read_set(get_answer(send_request(read)).read_set);
  const auto commit = [&] {
    TestRequest request = build_request(make_grant(allocate_key({0}), 1));
    request.read_set = read_set;
    return find_code(send_request(request));
  };
  EXPECT_EQ(commit(), ErrorCode::kConditionFailed);
  send_program(make_debit(ids[2], 10));
  EXPECT_EQ(commit(), ErrorCode::kConflict);
}

TEST_F(DependentTransactionTest, RefusesAChainAboveTheRoundLimit) {
  std::vector<std::int64_t> chain = {session_id};
  while (chain.size() < kMaxFetchRoundCount + 2) {
    chain.push_back(allocate_key({2}));
    set_account(chain.rbegin()[1], chain.back());
  }
  const auto follow_chain = [&](std::size_t length) {
    Program program;
    Expression id = session_id;
    for (std::size_t index = 0; index < length; ++index) {
      id = program.read("session", {id}).get_column("account_id");
    }
    return find_code(send_program(program));
  };
  EXPECT_EQ(follow_chain(kMaxFetchRoundCount + 1), ErrorCode::kOk);
  EXPECT_EQ(follow_chain(kMaxFetchRoundCount + 2), ErrorCode::kLimitExceeded);
}

struct DependentOverloadTest : DependentTransactionTest {
  DependentOverloadTest() : DependentTransactionTest({.max_running_transactions = 1}) {}
};

TEST_F(DependentOverloadTest, FullPartitionsStillDecideEachOthersHandoffs) {
  const std::int64_t other_session_id = allocate_key({2});
  set_account(other_session_id, ids[1]);
  hold_messages<Handoff>();
  const RequestId first = send_program(make_grant(session_id, 30));
  const RequestId second = send_program(make_grant(other_session_id, 20));
  release_held_frames();
  EXPECT_EQ(get_last_value(first) + get_last_value(second), 50);
  EXPECT_EQ(sum_counter("attempt_retries_total"), 0);
}

// The window of each of the four workers has a quarter of min_admitted_steps.
struct StalledDeciderTest : DependentTransactionTest {
  static constexpr std::size_t kWindowSize = 8;

  StalledDeciderTest() : DependentTransactionTest({.min_admitted_steps = 4 * kWindowSize}) {
    for (std::int64_t& id : session_ids) {
      set_account(id = allocate_key({1}), ids[2]);
    }
    run_for(300ms);
    should_hold = [endpoint = get_primary({2}).endpoint](const SentFrame& frame) {
      return frame.receiver == endpoint;
    };
    for (const std::int64_t id : session_ids) {
      grants.push_back(send_program(make_grant(id, 0)));
    }
  }

  template <typename M>
  std::size_t count_held_messages() const {
    return std::ranges::count(held_frames, M::kType, &SentFrame::type);
  }

  void expect_all_granted() {
    for (const RequestId grant : grants) {
      EXPECT_EQ(find_code(grant), ErrorCode::kOk);
    }
  }

  std::array<std::int64_t, 300> session_ids{};
  std::vector<RequestId> grants;
};

TEST_F(StalledDeciderTest, CausesNoWorkBeyondOneWindow) {
  run_for(1s);
  EXPECT_EQ(count_prepares(), kWindowSize);
  EXPECT_EQ(count_held_messages<Handoff>(), kWindowSize);
  EXPECT_EQ(count_held_messages<CommitStatusRequest>(), 4);
  EXPECT_EQ(held_frames.size(), kWindowSize + 4);
  release_held_frames();
  expect_all_granted();
  EXPECT_EQ(sum_counter("attempt_retries_total"), 0);
}

TEST_F(StalledDeciderTest, DelaysNoTransactionOfAnotherDecider) {
  set_account(session_id, ids[3]);
  EXPECT_EQ(find_code(send_program(make_grant(session_id, 1))), ErrorCode::kOk);
  release_held_frames();
}

TEST_F(StalledDeciderTest, WaiterIsRefusedAtHalfOfItsTimeout) {
  TestRequest request = build_request(make_grant(session_id, 30));
  request.fields.header.timeout_milliseconds = 100;
  const RequestId send = send_request(request);
  run_for(49ms);
  EXPECT_EQ(find_refusal(send), std::nullopt);
  run_for(1ms);
  EXPECT_EQ(find_refusal(send), RefusalReason::kOverloaded);
  release_held_frames();
  EXPECT_EQ(read_balances()[2], 100);
}

TEST_F(StalledDeciderTest, WaitersFollowAFailover) {
  fail_over({2});
  run_for(5ms);
  expect_all_granted();
}

TEST_F(StalledDeciderTest, ViewOfAnotherGroupCausesNoRequest) {
  run_for(20ms);
  const std::size_t held_count = held_frames.size();
  install_outage(GroupId{0}, {});
  run_for(20ms);
  EXPECT_EQ(held_frames.size(), held_count);
  release_held_frames();
}

struct SmallWindowTest : DependentTransactionTest {
  SmallWindowTest() : DependentTransactionTest({.min_admitted_steps = 32}) {}
};

TEST_F(SmallWindowTest, WaitersForALockedKeyDoNotFillTheWindowOfItsWorker) {
  const std::int64_t other_account_id = allocate_key({2});
  send_program(make_insert(other_account_id, 100));
  should_hold = [&](const SentFrame& frame) {
    return frame.type == Resolution::kType && frame.sender == get_primary({3}).endpoint;
  };
  send_program(make_transfer(ids[3], ids[2], 1));
  for (int count = 0; count < 20; ++count) {
    const std::int64_t id = allocate_key({1});
    set_account(id, ids[2]);
    send_program(make_grant(id, 1));
    send_program(make_balance_read(session_id));
  }
  const RequestId transfer = send_program(make_transfer(ids[1], other_account_id, 1));
  run_for(200ms);
  EXPECT_EQ(find_code(transfer), ErrorCode::kOk);
  release_held_frames();
}

struct DependentMemoryTest : DependentTransactionTest {
  DependentMemoryTest() : DependentTransactionTest({.memory_limit_bytes = 128 * kKiB}) {}
};

TEST_F(DependentMemoryTest, ParticipantReservesWhatTheDecisionWrites) {
  const auto store_state = [&](std::size_t size) {
    Program program = make_grant(session_id, 1);
    OperationBuilder(program, 2).set("state", std::string(size, 'x'));
    return find_code(send_program(program));
  };
  EXPECT_EQ(store_state(40 * kKiB), ErrorCode::kOk);
  EXPECT_EQ(store_state(100 * kKiB), ErrorCode::kOutOfMemory);
  EXPECT_EQ(read_balances()[2], 99);
}

}  // namespace
}  // namespace tessdb::transaction_testing
