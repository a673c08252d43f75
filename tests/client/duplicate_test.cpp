// A duplicate value of a unique key is reported for the operation that causes it.

#include <algorithm>
#include <array>
#include <random>

#include "cluster_fixture.h"

namespace tessdb {
namespace {

using enum ErrorCode;

// The table "card" has the unique keys (a) and (b, c). The column d is in no key.
constexpr std::array kCardColumns = {"a", "b", "c", "d"};
constexpr int kCardCount = 5;
constexpr int kNullCell = 0;

struct CardWrite {
  OperationKind kind{};
  int id = 0;
  std::map<std::size_t, int> cells;  // By index in kCardColumns.
};

struct CardModel {
  using Row = std::array<int, kCardColumns.size()>;
  using KeyValue = std::vector<int>;

  static std::array<KeyValue, 2> list_key_values(const Row& row) {
    return {KeyValue{row[0]}, KeyValue{row[1], row[2]}};
  }

  void apply_write(const CardWrite& write) {
    const int operation_index = operation_count++;
    if (write.kind == OperationKind::kErase) {
      rows.erase(write.id);
    } else if (write.kind != OperationKind::kUpdate || rows.contains(write.id)) {
      Row& row = rows[write.id];
      const std::array<KeyValue, 2> old_values = list_key_values(row);
      for (const auto& [index, cell] : write.cells) {
        row.at(index) = cell;
      }
      for (std::size_t key = 0; key < old_values.size(); ++key) {
        if (list_key_values(row).at(key) != old_values.at(key)) {
          change_indexes[{write.id, key}] = operation_index;
        }
      }
    }
  }

  // Returns the first operation from `first_index` on that gave a row a value which another row
  // has had since before.
  [[nodiscard]] std::optional<std::uint32_t> find_duplicate(int first_index) const {
    std::map<KeyValue, std::multiset<int>> writers;
    for (const auto& [id, row] : rows) {
      for (std::size_t key = 0; const KeyValue& value : list_key_values(row)) {
        const auto change = change_indexes.find({id, key++});
        if (std::ranges::count(value, kNullCell) == 0) {
          writers[value].insert(change == change_indexes.end() ? -1 : change->second);
        }
      }
    }
    std::set<int> causes;
    for (const auto& [value, indexes] : writers) {
      causes.insert(std::next(indexes.begin()), indexes.end());
    }
    const auto cause = causes.lower_bound(first_index);
    return cause == causes.end() ? std::nullopt : std::optional(*cause - first_index);
  }

  std::map<int, Row> rows;
  int operation_count = 0;                                      // Of the open transaction.
  std::map<std::pair<int, std::size_t>, int> change_indexes{};  // By row and key.
};

// The parameter is the number of columns before the unique ones.
class DuplicateTest : public ClusterFixture, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    ClusterFixture::SetUp();
    TableSchema schema{.name = "card",
                       .columns = {{"id"}},
                       .primary_key = {"id"},
                       .unique_keys = {{"by_a", {"a"}}, {"by_b_c", {"b", "c"}}}};
    for (int index = 0; index < GetParam(); ++index) {
      schema.columns.push_back({"unused_" + std::to_string(index)});
    }
    for (const char* name : kCardColumns) {
      schema.columns.push_back({name});
    }
    ASSERT_THAT(client_->create_table(schema), IsOk());
  }

  static Program make_card_update(int id, const std::string& column_name, int value) {
    Program program;
    program.update("card", {id}).set(column_name, value);
    return program;
  }

  void insert_two_cards() {
    Program program;
    program.insert("card", {0}).set("a", 10);
    program.insert("card", {1}).set("a", 11);
    ASSERT_THAT(client_->execute(program), IsOk());
  }

  int draw_number(int count) { return static_cast<int>(random_() % count); }

  // Adds one write to `program` and to `model`. Some values are not constants.
  void add_random_write(Program& program, CardModel& model) {
    using enum OperationKind;
    CardWrite write{std::array{kUpdate, kUpdate, kUpsert, kInsert, kErase}.at(draw_number(5)),
                    draw_number(kCardCount),
                    {}};
    write.kind = write.kind == kInsert && model.rows.contains(write.id) ? kUpdate : write.kind;
    const auto make_expression = [&](int value) {
      return draw_number(6) == 0 ? Expression(value) + 0 : Expression(value);
    };
    Operation& operation =
        program.operations.emplace_back(Operation{write.kind, "card", {make_expression(write.id)}});
    for (std::size_t index = 0; index < kCardColumns.size() && write.kind != kErase; ++index) {
      if (draw_number(2) == 0) {
        const int cell = write.cells[index] = draw_number(index == 0 ? 7 : 4);
        operation.assignments.push_back(
            {kCardColumns.at(index), cell == kNullCell ? Value() : make_expression(cell)});
      }
    }
    model.apply_write(write);
  }

  static void check_duplicate(const TransactionResult& result,
                              std::optional<std::uint32_t> expected_index) {
    ASSERT_THAT(result, HasError(expected_index ? kDuplicateKey : kOk, ""));
    ASSERT_EQ(result.get_failed_operation(), expected_index);
  }

  // Returns true, and rewinds the generator, if the transaction must run again. A commit returns
  // before all partitions have applied it, so it can change the version of an absence that the
  // next transaction has read.
  bool rewind_after_conflict(const TransactionResult& result, const std::mt19937& start) {
    if (result.get_status().get_code() != kConflict) {
      return false;
    }
    random_ = start;
    ++conflict_count_;
    return true;
  }

  void run_random_transaction(CardModel& stored) {
    const std::mt19937 start = random_;
    OptimisticTransaction transaction(*client_);
    CardModel model{stored.rows};
    for (int count = 1 + draw_number(6); count > 0; --count) {
      Program statement;
      CardModel next = model;
      for (int write_count = 1 + draw_number(3); write_count > 0; --write_count) {
        add_random_write(statement, next);
      }
      std::optional<std::uint32_t> expected_index;
      if (draw_number(3) == 0) {
        transaction.write(statement);
      } else {
        expected_index = next.find_duplicate(model.operation_count);
        const TransactionResult result = transaction.execute(statement);
        if (rewind_after_conflict(result, start)) {
          return;
        }
        ASSERT_NO_FATAL_FAILURE(check_duplicate(result, expected_index));
      }
      model = expected_index ? model : next;
    }
    const TransactionResult result = transaction.commit();
    if (rewind_after_conflict(result, start)) {
      return;
    }
    ASSERT_NO_FATAL_FAILURE(check_duplicate(result, model.find_duplicate(0)));
    stored = model.find_duplicate(0) ? stored : model;
  }

  std::mt19937 random_{static_cast<std::uint32_t>(GetParam())};
  int conflict_count_ = 0;
};

TEST_P(DuplicateTest, StatementCannotRestoreAValueThatAnotherRowHasTaken) {
  insert_two_cards();
  OptimisticTransaction transaction(*client_);
  ASSERT_THAT(transaction.execute(make_card_update(0, "a", 99)), IsOk());
  ASSERT_THAT(transaction.execute(make_card_update(1, "a", 10)), IsOk());
  check_duplicate(transaction.execute(make_card_update(0, "a", 10)), 0);
  EXPECT_THAT(transaction.commit(), IsOk());
}

TEST_P(DuplicateTest, LaterWriteOfAnotherColumnIsNotTheCause) {
  insert_two_cards();
  Program program = make_card_update(1, "a", 10);
  program.update("card", {1}).set("b", 1);
  check_duplicate(client_->execute(program), 0);
}

TEST_P(DuplicateTest, RandomTransactionsMatchTheModel) {
  CardModel stored;
  for (int index = 0; index < 1000 + conflict_count_; ++index) {
    ASSERT_NO_FATAL_FAILURE(run_random_transaction(stored)) << "transaction " << index;
    ASSERT_LE(conflict_count_, 20);
  }
}

INSTANTIATE_TEST_SUITE_P(, DuplicateTest, testing::Values(0, 61, 70));

}  // namespace
}  // namespace tessdb
