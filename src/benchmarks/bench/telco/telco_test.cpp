#include <gmock/gmock.h>

#include <set>

#include "benchmarks/bench/money/money_audit.h"
#include "benchmarks/bench/telco/answer_check.h"
#include "benchmarks/bench/telco/ledger.h"
#include "benchmarks/bench/telco/transactions.h"

namespace tessdb::bench::telco {
namespace {

using enum TransactionType;
using ::testing::ElementsAre;

TEST(PopulationTest, RanksAndIndexesAreInversePermutations) {
  for (const std::uint32_t subscriber_count : {2, 3, 1000, 4096}) {
    const Population population(subscriber_count);
    std::set<std::string> msisdns;
    for (std::uint32_t rank = 0; rank < subscriber_count; ++rank) {
      const Subscriber subscriber = population.get_by_rank(rank);
      ASSERT_LT(subscriber.index, subscriber_count);
      ASSERT_EQ(population.get_by_index(subscriber.index).rank, rank);
      msisdns.emplace(subscriber.get_msisdn().get_view());
    }
    EXPECT_EQ(msisdns.size(), subscriber_count);
  }
}

TEST(RequestGeneratorTest, FollowsTheMixAndSettlesTheOldestSession) {
  RequestGenerator generator(Population(1000), 0.9, 0.99);
  Random random(3);
  std::map<TransactionType, int> counts;
  std::deque<std::int64_t> open_ids;
  for (int index = 0; index < 100'000; ++index) {
    const Request request = generator.draw_request({}, random);
    ++counts[request.type];
    if (request.type == kReserveCredit) {
      generator.open_session(request, request.amount, 1);
      open_ids.push_back(request.row_id);
    } else if (request.type == kSettleCall) {
      ASSERT_EQ(request.row_id, open_ids.at(0));
      open_ids.pop_front();
    } else if (request.has_second_subscriber()) {
      ASSERT_NE(request.subscriber.index, request.second_subscriber.index);
    }
  }
  const std::vector<int> expected_percentages = {30, 14, 10, 20, 20, 4, 1, 1};
  ASSERT_EQ(counts.size(), expected_percentages.size());
  for (const auto& [type, count] : counts) {
    EXPECT_NEAR(count / 1000.0, expected_percentages[static_cast<int>(type)], 0.5);
  }
}

bool is_right(const Request& request, const std::vector<Value>& values) {
  return is_answer_right(request, std::vector<ValueView>(values.begin(), values.end()));
}

TEST(AnswerCheckTest, RejectsAChangeOfAnyColumn) {
  const Subscriber subscriber{.index = 7, .rank = 3};
  const Request request{.subscriber = subscriber, .type = kGetProfile};
  Random random(1);
  const std::vector<Value> row = make_initial_row(subscriber, random);
  ASSERT_TRUE(is_right(request, row));

  for (std::size_t index = 0; index < row.size(); ++index) {
    std::vector<Value> changed_row = row;
    changed_row[index] = -1;
    if (is_string_type(row[index].get_type())) {
      std::string text(row[index].get_string());
      text.back() ^= 1;
      changed_row[index] = text;
    }
    EXPECT_FALSE(is_right(request, changed_row)) << index;
    changed_row[index] = Value();
    EXPECT_FALSE(is_right(request, changed_row)) << index;
  }
  EXPECT_FALSE(Subscriber{.index = 8}.is_profile_intact(row[kProfile].get_string()));
}

TEST(AnswerCheckTest, PartialGrantMustEmptyTheBalance) {
  const Request request{.subscriber = {.rank = 99}, .amount = 50, .type = kReserveCredit};
  EXPECT_TRUE(is_right(request, {50, 3}));
  EXPECT_TRUE(is_right(request, {20, 0}));
  EXPECT_FALSE(is_right(request, {20, 3}));
  EXPECT_FALSE(is_right(request, {51, 0}));
  EXPECT_FALSE(is_right(request, {0, 0}));
  EXPECT_FALSE(is_right(request, {50, -1}));
}

TEST(LedgerTest, EqualsTheChangeOfTheAccountsAndDependsOnTheSubscriber) {
  const Subscriber payer{.index = 1};
  const Subscriber payee{.index = 2};
  Ledger transactions;
  add_transaction(transactions, {.subscriber = payer, .type = kReserveCredit}, 30);
  add_transaction(transactions, {.subscriber = payer, .granted = 30, .type = kSettleCall}, 12);
  add_transaction(transactions,
                  {.subscriber = payer, .second_subscriber = payee, .type = kTransferCredit}, 5);

  Ledger change;
  change.add_amount(payer.get_imsi(), Account::kBalance, -17);
  change.add_amount(payer.get_imsi(), Account::kSpent, 12);
  Ledger misdirected_change = change;
  change.add_amount(payee.get_imsi(), Account::kBalance, 5);
  misdirected_change.add_amount(payee.get_imsi() + 1, Account::kBalance, 5);

  EXPECT_EQ(transactions.get_checksum(), change.get_checksum());
  EXPECT_NE(transactions.get_checksum(), misdirected_change.get_checksum());
}

// Audits a freshly loaded database with additional amounts for one subscriber.
std::vector<std::string> list_failed_checks(const std::map<Account, std::int64_t>& amounts) {
  const Population population(200);
  MoneyAudit audit;
  MoneyAudit::Totals expected;
  for (std::uint32_t index = 0; index < population.get_subscriber_count(); ++index) {
    const Subscriber subscriber = population.get_by_index(index);
    audit.add_amount(subscriber.get_imsi(), Account::kBalance, subscriber.get_initial_balance());
    expected.add_owner(subscriber.get_initial_balance());
  }
  for (const auto& [account, amount] : amounts) {
    audit.add_amount(Subscriber::kFirstImsi, account, amount);
  }
  std::vector<std::string> names;
  for (const auto& [name, status] : audit.check_invariants({"subscriber"}, expected)) {
    if (!status.is_ok()) {
      names.push_back(name);
    }
  }
  return names;
}

TEST(MoneyAuditTest, NamesTheViolatedInvariant) {
  EXPECT_THAT(list_failed_checks({}), ElementsAre());
  EXPECT_THAT(list_failed_checks({{Account::kBalance, 0}}), ElementsAre("subscriber_count"));
  EXPECT_THAT(list_failed_checks({{Account::kSpent, 1}}), ElementsAre("money_conserved"));
  EXPECT_THAT(list_failed_checks({{Account::kGranted, 1}}), ElementsAre("reserved_equals_grants"));
  EXPECT_THAT(
      list_failed_checks({{Account::kSpent, -1}, {Account::kReserved, 1}, {Account::kGranted, 1}}),
      ElementsAre("no_negative_amount"));
}

}  // namespace
}  // namespace tessdb::bench::telco
