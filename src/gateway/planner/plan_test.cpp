#include "gateway/planner/plan.h"

#include <gtest/gtest.h>

#include "gateway/catalog/table_definition.h"

namespace tessdb::gateway {
namespace {

class PlanTest : public testing::Test {
 protected:
  PlanTest() {
    const ParseTree tree(
        "CREATE TABLE t (a int, b int, c int UNIQUE, d int, PRIMARY KEY (a, b)) WITH "
        "(partition_key = a)");
    schema_.update_tables({{1}, {translate_table(tree.get_statements()[0], {})}, {0}});
  }

  // Returns the statement's write, or else its first read.
  TableOperation plan_sql(const std::string& sql) const {
    const Query query =
        plan_statement(ParseTree(sql).get_statements()[0], schema_, {})->get_main_query();
    return query.write ? *query.write : query.sources[0].read.value();
  }

  SchemaCache schema_;
};

TEST_F(PlanTest, ChoosesTheNarrowestKey) {
  const std::vector<std::pair<std::string, KeyKind>> cases = {
      {"c = 1 AND a = 1 AND 2 = b", KeyKind::kPrimary},
      {"a = 1 AND c IN ($1, 2)", KeyKind::kUnique},
      {"a = 1 OR a = 2::bigint", KeyKind::kPrefix},
      {"a = 1 OR b = 2", KeyKind::kScan},
      {"NOT a = 1", KeyKind::kScan},
      {"a = b", KeyKind::kScan},
      {"a = 1::float8", KeyKind::kScan}};
  for (const auto& [predicate, expected] : cases) {
    EXPECT_EQ(plan_sql("SELECT * FROM t WHERE " + predicate).access.kind, expected) << predicate;
  }
}

TEST_F(PlanTest, PushesTheLimitDownOnlyInKeyOrder) {
  const Operation ordered =
      plan_sql("SELECT d FROM t WHERE a = 1 AND b < 9 ORDER BY b DESC LIMIT 1")
          .operation->operation;
  EXPECT_TRUE(ordered.is_descending);
  EXPECT_EQ(ordered.start_key.size(), 1);
  EXPECT_FALSE(ordered.row_limit.is_empty());
  EXPECT_TRUE(plan_sql("SELECT d FROM t WHERE a = 1 ORDER BY d LIMIT 1")
                  .operation->operation.row_limit.is_empty());
}

TEST_F(PlanTest, LiteralsDoNotChangeTheProgram) {
  EXPECT_EQ(plan_sql("UPDATE t SET d = d + 1 WHERE c = 1").operation->encoding,
            plan_sql("UPDATE t SET d = d + -7 WHERE c = 3").operation->encoding);
}

TEST_F(PlanTest, ReadsNegativeIntegerLiterals) {
  for (const auto& [text, expected] : std::map<std::string, std::string>{
           {"-5", "-5"}, {"- (12)", "-12"}, {"- -3", "3"}, {"0", "0"}}) {
    const ParseTree tree("SELECT " + text);
    EXPECT_EQ(tree.get_statements()[0].get_list("targetList")[0]["val"].get_constant_text(),
              expected);
  }
}

}  // namespace

}  // namespace tessdb::gateway
