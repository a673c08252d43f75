#include "benchmarks/bench/money/money_audit.h"

#include "benchmarks/bench/table_checks.h"

namespace tessdb::bench {

void MoneyAudit::add_amount(std::int64_t owner, Account account, std::int64_t amount) {
  totals_.owner_count += account == Account::kBalance;
  if (account != Account::kGranted) {
    totals_.amount += amount;
  }
  if (amount < 0) {
    overdrawn_owner_ = owner;
  }
  if (amount != 0 && (account == Account::kReserved || account == Account::kGranted)) {
    __int128_t& excess = excess_reserved_by_owner_[owner];
    excess = account == Account::kReserved ? excess + amount : excess - amount;
    if (excess == 0) {
      excess_reserved_by_owner_.erase(owner);
    }
  }
}

CheckResults MoneyAudit::check_invariants(const MoneyTables& tables, const Totals& expected) const {
  const bool grants_match = excess_reserved_by_owner_.empty();
  return {
      {tables.owner_table + "_count",
       check_invariant(totals_.owner_count == expected.owner_count, "{} has {} rows; expected {}",
                       tables.owner_table, totals_.owner_count, expected.owner_count)},
      {"money_conserved",
       check_invariant(totals_.amount == expected.amount,
                       "the sum of balance, reserved and spent is {}; expected {}", totals_.amount,
                       expected.amount)},
      {"no_negative_amount", check_invariant(!overdrawn_owner_, "{} {} has a negative amount",
                                             tables.owner_column, overdrawn_owner_.value_or(0))},
      {"reserved_equals_grants",
       check_invariant(grants_match, "reserved of {} {} differs from its open grants",
                       tables.owner_column,
                       grants_match ? 0 : excess_reserved_by_owner_.begin()->first)}};
}

}  // namespace tessdb::bench
