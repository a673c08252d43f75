#include <future>
#include <thread>

#include "cluster_fixture.h"

namespace tessdb {
namespace {

using enum ErrorCode;

class OptimisticTest : public ClusterFixture {
 protected:
  static Program make_credit(KeySelector key) {
    return make_update(std::move(key), "balance", column("balance") + 1);
  }

  // Checks that `write` by another transaction invalidates `read`, for a read and for the commit.
  void expect_conflict(const Program& read, const Program& write) {
    OptimisticTransaction reader(*client_);
    OptimisticTransaction writer(*client_);
    EXPECT_NE(reader.execute(read).get_code(), kConflict);
    EXPECT_NE(writer.execute(read).get_code(), kConflict);
    ASSERT_THAT(client_->execute(write), IsOk());
    EXPECT_EQ(reader.execute(make_read({500})).get_code(), kConflict);
    EXPECT_EQ(reader.commit().get_code(), kConflict);
    writer.write(make_insert(500, "balance", 1));
    EXPECT_EQ(writer.commit().get_code(), kConflict);
    EXPECT_TRUE(read_value({500}).is_null());
  }
};

TEST_F(OptimisticTest, ValidatesRowsAbsencesPrefixesUniqueKeysAndFailedStatements) {
  insert_accounts(2);
  expect_conflict(make_read({0}), make_credit({0}));
  expect_conflict(make_read({7}), make_insert(7, "balance", 1));
  expect_conflict(make_read(by_phone("+1")), make_update({1}, "phone", "+1"));
  Program read_calls;
  read_calls.read("call", by_prefix({1}));
  Program insert_call;
  insert_call.insert("call", {1, 1});
  expect_conflict(read_calls, insert_call);
  Program erase_call;
  erase_call.erase("call", {1, 1});
  expect_conflict(insert_call, erase_call);
}

TEST_F(OptimisticTest, SeesItsOwnWritesAndHidesThemUntilTheCommit) {
  insert_accounts(2);
  OptimisticTransaction transaction(*client_);
  transaction.write(make_transfer(), {0, 1, 30});
  Program charge;
  const auto debit = charge.update("account", {parameter(0)})
                         .set("balance", column("balance") - parameter(1))
                         .returning_columns({"balance"});
  charge.insert("call", {parameter(0), 1}).set("seconds", debit.get_result(0));
  const TransactionResult result = transaction.execute(charge, {1, 5});
  EXPECT_EQ(result.size(), 2);
  EXPECT_EQ(result[debit].get_value(0), 125);

  const TransactionResult repeated = transaction.execute(charge, {1, 5});
  EXPECT_EQ(repeated.get_code(), kDuplicateKey);
  EXPECT_EQ(repeated.get_failed_operation(), 1);
  EXPECT_THAT(transaction.execute(charge, {1}), HasError(kInvalidArgument, "parameter count"));
  Program read_calls;
  read_calls.read("call", by_prefix({1})).returning_columns({"seconds"});
  EXPECT_EQ(get_first_value(transaction.execute(read_calls)), 125);

  EXPECT_EQ(read_value({1}), 100);
  ASSERT_THAT(transaction.commit(), IsOk());
  EXPECT_EQ(read_value({0}), 70);
  EXPECT_EQ(read_value({1}), 125);
}

TEST_F(OptimisticTest, SeesItsOwnWritesThroughUniqueKeys) {
  insert_accounts(2);
  OptimisticTransaction transaction(*client_);
  const auto find_id = [&](const std::string& phone) {
    return get_first_value(
        transaction.execute(make_read(by_unique_key("phone", {parameter(0)}), "id"), {phone}));
  };
  transaction.write(make_insert(7, "phone", "+1"));
  EXPECT_EQ(find_id("+1"), 7);
  EXPECT_EQ(find_id(make_phone(0)), 0);
  transaction.write(make_update({0}, "phone", "+2"));
  EXPECT_TRUE(find_id(make_phone(0)).is_null());
  transaction.write(make_update(by_phone("+1"), "phone", make_phone(0)));
  transaction.write(make_credit(by_phone(make_phone(0))));
  EXPECT_EQ(transaction.execute(make_insert(8, "phone", "+2")).get_code(), kDuplicateKey);
  transaction.write(make_credit(by_phone("+2")));
  ASSERT_THAT(transaction.commit(), IsOk());
  EXPECT_EQ(read_value({7}), 1);
  EXPECT_EQ(read_value({0}), 101);
}

TEST_F(OptimisticTest, FindsItsOwnWriteByAUniqueKeyFromAnEarlierResult) {
  OptimisticTransaction transaction(*client_);
  transaction.write(make_insert(7, "phone", "+1"));
  Program program;
  const Expression phone = program.read("account", {7}).get_column("phone");
  program.read("account", by_unique_key("phone", {phone})).returning_columns({"id"});
  const TransactionResult result = transaction.execute(program);
  ASSERT_THAT(result, IsOk());
  EXPECT_EQ(result[1].get_value(0), 7);
}

TEST_F(OptimisticTest, SeesItsOwnWritesInAUniqueKeyThatAnotherClientHasAdded) {
  Program upsert;
  upsert.upsert("call", {1, parameter(0)}).set("seconds", parameter(1));
  ASSERT_THAT(client_->execute(upsert, {1, 60}), IsOk());
  ASSERT_THAT(connect()->add_unique_key("call", {"seconds", {"seconds"}}), IsOk());
  OptimisticTransaction transaction(*client_);
  transaction.write(upsert, {1, 5});
  EXPECT_THAT(transaction.execute(upsert, {2, 60}), IsOk());
  EXPECT_THAT(transaction.commit(), IsOk());
}

TEST_F(OptimisticTest, UnreadUpdateDoesNotConflict) {
  insert_accounts(2);
  OptimisticTransaction transaction(*client_);
  transaction.write(make_credit({0}));
  ASSERT_THAT(transaction.execute(make_read({1})), IsOk());
  ASSERT_THAT(client_->execute(make_credit({0})), IsOk());
  EXPECT_THAT(transaction.commit(), IsOk());
  EXPECT_EQ(read_value({0}), 102);
}

TEST_F(OptimisticTest, ReadOnlyCommitWithAnIdHasAnOutcome) {
  const TransactionId id = *client_->create_transaction_id();
  OptimisticTransaction transaction(*client_, {.id = id});
  ASSERT_THAT(transaction.execute(make_read({1})), IsOk());
  ASSERT_THAT(transaction.commit(), IsOk());
  EXPECT_EQ(*client_->get_outcome(id), Outcome::kCommitted);
}

TEST_F(OptimisticTest, RetriedIncrementsAreSerializable) {
  insert_accounts(6, 0);
  const auto increment_all = [](OptimisticTransaction& transaction) {
    std::optional<std::int64_t> expected_balance;
    for (int id = 0; id < 6; ++id) {
      const TransactionResult result = transaction.execute(make_read({parameter(0)}), {id});
      if (!result.is_ok()) {
        return result.get_status();
      }
      const std::int64_t balance = result[0].get_value(0).get_int64();
      EXPECT_EQ(balance, expected_balance.value_or(balance)) << "a read saw half of a commit";
      expected_balance = balance;
      transaction.write(make_update({parameter(0)}, "balance", parameter(1)), {id, balance + 1});
    }
    return Status();
  };
  std::vector<std::jthread> threads(4);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int count = 0; count < 20; ++count) {
        EXPECT_THAT(client_->run_optimistic(increment_all), IsOk());
      }
    });
  }
  threads.clear();
  EXPECT_EQ(sum_balances(), 6 * 4 * 20);
}

TEST_F(OptimisticTest, ReadsAndWritesRowsDuringASwapOfUniqueValues) {
  insert_accounts(2);
  OptimisticTransaction transaction(*client_);
  transaction.write(make_update({0}, "phone", make_phone(1)));
  EXPECT_EQ(get_first_value(transaction.execute(make_read(by_phone(make_phone(1)), "id"))),
            Value(0));
  EXPECT_THAT(transaction.execute(make_credit({0})), IsOk());
  EXPECT_EQ(transaction.execute(make_insert(2, "phone", make_phone(1))).get_code(), kDuplicateKey);
  transaction.write(make_update({1}, "phone", make_phone(0)));
  EXPECT_EQ(get_first_value(transaction.execute(make_read({0}))), Value(101));
  EXPECT_EQ(transaction.execute(make_insert(2, "phone", make_phone(0))).get_code(), kDuplicateKey);
  EXPECT_THAT(transaction.commit(), IsOk());
}

TEST_F(OptimisticTest, StatementSeesTheErasureThatFreesABufferedUniqueValue) {
  insert_accounts(1);
  ASSERT_THAT(client_->create_table({.name = "card",
                                     .columns = {{"id"}, {"number"}},
                                     .primary_key = {"id"},
                                     .unique_keys = {{"by_number", {"number"}}}}),
              IsOk());
  OptimisticTransaction transaction(*client_);
  Program erasure;
  erasure.erase("account", {0});
  transaction.write(erasure);
  transaction.write(make_insert(2, "phone", make_phone(0)));
  Program statement = make_read({2});
  statement.insert("card", {1}).set("number", 100);
  EXPECT_THAT(transaction.execute(statement), IsOk());
  EXPECT_THAT(transaction.commit(), IsOk());
}

TEST_F(OptimisticTest, UnreadWriteWithANormalizedKeyCausesNoConflict) {
  ASSERT_THAT(client_->create_table({.name = "counter",
                                     .columns = {{.name = "name",
                                                  .type = ValueType::kText,
                                                  .modifier = {TypeVariant::kChar, 8}},
                                                 {"value"}},
                                     .primary_key = {"name"}}),
              IsOk());
  Program increment, read;
  increment.upsert("counter", {parameter(0)}).set("value", coalesce(column("value"), 0) + 1);
  read.read("counter", {parameter(0)}).returning_columns({"value"});
  OptimisticTransaction transaction(*client_);
  transaction.write(increment, {"calls"});
  transaction.write(increment, {"limit  "});
  EXPECT_EQ(get_first_value(transaction.execute(read, {"limit"})), Value(1));
  ASSERT_THAT(client_->execute(increment, {"calls"}), IsOk());
  EXPECT_THAT(transaction.commit(), IsOk());
}

TEST_F(OptimisticTest, ConflictsIfTheTableThatItReadHasReplacedAnother) {
  for (const char* name : {"source", "target"}) {
    ASSERT_THAT(client_->create_table({.name = name, .columns = {{"id"}}, .primary_key = {"id"}}),
                IsOk());
  }
  Program read;
  read.read("source", {1});
  OptimisticTransaction transaction(*client_);
  ASSERT_THAT(transaction.execute(read), IsOk());
  const std::unique_ptr<Client> other = connect();
  std::promise<Status> replacement;
  other->replace_tables_async({{"target", "source"}}, [&](const TransactionResult& result) {
    replacement.set_value(result.get_status());
  });
  ASSERT_TRUE(replacement.get_future().get().is_ok());
  transaction.write(make_insert(1, "balance", 1));
  EXPECT_EQ(transaction.commit().get_code(), kConflict);
}

TEST_F(OptimisticTest, CommitsTheGeneratedKeyThatItReturnedUnderAnOutdatedCatalog) {
  ASSERT_THAT(client_->get_schema(), IsOk());
  const std::unique_ptr<Client> other = connect();
  ASSERT_THAT(other->drop_table("call"), IsOk());
  ASSERT_THAT(other->create_table({.name = "call",
                                   .columns = {{.name = "id", .computed_default = next_value()}},
                                   .primary_key = {"id"}}),
              IsOk());
  Program insert;
  insert.insert("call").returning_columns({"id"});
  OptimisticTransaction transaction(*client_);
  const Value id = get_first_value(transaction.execute(insert));
  EXPECT_EQ(get_first_value(transaction.commit()), id);
}

TEST_F(OptimisticTest, ConflictsIfTheSequenceOfABufferedInsertHasRestarted) {
  ASSERT_THAT(client_->create_table({.name = "ticket",
                                     .columns = {{.name = "id", .computed_default = next_value()}},
                                     .primary_key = {"id"}}),
              IsOk());
  Program insert;
  insert.insert("ticket");
  OptimisticTransaction transaction(*client_);
  transaction.write(insert);
  ASSERT_THAT(transaction.execute(make_read({0})), IsOk());
  ASSERT_THAT(connect()->truncate_table("ticket", true), IsOk());
  EXPECT_EQ(transaction.commit().get_code(), kConflict);
}

TEST_F(OptimisticTest, InsertsDuringASwapOfUniqueValues) {
  insert_accounts(2);
  OptimisticTransaction transaction(*client_);
  transaction.write(make_update({0}, "phone", make_phone(1)));
  EXPECT_EQ(transaction.execute(make_insert(2, "phone", make_phone(1))).get_code(), kDuplicateKey);
  EXPECT_THAT(transaction.execute(make_insert(2, "phone", make_phone(2))), IsOk());
  transaction.write(make_update({1}, "phone", make_phone(0)));
  EXPECT_THAT(transaction.commit(), IsOk());
}

TEST_F(OptimisticTest, BufferedWriteConflictsOnlyIfItsRowIsRead) {
  insert_accounts(2);
  for (const KeySelector& written : {KeySelector{0}, by_phone(make_phone(0))}) {
    const Program credit = make_update(written, "balance", column("balance") + 1);
    for (const int id : {0, 1}) {
      for (const KeySelector& read : {KeySelector{Expression(id) + 0}, by_phone(make_phone(id))}) {
        OptimisticTransaction transaction(*client_);
        transaction.write(credit);
        ASSERT_THAT(transaction.execute(make_read(read)), IsOk());
        ASSERT_THAT(client_->execute(credit), IsOk());
        EXPECT_EQ(transaction.commit().get_code(), id == 0 ? kConflict : kOk);
      }
    }
  }
}

TEST_F(OptimisticTest, BufferedWriteWhoseValueAReadExcludesCausesNoConflict) {
  insert_accounts(2);
  const Program credit = make_update({0}, "balance", column("balance") + 1);
  const auto make_upsert = [](const std::string& column_name, const Expression& value) {
    Program program;
    program.upsert("account", {0})
        .set(column_name, value)
        .set_on_conflict("balance", column("balance") + 1);
    return program;
  };
  // The last one would add the read value if the row were absent.
  const std::vector<std::pair<Program, ErrorCode>> cases = {
      {make_upsert("balance", 1), kOk},
      {make_upsert("phone", make_phone(0)), kOk},
      {make_update({0}, "phone", make_phone(0)), kOk},
      {make_upsert("phone", make_phone(7)), kConflict}};
  for (const auto& [write, expected] : cases) {
    OptimisticTransaction transaction(*client_);
    transaction.write(write);
    ASSERT_THAT(transaction.execute(make_read(by_phone(make_phone(7)))), IsOk());
    ASSERT_THAT(client_->execute(credit), IsOk());
    EXPECT_EQ(transaction.commit().get_code(), expected);
  }
}

TEST_F(OptimisticTest, ConflictsIfABufferedWriteWouldNowMatchAnEarlierRead) {
  insert_accounts(1);
  OptimisticTransaction transaction(*client_);
  transaction.write(make_update({0}, "phone", cast_to_text(column("balance"))));
  EXPECT_EQ(get_first_value(transaction.execute(make_read(by_phone("101")))), Value());
  ASSERT_THAT(client_->execute(make_update({0}, "balance", 101)), IsOk());
  EXPECT_EQ(transaction.commit().get_code(), kConflict);
}

TEST_F(OptimisticTest, RepeatedReadsDoNotGrowTheReadSet) {
  Program read;
  for (int count = 0; count < 1000; ++count) {
    read.read("account", by_unique_key("phone", {parameter(0)}));
  }
  OptimisticTransaction transaction(*client_);
  for (int count = 0; count < 7; ++count) {
    ASSERT_THAT(transaction.execute(read, {std::string(4000, '1')}), IsOk());
  }
}

TEST_F(OptimisticTest, OnlyADryRunMayDeferUniqueChecks) {
  Program insert = make_insert(0, "phone", make_phone(0));
  insert.operations[0].conditions.push_back({true, ConditionAction::kDeferUniqueChecks});
  EXPECT_THAT(client_->execute(insert), HasError(kInvalidArgument, "require a dry run"));
}

TEST_F(OptimisticTest, InsertsAfterASwapOfWhichItDependsOnOnlyOneHalf) {
  insert_accounts(2);
  ASSERT_THAT(client_->create_table({.name = "audit",
                                     .columns = {{"id"}, {"code"}},
                                     .primary_key = {"id"},
                                     .unique_keys = {{"code", {"code"}}}}),
              IsOk());
  Program first = make_update({0}, "phone", make_phone(1));
  first.insert("audit", {1}).set("code", 1);
  Program last;
  last.insert("audit", {2}).set("code", 2);
  OptimisticTransaction transaction(*client_);
  transaction.write(first);
  transaction.write(make_update({1}, "phone", make_phone(0)));
  EXPECT_THAT(transaction.execute(last), IsOk());
  EXPECT_THAT(transaction.commit(), IsOk());
}

}  // namespace
}  // namespace tessdb
