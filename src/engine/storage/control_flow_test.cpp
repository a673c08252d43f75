#include <gmock/gmock.h>

#include "engine/storage/test_database.h"
#include "tessdb/limits.h"

namespace tessdb {
namespace {

// The parameter is the partition count. Account n, from 1 to 9, has the balance 10 * n.
class ControlFlowTest : public testing::TestWithParam<int> {
 protected:
  ControlFlowTest() : database_(GetParam()) {
    create_test_tables(database_);
    Program accounts;
    for (int id = 1; id <= 9; ++id) {
      accounts.insert("account", {id}).set("balance", 10 * id).set("phone", std::to_string(id));
    }
    EXPECT_TRUE(database_.commit(accounts).is_ok());
  }

  // Returns the values of the return that ended `program_`, or the name of the error code.
  std::string run_program(const std::vector<ValueView>& parameters = {}) {
    const Status status = database_.commit(program_, parameters);
    if (!status.is_ok()) {
      return std::string(to_string(status.get_code()));
    }
    EXPECT_EQ(database_.results.size(), program_.operations.size());
    const auto result = std::ranges::find_if(database_.results, &OperationResult::is_return);
    return result == database_.results.end() ? "none" : TestDatabase::format_rows(*result);
  }
  std::string read_balance(int id) {
    Program program;
    program.read("account", {id}).returning_columns({"balance"});
    return database_.query_rows(program);
  }

  TestDatabase database_;
  Program program_;
};

INSTANTIATE_TEST_SUITE_P(PartitionCounts, ControlFlowTest, testing::Values(1, 7));

TEST_P(ControlFlowTest, ReturnCommitsEarlierWritesAndSkipsLaterOperations) {
  const auto first = program_.update("account", {1}).set("balance", column("balance") + 1);
  program_.return_if(first.get_column("balance") < 12, {"early", first.get_column("balance")});
  program_.update("account", {100 / parameter(0)}).set("balance", 0);
  program_.return_values({"late"});
  EXPECT_EQ(run_program({0}), "early,11;");
  EXPECT_TRUE(database_.results[2].is_skipped());
  EXPECT_EQ(run_program({0}), "division_by_zero");
  EXPECT_EQ(run_program({50}), "late;");
  EXPECT_EQ(read_balance(1) + read_balance(2), "12;0;");
}

TEST_P(ControlFlowTest, BranchesNestAndAssignVariables) {
  Expression label = "small";
  const Expression balance = program_.read("account", {parameter(0)}).get_column("balance");
  program_.when(balance > 20, [&] {
    program_.assign(label, "medium");
    program_.when(balance > 50, [&] {
      program_.assign(label, concatenate(label, "+"));
      program_.erase("account", {balance / 10 - 5});
    });
  });
  program_.return_values({label});
  EXPECT_EQ(run_program({1}), "small;");
  EXPECT_EQ(run_program({3}), "medium;");
  EXPECT_EQ(run_program({6}), "medium+;");
  EXPECT_EQ(run_program({1}), "small;");
  EXPECT_EQ(read_balance(1), "");
}

TEST_P(ControlFlowTest, ColumnOfAResultFollowsAllColumns) {
  const auto account = program_.read("account", {3}).returning({7}).returning_all_columns();
  program_.return_values({account.get_column("phone"), account.get_result(0),
                          account.get_column("phone"), account.get_row_count()});
  EXPECT_EQ(run_program(), "3,3,3,1;");
  EXPECT_EQ(database_.results[0].get_value_count(), 6);
}

TEST_P(ControlFlowTest, LoopOverAPrefixSpendsBucketsInOrder) {
  Program buckets;
  for (int number = 1; number <= 3; ++number) {
    buckets.insert("session", {1, number}).set("amount", number + 1);
  }
  ASSERT_TRUE(database_.commit(buckets).is_ok());
  Expression remaining = parameter(0);
  program_.for_each_row(program_.read("session", by_prefix({1})), 3, [&](const LoopRow& bucket) {
    const Expression amount = minimum(remaining, column("balance"));
    const auto debit = program_.update("account", {bucket.get_column("amount")})
                           .set("balance", column("balance") - amount)
                           .returning({amount});
    program_.assign(remaining, remaining - debit.get_result(0));
  });
  program_.return_values({remaining});
  EXPECT_EQ(run_program({35}), "0;");
  EXPECT_LE(database_.fetch_round_count, 1);
  EXPECT_EQ(read_balance(2) + read_balance(3) + read_balance(4), "0;15;40;");
  EXPECT_EQ(run_program({100}), "45;");

  Program fourth_bucket;
  fourth_bucket.insert("session", {1, 4}).set("amount", 5);
  ASSERT_TRUE(database_.commit(fourth_bucket).is_ok());
  EXPECT_EQ(run_program({1}), "limit_exceeded");
}

TEST_P(ControlFlowTest, LoopOverAListHandlesEachLengthAndRepeatedKeys) {
  Expression total = 0;
  program_.for_each_row(program_.read_list(parameter(0), 2), 1000, [&](const LoopRow& item) {
    const auto credit = program_.update("account", {item.get_result(0)})
                            .set("balance", column("balance") + item.get_result(1));
    program_.assign(total, total + credit.get_row_count());
  });
  program_.return_values({total});
  EXPECT_EQ(run_program({encode_list({})}), "0;");
  EXPECT_EQ(run_program({encode_list({1, 5, 99, 5, 2, 6, 1, 7})}), "3;");
  EXPECT_EQ(read_balance(1) + read_balance(2), "22;26;");
  EXPECT_EQ(run_program({encode_list(std::vector<Value>(2000, 3))}), "1000;");
  EXPECT_EQ(read_balance(3), "3030;");
  EXPECT_EQ(run_program({encode_list(std::vector<Value>(2002, 3))}), "limit_exceeded");
  EXPECT_EQ(run_program({encode_list({1})}), "invalid_argument");
  EXPECT_EQ(run_program({Bytes{"\xFF"}}), "invalid_argument");
  EXPECT_EQ(run_program({1}), "type_mismatch");
}

TEST_P(ControlFlowTest, ChainOfUniqueKeysEndsAtANullKey) {
  Expression phone = parameter(0);
  for (int hop = 0; hop < 3; ++hop) {
    phone = program_.read("account", by_unique_key("phone", {phone}))
                .returning({cast_to_text(column("id") * 3)})
                .get_result(0);
  }
  program_.return_values({phone});
  EXPECT_EQ(run_program({"1"}), "27;");
  EXPECT_EQ(run_program({"2"}), "null;");
}

TEST_P(ControlFlowTest, RejectsProgramsWithoutAMeaning) {
  const auto compile = [&](const std::function<void(Program&)>& build) {
    Program program;
    build(program);
    return compile_program(program, database_.get_catalog()).get_code();
  };
  using enum ErrorCode;
  EXPECT_EQ(compile([](Program& program) { program.evaluate({column("id")}); }), kUnknownColumn);
  EXPECT_EQ(compile([](Program& program) { program.evaluate({}).set("id", 1); }), kInvalidArgument);
  EXPECT_EQ(compile([](Program& program) { program.read_list(parameter(0), 0); }),
            kInvalidArgument);
  EXPECT_EQ(compile([](Program& program) { program.read("account", {1}).only_if(row_exists()); }),
            kInvalidArgument);
  EXPECT_EQ(compile([](Program& program) {
              program.for_each_row(program.read_list(parameter(0)), UINT32_MAX,
                                   [&](const LoopRow&) { program.evaluate({}); });
            }),
            kLimitExceeded);
}

TEST_P(ControlFlowTest, SkippedOperationEvaluatesNeitherItsGuardNorItsExpectedResult) {
  program_.when(program_.read("account", {99}).get_column("balance") > 0, [&] {
    program_.read("account", {1}).expect_result(Bytes{"other"});
    program_.read("account", {2}).only_if(100 / parameter(0) > 1);
  });
  EXPECT_EQ(run_program({1}), "none");
  EXPECT_EQ(run_program({0}), "none");
}

TEST_P(ControlFlowTest, FailurePrecedesTheKeyErrorOfALaterOperation) {
  program_.read("account", {1}).abort_unless(parameter(0) != 0);
  program_.read("account", {100 / parameter(0)});
  EXPECT_EQ(run_program({0}), "condition_failed");
}

TEST_P(ControlFlowTest, LoopBesideValidationsRunsEveryIterationOrIsRefused) {
  const auto build_loop = [](std::uint32_t row_count, std::uint32_t validation_count) {
    Program program;
    for (std::uint32_t index = 0; index < validation_count; ++index) {
      program.read("account", {1}).only_if(false).expect_result(Bytes{"unused"});
    }
    program.for_each_row(program.read_list(parameter(0)), row_count, [&](const LoopRow&) {
      program.update("account", {2}).set("balance", column("balance") + 1);
    });
    return program;
  };
  constexpr std::uint32_t kRowCount = kMaxOperationCount - 2;
  const Value list = encode_list(std::vector<Value>(kRowCount, 0));
  EXPECT_EQ(database_.commit(build_loop(kRowCount + 1, 1), {list}).get_code(),
            ErrorCode::kLimitExceeded);
  EXPECT_EQ(read_balance(2), "20;");
  EXPECT_EQ(to_string(database_.commit(build_loop(kRowCount, 100), {list})), "ok");
  EXPECT_EQ(read_balance(2), std::to_string(20 + kRowCount) + ";");
}

}  // namespace
}  // namespace tessdb
