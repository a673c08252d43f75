// Compares random writes of single columns, in narrow, wide and extended rows, with a model.

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "engine/storage/test_database.h"

namespace tessdb {
namespace {

// The parameter is the initial column count. Columns that are four apart have the same type.
class ColumnModelTest : public testing::TestWithParam<std::size_t> {
 protected:
  using Rows = std::map<std::int64_t, std::vector<Value>>;
  static constexpr std::int64_t kKeyCount = 6;
  static constexpr std::int64_t kForbiddenNumber = 9;  // In column 4.

  static std::string get_name(std::size_t index) { return fmt::format("c{}", index); }

  Value draw_nonnull_value(std::size_t index) {
    const auto number = static_cast<std::int64_t>(random_() % 10);
    const std::string text(number % 5 * number % 5 * 40 + number % 3 * 6, 'a' + number % 2);
    return std::array<Value, 4>{number, text, number < 5, Bytes{text}}[index % 4];
  }

  ColumnSchema add_model_column() {
    const std::size_t index = columns_.size();
    const Value value = index == 4 ? Value(0) : draw_nonnull_value(index);
    const bool is_nullable = index % 3 != 0;
    return columns_.emplace_back(ColumnSchema{get_name(index), value.get_type(), is_nullable,
                                              is_nullable && random_() % 2 == 0 ? Value() : value});
  }

  // The first and the last columns are the likely ones.
  std::size_t draw_column_index() {
    const std::size_t offset = random_() % std::min<std::size_t>(columns_.size() - 1, 8);
    return random_() % 2 == 0 ? 1 + offset : columns_.size() - 1 - offset;
  }

  // Assigns random columns of `row`, which is `old_row` or has the defaults.
  void add_assignments(OperationBuilder operation, const std::vector<Value>& old_row,
                       std::vector<Value>& row) {
    std::set<std::size_t> indexes;
    for (auto count = random_() % 4; count > 0; --count) {
      indexes.insert(draw_column_index());
    }
    for (const std::size_t index : indexes) {
      if (index > 4 && random_() % 6 == 0) {
        row[index] = old_row[index - 4];
        operation.set(get_name(index), column(get_name(index - 4)));
      } else {
        row[index] = random_() % 8 == 0 ? Value() : draw_nonnull_value(index);
        operation.set(get_name(index), row[index]);
      }
    }
  }

  [[nodiscard]] ErrorCode check_row(const std::vector<Value>& row) const {
    for (std::size_t index = 0; index < row.size(); ++index) {
      if (row[index].is_null() && !columns_[index].is_nullable) {
        return ErrorCode::kNullViolation;
      }
    }
    return row[4].get_view() == ValueView(kForbiddenNumber) && !row[1].is_null()
               ? ErrorCode::kCheckViolation
               : ErrorCode::kOk;
  }

  // Adds an operation on the row parameter(`id`), and its expected result. Returns its error.
  ErrorCode add_operation(Program& program, std::int64_t id, Rows& rows,
                          std::vector<std::string>& results) {
    const bool exists = rows.contains(id);
    const std::vector<Value> old_row = exists ? rows[id] : std::vector<Value>(columns_.size());
    const auto choice = random_() % 8;
    const bool is_upsert = choice >= 5;
    const KeySelector key = {parameter(id)};
    OperationBuilder operation = choice == 0 ? program.erase("item", key)
                                 : is_upsert ? program.upsert("item", key)
                                             : program.update("item", key);
    std::vector<Value> row = choice == 0 ? std::vector<Value>(columns_.size()) : old_row;
    if (is_upsert && !exists) {
      std::ranges::transform(columns_, row.begin(), &ColumnSchema::default_value);
      row[0] = id;
    }
    if (choice > 0) {
      add_assignments(operation, old_row, row);
    }
    const std::size_t index = draw_column_index();
    operation.returning({column(get_name(index)), new_column(get_name(index))});
    results.push_back(exists || is_upsert
                          ? fmt::format("{},{};", to_string(old_row[index]), to_string(row[index]))
                          : "");
    if (choice == 0 || !(exists || is_upsert)) {
      rows.erase(id);
      return ErrorCode::kOk;
    }
    return check_row(rows[id] = row);
  }

  void run_transaction(TestDatabase& database) {
    Program program;
    Rows rows = rows_;
    std::vector<std::string> expected_results;
    ErrorCode expected_code = ErrorCode::kOk;
    for (auto count = random_() % 5 + 1; count > 0 && expected_code == ErrorCode::kOk; --count) {
      expected_code = add_operation(program, random_() % kKeyCount, rows, expected_results);
    }
    program.read("item", {parameter(kKeyCount)}).set_as_home();
    ASSERT_EQ(database.commit(program, {0, 1, 2, 3, 4, 5, 6}).get_code(), expected_code);
    ++code_counts_[expected_code];
    if (expected_code == ErrorCode::kOk) {
      rows_ = rows;
      for (std::size_t index = 0; index < expected_results.size(); ++index) {
        ASSERT_EQ(TestDatabase::format_rows(database.results[index]), expected_results[index]);
      }
    }
  }

  void compare_row(TestDatabase& database, std::int64_t id) {
    Program program;
    program.read("item", {id}).returning_all_columns();
    ASSERT_TRUE(database.commit(program).is_ok());
    std::vector<ValueView> values;
    database.results[0].read_values(values);
    const std::vector<Value> expected = rows_.contains(id) ? rows_[id] : std::vector<Value>();
    ASSERT_EQ(values, std::vector<ValueView>(expected.begin(), expected.end()));
  }

  void run_transactions(TestDatabase& database) {
    while (columns_.size() < GetParam()) {
      add_model_column();
    }
    const Expression check = column("c4") != kForbiddenNumber || is_null(column("c1"));
    ASSERT_TRUE(database
                    .change_catalog(CreateTable{{.name = "item",
                                                 .columns = columns_,
                                                 .primary_key = {"c0"},
                                                 .checks = {{"allowed", check}}}})
                    .is_ok());
    for (int step = 1; step <= 1500 && !HasFailure(); ++step) {
      run_transaction(database);
      compare_row(database, step % kKeyCount);
      if (step % 150 == 0) {
        ASSERT_TRUE(database.change_catalog(AddColumn{"item", add_model_column()}).is_ok());
        for (auto& [id, row] : rows_) {
          row.push_back(columns_.back().default_value);
        }
      }
      history_.emplace_back(database.undo.size(), TestDatabase::compute_digest(database.stores[0]));
    }
    EXPECT_GT(code_counts_[ErrorCode::kOk], 1000);
    EXPECT_GT(code_counts_[ErrorCode::kNullViolation], 0);
    EXPECT_GT(code_counts_[ErrorCode::kCheckViolation], 0);
  }

  std::mt19937 random_{1};
  std::vector<ColumnSchema> columns_;
  Rows rows_;
  std::map<ErrorCode, int> code_counts_;
  std::vector<std::pair<std::size_t, std::uint64_t>> history_;  // Undo sizes and digests.
};

TEST_P(ColumnModelTest, LocalWritesMatchTheModelAndRevertOneByOne) {
  TestDatabase database;
  run_transactions(database);
  for (; !history_.empty(); history_.pop_back()) {
    const auto [undo_size, digest] = history_.back();
    database.stores[0].revert(database.undo.get_view().substr(undo_size));
    database.undo.truncate(undo_size);
    ASSERT_EQ(TestDatabase::compute_digest(database.stores[0]), digest);
  }
}

TEST_P(ColumnModelTest, WritesOfFetchedRowsMatchTheModel) {
  TestDatabase database(4);
  database.forces_dependent_execution = true;
  run_transactions(database);
}

INSTANTIATE_TEST_SUITE_P(ColumnCounts, ColumnModelTest, testing::Values(6, 59, 246));

}  // namespace
}  // namespace tessdb
