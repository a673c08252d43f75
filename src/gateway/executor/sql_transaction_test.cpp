#include "gateway/executor/sql_transaction.h"

#include "client/test_fixture.h"

namespace tessdb::gateway {
namespace {

class SqlTransactionTest : public ClientCoreFixture {
 protected:
  // Answers each request of `body` with a commit whose results are discarded.
  void run_session(absl::FunctionRef<void(SessionTask&)> body) {
    std::vector<SessionTask*> ready_tasks;
    SessionTask task(ready_tasks, [&] {
      cluster_.refresh_schema(task);
      body(task);
    });
    for (task.run(); !task.is_finished(); task.run()) {
      run_for();
      for (const Send& send : take_messages<ExecuteRequest>()) {
        sends_.push_back(send);
        deliver(send.receiver, ExecuteReply{.request_id = send->header.request_id,
                                            .epoch = epochs.announced,
                                            .status = {ErrorCode::kResultsDiscarded, "discarded"}});
      }
    }
    run_for();
  }

  Step make_step(const Program& program, std::int64_t key) {
    const Operation& operation = program.operations[0];
    TemplateBuilder builder(0, operation.kind, operation.table);
    builder.add_argument(make_parameter(0, {}));
    builder.get_operation() = operation;
    return {cluster_.schema.get_tables().at(operation.table), builder.build_template(), {key}};
  }

  static void commit_steps(SqlTransaction& transaction, std::vector<Step> steps) {
    EXPECT_FALSE(transaction.execute_steps(std::move(steps), SqlTransaction::Mode::kCommit,
                                           [](const OperationResult& /*result*/) {}));
  }

  RowLockTable row_locks_;
  ClusterContext cluster_{*client, row_locks_};
  std::vector<Send> sends_;
};

TEST_F(SqlTransactionTest, BatchAfterDiscardedResultsHasItsOwnId) {
  run_session([&](SessionTask& task) {
    SqlTransaction transaction(cluster_, task);
    for (const std::int64_t key : {1, 2}) {
      commit_steps(transaction, {make_step(make_debit(), key)});
      transaction.commit_and_restart();
    }
  });
  ASSERT_EQ(sends_.size(), 2);
  EXPECT_NE(get_id(sends_[0]), get_id(sends_[1]));
}

TEST_F(SqlTransactionTest, RollbackReleasesItsId) {
  TransactionId id;
  run_session([&](SessionTask& task) { id = SqlTransaction(cluster_, task).get_or_create_id(); });
  const auto fence = take_send<OutcomeRequest>();
  deliver(fence.receiver,
          OutcomeReply{.request_id = fence->header.request_id, .outcome = ErrorCode::kAborted});
  EXPECT_EQ(take_send<AcknowledgeResults>(5s)->acknowledged_below, id.sequence + 1);
}

TEST_F(SqlTransactionTest, ReferenceReadDoesNotChooseTheHome) {
  change_schema(CreateTable{
      {.name = "rate", .columns = {{"id"}}, .primary_key = {"id"}, .is_reference = true}});
  Program rate_read;
  rate_read.read("rate", {parameter(0)});
  for (std::int64_t key = 0; key < 8; ++key) {
    run_session([&](SessionTask& task) {
      SqlTransaction plain(cluster_, task);
      commit_steps(plain, {make_step(make_balance_read(), key)});
      SqlTransaction joined(cluster_, task);
      commit_steps(joined, {make_step(make_balance_read(), key), make_step(rate_read, 1)});
    });
    EXPECT_EQ(sends_.at(2 * key)->header.partition, sends_.at(2 * key + 1)->header.partition);
  }
}

}  // namespace
}  // namespace tessdb::gateway
