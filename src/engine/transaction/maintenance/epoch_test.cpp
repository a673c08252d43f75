#include <gmock/gmock.h>

#include "engine/transaction/maintenance/epoch_logger.h"
#include "engine/transaction/test_client.h"
#include "protocol/epoch_numbers.h"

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
  announce_epoch(200, 200);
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
  const View view{.restart_epochs = {{1, 100}, {1, 100}}};
  EXPECT_EQ(subtract_epochs({3, 10}, 4, view), (Epoch{3, 6}));
  EXPECT_EQ(subtract_epochs({3, 10}, 30, view), (Epoch{1, 80}));
  EXPECT_EQ(subtract_epochs({3, 10}, 110, view), Epoch());
}

TEST(SubtractEpochsTest, ContinuesInAGenerationOfAnEarlierRelease) {
  const View view{.cluster_id = {UINT64_MAX}, .restart_epochs = {{1, 100}}};
  const std::uint64_t offset = get_epoch_offset(view.cluster_id);
  EXPECT_EQ(subtract_epochs({2, offset + 10}, 4, view), (Epoch{2, offset + 6}));
  EXPECT_EQ(subtract_epochs({2, offset + 10}, 30, view), (Epoch{1, 80}));
}

TEST(SubtractEpochsTest, ContinuesBeforeAFork) {
  View view{.cluster_id = {UINT64_MAX / 3}};
  const std::uint64_t offset = get_epoch_offset(view.cluster_id);
  view.restart_epochs = {{1, offset + 100}};
  view.forks = {{.generation = 1}};
  const Epoch first = get_first_epoch(view);
  EXPECT_NE(first.number, offset + 1);
  EXPECT_EQ(subtract_epochs({2, first.number + 9}, 30, view), (Epoch{1, offset + 80}));
  EXPECT_FALSE(is_foreign_epoch(view, first, {1, offset + 5}));
}

TEST(ForeignEpochTest, EachForkChangesTheOffset) {
  for (std::uint64_t high_bits = 0; high_bits <= UINT16_MAX; high_bits += 15) {
    std::set<std::uint64_t> offsets;
    for (std::size_t fork_count = 0; fork_count < 100; ++fork_count) {
      const std::uint64_t offset =
          get_epoch_offset(get_cluster_alias({high_bits << 48}, fork_count));
      ASSERT_TRUE(offsets.insert(offset).second) << high_bits << " " << fork_count;
      ASSERT_TRUE(offset > 0 || fork_count == 0);
    }
  }
}

TEST(ForeignEpochTest, NumbersOfEveryClusterFitIn40Bits) {
  constexpr std::uint64_t kEpochsIn90Years = 90ULL * 365 * 24 * 3600 * 25;
  EXPECT_LT(get_first_epoch({.cluster_id = {UINT64_MAX}}).number + kEpochsIn90Years, 1ULL << 40);
  EXPECT_GT(get_first_epoch({.cluster_id = {1ULL << 48}}).number, kEpochOffsetSpacing);
}

TEST(ForeignEpochTest, OnlyAnUpgradedClusterHasEpochsWithoutAnOffset) {
  View view{.cluster_id = {UINT64_MAX / 2}};
  const Epoch first = get_first_epoch(view);
  EXPECT_FALSE(is_foreign_epoch(view, {}, {}));
  EXPECT_FALSE(is_foreign_epoch(view, {}, first));
  for (const std::uint64_t number :
       {std::uint64_t{5}, first.number - kEpochOffsetSpacing, first.number + kEpochOffsetSpacing}) {
    EXPECT_TRUE(is_foreign_epoch(view, first, {1, number}));
  }
  view.restart_epochs = {{1, 100}};
  EXPECT_FALSE(is_foreign_epoch(view, get_first_epoch(view), {1, 5}));
}

TEST_F(EpochTest, ResentCommitWaitsForDurabilityWhileAGroupIsSilent) {
  const TestRequest debit = build_request(make_debit(ids[0], 1));
  send_request(debit);
  const Status refusal(ErrorCode::kUnavailable, "the leader is silent");
  broadcast_message(EpochUpdate{{1, 2}, {}, {}, refusal, true});
  const RequestId resend = send_request(debit);
  EXPECT_FALSE(find_code(resend));
  broadcast_message(EpochUpdate{{1, 3}, {1, 1}, {1, 1}, refusal, true});
  run_until_idle();
  EXPECT_THAT(get_values(resend), ElementsAre(99));
}

}  // namespace
}  // namespace tessdb::transaction_testing
