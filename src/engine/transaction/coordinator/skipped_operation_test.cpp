#include <gtest/gtest.h>

#include "engine/transaction/test_client.h"

namespace tessdb::transaction_testing {
namespace {

struct SkippedOperationTest : ::testing::Test, AccountCluster {};

TEST_F(SkippedOperationTest, SkippedWritesDoNotNeedAnOfflineGroup) {
  send_schema_change(CreateTable{
      {.name = "tariff", .columns = {{"id"}}, .primary_key = {"id"}, .is_reference = true}});
  Seal seal{SealState::kSealing, {2}};
  for (const std::uint16_t partition : {0, 1}) {
    seal.partitions.push_back({.log = {{partition}, seal.term}, .holder = {2}});
  }
  install_seal({0}, seal);
  Program reference_write = make_debit(ids[2], 1);
  reference_write.erase("tariff", {1}).only_if(false);
  EXPECT_EQ(find_code(send_program(reference_write)), ErrorCode::kOk);
  for (const bool uses_return : {false, true}) {
    Program program = make_debit(ids[2], 1);
    const Expression is_positive = program.read("account", {ids[3]}).get_column("balance") > 0;
    if (uses_return) {
      program.return_if(is_positive);
    }
    program.erase("account", {ids[0]}).only_if(Expression(uses_return) || !is_positive);
    EXPECT_EQ(find_code(send_program(program)), ErrorCode::kOk);
  }
}

TEST_F(SkippedOperationTest, SkippedReadOfAnUnfinishedIndexDoesNotFail) {
  for (const bool is_handed_off : {false, true}) {
    const std::string index = fmt::format("index_{}", is_handed_off);
    send_schema_change(CreateIndex{"account", {index, {"balance"}}});
    Program program = make_debit(ids[0], 1);
    const Expression balance = program.read("account", {ids[2]}).get_column("balance");
    program.read("account", by_index(index)).only_if(balance < 0);
    TestRequest request = build_request(program);
    if (is_handed_off) {
      request.fields.header.partition = {1};
      request.fields.identity = allocate_identity({1});
    }
    const RequestId id = send_request(request);
    run_for(20ms);
    EXPECT_EQ(find_code(id), ErrorCode::kOk);
  }
}

TEST_F(SkippedOperationTest, FailedConditionPrecedesTheErrorOfALaterFetch) {
  send_schema_change(CreateIndex{"account", {"unfinished", {"balance"}}});
  Program program = make_debit(ids[0], 1);
  program.read("account", {ids[2]}).abort_unless(column("balance") < 0);
  program.read("account", by_index("unfinished"));
  const RequestId id = send_program(program);
  run_for(20ms);
  EXPECT_EQ(find_code(id), ErrorCode::kConditionFailed);
}

TEST_F(SkippedOperationTest, OnlyAKnownKeyNeedsItsPartition) {
  const auto needs_home = [&](const Program& program) {
    const auto compiled = *compile_program(program, get_state({0}).get_catalog());
    BoundProgram bound;
    EXPECT_TRUE(bound.bind(*compiled, {}, {}, get_topology()).is_ok());
    return bound.needs_partition(bound.get_home());
  };
  Program derived;
  derived.erase("account", {derived.evaluate({1}).get_result(0)});
  EXPECT_FALSE(needs_home(derived));
  EXPECT_FALSE(needs_home(make_debit(std::nullopt, 1)));
  EXPECT_TRUE(needs_home(make_debit(ids[0], 1)));
}

}  // namespace
}  // namespace tessdb::transaction_testing
