#include "bench/telco/money_audit.h"

#include "bench/table_checks.h"

namespace tessdb::bench::telco {

void MoneyAudit::add_amount(std::int64_t imsi, Account account, std::int64_t amount) {
  subscriber_count_ += account == Account::kBalance;
  if (account != Account::kGranted) {
    total_amount_ += amount;
  }
  if (amount < 0) {
    overdrawn_imsi_ = imsi;
  }
  if (amount != 0 && (account == Account::kReserved || account == Account::kGranted)) {
    __int128_t& excess = excess_reserved_by_imsi_[imsi];
    excess = account == Account::kReserved ? excess + amount : excess - amount;
    if (excess == 0) {
      excess_reserved_by_imsi_.erase(imsi);
    }
  }
}

CheckResults MoneyAudit::check_invariants(const Population& population) const {
  const std::uint32_t expected_count = population.get_subscriber_count();
  std::int64_t expected_amount = 0;
  for (std::uint32_t rank = 0; rank < expected_count; ++rank) {
    expected_amount += population.get_by_rank(rank).get_initial_balance();
  }
  const bool grants_match = excess_reserved_by_imsi_.empty();
  return {{"subscriber_count", check_invariant(subscriber_count_ == expected_count,
                                               "subscriber has {} rows; expected {}",
                                               subscriber_count_, expected_count)},
          {"money_conserved",
           check_invariant(total_amount_ == expected_amount,
                           "the sum of balance, reserved and spent is {}; expected {}",
                           total_amount_, expected_amount)},
          {"no_negative_amount", check_invariant(!overdrawn_imsi_, "imsi {} has a negative amount",
                                                 overdrawn_imsi_.value_or(0))},
          {"reserved_equals_grants",
           check_invariant(grants_match, "reserved of imsi {} differs from its open grants",
                           grants_match ? 0 : excess_reserved_by_imsi_.begin()->first)}};
}

}  // namespace tessdb::bench::telco
