#include <gtest/gtest.h>

#include <random>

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

// Most operations name few of the string columns, so that the others are not fetched.
void add_random_operation(Program& program, int string_count, std::mt19937& random) {
  const auto draw_column = [&] {
    return "text_" + std::to_string(string_count - 1 - random() % 4);
  };
  const auto draw_value = [&]() -> Expression {
    const auto kind = random() % 8;
    if (kind == 0) {
      return column(draw_column());
    }
    return kind == 1 ? Value()
                     : Value(std::string(kind / 2 * 10, static_cast<char>('a' + random() % 3)));
  };
  const KeySelector key = {static_cast<std::int64_t>(random() % 3 + 1),
                           static_cast<std::int64_t>(random() % 2)};
  const std::string column_name = draw_column();
  const Expression value = draw_value();
  switch (random() % 8) {
    case 0:
      program.read("item", key).returning_columns({column_name});
      break;
    case 1:
      program.erase("item", key);
      break;
    case 2:
      program.insert("item", key).set(column_name, value);
      break;
    case 3:
      program.update("item", key).set(column_name, value);
      break;
    case 4:
      program.update("item", by_prefix({key.values.front()})).set(column_name, value);
      break;
    case 5:
      program.upsert("item", key).set(column_name, value);
      break;
    case 6:
      program.upsert("item", key)
          .set(draw_column(), "proposed")
          .set_on_conflict(column_name, value);
      break;
    default:
      program.upsert("item", key)
          .skip_unless(is_null(new_column(draw_column())))
          .set(column_name, value);
  }
}

TEST(WriterFetchDifferentialTest, RandomProgramsWriteWhatTheyWriteInOnePartition) {
  std::mt19937 random(1);
  for (const int string_count : {4, 62, 63, 64}) {
    TableSchema schema{.name = "item",
                       .columns = {{"id"}, {"number"}},
                       .primary_key = {"id", "number"},
                       .partition_key = {"id"}};
    for (int index = 0; index < string_count; ++index) {
      schema.columns.push_back({"text_" + std::to_string(index), ValueType::kText});
    }
    TestDatabase expected;
    TestDatabase actual(8);
    actual.forces_dependent_execution = true;
    ASSERT_TRUE(expected.change_catalog(CreateTable{schema}).is_ok());
    ASSERT_TRUE(actual.change_catalog(CreateTable{schema}).is_ok());
    for (int count = 0; count < 1000; ++count) {
      Program program;
      program.read("item", {0, 0}).set_as_home();
      for (auto remaining = random() % 4 + 1; remaining > 0; --remaining) {
        add_random_operation(program, string_count, random);
      }
      ASSERT_EQ(actual.query_rows(program), expected.query_rows(program));
      for (const std::int64_t id : {1, 2, 3}) {
        Program read;
        read.read("item", by_prefix({id})).returning_all_columns();
        ASSERT_EQ(actual.query_rows(read), expected.query_rows(read));
      }
    }
    EXPECT_GT(actual.version, 3500);  // 3,000 reads, and most of the random programs.
    EXPECT_GT(actual.fetched_byte_count, 0);
  }
}

}  // namespace
}  // namespace tessdb
