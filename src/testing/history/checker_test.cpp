#include "testing/history/checker.h"

#include <gmock/gmock.h>

#include <deque>

namespace tessdb::history {
namespace {

using testing::StartsWith;

constexpr Epoch kFirstEpoch{1, 1};
constexpr Epoch kSecondEpoch{1, 2};
constexpr Epoch kLostEpoch{1, 9};
constexpr Epoch kRecoveredEpoch{2, 1};

Read make_read(Key key, Field field, std::int64_t value) { return {key, field, value, value}; }

class CheckerTest : public testing::Test {
 protected:
  struct Interval {
    Timestamp start_time;
    Timestamp end_time;
  };

  CheckerTest() {
    for (const Epoch epoch : {kFirstEpoch, kSecondEpoch, kRecoveredEpoch}) {
      add_query(OperationKind::kEpochQuery, Answer::kDurable).epoch = epoch;
    }
  }

  Operation& add_read(Interval interval, std::vector<Read> reads, Epoch epoch = kFirstEpoch) {
    operations_.push_back({.id = std::ssize(operations_) + 1,
                           .start_time = interval.start_time,
                           .end_time = interval.end_time,
                           .completion = Completion::kSucceeded,
                           .reads = std::move(reads),
                           .epoch = epoch});
    return operations_.back();
  }

  // Adds a write that the ledger lacks.
  Operation& add_write(Interval interval, std::vector<Write> writes, Epoch epoch = kFirstEpoch) {
    Operation& operation = add_read(interval, {}, epoch);
    operation.writes = std::move(writes);
    operation.transaction_id.session.opening_epoch = epoch;
    return operation;
  }

  Operation& add_commit(Interval interval, std::vector<Write> writes, Epoch epoch = kFirstEpoch) {
    Operation& operation = add_write(interval, std::move(writes), epoch);
    for (const Write& write : operation.writes) {
      ledger_.push_back({write.key, ++sequences_[write.key], operation.id});
    }
    return operation;
  }

  Operation& add_query(OperationKind kind, Answer answer) {
    Operation& query = add_read({1000, 1001}, {}, {});
    query.kind = kind;
    query.answer = answer;
    return query;
  }

  void resolve_unknown(Operation& write, Answer answer) {
    write.completion = Completion::kUnknown;
    write.epoch = {};
    add_query(OperationKind::kOutcomeQuery, answer).target = write.id;
  }

  // Adds an acknowledged first write to key 0 in an epoch that a recovery discarded.
  Operation& add_lost_write() {
    options_.allows_lost_epochs = true;
    add_query(OperationKind::kEpochQuery, Answer::kLost).epoch = kLostEpoch;
    Operation& write = add_write({1, 2}, {{0, kStamp, 7}}, kLostEpoch);
    write.reads = {make_read(0, kSequence, 0)};
    return write;
  }

  std::string get_verdict() {
    const std::vector<Violation> violations =
        check_history({{operations_.begin(), operations_.end()}, ledger_}, options_);
    return violations.empty() ? "valid" : violations[0].promise + ": " + violations[0].description;
  }

  std::deque<Operation> operations_;
  std::vector<LedgerEntry> ledger_;
  std::map<Key, std::int64_t> sequences_;
  CheckOptions options_;
};

TEST_F(CheckerTest, ConcurrentReadMaySeeEitherVersion) {
  add_commit({1, 10}, {{0, kBalance, -5}, {1, kBalance, 5}});
  add_read({2, 9}, {make_read(0, kBalance, 100), make_read(1, kBalance, 100)});
  add_read({2, 9}, {make_read(0, kBalance, 95), make_read(1, kBalance, 105)});
  EXPECT_EQ(get_verdict(), "valid");
}

TEST_F(CheckerTest, EpochIsUnknownOnlyAfterADeclaration) {
  options_.allows_lost_epochs = true;
  add_query(OperationKind::kEpochQuery, Answer::kUnknown).epoch = kLostEpoch;
  EXPECT_THAT(get_verdict(), StartsWith("P2: an epoch is unknown"));
  options_.allows_unknown_epochs = true;
  EXPECT_EQ(get_verdict(), "valid");
}

TEST_F(CheckerTest, UnknownEpochLacksCommitsOnlyAfterADiscardedHistory) {
  options_.allows_lost_epochs = options_.allows_unknown_epochs = true;
  add_query(OperationKind::kEpochQuery, Answer::kUnknown).epoch = kLostEpoch;
  const OperationId missing_id = add_write({1, 2}, {{0, kStamp, 7}}, kLostEpoch).id;
  EXPECT_THAT(get_verdict(), StartsWith("P2: an acknowledged commit is missing"));
  options_.discard_time = 500;
  EXPECT_THAT(get_verdict(), StartsWith("P6: a transaction has no final outcome"));
  Operation& query = add_query(OperationKind::kOutcomeQuery, Answer::kCommitted);
  query.target = missing_id;
  EXPECT_THAT(get_verdict(), StartsWith("P6: an outcome disagrees"));
  query.answer = Answer::kAborted;
  EXPECT_EQ(get_verdict(), "valid");
}

TEST_F(CheckerTest, DiscardedHistoryExcusesNoFalseStatus) {
  options_.discard_time = 500;
  const OperationId lost_id = add_lost_write().id;
  EXPECT_EQ(get_verdict(), "valid");
  ledger_.push_back({0, 1, lost_id});
  EXPECT_THAT(get_verdict(), StartsWith("P2: a transaction of a lost epoch survived"));
  ledger_.clear();
  add_write({1, 2}, {{1, kStamp, 7}});
  EXPECT_THAT(get_verdict(), StartsWith("P2: an acknowledged commit is missing"));
}

TEST_F(CheckerTest, FindsFracturedRead) {
  add_commit({1, 10}, {{0, kBalance, -5}, {1, kBalance, 5}});
  add_read({2, 9}, {make_read(0, kBalance, 95), make_read(1, kBalance, 100)});
  EXPECT_THAT(get_verdict(), StartsWith("serializability: no serial order"));
}

TEST_F(CheckerTest, FindsStaleReadUnlessClocksExplainIt) {
  add_commit({1, 2}, {{0, kStamp, 7}});
  add_read({5, 6}, {make_read(0, kStamp, 0)});
  EXPECT_THAT(get_verdict(), StartsWith("P4: a read of key 0 is stale"));
  options_.clock_tolerance = 3ns;
  EXPECT_EQ(get_verdict(), "valid");
}

TEST_F(CheckerTest, FindsReadThatPrecedesAnEarlierRead) {
  add_commit({1, 10}, {{0, kStamp, 7}});
  add_read({2, 3}, {make_read(0, kStamp, 7)});
  add_read({4, 5}, {make_read(0, kStamp, 0)});
  EXPECT_THAT(get_verdict(), StartsWith("serializability: no serial order"));
}

TEST_F(CheckerTest, FindsReversalOfWritesToDifferentKeys) {
  add_commit({2, 3}, {{0, kStamp, 7}});
  add_commit({4, 5}, {{1, kStamp, 8}});
  add_read({1, 10}, {make_read(0, kStamp, 0), make_read(1, kStamp, 8)});
  EXPECT_THAT(get_verdict(), StartsWith("serializability: no serial order"));
}

TEST_F(CheckerTest, FindsWriteSkew) {
  add_commit({1, 10}, {{0, kStamp, 7}}).reads = {make_read(1, kStamp, 0)};
  add_commit({1, 10}, {{1, kStamp, 8}}).reads = {make_read(0, kStamp, 0)};
  EXPECT_THAT(get_verdict(), StartsWith("serializability: no serial order"));
}

TEST_F(CheckerTest, FindsLostUpdate) {
  add_commit({1, 10}, {{0, kStamp, 7}}).reads = {make_read(0, kStamp, 0)};
  add_commit({1, 10}, {{0, kStamp, 8}}).reads = {make_read(0, kStamp, 0)};
  EXPECT_THAT(get_verdict(), StartsWith("serializability: a write did not start"));
  ledger_.back().sequence = 1;
  EXPECT_THAT(get_verdict(), StartsWith("serializability: the ledger of key 0"));
}

TEST_F(CheckerTest, FindsReadOfAbortedWrite) {
  resolve_unknown(add_write({1, 2}, {{0, kStamp, 7}}), Answer::kAborted);
  add_read({3, 4}, {make_read(0, kStamp, 7)});
  EXPECT_THAT(get_verdict(), StartsWith("P3: a read of key 0 matches no committed state"));
}

TEST_F(CheckerTest, FindsDeletedRowThatReappears) {
  add_commit({1, 2}, {{0, kFirstItem, 7}});
  add_commit({3, 4}, {{0, kFirstItem, 0}});
  add_read({5, 6}, {make_read(0, kFirstItem, 7)});
  EXPECT_THAT(get_verdict(), StartsWith("P4"));
}

TEST_F(CheckerTest, FindsRejectionWithoutCause) {
  Operation& debit = add_write({1, 2}, {{0, kBalance, -50}});
  debit.completion = Completion::kRejected;
  debit.reads = {{0, kBalance, 0, 49}};
  EXPECT_THAT(get_verdict(), StartsWith("P3"));
}

TEST_F(CheckerTest, FindsPartialTransaction) {
  add_commit({1, 2}, {{0, kBalance, -5}, {1, kBalance, 5}});
  ledger_.pop_back();
  EXPECT_THAT(get_verdict(), StartsWith("P3: a transaction is partially applied"));
}

TEST_F(CheckerTest, FindsMissingCommit) {
  add_write({1, 2}, {{0, kStamp, 7}});
  EXPECT_THAT(get_verdict(), StartsWith("P1: an acknowledged commit is missing"));
}

TEST_F(CheckerTest, FindsFalseAbort) {
  add_commit({1, 2}, {{0, kStamp, 7}}).completion = Completion::kFailed;
  EXPECT_THAT(get_verdict(), StartsWith("P6: a transaction that was reported as failed"));
}

TEST_F(CheckerTest, UnknownWriteMayCommitAfterItsTimeout) {
  resolve_unknown(add_commit({1, 2}, {{0, kStamp, 7}}), Answer::kCommitted);
  add_read({3, 4}, {make_read(0, kStamp, 0)});
  add_read({5, 6}, {make_read(0, kStamp, 7)});
  EXPECT_EQ(get_verdict(), "valid");
}

TEST_F(CheckerTest, FindsMissingAndChangingOutcome) {
  Operation& write = add_commit({1, 2}, {{0, kStamp, 7}});
  write.completion = Completion::kUnknown;
  EXPECT_THAT(get_verdict(), StartsWith("P6: a transaction has no final outcome"));
  resolve_unknown(write, Answer::kCommitted);
  resolve_unknown(write, Answer::kAborted);
  EXPECT_THAT(get_verdict(), StartsWith("P6: an outcome disagrees"));
}

TEST_F(CheckerTest, FindsAnOutcomeWithTheResultOfAnotherExecution) {
  const OperationId id = add_commit({1, 2}, {{0, kStamp, 7}}).id;
  Operation& query = add_query(OperationKind::kOutcomeQuery, Answer::kCommitted);
  query.target = id;
  query.result_epoch = kFirstEpoch;
  query.result_reads = {make_read(0, kSequence, 0)};
  EXPECT_EQ(get_verdict(), "valid");
  query.result_reads = {make_read(0, kSequence, 1)};
  EXPECT_THAT(get_verdict(), StartsWith("P3: an outcome has the result of another execution"));
  query.result_epoch = kSecondEpoch;
  query.result_reads = {make_read(0, kSequence, 0)};
  EXPECT_THAT(get_verdict(), StartsWith("P3: an outcome has the result of another execution"));
}

TEST_F(CheckerTest, FindsACommitWithoutResultsInALostEpoch) {
  add_lost_write();
  Operation& write = add_commit({1, 2}, {{1, kStamp, 7}});
  write.epoch = {};
  write.result_epoch = kSecondEpoch;
  EXPECT_EQ(get_verdict(), "valid");
  write.result_epoch = kLostEpoch;
  EXPECT_THAT(get_verdict(), StartsWith("P2: a surviving commit was reported in a lost epoch"));
}

TEST_F(CheckerTest, OutcomeMayExpireOnlyAfterItsRetention) {
  resolve_unknown(add_commit({1, 2}, {{0, kStamp, 7}}), Answer::kExpired);
  add_read({2000, 2001}, {make_read(0, kStamp, 7)}, kSecondEpoch);
  options_.retained_epoch_count = 0;
  EXPECT_EQ(get_verdict(), "valid");
  options_.retained_epoch_count = 1;
  EXPECT_THAT(get_verdict(), StartsWith("P6: an outcome disagrees"));
}

TEST_F(CheckerTest, RecoveryMayDiscardAnEpochOnlyIfAGroupWasLost) {
  add_lost_write();
  add_read({3, 4}, {make_read(0, kStamp, 7)}, kLostEpoch);
  add_commit({5, 6}, {{0, kStamp, 8}}, kRecoveredEpoch).reads = {make_read(0, kStamp, 0)};
  EXPECT_EQ(get_verdict(), "valid");
  options_.allows_lost_epochs = false;
  EXPECT_THAT(get_verdict(), StartsWith("P1: an epoch is lost"));
}

TEST_F(CheckerTest, FindsStaleReadWithinALostEpoch) {
  add_lost_write();
  add_read({3, 4}, {make_read(0, kStamp, 0)}, kLostEpoch);
  EXPECT_THAT(get_verdict(), StartsWith("P4"));
}

TEST_F(CheckerTest, OnlyAnUnknownWriteExplainsAReadWithinALostEpoch) {
  add_lost_write();
  Operation& write = add_write({3, 4}, {{0, kStamp, 8}});
  resolve_unknown(write, Answer::kAborted);
  Operation& read = add_read({5, 6}, {make_read(0, kStamp, 8)}, kLostEpoch);
  EXPECT_EQ(get_verdict(), "valid");
  read.reads = {make_read(0, kStamp, 0)};
  EXPECT_THAT(get_verdict(), StartsWith("P4"));
  read.reads = {make_read(0, kStamp, 8)};
  write.completion = Completion::kFailed;
  EXPECT_THAT(get_verdict(), StartsWith("P3"));
}

TEST_F(CheckerTest, FindsDurableReadOfALostWrite) {
  add_lost_write();
  add_read({3, 4}, {make_read(0, kStamp, 7)});
  EXPECT_THAT(get_verdict(), StartsWith("P2: a read of key 0 disagrees with its epoch"));
}

TEST_F(CheckerTest, ReadDoesNotDependOnAWriteOfAnotherField) {
  add_commit({1, 2}, {{0, kStamp, 7}}, kSecondEpoch);
  add_read({3, 4}, {make_read(0, kBalance, 100)});
  EXPECT_EQ(get_verdict(), "valid");
}

TEST_F(CheckerTest, FindsLostDurableCommit) {
  add_lost_write().is_durable = true;
  EXPECT_THAT(get_verdict(), StartsWith("P2: an acknowledged commit is missing"));
}

TEST_F(CheckerTest, FindsSurvivorOfALostEpoch) {
  ledger_.push_back({0, 1, add_lost_write().id});
  EXPECT_THAT(get_verdict(), StartsWith("P2: a transaction of a lost epoch survived"));
}

TEST_F(CheckerTest, FindsFalseDurableEpoch) {
  add_lost_write();
  add_query(OperationKind::kEpochQuery, Answer::kDurable).epoch = {1, kLostEpoch.number + 1};
  EXPECT_THAT(get_verdict(), StartsWith("P2: an epoch before a durable one is lost"));
}

TEST_F(CheckerTest, FindsWriteWithLowerEpochThanItsPredecessor) {
  add_commit({1, 2}, {{0, kStamp, 7}}, kSecondEpoch);
  add_commit({3, 4}, {{0, kStamp, 8}}, kFirstEpoch);
  EXPECT_THAT(get_verdict(), StartsWith("P2: a write has a lower epoch"));
}

TEST_F(CheckerTest, FindsOldGenerationThatStillServes) {
  add_read({1, 2}, {make_read(0, kStamp, 0)}, kRecoveredEpoch);
  add_read({3, 4}, {make_read(0, kStamp, 0)});
  EXPECT_THAT(get_verdict(), StartsWith("P5: two generations serve"));
}

TEST_F(CheckerTest, FindsTwoServingSidesAfterTheRefusalTimeout) {
  add_read({20, 21}, {make_read(0, kStamp, 0)}).id += kOperationsPerClient;
  add_read({20, 21}, {make_read(1, kStamp, 0)}).id += 2 * kOperationsPerClient;
  options_.splits = {{0, 100, {{{1}, {2}}}}};
  EXPECT_EQ(get_verdict(), "valid");
  options_.refusal_timeout = 10ns;
  EXPECT_THAT(get_verdict(), StartsWith("P5: both sides"));
}

TEST_F(CheckerTest, FindsACallThatTheLosingSideDoesNotRefuse) {
  add_read({40, 41}, {make_read(0, kStamp, 0)});
  Operation& call = add_read({5, 19}, {});
  call.id += kOperationsPerClient;
  call.completion = Completion::kFailed;
  options_.splits = {{10, 100, {{{0}, {1}}}}};
  options_.refusal_timeout = 10ns;
  EXPECT_EQ(get_verdict(), "valid");
  call.end_time = 21;
  EXPECT_THAT(get_verdict(), StartsWith("P5: the losing side"));
}

TEST_F(CheckerTest, FindsAlternatingCommitsBeforeTheRefusalTimeout) {
  options_.splits = {{0, 100, {{{0}, {1}}}}};
  add_commit({1, 2}, {{0, kStamp, 7}});
  add_commit({3, 4}, {{1, kStamp, 8}}).id += kOperationsPerClient;
  ledger_.back().writer += kOperationsPerClient;
  EXPECT_EQ(get_verdict(), "valid");
  add_commit({5, 6}, {{0, kStamp, 9}});
  EXPECT_THAT(get_verdict(), StartsWith("P5: both sides of a split commit"));
}

TEST_F(CheckerTest, SnapshotHoldsExactlyItsEpoch) {
  Operation& omitted = add_commit({2, 6}, {{0, kStamp, 7}}, kSecondEpoch);
  add_commit({4, 5}, {{1, kStamp, 8}}, kFirstEpoch);
  Operation& snapshot = add_read({1, 10}, {make_read(0, kStamp, 0), make_read(1, kStamp, 8)});
  snapshot.kind = OperationKind::kSnapshot;
  EXPECT_EQ(get_verdict(), "valid");
  omitted.end_time = 3;
  EXPECT_THAT(get_verdict(), StartsWith("serializability: no serial order"));
  snapshot.reads = {make_read(0, kStamp, 7)};
  EXPECT_THAT(get_verdict(), StartsWith("P2: a read of key 0"));
  snapshot.reads = {make_read(1, kStamp, 0)};
  EXPECT_THAT(get_verdict(), StartsWith("P2: a read of key 1"));
}

TEST_F(CheckerTest, AliasHasOneOwnerAtATime) {
  add_commit({1, 2}, {{0, kAlias, 5}});
  add_commit({5, 6}, {{1, kAlias, 5}});
  EXPECT_THAT(get_verdict(), StartsWith("serializability: no serial order"));
  add_commit({3, 9}, {{0, kAlias, 0}});
  EXPECT_EQ(get_verdict(), "valid");
}

TEST_F(CheckerTest, FindsLookupThatMissesAnAssignedAlias) {
  add_commit({1, 2}, {{0, kAlias, 5}});
  add_read({3, 4}, {}).absent_alias = 5;
  EXPECT_THAT(get_verdict(), StartsWith("serializability: no serial order"));
}

TEST_F(CheckerTest, FindsDuplicateErrorForAReleasedAlias) {
  add_commit({1, 2}, {{0, kAlias, 5}});
  add_commit({3, 4}, {{0, kAlias, 6}});
  Operation& rejected = add_write({5, 6}, {{1, kAlias, 5}});
  rejected.completion = Completion::kRejected;
  rejected.duplicate_alias = 5;
  EXPECT_THAT(get_verdict(), StartsWith("P3: a duplicate was reported"));
}

}  // namespace
}  // namespace tessdb::history
