#include <gmock/gmock.h>

#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

using ::testing::ElementsAre;

struct SinglePartitionTest : ::testing::Test, AccountCluster {};

TEST_F(SinglePartitionTest, ReleasesWritesReadsAndAbortsOnlyAfterReplication) {
  stalled_partitions.insert(PartitionId{0});
  const RequestId write = send_program(make_debit(ids[0], 60));
  const RequestId abort = send_program(make_debit(ids[0], 60));
  const RequestId read = send_program(make_read({ids[0]}));
  EXPECT_FALSE(find_code(write) || find_code(abort) || find_code(read));

  stalled_partitions.clear();
  run_until_idle();
  EXPECT_THAT(get_values(write), ElementsAre(40));
  EXPECT_EQ(find_code(abort), ErrorCode::kConditionFailed);
  EXPECT_EQ(get_answer(abort).failed_operation_index, 0);
  EXPECT_THAT(get_values(read), ElementsAre(40));
}

TEST_F(SinglePartitionTest, ResendAfterFailoverReturnsTheOriginalResults) {
  const TestRequest debit = build_request(make_debit(ids[0], 10));
  send_request(debit);
  send_program(make_debit(ids[0], 5));
  fail_over({0});
  EXPECT_THAT(get_values(send_request(debit)), ElementsAre(90));
  EXPECT_EQ(read_balances()[0], 85);
}

TEST_F(SinglePartitionTest, DeposedPrimaryInterruptsAndRevokesUnconfirmedWrites) {
  stalled_partitions.insert(PartitionId{0});
  const TestRequest debit = build_request(make_debit(ids[0], 10));
  const RequestId first_send = send_request(debit);
  fail_over({0});
  EXPECT_EQ(find_refusal(first_send), RefusalReason::kInterrupted);
  fail_over({0});
  EXPECT_EQ(read_balances()[0], 100);
  EXPECT_THAT(get_values(send_request(debit)), ElementsAre(90));
}

TEST_F(SinglePartitionTest, AcknowledgedResultsAreFreedButTheOutcomeStays) {
  const TestRequest first = build_request(make_debit(ids[0], 10));
  send_request(first);
  TestRequest second = build_request(make_debit(ids[0], 10));
  second.fields.identity->acknowledged_below = second.fields.identity->sequence;
  send_request(second);
  announce_epoch(1, 1);
  EXPECT_EQ(find_code(send_request(first)), ErrorCode::kResultsDiscarded);
  EXPECT_EQ(read_balances()[0], 80);
}

TEST(SessionLimitTest, ClosedSessionsDoNotCountAndStillExecuteAnIdOnlyOnce) {
  AccountCluster cluster({.max_session_count = 2});
  std::vector<TestRequest> debits;
  for (std::uint64_t nonce = 1000; nonce < 1050; ++nonce) {
    cluster.session.nonce = nonce;
    const TestRequest& debit =
        debits.emplace_back(cluster.build_request(make_debit(cluster.ids[0], 1)));
    ASSERT_EQ(cluster.find_code(cluster.send_request(debit)), ErrorCode::kOk);
    cluster.deliver_frame(
        {kClient, cluster.get_primary({0}).endpoint, AcknowledgeResults::kType,
         encode_to_string(AcknowledgeResults{{0}, cluster.session, kMaxSequence})},
        Role::kWrite);
  }
  cluster.announce_epoch(1, 1);
  for (const TestRequest& debit : debits) {
    EXPECT_EQ(cluster.find_code(cluster.send_request(debit)), ErrorCode::kResultsDiscarded);
  }
  EXPECT_EQ(cluster.read_balances()[0], 50);
}

TEST_F(SinglePartitionTest, ForwardsARegisteredProgram) {
  const TestRequest debit = build_request(make_debit(parameter(0), 10), {ids[0]});
  ExecuteRequest message = debit.get_message();
  message.program_id = 7;
  message.inline_program = {};
  const TestNode& other_node = get_primary({3});
  EXPECT_EQ(find_refusal(send_request(message, &other_node)), RefusalReason::kUnknownProgram);

  deliver_frame({kClient, other_node.endpoint, RegisterProgram::kType,
                 encode_to_string(RegisterProgram{7, {debit.program}})});
  EXPECT_THAT(get_values(send_request(message, &other_node)), ElementsAre(90));
}

TEST_F(SinglePartitionTest, ViewChangeInterruptsAForwardedRequest) {
  hold_messages<ExecuteRequest>();
  const RequestId forwarded =
      send_request(build_request(make_debit(ids[0], 10)).get_message(), &get_primary({3}));
  fail_over({0});
  EXPECT_EQ(find_refusal(forwarded), RefusalReason::kInterrupted);
}

struct ForwardingLimitTest : ::testing::Test, AccountCluster {
  ForwardingLimitTest() : AccountCluster({.max_running_transactions = 1}) {}
};

TEST_F(ForwardingLimitTest, FullForwarderRedirectsTheClient) {
  hold_messages<ExecuteRequest>();
  const auto forward_debit = [&] {
    return send_request(build_request(make_debit(ids[0], 10)).get_message(), &get_primary({3}));
  };
  EXPECT_EQ(find_refusal(forward_debit()), std::nullopt);
  EXPECT_EQ(find_refusal(forward_debit()), RefusalReason::kNotPrimary);
}

TEST_F(SinglePartitionTest, RefusesInvalidRequests) {
  const auto get_refusal_code = [&](const auto& modify) {
    TestRequest request = build_request(make_debit(parameter(0), 10), {ids[0]});
    modify(request);
    return get_answer<Refusal>(send_request(request.get_message(), &get_primary({0})))
        .status.get_code();
  };
  EXPECT_EQ(get_refusal_code([](auto& request) { request.parameters.clear(); }),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_refusal_code([](auto& request) { request.read_set = "x"; }),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_refusal_code([](auto& request) { request.fields.header.partition = {4}; }),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_refusal_code([](auto& request) { request.fields.identity.reset(); }),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_refusal_code([](auto& request) { request.fields.schema_version = {9}; }),
            ErrorCode::kSchemaChanged);
  EXPECT_EQ(get_refusal_code([](auto& request) { request.fields.header.timeout_milliseconds = 0; }),
            ErrorCode::kDeadlineExceeded);
  EXPECT_EQ(read_balances()[0], 100);
}

TEST_F(SinglePartitionTest, EnforcesRoles) {
  role = Role::kWrite;
  EXPECT_EQ(get_answer<Refusal>(send_schema_change(DropTable{"account"})).status.get_code(),
            ErrorCode::kPermissionDenied);
  EXPECT_EQ(get_answer<Refusal>(send_request(DigestRequest{make_header({0})})).status.get_code(),
            ErrorCode::kPermissionDenied);
  role = Role::kRead;
  TestRequest debit = build_request(make_debit(ids[0], 10));
  EXPECT_EQ(
      get_answer<Refusal>(send_request(debit.get_message(), &get_primary({3}))).status.get_code(),
      ErrorCode::kPermissionDenied);
  debit.fields.mode = ExecuteMode::kRead;
  debit.fields.identity.reset();
  EXPECT_EQ(find_refusal(send_request(debit)), RefusalReason::kInvalid);
  EXPECT_EQ(read_balances()[0], 100);
}

TEST_F(SinglePartitionTest, NodeWithoutQuorumRefusesNewAndWaitingRequests) {
  stalled_partitions.insert(PartitionId{0});
  const RequestId waiting = send_program(make_debit(ids[0], 10));
  broadcast_message(ServingUpdate{false, "no quorum"});
  EXPECT_EQ(find_refusal(send_program(make_read({ids[1]}))), RefusalReason::kNotServing);
  EXPECT_EQ(find_refusal(waiting), RefusalReason::kInterrupted);
}

TEST_F(SinglePartitionTest, WriteRefusalSparesReadsAndResends) {
  const TestRequest debit = build_request(make_debit(ids[0], 10));
  send_request(debit);
  broadcast_message(EpochUpdate{.write_refusal = {ErrorCode::kUnavailable, "stopping"}});
  EXPECT_EQ(find_refusal(send_program(make_debit(ids[0], 10))), RefusalReason::kNotServing);
  EXPECT_THAT(get_values(send_request(debit)), ElementsAre(90));
  EXPECT_EQ(read_balances()[0], 90);
}

TEST(OverloadTest, StalledPartitionShedsLowPriorityFirstAndDelaysNoOther) {
  AccountCluster cluster({.pending_reply_bytes = 2 * kKiB});
  cluster.stalled_partitions.insert(PartitionId{0});
  const auto count_admitted = [&](std::uint8_t flags) {
    TestRequest read = cluster.build_request(make_read({cluster.ids[0]}));
    read.fields.flags = flags;
    int count = 0;
    while (count < 1000 &&
           cluster.find_refusal(cluster.send_request(read)) != RefusalReason::kOverloaded) {
      ++count;
    }
    return count;
  };
  EXPECT_THAT(count_admitted(kLowPriorityFlag),
              ::testing::AllOf(::testing::Gt(0), ::testing::Lt(50)));
  EXPECT_THAT(count_admitted(0), ::testing::AllOf(::testing::Gt(0), ::testing::Lt(50)));
  EXPECT_EQ(cluster.find_code(cluster.send_program(make_debit(cluster.ids[1], 1))), ErrorCode::kOk);
}

TEST(MemoryLimitTest, RefusesGrowthButAllowsDeletion) {
  AccountCluster cluster({.memory_limit_bytes = 8 * kKiB});
  const auto insert_note = [&](std::int64_t id) {
    Program program;
    program.insert("account", {id}).set("note", std::string(3000, 'x'));
    return cluster.find_code(cluster.send_program(program));
  };
  const std::int64_t first = cluster.allocate_key({0});
  const std::int64_t second = cluster.allocate_key({0});
  EXPECT_EQ(insert_note(first), ErrorCode::kOk);
  EXPECT_EQ(insert_note(second), ErrorCode::kOutOfMemory);
  Program erase;
  erase.erase("account", {first});
  EXPECT_EQ(cluster.find_code(cluster.send_program(erase)), ErrorCode::kOk);
  EXPECT_EQ(insert_note(second), ErrorCode::kOk);
}

TEST(RestoredClusterTest, IdOfAnotherClusterIsExpired) {
  AccountCluster cluster;
  TableSchema schema = make_account_schema();
  schema.name = "restored";
  schema.restore_id = 7;
  cluster.send_schema_change(CreateTable{schema});
  cluster.send_schema_change(FinishRestore{7});
  cluster.announce_epoch(2, 2);
  const auto get_outcome = [&](const SessionId& session) {
    return cluster
        .get_answer<OutcomeReply>(
            cluster.send_request(OutcomeRequest{TestClient::make_header({0}), session}))
        .outcome;
  };
  EXPECT_EQ(get_outcome({{1, 1}, 5}), ErrorCode::kAborted);  // The ID of this cluster is 0.
  EXPECT_EQ(get_outcome({{1, 1}, UINT64_MAX}), ErrorCode::kExpired);
  EXPECT_EQ(get_outcome({{4, 9}, UINT64_MAX}), ErrorCode::kExpired);
}

}  // namespace
}  // namespace tessdb::transaction_testing
