// Keys and results that several operations of a program use.

#include <gtest/gtest.h>

#include <random>

#include "engine/storage/test_database.h"

namespace tessdb {
namespace {

// The same parameters give each of these tables another key encoding or another hash.
void create_keyed_tables(TestDatabase& database) {
  const auto make_schema = [](std::string name, ValueType type, std::vector<std::string> key,
                              std::vector<std::string> partition_key = {}) {
    return TableSchema{.name = std::move(name),
                       .columns = {{"first", type}, {"second"}, {"count"}},
                       .primary_key = std::move(key),
                       .partition_key = std::move(partition_key)};
  };
  std::vector schemas = {make_schema("t0", ValueType::kInt64, {"first"}),
                         make_schema("t1", ValueType::kDouble, {"first"}),
                         make_schema("t2", ValueType::kDecimal, {"first"}),
                         make_schema("t3", ValueType::kInt64, {"first"}),
                         make_schema("t4", ValueType::kInt64, {"first", "second"}),
                         make_schema("t5", ValueType::kInt64, {"first", "second"}, {"first"})};
  schemas[3].is_reference = true;
  for (const TableSchema& schema : schemas) {
    ASSERT_TRUE(database.change_catalog(CreateTable{schema}).is_ok());
  }
}

TEST(SharedKeyTest, ParametersSelectTheSameRowsAsLiterals) {
  std::mt19937 random(1);
  TestDatabase expected(5);
  TestDatabase actual(5);
  create_keyed_tables(expected);
  create_keyed_tables(actual);
  for (int step = 0; step < 1000; ++step) {
    std::vector<ValueView> parameters(3);
    std::ranges::generate(
        parameters, [&] { return random() % 30 == 0 ? ValueView() : ValueView(random() % 5); });
    const auto make_program = [&, seed = random()](auto make_value) {
      std::minstd_rand shape(seed);
      Program program;
      program.read("t0", {make_value(2)});
      for (auto count = shape() % 20; count > 0; --count) {
        const auto table_index = shape() % 6;
        std::vector<Expression> key(table_index < 4 ? 1 : 2);
        std::ranges::generate(key, [&] { return make_value(shape() % 3); });
        const std::string table = fmt::format("t{}", table_index);
        (shape() % 3 == 0
             ? program.erase(table, key)
             : program.upsert(table, key).set("count", coalesce(column("count"), 0) + 1))
            .returning_all_columns();
      }
      return program;
    };
    expected.forces_dependent_execution = actual.forces_dependent_execution = step % 2 == 0;
    ASSERT_EQ(actual.query_rows(make_program(parameter), parameters),
              expected.query_rows(
                  make_program([&](std::size_t index) { return Expression(parameters[index]); })));
    for (std::size_t index = 0; index < actual.stores.size() && step % 10 == 0; ++index) {
      ASSERT_EQ(TestDatabase::compute_digest(actual.stores[index]),
                TestDatabase::compute_digest(expected.stores[index]));
    }
  }
  EXPECT_GT(actual.version, 800);
}

TEST(SharedKeyTest, KeyThatOnlyItsEscapesMakeTooLongIsRefused) {
  TestDatabase database(3);
  ASSERT_TRUE(
      database
          .change_catalog(CreateTable{
              {.name = "item", .columns = {{"name", ValueType::kBytes}}, .primary_key = {"name"}}})
          .is_ok());
  Program program;
  program.insert("item", {parameter(0)});
  const std::string zeros(kMaxKeySize / 2, '\0');
  EXPECT_EQ(database.commit(program, {Bytes{zeros}}).get_code(), ErrorCode::kLimitExceeded);
  EXPECT_EQ(database.commit(program, {Bytes{ByteView(zeros).substr(1)}}).get_code(),
            ErrorCode::kOk);
}

// The executor keeps only the first values of a result decoded.
TEST(SharedResultTest, LoopSeesEachRowOfResultsOfManySizes) {
  TestDatabase database;
  create_test_tables(database);
  for (int row_count = 1; row_count <= 70; ++row_count) {
    Program insertion;
    insertion.insert("session", {1, row_count}).set("note", std::to_string(row_count));
    ASSERT_TRUE(database.commit(insertion).is_ok());
    for (const std::size_t value_count : {1, 3, 32, 33, 65}) {
      const std::vector<Expression> values(value_count, column("note"));
      Program program;
      program.read("session", by_prefix({1})).returning(values);
      Expression notes = "";
      program.for_each_row(program.read("session", by_prefix({1})).returning(values), row_count,
                           [&](const LoopRow& row) {
                             program.assign(notes,
                                            concatenate(notes, row.get_result(value_count - 1)));
                           });
      std::string expected_notes;
      std::string expected_rows;
      for (int number = 1; number <= row_count; ++number) {
        expected_notes += std::to_string(number);
        expected_rows += fmt::format("{};", fmt::join(std::vector(value_count, number), ","));
      }
      ASSERT_EQ(database.query_rows(program), expected_notes + ";");
      ASSERT_EQ(TestDatabase::format_rows(database.results[0]), expected_rows);
      ASSERT_EQ(TestDatabase::format_rows(database.results[1]), expected_rows);
    }
  }
}

}  // namespace
}  // namespace tessdb
