#include <gtest/gtest.h>

#include "engine/storage/test_database.h"

namespace tessdb {
namespace {

struct CommonSubexpressionTest : testing::Test {
  CommonSubexpressionTest() {
    create_test_tables(database);
    Program program;
    program.insert("session", {1, 1}).set("amount", 10);
    program.insert("session", {1, 2}).set("amount", 20);
    EXPECT_TRUE(database.commit(program).is_ok());
  }

  TestDatabase database;
};

TEST_F(CommonSubexpressionTest, EachRowAndOperationHasItsOwnValue) {
  const Expression doubled = column("amount") * 2;
  Program program;
  for (int count = 0; count < 2; ++count) {
    program.update("session", by_prefix({1}))
        .set("amount", doubled)
        .returning({doubled + 1, doubled + 2, column("amount") * 3 + 1});
  }
  EXPECT_EQ(database.query_rows(program), "41,42,61;81,82,121;");
}

TEST_F(CommonSubexpressionTest, NewColumnChangesWithinARow) {
  const Expression increased = new_column("amount") + 1;
  Program program;
  program.upsert("session", {1, 1})
      .set("amount", 5)
      .set_on_conflict("amount", increased)
      .returning({increased});
  EXPECT_EQ(database.query_rows(program), "7;");
}

TEST_F(CommonSubexpressionTest, SubexpressionsMayOutnumberTheCache) {
  Program program;
  OperationBuilder read = program.read("session", {1, 1});
  std::string expected;
  for (int number = 0; number < kCachedValueCount + 2; ++number) {
    read.returning({column("amount") + number, column("amount") + number});
    expected += fmt::format("{0},{0},", 10 + number);
  }
  expected.back() = ';';
  EXPECT_EQ(database.query_rows(program), expected);
}

}  // namespace
}  // namespace tessdb
