#include <gtest/gtest.h>

#include <set>

#include "engine/storage/test_database.h"

namespace tessdb {
namespace {

TEST(WorkLimitsTest, RefusesAProgramBeforeDecodingTooManyNodes) {
  Buffer encoded;
  const std::size_t operation_count = kMaxProgramMemory / sizeof(Operation) + 1;
  encode_varint(encoded, operation_count);
  encoded.append(std::string(operation_count, '\0'));
  EXPECT_EQ(compile_program(encoded.get_view(), Catalog()).get_code(), ErrorCode::kLimitExceeded);
}

TEST(WorkLimitsTest, ChargesForTheRowsThatAWriteCopies) {
  constexpr std::size_t kDataSize = 250 * kKiB;
  TestDatabase database(1);
  ASSERT_TRUE(database
                  .change_catalog(CreateTable{{.name = "file",
                                               .columns = {{"owner"},
                                                           {"id"},
                                                           {"tag", ValueType::kText},
                                                           {"data", ValueType::kText}},
                                               .primary_key = {"owner", "id"},
                                               .partition_key = {"owner"}}})
                  .is_ok());
  for (std::size_t id = 0; id <= 16 * kMaxEvaluationStepCount / kDataSize; ++id) {
    Program insert;
    insert.insert("file", {1, id}).set("tag", "a").set("data", std::string(kDataSize, 'd'));
    ASSERT_TRUE(database.commit(insert).is_ok());
  }
  Program overwrite, resize, erase;
  overwrite.update("file", by_prefix({1})).set("tag", "b");
  resize.update("file", by_prefix({1})).set("tag", "longer");
  erase.erase("file", by_prefix({1}));
  EXPECT_EQ(database.commit(overwrite).get_code(), ErrorCode::kOk);
  EXPECT_EQ(database.commit(resize).get_code(), ErrorCode::kLimitExceeded);
  EXPECT_EQ(database.commit(erase).get_code(), ErrorCode::kLimitExceeded);
}

// Fills item(id, rank, data), which has an index on the rank, and the sessions of two IDs.
void insert_items(TestDatabase& database, int row_count, std::size_t data_size) {
  create_test_tables(database);
  const TableSchema schema{.name = "item",
                           .columns = {{"id"}, {"rank"}, {"data", ValueType::kText}},
                           .primary_key = {"id"},
                           .indexes = {{"by_rank", {"rank"}}}};
  ASSERT_TRUE(database.change_catalog(CreateTable{schema}).is_ok());
  for (int id = 0; id < row_count;) {
    Program insertion;
    for (const int end = std::min(id + 1000, row_count); id < end; ++id) {
      insertion.insert("item", {id}).set("rank", id).set("data", std::string(data_size, 'd'));
      insertion.insert("session", {id % 2, id});
    }
    ASSERT_TRUE(database.commit(insertion).is_ok());
  }
}

TEST(WorkLimitsTest, PartitionsShareTheRowLimitOfARange) {
  TestDatabase database(48);
  insert_items(database, 12'000, 2000);
  Program program;
  program.read("item", by_index("by_rank")).limit_rows(200).returning_all_columns();
  ASSERT_TRUE(database.commit(program).is_ok());
  EXPECT_EQ(database.results[0].get_rows()[199][0], ValueView(199));
  EXPECT_EQ(database.fetch_round_count, 1);
  EXPECT_LT(database.fetched_byte_count, 2 * kMiB);
}

TEST(WorkLimitsTest, SkippedRowsTakeFewRounds) {
  TestDatabase database(48);
  insert_items(database, 60'000, 1);
  Program program;
  program.read("item", by_index("by_rank"))
      .skip_unless(column("id") >= 50'000)
      .limit_rows(2)
      .returning_columns({"id"});
  EXPECT_EQ(database.query_rows(program), "50000;50001;");
  EXPECT_LE(database.fetch_round_count, 6);
}

TEST(WorkLimitsTest, RefusesTooManyLookupsBeforeTheFirstFetch) {
  TestDatabase database(48);
  insert_items(database, 1, 1);
  Program program;
  for (int rank = 0; rank < 16'000; ++rank) {
    program.read("item", by_index("by_rank", {rank}));
  }
  EXPECT_EQ(database.commit(program).get_code(), ErrorCode::kLimitExceeded);
  EXPECT_EQ(database.fetch_round_count, 0);
}

TEST(WorkLimitsTest, LimitInABranchThatIsNotTakenIsNoError) {
  TestDatabase database(4);
  insert_items(database, 8, 1);
  const std::string text(kMiB, 't');
  Program program;
  program.read("item", {0});
  const Expression rank = program.read("item", {parameter(0)}).get_column("rank");
  for (std::size_t count = 0; count < 16 * kMaxEvaluationStepCount / text.size(); ++count) {
    program.evaluate({parameter(1) == parameter(1)}).only_if(rank < 0);
  }
  program.evaluate({rank});
  for (int id = 0; id < 8; ++id) {
    EXPECT_EQ(database.query_rows(program, {id, text}), fmt::format("{};", id));
  }
}

TEST(WorkLimitsTest, UniqueKeyEntriesReportTheEndOfTheBudget) {
  TestDatabase database;
  create_test_tables(database);
  Program program;
  program.insert("account", {1}).set("phone", std::string(1000, '1'));
  const auto compiled = compile_program(program, database.get_catalog());
  BoundProgram bound;
  ASSERT_TRUE(bound.bind(**compiled, {}, {}, database.topology).is_ok());
  Executor executor;
  const WorkAmount budget{kMaxBudget.step_count, kMaxBudget.row_count, 1500};
  ASSERT_TRUE(executor.execute(database.stores[0], bound, {.budget = budget}).is_ok());
  const ExecutionOutput& output = executor.get_output();
  EXPECT_FALSE(executor.execute_index_changes(database.stores[0], output.index_changes).is_ok());
  EXPECT_TRUE(output.exceeds_budget);
}

TEST(WorkLimitsTest, PrefixContinuesAfterATruncatedPage) {
  TestDatabase database(4);
  insert_items(database, 16, 1);
  database.forces_dependent_execution = true;
  database.fetch_budget.row_count = 2;
  for (int id = 0; id < 16; ++id) {
    Program program;
    program.read("item", {id}).set_as_home();
    program.upsert("session", {1, 4});
    program.erase("session", {1, 7});
    OperationBuilder read = program.read("session", by_prefix({1})).returning_columns({"number"});
    EXPECT_EQ(database.query_rows(program), "1;3;4;5;9;11;13;15;");
    read.order_descending().skip_unless(column("number") < 10).limit_rows(3);
    EXPECT_EQ(database.query_rows(program), "9;5;4;");
  }
}

TEST(WorkLimitsTest, UnorderedRangeReturnsEachRowOnce) {
  TestDatabase database(5);
  insert_items(database, 3000, 1);
  for (const int row_limit : {1, 7, 29, 30, 100}) {
    Program program;
    program.erase("item", {100});
    program.upsert("item", {3000}).set("rank", 3000);
    program.read("item", by_index(std::string(kUnorderedIndexName)))
        .skip_unless(column("rank") % 100 == 0)
        .limit_rows(row_limit)
        .returning_columns({"id"});
    ASSERT_TRUE(database.commit(program).is_ok());
    std::set<std::int64_t> ids;
    for (const ResultRow& row : database.results[2].get_rows()) {
      const std::int64_t id = row[0].get_int64();
      EXPECT_TRUE(id % 100 == 0 && id != 100 && ids.insert(id).second) << id;
    }
    EXPECT_EQ(ids.size(), std::min(row_limit, 30));
  }
}

TEST(WorkLimitsTest, ChargesDecimalArithmeticByItsTime) {
  const auto count_steps = [](const Expression& expression) {
    ExpressionPool pool;
    const ExpressionId root = *pool.add_expression(expression, {}, ExpressionScope::kParameters);
    Evaluator evaluator;
    evaluator.reset(&pool, {});
    evaluator.evaluate_expression(root);
    return evaluator.get_step_count();
  };
  // The lower bounds are the measured times, in steps of 40 ns.
  const Expression long_decimal =
      *parse_decimal(std::string(990, '7') + "." + std::string(990, '3'));
  for (const Expression& expression : {long_decimal + 7, long_decimal * 7, long_decimal / 7}) {
    EXPECT_GE(count_steps(expression), 1700);
  }
  EXPECT_GE(count_steps(Expression(*parse_decimal("777.333")) / 7), 15);
  EXPECT_GE(count_steps(cast_to_text(Value(Bytes{std::string(16'000, 'a')}))), 7000);
}

TEST(WorkLimitsTest, ChargesIndexPredicatesToTheWrite) {
  Expression sum = column("id");
  for (int depth = 0; depth < 12; ++depth) {
    sum = sum + sum;
  }
  TestDatabase database(1);
  ASSERT_TRUE(database
                  .change_catalog(CreateTable{{.name = "item",
                                               .columns = {{"id"}},
                                               .primary_key = {"id"},
                                               .indexes = {{"negative", {"id"}, sum < 0}}}})
                  .is_ok());
  Program program;
  program.insert("item", {1});
  ASSERT_TRUE(database.commit(program).is_ok());
  EXPECT_GE(database.executors[0].get_output().used_work.step_count, 4096);
}

}  // namespace
}  // namespace tessdb
