#include <gmock/gmock.h>

#include "engine/transaction/maintenance/epoch_logger.h"
#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

using ::testing::ElementsAre;

struct EpochTest : ::testing::Test, AccountCluster {
  EpochTest() : AccountCluster({.outcome_retention = 50s, .result_retention = 5s}) {}

  RequestId query_outcome(const TestRequest& request) {
    const WriteIdentity& identity = request.fields.identity.value();
    return send_request(OutcomeRequest{request.fields.header, identity.session, identity.sequence});
  }
};

TEST_F(EpochTest, UnresolvedPrepareKeepsItsEpochOpen) {
  announce_epoch(3);
  hold_messages<Resolution>();
  send_program(make_transfer(ids[0], ids[2], 30));
  announce_epoch(6);
  EXPECT_EQ(get_state({0}).get_closed_epoch().number, 5);
  EXPECT_EQ(get_state({2}).get_closed_epoch().number, 2);
  release_held_frames();
  EXPECT_EQ(get_state({2}).get_closed_epoch().number, 5);
}

TEST_F(EpochTest, CommitEpochIsTheHighestOfClientHomeAndVotes) {
  TestRequest debit = build_request(make_debit(ids[2], 1));
  debit.fields.last_seen_epoch = {1, 9};
  EXPECT_EQ(find_refusal(send_request(debit)), RefusalReason::kNotServing);
  debit.fields.last_seen_epoch = {1, 2};
  EXPECT_EQ(get_answer(send_request(debit)).epoch.number, 2);
  EXPECT_EQ(get_answer(send_program(make_transfer(ids[0], ids[2], 1))).epoch.number, 2);
  send_program(make_transfer(ids[0], ids[3], 1));
  EXPECT_EQ(get_state({3}).get_epoch().number, 2);
  EXPECT_EQ(get_state({1}).get_epoch().number, 1);
}

TEST_F(EpochTest, DurableReplyNeedsBothTheEpochAndTheBarrier) {
  TestRequest debit = build_request(make_debit(ids[0], 1));
  debit.fields.flags = kReplyWhenDurableFlag;
  const RequestId first_send = send_request(debit);
  EXPECT_FALSE(find_code(first_send));
  stalled_partitions.insert(PartitionId{0});
  const RequestId second_send = send_request(debit);
  announce_epoch(3, 1);
  EXPECT_THAT(get_values(first_send), ElementsAre(99));
  EXPECT_FALSE(find_code(second_send));
}

TEST_F(EpochTest, OutcomeQueryWaitsForDurability) {
  const TestRequest debit = build_request(make_debit(ids[0], 1));
  send_request(debit);
  const RequestId query = query_outcome(debit);
  EXPECT_FALSE(find_answer<OutcomeReply>(query));
  announce_epoch(3, 1);
  EXPECT_EQ(get_answer<OutcomeReply>(query).outcome, ErrorCode::kOk);
}

TEST_F(EpochTest, OutcomeQueryFencesARunningTransaction) {
  hold_messages<Vote>();
  const TestRequest transfer = build_request(make_transfer(ids[0], ids[2], 30));
  const RequestId send = send_request(transfer);
  const RequestId query = query_outcome(transfer);
  release_held_frames();
  announce_epoch(3, 1);
  EXPECT_EQ(get_answer<OutcomeReply>(query).outcome, ErrorCode::kAborted);
  EXPECT_EQ(find_code(send), ErrorCode::kAborted);
  EXPECT_THAT(read_balances(), ElementsAre(100, 100, 100, 100));
}

TEST_F(EpochTest, ResultsExpireBeforeOutcomes) {
  const TestRequest debit = build_request(make_debit(ids[0], 1));
  send_request(debit);
  announce_epoch(200);
  EXPECT_EQ(find_code(send_request(debit)), ErrorCode::kResultsDiscarded);
  announce_epoch(2000, 2000);
  EXPECT_EQ(find_refusal(send_request(debit)), RefusalReason::kSessionClosed);
  EXPECT_EQ(get_answer<OutcomeReply>(query_outcome(debit)).outcome, ErrorCode::kExpired);
  EXPECT_EQ(get_state({0}).get_outcomes().get_session_count(), 0);
}

TEST_F(EpochTest, SessionOfAnEarlierGenerationNeverExecutes) {
  session.opening_epoch = {0, 5};
  const TestRequest debit = build_request(make_debit(ids[0], 1));
  const auto refusal = get_answer<Refusal>(send_request(debit));
  EXPECT_EQ(refusal.reason, RefusalReason::kSessionClosed);
  EXPECT_EQ(refusal.status.get_code(), ErrorCode::kAborted);
  announce_epoch(1, 1);
  EXPECT_EQ(get_answer<OutcomeReply>(query_outcome(debit)).outcome, ErrorCode::kAborted);
}

TEST(SubtractEpochsTest, CountsOnlySurvivingEpochs) {
  const std::vector<Epoch> restart_epochs = {{1, 100}, {1, 100}};
  EXPECT_EQ(subtract_epochs({3, 10}, 4, restart_epochs), (Epoch{3, 6}));
  EXPECT_EQ(subtract_epochs({3, 10}, 30, restart_epochs), (Epoch{1, 80}));
  EXPECT_EQ(subtract_epochs({3, 10}, 110, restart_epochs), Epoch());
}

}  // namespace
}  // namespace tessdb::transaction_testing
