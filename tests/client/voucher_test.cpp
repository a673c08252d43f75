#include <latch>
#include <mutex>

#include "cluster_fixture.h"

namespace tessdb {
namespace {

using VoucherTest = ClusterFixture;

// The parameters are the voucher's code and the account. The answer is the credited amount.
Program make_redemption() {
  const Expression code = parameter(0), account_id = parameter(1);
  Program program;
  const auto voucher = program.read("voucher", {code}).abort_unless(row_exists());
  program.return_if(!is_null(voucher.get_column("redeemed_by")), {0});
  const Expression amount = voucher.get_column("amount");
  program.update("voucher", {code}).set("redeemed_by", account_id);
  program.update("account", {account_id}).set("balance", column("balance") + amount);
  program.insert("call", {voucher.get_column("dealer"), code}).set("seconds", amount);
  program.return_values({amount});
  return program;
}

TEST_F(VoucherTest, OneOfFourConcurrentRedemptionsCommitsAndTheOthersGetTheBusinessAnswer) {
  constexpr int kVoucherCount = 300;
  constexpr int kRequestCount = 4;
  constexpr int kAccountCount = 40;
  ASSERT_THAT(client_->create_table({.name = "voucher",
                                     .columns = {{"code"}, {"amount"}, {"dealer"}, {"redeemed_by"}},
                                     .primary_key = {"code"}}),
              IsOk());
  insert_accounts(kAccountCount, 0);
  Program inserts;
  for (int code = 0; code < kVoucherCount; ++code) {
    inserts.insert("voucher", {code}).set("amount", 5).set("dealer", 1000 + code % 7);
  }
  ASSERT_THAT(client_->execute(inserts), IsOk());

  const PreparedTransaction redemption = make_redemption();
  std::array<std::unique_ptr<Client>, kRequestCount> clients;
  std::ranges::generate(clients, [] { return connect(); });
  std::mutex mutex;
  std::vector<std::vector<Value>> answers(kVoucherCount);
  std::latch completions(kVoucherCount * kRequestCount);
  for (int code = 0; code < kVoucherCount; ++code) {
    for (int index = 0; index < kRequestCount; ++index) {
      clients[index]->execute_async(redemption, {code, (code + 11 * index) % kAccountCount}, {},
                                    [&, code](const TransactionResult& result) {
                                      EXPECT_THAT(result, IsOk());
                                      const std::scoped_lock lock(mutex);
                                      answers[code].emplace_back(result.get_returned_value(0));
                                      completions.count_down();
                                    });
    }
  }
  completions.wait();
  const std::scoped_lock lock(mutex);
  EXPECT_THAT(answers,
              testing::Each(testing::UnorderedElementsAre(Value(5), Value(0), Value(0), Value(0))));
  EXPECT_EQ(sum_balances(), 5 * kVoucherCount);
}

}  // namespace
}  // namespace tessdb
