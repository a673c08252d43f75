#include <atomic>
#include <thread>

#include "cluster_fixture.h"

namespace tessdb {
namespace {

using enum ErrorCode;

class IndexTest : public ClusterFixture {
 protected:
  static Program make_balance_range(std::int64_t lowest, std::int64_t highest) {
    Program program;
    program.read("account", by_index("by_balance"))
        .start_at({lowest})
        .end_at({highest})
        .returning_columns({"id"});
    return program;
  }

  // Gives each account its ID as its balance.
  void insert_numbered_accounts(int count) {
    insert_accounts(count);
    Program program;
    program.update("account", by_key_range()).set("balance", column("id"));
    ASSERT_EQ(client_->execute(program)[0].get_row_count(), count);
  }

  // Runs `body` while another client keeps swapping the balances of two accounts below `count`.
  static void run_with_swaps(int count, const std::function<void()>& body) {
    std::atomic<bool> is_done = false;
    std::jthread writer([&] {
      const auto client = connect();
      for (int id = 0; !is_done; id = (id + 1) % (count / 2)) {
        Program program;
        const auto first = program.read("account", {id});
        const auto second = program.read("account", {count - 1 - id});
        program.update("account", {id}).set("balance", second.get_column("balance"));
        program.update("account", {count - 1 - id}).set("balance", first.get_column("balance"));
        EXPECT_THAT(client->execute(program), IsOk());
      }
    });
    body();
    is_done = true;
  }
};

TEST_F(IndexTest, IndexIsBuiltAndReadWhileItsColumnChanges) {
  insert_numbered_accounts(3000);
  run_with_swaps(3000, [&] {
    ASSERT_THAT(client_->create_index("account", {"by_balance", {"balance"}}), IsOk());
    for (int lowest = 0; lowest < 3000; lowest += 100) {
      EXPECT_EQ(client_->execute(make_balance_range(lowest, lowest + 99))[0].get_row_count(), 100);
    }
  });
  EXPECT_TRUE(client_->describe_table("account")->indexes.at(0).is_ready);
  EXPECT_THAT(client_->create_index("account", {"by_balance", {"id"}}),
              HasError(kAlreadyExists, "by_balance"));
  ASSERT_THAT(client_->drop_index("account", "by_balance"), IsOk());
  EXPECT_THAT(client_->execute(make_balance_range(0, 1)), HasError(kUnknownColumn, "no index"));
}

TEST_F(IndexTest, UniqueKeyIsBuiltWhileItsColumnChanges) {
  insert_numbered_accounts(1000);
  run_with_swaps(1000, [&] {
    ASSERT_THAT(client_->add_unique_key("account", {"balance", {"balance"}}), IsOk());
  });
  Program lookups;
  for (int balance = 0; balance < 1000; ++balance) {
    lookups.read("account", by_unique_key("balance", {balance})).abort_unless(row_exists());
  }
  EXPECT_THAT(client_->execute(lookups), IsOk());
  EXPECT_THAT(client_->execute(make_insert(1000, "balance", 5)), HasError(kDuplicateKey, "unique"));
  ASSERT_THAT(client_->drop_index("account", "balance"), IsOk());
  EXPECT_THAT(client_->execute(make_insert(1000, "balance", 5)), IsOk());
}

TEST_F(IndexTest, UniqueKeyThatRowsViolateIsDroppedAgain) {
  insert_numbered_accounts(500);
  ASSERT_THAT(client_->execute(make_insert(500, "balance", 7)), IsOk());
  EXPECT_THAT(client_->add_unique_key("account", {"balance", {"balance"}}),
              HasError(kDuplicateKey, "account.balance"));
  EXPECT_EQ(client_->describe_table("account")->unique_keys.size(), 1);
}

TEST_F(IndexTest, PrimaryKeyOfATableWithoutOneForbidsNulls) {
  ASSERT_THAT(client_->create_table({.name = "log", .columns = {{"number"}}}), IsOk());
  Program insertion;
  insertion.insert("log").set("number", parameter(0));
  ASSERT_THAT(client_->execute(insertion, {std::nullopt}), IsOk());
  const UniqueKeySchema key{"log_pkey", {"number"}, true};
  EXPECT_THAT(client_->add_unique_key("log", key), HasError(kNullViolation, "number"));
  ASSERT_THAT(client_->truncate_table("log"), IsOk());
  ASSERT_THAT(client_->add_unique_key("log", key), IsOk());
  EXPECT_THAT(client_->execute(insertion, {std::nullopt}), HasError(kNullViolation, "number"));
  EXPECT_THAT(client_->add_unique_key("account", {"second", {"balance"}, true}),
              HasError(kAlreadyExists, "primary key"));
}

TEST_F(IndexTest, OptimisticTransactionConflictsOnlyWithWritesToItsRange) {
  insert_numbered_accounts(200);
  ASSERT_THAT(client_->create_index("account", {"by_balance", {"balance"}}), IsOk());
  const auto commit_after = [&](const Program& concurrent) {
    OptimisticTransaction transaction(*client_);
    EXPECT_THAT(transaction.execute(make_balance_range(10, 19)), IsOk());
    transaction.write(make_update({199}, "data", Bytes{"x"}));
    EXPECT_THAT(client_->execute(concurrent), IsOk());
    return transaction.commit().get_code();
  };
  EXPECT_EQ(commit_after(make_insert(200, "balance", 20)), kOk);
  EXPECT_EQ(commit_after(make_update({150}, "balance", 9)), kOk);
  EXPECT_EQ(commit_after(make_insert(201, "balance", 15)), kConflict);
  EXPECT_EQ(commit_after(make_update({12}, "balance", 100)), kConflict);

  OptimisticTransaction transaction(*client_);
  transaction.write(make_update({50}, "balance", 1000));
  EXPECT_EQ(get_first_value(transaction.execute(make_balance_range(1000, 1000))).get_int64(), 50);
}

}  // namespace
}  // namespace tessdb
