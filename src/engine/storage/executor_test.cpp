#include <gmock/gmock.h>

#include <cmath>

#include "engine/storage/test_database.h"
#include "tessdb/limits.h"

namespace tessdb {
namespace {

using testing::HasSubstr;
using enum ErrorCode;

// The parameter is the partition count, on which no result may depend.
class ExecutorTest : public testing::TestWithParam<int> {
 protected:
  ExecutorTest() : database_(GetParam()) {
    create_test_tables(database_);
    program_.insert("account", {1}).set("phone", "+1").set("balance", 100);
    program_.insert("account").set("id", 2).set("phone", "+2");
    EXPECT_EQ(commit_program(), kOk);
  }

  // These two consume `program_`.
  ErrorCode commit_program(const std::vector<ValueView>& parameters = {}) {
    status_ = database_.commit(std::exchange(program_, {}), parameters);
    return status_.get_code();
  }
  std::string query_rows() { return database_.query_rows(std::exchange(program_, {})); }

  std::string read_account(KeySelector key) {
    program_.read("account", std::move(key)).returning_all_columns();
    return query_rows();
  }
  std::int64_t read_version(const std::string& table, const KeySelector& key) {
    program_.read(table, key).returning_version();
    EXPECT_EQ(commit_program(), kOk);
    return database_.results[0].get_version();
  }
  void expect_error(ErrorCode code, const std::string& text,
                    const std::vector<ValueView>& parameters = {}) {
    EXPECT_EQ(commit_program(parameters), code) << to_string(status_);
    EXPECT_THAT(status_.get_message(), HasSubstr(text));
  }

  TestDatabase database_;
  Program program_;
  Status status_;
};

INSTANTIATE_TEST_SUITE_P(PartitionCounts, ExecutorTest, testing::Values(1, 7));

TEST_P(ExecutorTest, ReservesCredit) {
  const Expression grant = minimum(parameter(2), column("balance"));
  Program reserve;
  const auto debit = reserve.update("account", {parameter(0)})
                         .abort_unless(column("balance") > 0)
                         .set("balance", column("balance") - grant)
                         .returning({grant, new_column("balance")});
  reserve.insert("session", {parameter(0), parameter(1)})
      .set("amount", debit.get_result(0))
      .returning_all_columns();
  EXPECT_EQ(database_.query_rows(reserve, {1, 10, 70}), "1,10,70,null;");
  EXPECT_EQ(TestDatabase::format_rows(database_.results[0]), "70,30;");
  EXPECT_EQ(database_.query_rows(reserve, {1, 10, 5}), "duplicate_key");
  EXPECT_EQ(database_.query_rows(reserve, {1, 11, 70}), "1,11,30,null;");
  EXPECT_EQ(database_.query_rows(reserve, {1, 12, 70}), "condition_failed");
  EXPECT_EQ(database_.query_rows(reserve, {9, 12, 70}), "condition_failed");
}

TEST_P(ExecutorTest, ResultsFlowToTheHomeAndFromIt) {
  const auto source = program_.read("account", {1}).returning_columns({"balance"});
  program_.update("account", {2}).set("balance", source.get_result(0) + source.get_row_count());
  Program with_other_home = program_;
  with_other_home.home_operation = 0;
  EXPECT_EQ(commit_program(), kOk);
  EXPECT_EQ(read_account({2}), "2,+2,101,null;");
  program_.update("account", {1}).set("balance", 5);
  EXPECT_EQ(commit_program(), kOk);
  EXPECT_EQ(database_.commit(with_other_home).get_code(), kOk);
  EXPECT_EQ(read_account({2}), "2,+2,6,null;");
}

TEST_P(ExecutorTest, UpsertsAndSkips) {
  program_.upsert("account", {1})
      .set("balance", 5)
      .set_on_conflict("balance", column("balance") + new_column("balance"));
  program_.upsert("account", {2}).set("balance", 6);
  program_.upsert("account", {3}).set("balance", coalesce(column("balance"), 0) + 7);
  program_.insert("account", {3}).skip_unless(!row_exists());
  program_.erase("account", {4});
  ASSERT_EQ(commit_program(), kOk);
  EXPECT_TRUE(database_.results[3].is_skipped());
  EXPECT_FALSE(database_.results[4].is_skipped() || database_.results[4].has_row());
  EXPECT_EQ(read_account({1}), "1,+1,105,null;");
  EXPECT_EQ(read_account({2}), "2,+2,6,null;");
  EXPECT_EQ(read_account({3}), "3,null,7,null;");
}

TEST_P(ExecutorTest, MaintainsUniqueKeys) {
  program_.insert("account", {3}).set("phone", "+1");
  expect_error(kDuplicateKey, "account.phone");
  program_.update("account", {1}).set("phone", "+2");
  program_.update("account", {2}).set("phone", "+1");
  EXPECT_EQ(commit_program(), kOk);
  EXPECT_EQ(read_account(by_unique_key("phone", {"+1"})), "2,+1,0,null;");
  program_.erase("account", by_unique_key("phone", {"+1"}));
  EXPECT_EQ(read_account(by_unique_key("phone", {"+1"})), "");
  EXPECT_EQ(read_account(by_unique_key("phone", {std::nullopt})), "");
  program_.insert("account", {3}).set("phone", "+1");
  EXPECT_EQ(read_account(by_unique_key("phone", {"+1"})), "3,+1,0,null;");
  program_.update("account", {3}).set("phone", "+3");
  EXPECT_EQ(read_account(by_unique_key("phone", {"+1"})), "");
}

TEST_P(ExecutorTest, RejectsStaleHints) {
  const std::string other_key("\x80\0\0\0\0\0\0\x02", 8);
  for (const UniqueKeyHint hint : {UniqueKeyHint(), UniqueKeyHint("x"), UniqueKeyHint(other_key)}) {
    database_.forced_hints = encode_to_string(hint);
    EXPECT_EQ(read_account(by_unique_key("phone", {"+1"})), "conflict");
  }
  EXPECT_EQ(read_account(by_unique_key("phone", {"+2"})), "2,+2,0,null;");
}

TEST_P(ExecutorTest, VersionsDetectInsertionFollowedByErasure) {
  const std::int64_t row_version = read_version("account", {5});
  const std::int64_t prefix_version = read_version("session", by_prefix({5}));
  program_.read("account", {5}).expect_version(row_version);
  program_.read("session", by_prefix({5})).expect_version(prefix_version);
  program_.insert("account", {5});
  program_.insert("session", {5, 1});
  EXPECT_EQ(commit_program(), kOk);
  program_.erase("account", {5});
  program_.erase("session", by_prefix({5}));
  EXPECT_EQ(commit_program(), kOk);
  program_.read("account", {5}).expect_version(row_version);
  EXPECT_EQ(commit_program(), kConflict);
  program_.read("session", by_prefix({5})).expect_version(prefix_version);
  EXPECT_EQ(commit_program(), kConflict);
}

TEST_P(ExecutorTest, ExpectedResultIgnoresOtherColumns) {
  program_.read("account", {1}).returning_columns({"phone"});
  Program validation = program_;
  ASSERT_EQ(commit_program(), kOk);
  validation.operations[0].expected_result = database_.results[0].get_fingerprint();
  program_.update("account", {1}).set("balance", 1);
  ASSERT_EQ(commit_program(), kOk);
  EXPECT_EQ(database_.query_rows(validation), "+1;");
  program_.update("account", {1}).set("phone", "+3");
  ASSERT_EQ(commit_program(), kOk);
  EXPECT_EQ(database_.query_rows(validation), "conflict");
}

TEST_P(ExecutorTest, ReadsReferenceTablesInEveryPartition) {
  program_.insert("tariff", {"44"}).set("price", 3);
  program_.insert("tariff", {"4420"}).set("price", 4);
  program_.insert("tariff", {"49"}).set("price", 5);
  ASSERT_EQ(commit_program(), kOk);
  const auto tariff = program_.read("tariff", by_prefix({}))
                          .order_descending()
                          .start_at({"442071"})
                          .limit_rows(1)
                          .returning_columns({"price"});
  for (int id = 10; id < 30; ++id) {
    program_.insert("account", {id}).set("balance", tariff.get_result(0));
  }
  ASSERT_EQ(commit_program(), kOk);
  for (int id = 10; id < 30; ++id) {
    EXPECT_EQ(read_account({id}), fmt::format("{},null,4,null;", id));
  }
}

TEST_P(ExecutorTest, AddsColumnsWithoutRewritingRows) {
  const std::uint64_t digest = TestDatabase::compute_digest(database_.stores[0]);
  ASSERT_TRUE(
      database_.change_catalog(AddColumn{"account", {"plan", ValueType::kText, false, "basic"}})
          .is_ok());
  ASSERT_TRUE(database_.change_catalog(AddColumn{"account", {"rate", ValueType::kDouble}}).is_ok());
  EXPECT_EQ(TestDatabase::compute_digest(database_.stores[0]), digest);
  program_.update("account", {2}).set("rate", 2);
  ASSERT_EQ(commit_program(), kOk);
  EXPECT_EQ(read_account({1}), "1,+1,100,null,basic,null;");
  EXPECT_EQ(read_account({2}), "2,+2,0,null,basic,2;");
}

TEST_P(ExecutorTest, RefusesOnlyGrowingWritesAtTheMemoryLimit) {
  database_.memory_limit = 1;
  program_.insert("account", {3});
  expect_error(kOutOfMemory, "memory_limit_bytes) leaves 0");
  program_.update("account", {1}).set("data", Bytes{"x"});
  EXPECT_EQ(commit_program(), kOutOfMemory);
  program_.update("account", {1}).set("balance", 9);
  program_.erase("account", {2});
  EXPECT_EQ(read_account({1}), "1,+1,9,null;");
}

TEST_P(ExecutorTest, ErrorsNameTheirCause) {
  program_.read("acount", {1});
  expect_error(kUnknownTable, "'acount'");
  program_.read("account", {1}).returning_columns({"balanse"});
  expect_error(kUnknownColumn, "'balanse'");
  program_.read("account", {"1"});
  expect_error(kTypeMismatch, "key value has type text; expected int64");
  program_.update("account", {9}).set("balance", "x");
  expect_error(kTypeMismatch, "column 'balance' has type text");
  program_.update("account", {1}).set("phone", parameter(0));
  expect_error(kTypeMismatch, "column 'phone' has type double", {1.5});
  program_.read("account", {parameter(1)});
  expect_error(kInvalidArgument, "1 parameters; expected 2", {1});
  program_.read("session", by_prefix({}));
  expect_error(kInvalidArgument, "expected at least 1");
  program_.update("account", {1}).set("id", 2);
  expect_error(kInvalidArgument, "primary key column 'id'");
  program_.read("account", {1}).limit_rows(1);
  expect_error(kInvalidArgument, "require by_prefix");
  program_.read("account", {column("id")});
  expect_error(kInvalidArgument, "column is not allowed in a key");
  program_.insert("account");
  expect_error(kNullViolation, "primary key");
  program_.update("account", {1}).set("balance", std::nullopt);
  expect_error(kNullViolation, "'balance'");
  program_.update("account", {1}).set("balance", 7);
  program_.update("account", {2}).set("balance", -1);
  expect_error(kCheckViolation, "operation 1 on 'account': the row violates check 'solvent'");
  EXPECT_EQ(read_account({1}), "1,+1,100,null;");
}

TEST_P(ExecutorTest, AcceptsLargeTransactions) {
  const std::string data(16 * kMiB / 10000 + 1, 'x');
  for (int id = 10; id < 10010; ++id) {
    program_.insert("account", {id})
        .set("phone", std::to_string(id))
        .set("data", parameter(0))
        .returning_all_columns();
  }
  ASSERT_EQ(commit_program({Bytes{data}}), kOk);
  EXPECT_EQ(database_.results[9999].get_value(3).get_string(), data);
  const std::string large_data(kMaxRowSize - 100, 'y');
  program_.update("account", {1}).set("data", Bytes{large_data});
  ASSERT_EQ(commit_program(), kOk);
  program_.read("account", {1}).returning({column("data") == Bytes{large_data}});
  EXPECT_EQ(query_rows(), "true;");
}

TEST_P(ExecutorTest, EnforcesLimits) {
  const std::string text(kMaxRowSize - 100, 'x');
  program_.update("account", {1}).set("data", Bytes{std::string(kMaxRowSize, 'x')});
  expect_error(kLimitExceeded, "row size");
  program_.insert("tariff", {text});
  expect_error(kLimitExceeded, "key size");
  program_.update("account", {1}).set("phone", text);
  expect_error(kLimitExceeded, "unique key size");
  program_.read("account", {1}).returning(std::vector(100, parameter(0)));
  expect_error(kLimitExceeded, "results exceed", {text});
  program_.read("account", {1}).returning(std::vector(1000, get_length(parameter(0))));
  expect_error(kLimitExceeded, "step count", {text});
  for (int number = 0; number < 100; ++number) {
    program_.insert("session", {1, number}).set("note", parameter(0));
  }
  expect_error(kLimitExceeded, "size of the written data", {text});
  Expression sum = 0;
  for (std::size_t depth = 0; depth < kMaxExpressionDepth; ++depth) {
    sum = std::move(sum) + 1;
  }
  program_.read("account", {sum});
  expect_error(kLimitExceeded, "depth");
  program_.operations.resize(kMaxOperationCount + 1);
  expect_error(kLimitExceeded, "operation count");
}

TEST_P(ExecutorTest, EvaluatesExpressions) {
  const Expression null = std::nullopt, one = 1, lowest = INT64_MIN,
                   time = Timestamp(std::chrono::seconds(1));
  const std::vector<std::pair<Expression, std::string>> cases = {
      {one + 2 * one - 5, "-2;"},
      {Expression(-7) / 2, "-3;"},
      {Expression(-7) % 2, "-1;"},
      {one / 4.0, "0.25;"},
      {one / 0, "division_by_zero"},
      {one + INT64_MAX, "overflow"},
      {-lowest, "overflow"},
      {lowest / -1, "overflow"},
      {lowest % -1, "0;"},
      {Expression(1e308) * 10, "overflow"},
      {one + "a", "type_mismatch"},
      {one == "a", "type_mismatch"},
      {!one, "type_mismatch"},
      {one + null, "null;"},
      {null && false, "false;"},
      {null && true, "null;"},
      {null || true, "true;"},
      {one == 1 || one / 0 > 0, "true;"},
      {if_else(null, one / 0, 2), "2;"},
      {coalesce(one, one / 0), "1;"},
      {is_null(null) && is_distinct(null, 1) && !is_distinct(null, null), "true;"},
      {maximum(null, minimum(3, 2.5)), "2.5;"},
      {Expression("ab") < "b" && one <= 1.0 && one != 2, "true;"},
      {Expression(double{NAN}) > double{INFINITY}, "true;"},
      {concatenate("n=", cast_to_text(one)), "n=1;"},
      {get_length("n\xC3\xA4"), "2;"},
      {cast_to_int64(2.5) + cast_to_int64(3.5), "6;"},
      {cast_to_int64(1e19), "overflow"},
      {cast_to_double(one) / 2, "0.5;"},
      {fit_text("ab   ", 3), "ab ;"},
      {fit_text("abcd ", 3), "overflow"},
      {trim_trailing_spaces(" a  "), " a;"},
      {time + 5 - time, "5;"},
      {time + time, "type_mismatch"},
      {check_range(one, 0, 1), "1;"},
      {check_range(one, 2, 3), "overflow"},
  };
  for (std::size_t index = 0; index < cases.size(); ++index) {
    program_.read("account", {1}).returning({cases[index].first});
    EXPECT_EQ(query_rows(), cases[index].second) << "case " << index;
  }
}

TEST(RowReadTest, DependsOnlyOnTheColumnsThatWereRead) {
  TestDatabase database;
  create_test_tables(database);
  const auto commit_write = [&](OperationKind kind, const Assignment& assignment) {
    const Program program{{{kind, "session", {1, 2}, {}, {assignment}}}};
    EXPECT_TRUE(database.commit(program).is_ok());
    return std::string(database.executors[0].get_output().write_set.get_view());
  };
  const std::string insertion = commit_write(OperationKind::kInsert, {"amount", 1});
  const std::string amount_update = commit_write(OperationKind::kUpdate, {"amount", 2});
  const std::string note_update = commit_write(OperationKind::kUpdate, {"note", "x"});
  Program program;
  program.read("session", by_prefix({1})).skip_unless(column("amount") > 0);
  program.read("session", {1, 2}).returning_version();
  program.read("session", {1, 3}).returning_all_columns();
  ASSERT_TRUE(database.commit(program).is_ok());
  const std::vector<RowRead>& reads = database.executors[0].get_output().reads;
  EXPECT_TRUE(is_read_changed(reads[0], insertion));
  EXPECT_TRUE(is_read_changed(reads[0], amount_update));
  EXPECT_FALSE(is_read_changed(reads[0], note_update));
  EXPECT_TRUE(is_read_changed(reads[1], note_update));
  EXPECT_FALSE(is_read_changed(reads[2], insertion));
  for (const RowRead& read : reads) {
    std::int64_t row_budget = kMaxTotalRowCount;
    EXPECT_EQ(database.stores[0].get_current_version(read, row_budget), read.version);
  }
}

TEST_P(ExecutorTest, EachRowOfAPrefixHasItsOwnVersion) {
  std::string expected;
  for (int number = 0; number < 3; ++number) {
    program_.insert("session", {1, number});
    ASSERT_EQ(commit_program(), kOk);
    expected += std::to_string(read_version("session", {1, number})) + ";";
  }
  const std::int64_t prefix_version = read_version("session", by_prefix({1}));
  program_.read("session", by_prefix({1})).returning({row_version()});
  EXPECT_EQ(query_rows(), expected);
  program_.read("session", by_prefix({1})).limit_rows(1).returning_version();
  ASSERT_EQ(commit_program(), kOk);
  EXPECT_EQ(database_.results[0].get_version(), prefix_version);
  const std::int64_t middle_version = read_version("session", {1, 1});
  program_.erase("session", by_prefix({1}))
      .skip_unless(row_version() > middle_version)
      .returning_columns({"number"});
  EXPECT_EQ(query_rows(), "2;");
}

TEST_P(ExecutorTest, VersionByUniqueKeyIdentifiesTheRow) {
  // One transaction has inserted both accounts, so they have the same log position.
  const std::int64_t version = read_version("account", by_unique_key("phone", {"+1"}));
  EXPECT_EQ(read_version("account", {1}), version);
  program_.read("account", by_unique_key("phone", {"+2"})).expect_version(version);
  EXPECT_EQ(commit_program(), kConflict);
}

TEST_P(ExecutorTest, VersionsDoNotRepeatAfterTruncation) {
  for (const KeySelector& key : {KeySelector{5, 1}, by_prefix({5})}) {
    const std::int64_t version = read_version("session", key);
    program_.insert("session", {5, 1});
    ASSERT_EQ(commit_program(), kOk);
    ASSERT_TRUE(database_.change_catalog(TruncateTable{"session"}).is_ok());
    program_.read("session", key).expect_version(version);
    EXPECT_EQ(commit_program(), kConflict);
  }
}

TEST(RowVersionTest, DiffersBetweenClustersWithTheSameHistory) {
  const auto read_version = [](ClusterId cluster_id) {
    TestDatabase database;
    database.stores[0].set_cluster_id(cluster_id);
    create_test_tables(database);
    Program program;
    program.insert("account", {1}).returning({row_version()});
    return database.query_rows(program);
  };
  EXPECT_EQ(read_version({1}), read_version({1}));
  EXPECT_NE(read_version({1}), read_version({2}));
}

}  // namespace
}  // namespace tessdb
