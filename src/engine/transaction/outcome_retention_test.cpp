#include <gtest/gtest.h>

#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

TEST(OutcomeRetentionTest, QueriesOfUnusedIdsLeaveMemoryForWrites) {
  AccountCluster cluster({.memory_limit_bytes = kMiB});
  for (std::uint32_t index = 0; index < 400; ++index) {
    cluster.send_request(OutcomeRequest{
        TestClient::make_header({0}), {{1, 1}, 1000 + index / 200}, index % 200 * 16384 + 2000});
  }
  EXPECT_LT(cluster.sum_counter("fenced_transactions_total"), 100);
  cluster.session.nonce = 7;
  EXPECT_EQ(cluster.find_code(cluster.send_program(make_insert(cluster.allocate_key({0}), 1))),
            ErrorCode::kOk);
}

TEST(OutcomeRetentionTest, OutageCountsAfterTheViewHasForgottenIt) {
  AccountCluster cluster({.outcome_retention = 10s});
  cluster.install_outage({0}, {{1, 2}, {1, 5000}});
  cluster.announce_epoch(5000);
  cluster.install_outage({0}, {});
  cluster.announce_epoch(5050);
  EXPECT_FALSE(cluster.get_state({0}).get_outcomes().is_expired(cluster.session));
  cluster.announce_epoch(9000);
  EXPECT_TRUE(cluster.get_state({0}).get_outcomes().is_expired(cluster.session));
}

TEST(OutcomeRetentionTest, WritesThatSkipIdsTakeAtMostHalfOfTheShare) {
  AccountCluster cluster({.memory_limit_bytes = kMiB});
  for (std::uint32_t index = 0; index < 250; ++index) {
    TestRequest debit = cluster.build_request(make_debit(cluster.ids[0], 0));
    debit.fields.identity = {cluster.session, index * 16384 + 2000};
    cluster.send_request(debit);
  }
  EXPECT_LT(cluster.get_state({0}).get_outcomes().get_archive_bytes(), 260 * kKiB);
  EXPECT_EQ(cluster.find_code(cluster.send_program(make_debit(cluster.ids[0], 1))), ErrorCode::kOk);
}

TEST(OutcomeRetentionTest, EachEpochCountsWithItsOwnInterval) {
  AccountCluster cluster({.outcome_retention = 10s});
  const auto is_expired_at = [&](std::uint64_t epoch_number, Duration interval) {
    cluster.broadcast_message(
        EpochUpdate{.announced = {1, epoch_number}, .interval_nanoseconds = interval / 1ns});
    cluster.run_until_idle();
    return cluster.get_state({0}).get_outcomes().is_expired(cluster.session);
  };
  EXPECT_FALSE(is_expired_at(101, 1s));  // The first 100 epochs took 40 ms each.
  cluster.fail_over({0});
  EXPECT_FALSE(is_expired_at(106, 1s));
  EXPECT_TRUE(is_expired_at(109, 1s));
}

TEST(OutcomeRetentionTest, SecondCallOfAnEarlierLibraryKeepsItsResults) {
  AccountCluster cluster;
  cluster.session.nonce = UINT64_MAX;  // It lacks the tag of the cluster.
  const TestRequest repeated = cluster.build_request(make_debit(cluster.ids[0], 1));
  cluster.send_request(repeated);
  TestRequest next = cluster.build_request(make_debit(cluster.ids[0], 1));
  next.fields.identity = {cluster.session, 10, 10};
  cluster.send_request(next);
  EXPECT_EQ(cluster.find_code(cluster.send_request(repeated)), ErrorCode::kOk);
}

}  // namespace
}  // namespace tessdb::transaction_testing
