#include <atomic>
#include <cstdio>
#include <future>
#include <latch>
#include <thread>

#include "cluster_fixture.h"

namespace tessdb {
namespace {

using enum ErrorCode;

// Returns the standard output of `tessdb outcome --results`, run from $TESSDB_TEST_PROGRAM.
std::string run_outcome_command(const TransactionId& id) {
  const std::string command =
      R"("$TESSDB_TEST_PROGRAM" outcome --results --config "$TESSDB_TEST_CONFIG" )" + to_string(id);
  FILE* const pipe = popen(command.c_str(), "r");
  std::string output(4096, '\0');
  output.resize(std::fread(output.data(), 1, output.size(), pipe));
  EXPECT_EQ(pclose(pipe), 0);
  return output;
}

class ReferenceTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterFixture::SetUp();
    ASSERT_THAT(client_->create_table(
                    {.name = "link",
                     .columns = {{"id"}, {"account_id"}, {"amount", ValueType::kInt64, false}},
                     .primary_key = {"id"}}),
                IsOk());
  }

  void insert_link(std::int64_t id, const Value& account_id, std::int64_t amount) {
    Program program;
    program.insert("link", {id}).set("account_id", account_id).set("amount", amount);
    ASSERT_THAT(client_->execute(program), IsOk());
  }
  std::int64_t read_link_amount(std::int64_t id) {
    Program program;
    program.read("link", {id}).returning_columns({"amount"});
    return get_first_value(client_->execute(program)).get_view().get_int64();
  }
  // Returns the first key from `key` on that is in none of the partitions of `others`, if the
  // cluster has enough partitions.
  int find_key_elsewhere(int key, const std::vector<int>& others) {
    const auto is_in_same_partition = [&](int other) {
      return client_->locate_key({key}).partition == client_->locate_key({other}).partition;
    };
    while (client_->get_partition_count() > others.size() &&
           std::ranges::any_of(others, is_in_same_partition)) {
      ++key;
    }
    return key;
  }

  // Moves 1 from the account of link parameter(0) to the link. Returns the account and its balance.
  static Program make_charge() {
    Program program;
    const auto link = program.read("link", {parameter(0)}).abort_unless(row_exists());
    const auto account = program.update("account", {link.get_column("account_id")})
                             .set("balance", column("balance") - 1);
    program.update("link", {parameter(0)})
        .set("amount", column("amount") + account.get_row_count());
    program.return_values({account.get_column("id"), account.get_column("balance")});
    return program;
  }
};

TEST_F(ReferenceTest, OneOfFourConcurrentRequestsRedeemsAVoucher) {
  insert_accounts(200, 0);
  Program program;
  const auto voucher = program.update("link", {parameter(0)})
                           .skip_unless(is_null(column("account_id")))
                           .set("account_id", parameter(1));
  program.return_if(voucher.get_row_count() == 0, {"already redeemed"});
  const Expression amount = voucher.get_column("amount");
  program.update("account", {parameter(1)}).set("balance", column("balance") + amount);
  program.insert("call", {parameter(2), parameter(0)}).set("seconds", amount);
  program.return_values({"redeemed"});
  const PreparedTransaction redemption = *client_->prepare(program);

  constexpr int kVoucherCount = 50;
  for (int id = 0; id < kVoucherCount; ++id) {
    insert_link(id, {}, 5);
    std::vector<std::string> answers(4);
    std::latch latch(4);
    for (int index = 0; index < 4; ++index) {
      // Some of the requests also contend for the other two rows.
      const int account = find_key_elsewhere(index * (id % 3), {id});
      client_->execute_async(
          redemption, {id, account, find_key_elsewhere(1000 + index * (id % 2), {id, account})}, {},
          [&, index](const TransactionResult& result) {
            answers[index] = result.is_ok() ? to_string(result.get_returned_value(0))
                                            : to_string(result.get_status());
            latch.count_down();
          });
    }
    latch.wait();
    EXPECT_THAT(answers, testing::UnorderedElementsAre("redeemed", "already redeemed",
                                                       "already redeemed", "already redeemed"));
  }
  EXPECT_EQ(sum_balances(), 5 * kVoucherCount);
}

TEST_F(ReferenceTest, ChargesFollowAnAccountIdThatKeepsChanging) {
  constexpr int kAccountCount = 4;
  constexpr int kLinkCount = 8;
  constexpr int kBalance = 100'000;
  insert_accounts(kAccountCount, kBalance);
  for (int id = 0; id < kLinkCount; ++id) {
    insert_link(id, 0, 0);
  }
  Program move;
  move.update("link", {parameter(0)}).set("account_id", parameter(1));
  const PreparedTransaction charge = make_charge();
  std::vector<std::vector<std::int64_t>> balances(kAccountCount);
  int charge_count = 0;
  for (int round = 0; round < 100; ++round) {
    std::latch latch(5 * kLinkCount);
    for (int index = 0; index < 5 * kLinkCount; ++index) {
      const bool is_move = (index + round) % 5 == 0;
      charge_count += is_move ? 0 : 1;
      const auto record_result = [&, is_move](const TransactionResult& result) {
        EXPECT_THAT(result, IsOk());
        if (result.is_ok() && !is_move) {
          balances.at(result.get_returned_value(0).get_int64())
              .push_back(result.get_returned_value(1).get_int64());
        }
        latch.count_down();
      };
      is_move ? client_->execute_async(move, {index % kLinkCount, (round + index) % kAccountCount},
                                       {}, record_result)
              : client_->execute_async(charge, {index % kLinkCount}, {}, record_result);
    }
    latch.wait();
  }
  for (int id = 0; id < kAccountCount; ++id) {
    std::ranges::sort(balances[id], std::greater());
    ASSERT_FALSE(balances[id].empty());
    for (std::size_t index = 0; index < balances[id].size(); ++index) {
      ASSERT_EQ(balances[id][index], kBalance - 1 - index);
    }
    EXPECT_EQ(read_value({id}), balances[id].back());
  }
  std::int64_t charged_amount = 0;
  for (int id = 0; id < kLinkCount; ++id) {
    charged_amount += read_link_amount(id);
  }
  EXPECT_EQ(charged_amount, charge_count);
}

TEST_F(ReferenceTest, FollowsUniqueKeysAfterTheCachedHintHasBecomeStale) {
  insert_accounts(8);
  Program program;
  const auto first = program.read("account", by_unique_key("phone", {parameter(0)}));
  const auto second = program.read(
      "account",
      by_unique_key("phone", {concatenate("+49", cast_to_text(first.get_column("id") + 1))}));
  program.return_values({second.get_column("id")});
  EXPECT_EQ(client_->execute(program, {make_phone(1)}).get_returned_value(0), 2);
  ASSERT_THAT(client_->execute(make_update({1}, "phone", std::nullopt)), IsOk());
  EXPECT_TRUE(client_->execute(program, {make_phone(1)}).get_returned_value(0).is_null());
  ASSERT_THAT(client_->execute(make_update({5}, "phone", make_phone(1))), IsOk());
  EXPECT_EQ(client_->execute(program, {make_phone(1)}).get_returned_value(0), 6);
}

TEST_F(ReferenceTest, ReturnEndsOnlyItsStatementOfAnOptimisticTransaction) {
  insert_accounts(1);
  insert_link(1, 0, 0);
  OptimisticTransaction transaction(*client_);
  transaction.write(make_charge(), {1});
  EXPECT_EQ(transaction.execute(make_charge(), {1}).get_returned_value(1), 98);
  transaction.write(make_charge(), {1});
  EXPECT_EQ(transaction.commit().get_returned_value(1), 97);
  EXPECT_EQ(read_link_amount(1), 3);
}

TEST_F(ReferenceTest, PrepareReportsWhatNoExecutionCouldAvoid) {
  const auto prepare = [&](const std::function<void(Program&)>& build) {
    Program program;
    build(program);
    return client_->prepare(program);
  };
  EXPECT_THAT(client_->prepare(make_charge()), IsOk());
  EXPECT_THAT(client_->prepare(make_update({parameter(0)}, "balance", parameter(1) + 1)), IsOk());
  EXPECT_THAT(client_->prepare(make_read({1}, "credit")), HasError(kUnknownColumn, "'credit'"));
  EXPECT_THAT(client_->prepare(make_read({1, 2})), HasError(kInvalidArgument, "key has 2 values"));
  EXPECT_THAT(client_->prepare(make_update({1}, "balance", column("phone"))),
              HasError(kTypeMismatch, "column 'balance' has type text"));
  EXPECT_THAT(client_->prepare(make_update({1}, "balance", column("balance") + column("data"))),
              HasError(kTypeMismatch, "operator +"));
  EXPECT_THAT(prepare([](Program& program) { program.read("acount", {1}); }),
              HasError(kUnknownTable, "'acount'"));
  EXPECT_THAT(prepare([](Program& program) {
                program.read("link", {program.read("account", {1}).get_column("phone")});
              }),
              HasError(kTypeMismatch, "operation 1 on 'link': key value has type text"));
  EXPECT_THAT(prepare([](Program& program) {
                program.return_if(program.read("account", {1}).get_column("balance") + 1);
              }),
              HasError(kTypeMismatch, "only_if condition has type int64"));
  EXPECT_THAT(prepare([](Program& program) { program.insert("link", {1}); }),
              HasError(kNullViolation, "'amount'"));
  EXPECT_THAT(prepare([](Program& program) { program.scan("link"); }),
              HasError(kInvalidArgument, "scan"));
}

TEST_F(ReferenceTest, AnotherClientLearnsTheResultsOfAnId) {
  insert_accounts(1, 1);
  insert_link(1, 0, 0);
  // It is not polled after its calls, so it acknowledges no result, like a client that has crashed.
  const std::unique_ptr<Client> crashed = connect({.threading = Threading::kCallerDriven});
  const TransactionId committed_id = *crashed->create_transaction_id(make_charge(), {1});
  const TransactionId aborted_id = *crashed->create_transaction_id(make_charge(), {1});
  const TransactionId unused_id = *crashed->create_transaction_id();
  EXPECT_THAT(crashed->execute(make_charge(), {1}, {.id = committed_id}), IsOk());
  const OutcomeResult committed = client_->get_outcome(committed_id);
  EXPECT_EQ(*committed, Outcome::kCommitted);
  EXPECT_EQ(committed.get_transaction_result().get_returned_value(1), 0);
  EXPECT_THAT(run_outcome_command(committed_id),
              testing::MatchesRegex("committed\n(.*\n)*operation [0-9]+: 0 0\n"));

  EXPECT_EQ(crashed->execute(make_charge(), {1}, {.id = aborted_id}).get_code(), kCheckViolation);
  const OutcomeResult aborted = client_->get_outcome(aborted_id);
  EXPECT_EQ(*aborted, Outcome::kAborted);
  EXPECT_THAT(aborted.get_transaction_result(), HasError(kCheckViolation, "covered"));
  EXPECT_EQ(aborted.get_transaction_result().get_failed_operation(), 1);
  EXPECT_EQ(client_->get_outcome(unused_id).get_transaction_result().get_code(), kAborted);
}

TEST_F(ReferenceTest, AsynchronousOptimisticTransactionsRetryTheirConflicts) {
  insert_accounts(1, 0);
  const PreparedTransaction read = make_read({0});
  const PreparedTransaction write = make_update({0}, "balance", parameter(0));
  constexpr int kCount = 20;
  std::latch latch(kCount);
  std::atomic<int> attempt_count = 0;
  const auto increment = [&](AsyncOptimisticTransaction& transaction, const StatusCallback& done) {
    ++attempt_count;
    transaction.execute_async(read, {}, [&, done](const TransactionResult& result) {
      if (result.is_ok()) {
        transaction.write(write, {result[0].get_value(0).get_int64() + 1});
      }
      done(result.get_status());
    });
  };
  // Calls of one callback start together, so they conflict.
  client_->warm_up_async([&](const Status& /*status*/) {
    for (int index = 0; index < kCount; ++index) {
      client_->run_optimistic_async(increment, {}, [&](const TransactionResult& result) {
        EXPECT_THAT(result, IsOk());
        latch.count_down();
      });
    }
  });
  latch.wait();
  EXPECT_EQ(read_value({0}), kCount);
  EXPECT_GT(attempt_count, kCount);
}

}  // namespace
}  // namespace tessdb
