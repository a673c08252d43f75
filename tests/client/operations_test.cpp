#include <thread>

#include "cluster_fixture.h"

namespace tessdb {
namespace {

using enum ErrorCode;
using testing::ElementsAre;
using OperationsTest = ClusterFixture;

TEST_F(OperationsTest, StoresEveryType) {
  const ResultRow row{INT64_MIN, true, -0.25, Timestamp(1234567us), "grüß", Bytes{{"a\0b", 3}}, {}};
  TableSchema schema{.name = "typed", .primary_key = {"c0"}};
  Program program;
  OperationBuilder insert = program.insert("typed");
  for (std::uint32_t index = 0; index < row.size(); ++index) {
    const ValueType type = row[index].is_null() ? ValueType::kText : row[index].get_type();
    schema.columns.push_back({"c" + std::to_string(index), type});
    insert.set(schema.columns.back().name, parameter(index));
  }
  ASSERT_THAT(client_->create_table(schema), IsOk());
  ASSERT_THAT(client_->execute(program, row), IsOk());

  Program read;
  read.read("typed", {INT64_MIN}).returning_all_columns();
  EXPECT_THAT(connect()->execute(read)[0].get_rows(), ElementsAre(row));
}

TEST_F(OperationsTest, UpsertUpdateAndEraseReturnOldAndNewValues) {
  Program upsert;
  upsert.upsert("account", {1})
      .set("balance", 10)
      .set_on_conflict("balance", column("balance") + 5)
      .returning({column("balance"), new_column("balance")});
  EXPECT_THAT(client_->execute(upsert)[0].get_rows(), ElementsAre(ResultRow{{}, 10}));
  EXPECT_THAT(client_->execute(upsert)[0].get_rows(), ElementsAre(ResultRow{10, 15}));

  Program program;
  const auto skipped = program.update("account", {1}).skip_unless(false).set("balance", 0);
  const auto absent = program.update("account", {2}).set("balance", 0);
  const auto erased = program.erase("account", {1}).returning_columns({"balance"});
  const TransactionResult result = client_->execute(program);
  EXPECT_TRUE(result[skipped].is_skipped());
  EXPECT_FALSE(result[absent].has_row());
  EXPECT_EQ(result[erased].get_value(0), 15);
  EXPECT_TRUE(read_value({1}).is_null());
}

TEST_F(OperationsTest, PrefixOperationsAreOrderedFilteredAndLimited) {
  Program program;
  for (const int number : {5, -3, 9, 1, 7}) {
    program.insert("call", {1, number}).set("seconds", 10 * number);
    program.insert("call", {2, number});
  }
  ASSERT_THAT(client_->execute(program), IsOk());

  program = {};
  const auto read_calls = [&] {
    return program.read("call", by_prefix({1})).returning_columns({"number"});
  };
  const auto filtered = read_calls().skip_unless(column("seconds") != 10).limit_rows(2);
  const auto descending = read_calls().order_descending().start_after({5});
  const auto erased = program.erase("call", by_prefix({1})).skip_unless(column("number") < 9);
  const auto remaining = read_calls();
  const TransactionResult result = client_->execute(program);
  EXPECT_THAT(result[filtered].get_rows(), ElementsAre(ResultRow{-3}, ResultRow{5}));
  EXPECT_THAT(result[descending].get_rows(), ElementsAre(ResultRow{1}, ResultRow{-3}));
  EXPECT_EQ(result[erased].get_row_count(), 4);
  EXPECT_THAT(result[remaining].get_rows(), ElementsAre(ResultRow{9}));
}

TEST_F(OperationsTest, FailedConditionAbortsAllPartitionsAndNamesTheOperation) {
  insert_accounts(20);
  const PreparedTransaction transfer = make_transfer();
  for (int id = 1; id < 20; ++id) {
    const TransactionResult result = client_->execute(transfer, {id, 0, 101});
    EXPECT_EQ(result.get_code(), kConditionFailed);
    EXPECT_EQ(result.get_failed_operation(), 1);
    EXPECT_THAT(client_->execute(transfer, {id, 0, 100}), IsOk());
  }
  EXPECT_EQ(read_value({0}), 2000);
  EXPECT_EQ(sum_balances(), 2000);
}

TEST_F(OperationsTest, UniqueKeyLookupFollowsAValueThatMovesBetweenRows) {
  insert_accounts(10);
  EXPECT_TRUE(read_value(by_phone("+1")).is_null());
  for (int id = 0; id < 10; ++id) {
    Program program = make_update({id - 1}, "phone", std::nullopt);
    program.update("account", {id}).set("phone", "+1");
    ASSERT_THAT(client_->execute(program), IsOk());
    ASSERT_THAT(client_->execute(make_update(by_phone("+1"), "balance", id)), IsOk());
    EXPECT_EQ(read_value(by_phone("+1"), "id"), id);
    EXPECT_EQ(read_value({id}), id);
  }
  Program erase;
  erase.erase("account", by_phone("+1"));
  ASSERT_THAT(client_->execute(erase), IsOk());
  EXPECT_TRUE(read_value(by_phone("+1")).is_null());
  EXPECT_TRUE(read_value(by_unique_key("phone", {std::nullopt})).is_null());
}

TEST_F(OperationsTest, PreparedTransactionSurvivesSchemaChangesByAnotherClient) {
  insert_accounts(1);
  Program program;
  program.read("account", {0}).returning_all_columns();
  const PreparedTransaction read_row = program;
  const SchemaVersion version = client_->get_schema()->version;
  EXPECT_EQ(client_->execute(read_row, {}, {.schema_version = version})[0].get_value_count(), 4);

  const std::unique_ptr<Client> other = connect();
  ASSERT_THAT(other->add_column("account", {"tier", ValueType::kText, false, "basic"}), IsOk());
  EXPECT_EQ(client_->execute(read_row, {}, {.schema_version = version}).get_code(), kSchemaChanged);
  EXPECT_EQ(client_->execute(read_row)[0].get_value(4), "basic");
  EXPECT_EQ(client_->describe_table("account")->columns.back().name, "tier");

  ASSERT_THAT(other->drop_table("account"), IsOk());
  EXPECT_THAT(client_->execute(read_row), HasError(kUnknownTable, "account"));
  ASSERT_THAT(other->create_table({"account", {{"id"}}, {"id"}}), IsOk());
  EXPECT_FALSE(client_->execute(read_row)[0].has_row());
}

TEST_F(OperationsTest, ScanFiltersRowsAndReadsAReferenceTableOnce) {
  insert_accounts(100);
  ASSERT_THAT(client_->create_table({.name = "tariff",
                                     .columns = {{"zone"}, {"price"}},
                                     .primary_key = {"zone"},
                                     .is_reference = true}),
              IsOk());
  Program program;
  program.insert("tariff", {1}).set("price", 3);
  ASSERT_THAT(client_->execute(program), IsOk());

  ScanQuery filtered{.parameters = {30}};
  filtered.program.scan("account").skip_unless(column("id") < parameter(0));
  const ScanQuery tariffs = ScanQuery::for_table("tariff");
  std::vector<std::size_t> row_counts(3);
  const auto count_rows = [&](const ScanPage& page) {
    row_counts.at(page.query_index) += page.rows.get_row_count();
    return Status();
  };
  ASSERT_THAT(client_->scan({tariffs, filtered, ScanQuery::for_table("call")}, count_rows), IsOk());
  EXPECT_THAT(row_counts, ElementsAre(1, 30, 0));
  ASSERT_THAT(client_->scan({tariffs}, count_rows), IsOk());
  EXPECT_EQ(row_counts[0], 2);
}

TEST_F(OperationsTest, AbandonedScansDoNotExhaustTheServersLimit) {
  insert_accounts(100);
  for (int index = 0; index < 40; ++index) {
    ASSERT_THAT(client_->open_scan({ScanQuery::for_table("account")}), IsOk());
  }
  EXPECT_EQ(sum_balances(), 10000);
}

TEST_F(OperationsTest, ACommitWhoseResultsWereFreedIsASuccess) {
  insert_accounts(1);
  const PreparedTransaction credit = make_update({0}, "balance", column("balance") + 1);
  const TransactionResult first = client_->execute(credit);
  EXPECT_TRUE(first.has_results());
  EXPECT_THAT(client_->execute(credit), IsOk());  // It acknowledges the first result.
  const TransactionResult repeated = client_->execute(credit, {}, {.id = first.get_id()});
  EXPECT_THAT(repeated, IsOk());
  EXPECT_FALSE(repeated.has_results());
  EXPECT_EQ(repeated.size(), 0);
  EXPECT_GE(repeated.get_epoch(), first.get_epoch());
  EXPECT_EQ(read_value({0}), 102);
}

TEST_F(OperationsTest, AnotherClientQueriesAndFencesOutcomes) {
  insert_accounts(1);
  const PreparedTransaction credit = make_update({0}, "balance", column("balance") + 1);
  const std::unique_ptr<Client> other = connect();
  for (const PreparedTransaction& routed_by : {credit, PreparedTransaction()}) {
    const TransactionId id = *client_->create_transaction_id(routed_by);
    EXPECT_EQ(client_->execute(credit, {}, {.id = id}).get_id(), id);
    EXPECT_EQ(*other->get_outcome(*parse_transaction_id(to_string(id))), Outcome::kCommitted);
    EXPECT_THAT(other->execute(credit, {}, {.id = id}), IsOk());
  }
  const TransactionId fenced_id = *client_->create_transaction_id(credit);
  EXPECT_EQ(*other->get_outcome(fenced_id), Outcome::kAborted);
  EXPECT_EQ(client_->execute(credit, {}, {.id = fenced_id}).get_code(), kAborted);
  EXPECT_EQ(read_value({0}), 102);
}

TEST_F(OperationsTest, ReportsDurability) {
  const TransactionResult durable =
      client_->execute(make_insert(1, "balance", 5), {}, {.waits_for_durability = true});
  EXPECT_GE(*client_->get_durable_epoch(), durable.get_epoch());
  const Epoch epoch = client_->execute(make_insert(2, "balance", 5)).get_epoch();
  EXPECT_GT(epoch, durable.get_epoch());
  EXPECT_THAT(client_->wait_until_durable(epoch), IsOk());
  EXPECT_EQ(*client_->get_epoch_status(epoch), EpochStatus::kDurable);
  EXPECT_EQ(*client_->get_epoch_status({epoch.generation, epoch.number + 1'000'000}),
            EpochStatus::kPending);
}

TEST_F(OperationsTest, ReportsTheFirstFailedOperationOfAllPartitions) {
  insert_accounts(40);
  Program program;
  const auto source = program.read("account", {parameter(0) + 20});
  program.update("account", {parameter(0)})
      .abort_unless(source.get_column("balance") == parameter(1));
  program.insert("account", {parameter(0) + 20});
  for (int id = 0; id < 20; ++id) {
    EXPECT_THAT(client_->execute(program, {id, 0}), HasError(kConditionFailed, "operation 1"));
    EXPECT_THAT(client_->execute(program, {id, 100}), HasError(kDuplicateKey, "operation 2"));
  }
}

TEST_F(OperationsTest, DryRunChangesNothing) {
  Program program = make_insert(1, "balance", 5);
  program.read("account", {1}).returning_columns({"balance"});
  EXPECT_EQ(client_->execute(program, {}, {.is_dry_run = true})[1].get_value(0), 5);
  EXPECT_TRUE(read_value({1}).is_null());
}

TEST_F(OperationsTest, SkippedUniqueKeyIsNotEvaluated) {
  Program program;
  program.return_if(parameter(0));
  program.read("account", by_unique_key("phone", {cast_to_text(100 / parameter(1))}));
  EXPECT_THAT(client_->execute(program, {true, 0}), IsOk());
  const TransactionResult result = client_->execute(program, {false, 0});
  EXPECT_EQ(result.get_code(), kDivisionByZero);
  EXPECT_EQ(result.get_failed_operation(), 1);
}

TEST_F(OperationsTest, PrepareChecksKeysAndBoundsAgainstTheIndex) {
  ASSERT_THAT(client_->create_index("account", {"by_phone", {"phone", "balance"}}), IsOk());
  Program program;
  auto read = program.read("account", by_index("by_phone", {"+1"})).start_at({5});
  EXPECT_THAT(client_->prepare(program), IsOk());
  read.end_at({"text"});
  EXPECT_EQ(client_->prepare(program).get_code(), kTypeMismatch);
}

TEST_F(OperationsTest, SchemaMismatchLeavesTheIdOfAnotherClientUnused) {
  const Program insert = make_insert(1, "balance", 1);
  const TransactionId id = *connect()->create_transaction_id(insert, {});
  const TransactionOptions outdated{.id = id, .schema_version = SchemaVersion{0}};
  EXPECT_EQ(client_->execute(insert, {}, outdated).get_code(), kSchemaChanged);
  EXPECT_THAT(client_->execute(insert, {}, {.id = id}), IsOk());
  EXPECT_THAT(client_->execute(insert, {}, outdated), IsOk());
}

TEST_F(OperationsTest, IdThatCommitsInItsSecondCallKeepsItsResults) {
  insert_accounts(1);
  Program credit;
  credit.update("account", {0})
      .set("balance", column("balance") + 1)
      .returning_columns({"balance"});
  const TransactionId id = *client_->create_transaction_id(credit, {});
  EXPECT_EQ(client_->execute(credit, {}, {.timeout = -1ns, .id = id}).get_code(),
            kDeadlineExceeded);
  std::this_thread::sleep_for(2100ms);  // Until the client acknowledges the ID.
  ASSERT_THAT(client_->execute(credit, {}, {.id = id}), IsOk());
  ASSERT_THAT(client_->execute(credit, {}, {.id = *client_->create_transaction_id(credit, {})}),
              IsOk());
  EXPECT_EQ(client_->get_outcome(id).get_transaction_result().size(), 1);
}

}  // namespace
}  // namespace tessdb
