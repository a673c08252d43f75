// Compares random transactions with a model that is made of std::map.

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "engine/storage/test_database.h"

namespace tessdb {
namespace {

struct Model {
  std::map<int, std::string> phones;                    // By account.
  std::map<std::pair<int, int>, std::int64_t> amounts;  // By session.
};

// Builds a random program, and computes its expected effect and results.
class RandomTransaction {
 public:
  RandomTransaction(const Model& initial, std::mt19937& random) : model(initial), random_(random) {
    add_unique_key_read();
    for (int count = draw_number(10) == 0 ? 60 : draw_number(6); count > 0; --count) {
      const int choice = draw_number(10);
      choice < 2 ? add_account_write() : choice < 7 ? add_session_write() : add_prefix_operation();
    }
    std::set<std::string> phones;
    for (const auto& [id, phone] : model.phones) {
      has_duplicate |= !phones.insert(phone).second;
    }
  }

  Model model;
  Program program;
  std::vector<std::string> expected_rows;
  bool has_duplicate = false;

 private:
  int draw_number(int bound) { return static_cast<int>(random_() % bound); }
  std::string draw_phone() { return std::string(draw_number(100), '7'); }

  void add_unique_key_read() {
    const std::string phone = draw_phone();
    program.read("account", by_unique_key("phone", {phone})).returning_columns({"id"});
    std::string& rows = expected_rows.emplace_back();
    for (const auto& account : model.phones) {
      rows += account.second == phone ? fmt::format("{};", account.first) : "";
    }
  }

  void add_account_write() {
    const int id = draw_number(30);
    const bool exists = model.phones.contains(id);
    const bool is_erase = draw_number(3) == 0;
    expected_rows.push_back(exists ? model.phones[id] + ";" : is_erase ? "" : "null;");
    if (is_erase) {
      model.phones.erase(id);
      program.erase("account", {id}).returning_columns({"phone"});
    } else {
      model.phones[id] = draw_phone();
      program.upsert("account", {id}).set("phone", model.phones[id]).returning({column("phone")});
    }
  }

  void add_session_write() {
    const std::pair key{draw_number(4), draw_number(40) - 20};
    const bool is_insert = draw_number(20) == 0;
    has_duplicate |= is_insert && model.amounts.contains(key);
    (is_insert ? program.insert("session", {key.first, key.second})
               : program.upsert("session", {key.first, key.second}))
        .set("amount", coalesce(column("amount"), 0) + 1)
        .returning_columns({"amount"});
    expected_rows.push_back(fmt::format("{};", ++model.amounts[key]));
  }

  // Adds a random order and start key to `operation`. Returns the keys that it then examines.
  std::vector<std::pair<int, int>> choose_range(int id, OperationBuilder operation) {
    const int direction = draw_number(2) == 0 ? 1 : -1;
    const int start = draw_number(40) - 20;
    const int start_kind = draw_number(3);
    if (direction < 0) {
      operation.order_descending();
    }
    if (start_kind < 2) {
      start_kind == 0 ? operation.start_at({start}) : operation.start_after({start});
    }
    std::vector<std::pair<int, int>> keys;
    for (int number = start_kind < 2 ? start + start_kind * direction : -20 * direction;
         std::abs(number) <= 20; number += direction) {
      if (model.amounts.contains({id, number})) {
        keys.emplace_back(id, number);
      }
    }
    return keys;
  }

  void add_prefix_operation() {
    const int id = draw_number(4);
    int row_limit = draw_number(12);
    const OperationKind kind = std::array{OperationKind::kRead, OperationKind::kUpdate,
                                          OperationKind::kErase}[draw_number(3)];
    auto operation = program.read("session", by_prefix({id}))
                         .skip_unless(column("amount") % 3 != 0)
                         .limit_rows(row_limit)
                         .returning({column("number"), column("amount")});
    program.operations.back().kind = kind;
    if (kind == OperationKind::kUpdate) {
      operation.set("amount", column("amount") + 1);
    }
    std::string& rows = expected_rows.emplace_back();
    for (const auto& key : choose_range(id, operation)) {
      if (model.amounts[key] % 3 != 0 && row_limit-- > 0) {
        rows += fmt::format("{},{};", key.second, model.amounts[key]);
        model.amounts[key] += kind == OperationKind::kUpdate;
        if (kind == OperationKind::kErase) {
          model.amounts.erase(key);
        }
      }
    }
  }

  std::mt19937& random_;
};

TEST(ReferenceModelTest, RandomTransactionsMatchTheModel) {
  for (const auto& [partition_count, is_dependent] :
       {std::pair(1, false), std::pair(5, false), std::pair(3, true)}) {
    TestDatabase database(partition_count);
    database.forces_dependent_execution = is_dependent;
    create_test_tables(database);
    std::mt19937 random(partition_count);
    Model model;
    for (int step = 0; step < 4000; ++step) {
      const RandomTransaction transaction(model, random);
      const Status status = database.commit(transaction.program);
      ASSERT_EQ(status.get_code(),
                transaction.has_duplicate ? ErrorCode::kDuplicateKey : ErrorCode::kOk)
          << "step " << step << ": " << to_string(status);
      if (!status.is_ok()) {
        continue;
      }
      model = transaction.model;
      std::vector<std::string> rows;
      std::transform(database.results.begin(), database.results.end(), std::back_inserter(rows),
                     TestDatabase::format_rows);
      ASSERT_EQ(rows, transaction.expected_rows) << "step " << step;
    }
    std::size_t row_count = 0;
    for (const RowStore& store : database.stores) {
      row_count += store.get_row_count();
    }
    EXPECT_EQ(row_count, 2 * model.phones.size() + model.amounts.size());
  }
}

}  // namespace
}  // namespace tessdb
