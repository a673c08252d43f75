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

}  // namespace
}  // namespace tessdb::transaction_testing
