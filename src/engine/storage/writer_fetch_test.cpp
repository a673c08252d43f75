#include <gtest/gtest.h>

#include "engine/storage/test_database.h"

namespace tessdb {
namespace {

// Row 0 is the home, and most other rows are in other partitions.
struct WriterFetchTest : testing::Test {
  static constexpr std::int64_t kRowCount = 20;

  void create_rows(std::vector<UniqueKeySchema> unique_keys = {},
                   std::vector<CheckSchema> checks = {}) {
    ASSERT_TRUE(database
                    .change_catalog(CreateTable{{.name = "item",
                                                 .columns = {{"id"},
                                                             {"label", ValueType::kText},
                                                             {"state", ValueType::kText, false},
                                                             {"amount"}},
                                                 .primary_key = {"id"},
                                                 .unique_keys = std::move(unique_keys),
                                                 .checks = std::move(checks)}})
                    .is_ok());
    for (std::int64_t id = 0; id < kRowCount; ++id) {
      Program program;
      program.insert("item", {id}).set("state", make_state(id));
      ASSERT_TRUE(database.commit(program).is_ok());
    }
    database.forces_dependent_execution = true;
  }
  static std::string make_state(std::int64_t id) {
    return std::string(500, 'x') + std::to_string(100 + id);
  }
  static Program make_update(std::int64_t id, const std::string& column_name,
                             const Expression& value) {
    Program program;
    program.read("item", {0}).set_as_home();
    program.update("item", {id}).set(column_name, value);
    return program;
  }
  std::string compare_state(Program program, std::int64_t id, const std::string& expected) {
    program.read("item", {id}).returning({if_else(column("state") == expected, 1, 0)});
    return database.query_rows(program);
  }

  TestDatabase database{4};
};

TEST_F(WriterFetchTest, StringThatIsNotReadIsNotFetched) {
  create_rows();
  for (std::int64_t id = 1; id < kRowCount; ++id) {
    ASSERT_TRUE(database.commit(make_update(id, "label", "longer")).is_ok());
    EXPECT_LT(database.fetched_byte_count, 200);
    EXPECT_EQ(compare_state({}, id, make_state(id)), "1;");
    ASSERT_TRUE(database.commit(make_update(id, "state", make_state(id + 1))).is_ok());
    EXPECT_LT(database.fetched_byte_count, 200);
    EXPECT_EQ(compare_state({}, id, make_state(id + 1)), "1;");
  }
  EXPECT_GT(database.fetched_byte_count, 0);
}

TEST_F(WriterFetchTest, LaterOperationSeesTheString) {
  create_rows();
  for (std::int64_t id = 1; id < kRowCount; ++id) {
    EXPECT_EQ(compare_state(make_update(id, "amount", 1), id, make_state(id)), "1;");
  }
}

TEST_F(WriterFetchTest, ConflictingUpsertKeepsTheString) {
  create_rows();
  for (std::int64_t id = 1; id < kRowCount; ++id) {
    Program program;
    program.read("item", {0}).set_as_home();
    program.upsert("item", {id}).set("state", "proposed").set_on_conflict("amount", 1);
    ASSERT_TRUE(database.commit(program).is_ok());
    EXPECT_EQ(compare_state({}, id, make_state(id)), "1;");
  }
}

TEST_F(WriterFetchTest, UpdateKeepsAStringThatSharesItsColumnBit) {
  TableSchema schema{.name = "item", .columns = {{"id"}}, .primary_key = {"id"}};
  while (schema.columns.size() < 63) {
    schema.columns.push_back({"amount_" + std::to_string(schema.columns.size())});
  }
  schema.columns.push_back({"label", ValueType::kText});
  schema.columns.push_back({"state", ValueType::kText});
  ASSERT_TRUE(database.change_catalog(CreateTable{schema}).is_ok());
  database.forces_dependent_execution = true;
  for (std::int64_t id = 1; id < kRowCount; ++id) {
    Program insertion;
    insertion.insert("item", {id}).set("state", make_state(id));
    ASSERT_TRUE(database.commit(insertion).is_ok());
    ASSERT_TRUE(database.commit(make_update(id, "label", "new")).is_ok());
    EXPECT_EQ(compare_state({}, id, make_state(id)), "1;");
  }
}

TEST_F(WriterFetchTest, CheckSeesTheString) {
  create_rows({}, {{"differs", column("label") != column("state")}});
  for (std::int64_t id = 1; id < kRowCount; ++id) {
    EXPECT_EQ(database.commit(make_update(id, "label", make_state(id))).get_code(),
              ErrorCode::kCheckViolation);
  }
}

TEST_F(WriterFetchTest, UniqueKeyReleasesTheReplacedString) {
  create_rows({{"state", {"state"}}});
  ASSERT_TRUE(database.commit(make_update(0, "state", "other")).is_ok());
  for (std::int64_t id = 1; id < kRowCount; ++id) {
    EXPECT_TRUE(database.commit(make_update(id, "state", make_state(id - 1))).is_ok());
  }
}

TEST_F(WriterFetchTest, RowSizeLimitCountsTheOmittedString) {
  create_rows();
  const std::string label(kMaxRowSize - 200, 'y');
  for (std::int64_t id = 1; id < kRowCount; ++id) {
    EXPECT_EQ(database.commit(make_update(id, "label", parameter(0)), {label}).get_code(),
              ErrorCode::kLimitExceeded);
  }
}

}  // namespace
}  // namespace tessdb
