#include "client/test_fixture.h"
#include "tessdb/optimistic_transaction.h"

namespace tessdb {
namespace {

using testing::ElementsAre;

class OptimisticRunnerTest : public ClientCoreFixture {
 protected:
  // Reads, and then writes.
  void start_optimistic(const TransactionOptions& options) {
    client->run_optimistic_async(
        [this](AsyncOptimisticTransaction& transaction, const StatusCallback& done) {
          transaction.execute_async(read_, {7}, [&, done](const TransactionResult& result) {
            transaction.write(debit_, {7});
            done(result.get_status());
          });
        },
        options, [this](const TransactionResult& result) { results_.push_back(result); });
  }
  void start_durable_read() {
    client->run_optimistic_async(
        [this](AsyncOptimisticTransaction& transaction, const StatusCallback& done) {
          transaction.execute_async(
              read_, {7}, [done](const TransactionResult& result) { done(result.get_status()); });
        },
        {.waits_for_durability = true},
        [this](const TransactionResult& result) { results_.push_back(result); });
  }
  void report_conflict(const Send& send) {
    deliver(send.receiver, ExecuteReply{.request_id = send->header.request_id,
                                        .epoch = epochs.announced,
                                        .status = {ErrorCode::kConflict, "changed"}});
  }
};

TEST_F(OptimisticRunnerTest, AllCallsOfAllAttemptsShareOneDeadline) {
  start_optimistic({.timeout = 100ms});
  commit(take_send(10ms));
  report_conflict(take_send(10ms));
  commit(take_send(10ms));
  EXPECT_LE(take_send(1ms)->header.timeout_milliseconds, 70);
  run_for(65ms);
  EXPECT_TRUE(results_.empty());
  run_for(10ms);
  EXPECT_THAT(get_codes(), ElementsAre(ErrorCode::kOutcomeUnknown));
}

TEST_F(OptimisticRunnerTest, DestructionCompletesACallDuringItsBackoff) {
  start_optimistic({});
  report_conflict(take_send(1ms));
  run_for();
  client->cancel_calls();
  EXPECT_THAT(get_codes(), ElementsAre(ErrorCode::kCancelled));
}

TEST_F(OptimisticRunnerTest, DestructionCompletesACallDuringItsRead) {
  start_optimistic({});
  take_send(1ms);
  client->cancel_calls();
  EXPECT_THAT(get_codes(), ElementsAre(ErrorCode::kCancelled));
}

TEST_F(OptimisticRunnerTest, RefusesAnId) {
  start_optimistic({.id = TransactionId{}});
  run_for();
  EXPECT_THAT(get_codes(), ElementsAre(ErrorCode::kInvalidArgument));
}

TEST_F(OptimisticRunnerTest, TimeoutCoversTheCatalogFetch) {
  for (const NodeId node : view.topology.list_members()) {
    pause_node(node);
  }
  start_optimistic({.timeout = 100ms});
  run_for(110ms);
  EXPECT_THAT(get_codes(), ElementsAre(ErrorCode::kDeadlineExceeded));
}

TEST_F(OptimisticRunnerTest, TransactionWithoutAWriteWaitsUntilItsReadsAreDurable) {
  start_durable_read();
  commit(take_send(1ms));
  run_for(10ms);
  EXPECT_TRUE(results_.empty());
  epochs.durable = epochs.announced;
  notify_subscribers();
  EXPECT_THAT(get_codes(), ElementsAre(ErrorCode::kOk));
}

TEST_F(OptimisticRunnerTest, TransactionWithoutAWriteRunsAgainIfItsReadsAreLost) {
  start_durable_read();
  commit(take_send(1ms));
  run_for(10ms);
  recover_cluster(epochs.durable);
  EXPECT_EQ(take_send(10ms)->mode, ExecuteMode::kDryRun);
  EXPECT_TRUE(results_.empty());
  client->cancel_calls();
}

}  // namespace
}  // namespace tessdb
