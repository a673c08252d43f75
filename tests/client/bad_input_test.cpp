#include <tessdb/limits.h>

#include "cluster_fixture.h"

namespace tessdb {
namespace {

using enum ErrorCode;

class BadInputTest : public ClusterFixture {
 protected:
  // Checks that `program` fails, and that a valid write in the same transaction has no effect.
  void expect_error(Program program, ErrorCode code, const std::string& text,
                    Parameters parameters = {}) {
    program.insert("account", {999});
    EXPECT_THAT(client_->execute(program, parameters), HasError(code, text));
    EXPECT_TRUE(read_value({999}).is_null());
  }
};

TEST_F(BadInputTest, InvalidProgramsNameTheCause) {
  Program unknown_table;
  unknown_table.read("acount", {1});
  expect_error(unknown_table, kUnknownTable, "acount");
  expect_error(make_read({1}, "balanse"), kUnknownColumn, "balanse");
  expect_error(make_read(by_unique_key("email", {"a"})), kUnknownColumn, "email");
  expect_error(make_read({1, 2}), kInvalidArgument, "key");
  expect_error(make_read({parameter(1)}), kInvalidArgument, "parameters", {1});
  expect_error(make_read({parameter(0)}), kTypeMismatch, "text", {"one"});
  expect_error(make_insert(1, "balance", "much"), kTypeMismatch, "balance");
  expect_error(make_update({1}, "id", 2), kInvalidArgument, "id");
}

TEST_F(BadInputTest, ViolationsAbortTheWholeTransaction) {
  insert_accounts(2);
  expect_error(make_insert(1, "balance", 1), kDuplicateKey, "account");
  expect_error(make_insert(7, "phone", make_phone(1)), kDuplicateKey, "phone");
  expect_error(make_update({0}, "phone", make_phone(1)), kDuplicateKey, "phone");
  expect_error(make_update({1}, "balance", column("balance") + INT64_MAX), kOverflow, "int64");
  expect_error(make_update({1}, "balance", column("balance") / 0), kDivisionByZero, "zero");
  expect_error(make_update({1}, "balance", std::nullopt), kNullViolation, "balance");
  expect_error(make_update({1}, "balance", -1), kCheckViolation, "covered");
  EXPECT_EQ(sum_balances(), 200);
}

TEST_F(BadInputTest, InvalidCallsNameTheCause) {
  EXPECT_THAT(client_->create_table({"call", {{"id"}}, {"id"}}), HasError(kAlreadyExists, "call"));
  EXPECT_THAT(client_->create_table({"t", {{"id"}}, {"key"}}), HasError(kUnknownColumn, "key"));
  EXPECT_THAT(client_->drop_table("absent"), HasError(kUnknownTable, "absent"));
  EXPECT_THAT(client_->describe_table("absent"), HasError(kUnknownTable, "absent"));
  EXPECT_THAT(client_->open_scan({ScanQuery::for_table("absent")}),
              HasError(kUnknownTable, "absent"));
  EXPECT_THAT(client_->open_scan({{make_read({1})}}), HasError(kInvalidArgument, "Program::scan"));
  EXPECT_THAT(client_->execute(ScanQuery::for_table("call").program),
              HasError(kInvalidArgument, "scan"));
  EXPECT_THAT(client_->read_scan_page({}), HasError(kFailedPrecondition, "not open"));
  EXPECT_THAT(client_->get_outcome({.home = {0xFFFF}}), HasError(kInvalidArgument, "65535"));
  EXPECT_EQ(client_->execute(make_insert(1, "balance", 1), {}, {.timeout = -1s}).get_code(),
            kDeadlineExceeded);
  EXPECT_TRUE(read_value({1}).is_null());
}

TEST_F(BadInputTest, ExceededLimitsNameTheLimit) {
  const std::string row(kMaxRowSize + 1, 'x');
  expect_error(make_insert(1, "data", Bytes{row}), kLimitExceeded, std::to_string(kMaxRowSize));
  expect_error(make_insert(1, "phone", row.substr(0, kMaxKeySize + 1)), kLimitExceeded,
               std::to_string(kMaxKeySize));
  expect_error(make_insert(1, "data", parameter(0)), kLimitExceeded, "size",
               {Bytes{std::string(21 << 20, 'x')}});
  Program program;
  for (std::size_t index = 0; index < kMaxOperationCount; ++index) {
    program.read("account", {1});
  }
  expect_error(program, kLimitExceeded, std::to_string(kMaxOperationCount));
}

using LimitsTest = ClusterFixture;

TEST_F(LimitsTest, WritesAndReads10000Rows) {
  insert_accounts(10000, 3);
  Program program;
  for (int id = 0; id < 10000; ++id) {
    program.read("account", id % 2 == 0 ? KeySelector{id} : by_phone(make_phone(id)))
        .returning_columns({"id"});
  }
  const TransactionResult result = client_->execute(program);
  ASSERT_THAT(result, IsOk());
  for (int id = 0; id < 10000; ++id) {
    ASSERT_EQ(result[id].get_value(0), id);
  }
  EXPECT_EQ(sum_balances(), 30000);
}

TEST_F(LimitsTest, WritesAndReads16MiBIn64KiBRows) {
  Program write;
  Program read;
  std::vector<Value> rows;
  for (int id = 0; id < 256; ++id) {
    rows.emplace_back(Bytes{std::string(64 << 10, static_cast<char>(id))});
    write.insert("account", {id}).set("data", parameter(id));
    read.read("account", {id}).returning_columns({"data"});
  }
  ASSERT_THAT(client_->execute(write, rows), IsOk());
  const TransactionResult result = client_->execute(read);
  ASSERT_THAT(result, IsOk());
  for (int id = 0; id < 256; ++id) {
    ASSERT_TRUE(result[id].get_value(0) == rows[id]) << "row " << id;
  }
}

// Requires a cluster with a transaction.memory_limit_bytes of at most 64 MiB.
using MemoryLimitTest = ClusterFixture;

TEST_F(MemoryLimitTest, RefusesGrowthWhileReadsAndDeletesWork) {
  const std::string data(60'000, 'x');
  const auto insert_row = [&](int id) {
    return client_->execute(make_insert(id, "data", parameter(0)), {Bytes{data}});
  };
  int row_count = 0;
  while (row_count < 10000 && insert_row(row_count).is_ok()) {
    ++row_count;
  }
  ASSERT_GT(row_count, 100);
  EXPECT_THAT(insert_row(row_count), HasError(kOutOfMemory, "memory"));
  EXPECT_TRUE(read_value({row_count}).is_null());

  for (int id = 0; id < row_count; ++id) {
    ASSERT_TRUE(read_value({id}, "data") == Bytes{data});
    Program erase;
    erase.erase("account", {id});
    ASSERT_THAT(client_->execute(erase), IsOk());
  }
  EXPECT_THAT(insert_row(row_count), IsOk());
  EXPECT_THAT(*client_->compare_replicas(),
              testing::Each(testing::Field(&ReplicaComparison::is_identical, true)));
}

}  // namespace
}  // namespace tessdb
