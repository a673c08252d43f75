#include <gtest/gtest.h>

#include "engine/storage/test_database.h"

namespace tessdb {
namespace {

// The parameter is the partition count. Items 0 to 19 have the state 0 and 100 KB of data.
class IndexGrowthTest : public testing::TestWithParam<int> {
 protected:
  static constexpr std::size_t kDataSize = 100'000;

  IndexGrowthTest() : database_(GetParam()) {
    EXPECT_TRUE(
        database_
            .change_catalog(CreateTable{{.name = "item",
                                         .columns = {{"id"}, {"state"}, {"data", ValueType::kText}},
                                         .primary_key = {"id"},
                                         .indexes = {{"open", {"data"}, column("state") > 0}}}})
            .is_ok());
    Program program;
    for (int id = 0; id < 20; ++id) {
      program.insert("item", {id}).set("state", 0).set("data", std::string(kDataSize, 'd'));
    }
    EXPECT_TRUE(database_.commit(program).is_ok());
  }

  ErrorCode set_state(int id, int state) {
    Program program;
    program.read("item", {-1}).set_as_home();
    program.update("item", {id}).set("state", state);
    return database_.commit(program).get_code();
  }

  TestDatabase database_;
};

INSTANTIATE_TEST_SUITE_P(PartitionCounts, IndexGrowthTest, testing::Values(1, 3));

TEST_P(IndexGrowthTest, OnlyUpdatesThatAddEntriesFailAtTheLimit) {
  for (int id = 0; id < 20; ++id) {
    database_.forces_dependent_execution = id % 2 == 1;
    database_.memory_limit = kNoMemoryLimit;
    ASSERT_EQ(set_state(id, 1), ErrorCode::kOk);
    database_.memory_limit = 0;
    EXPECT_EQ(set_state(id, 2), ErrorCode::kOk);
    EXPECT_EQ(set_state(id, 0), ErrorCode::kOk);
    EXPECT_EQ(set_state(id, 1), ErrorCode::kOutOfMemory);
  }
}

TEST_P(IndexGrowthTest, BuildGrowsOnlyInSmallStepsAndCountsUntilItIsFreed) {
  RowStore& store = database_.stores[0];
  const std::uint64_t initial_bytes = store.get_used_bytes();
  ASSERT_TRUE(database_.change_catalog(CreateIndex{"item", {"all", {"data"}}}).is_ok());
  EXPECT_EQ(store.get_used_bytes(), initial_bytes);
  store.update_indexes(64, true);
  const std::uint64_t built_bytes = store.get_used_bytes();
  EXPECT_GT(built_bytes, initial_bytes);
  EXPECT_LT(built_bytes, initial_bytes + 4 * kDataSize);
  ASSERT_TRUE(database_.change_catalog(DropIndex{"item", "all"}).is_ok());
  EXPECT_EQ(store.get_used_bytes(), built_bytes);
  store.update_indexes(64, false);
  EXPECT_EQ(store.get_used_bytes(), initial_bytes);
}

TEST(StripeMemoryTest, GrowsWithTheErasedRowsAndIsCounted) {
  TestDatabase database;
  create_test_tables(database);
  const std::uint64_t& stripe_bytes = database.stores[0].get_memory().get_stripe_bytes();
  for (int id = 0; id < 400; ++id) {
    Program insertion, erasure;
    insertion.insert("account", {id});
    erasure.erase("account", {id});
    ASSERT_TRUE(database.commit(insertion).is_ok() && database.commit(erasure).is_ok());
    EXPECT_LE(stripe_bytes, 128 * (id + 1));
  }
  EXPECT_EQ(stripe_bytes, 32 * kKiB);
}

TEST_P(IndexGrowthTest, ErasesARowWhosePredicateExceedsTheStepLimit) {
  Expression predicate = column("data") != "a";
  for (int depth = 0; depth < 11; ++depth) {
    predicate = Expression::apply_operator(Opcode::kAnd, predicate, predicate);
  }
  ASSERT_TRUE(
      database_.change_catalog(CreateIndex{"item", {"costly", {"state"}, predicate}}).is_ok());
  ASSERT_EQ(set_state(0, 1), ErrorCode::kLimitExceeded);
  Program erasure;
  erasure.erase("item", {0});
  EXPECT_EQ(database_.commit(erasure).get_code(), ErrorCode::kOk);
}

TEST(ReservationTest, GuessesForManyRowsLeaveMostOfTheFreeMemory) {
  TestDatabase database;
  create_test_tables(database);
  const std::vector<RowAccess> accesses(2000, {.is_exclusive = true,
                                               .reserved_bytes = kDefaultReservedBytes,
                                               .read = {.table = {1}, .key = "k"}});
  Executor& executor = database.executors[0];
  ASSERT_TRUE(executor.fetch_rows(database.stores[0], accesses, 0, kMiB, kMaxBudget).is_ok());
  EXPECT_LE(executor.get_output().memory_growth, kMiB / 16);
}

}  // namespace
}  // namespace tessdb
