#pragma once

#include <map>

#include "benchmarks/bench/dataset.h"
#include "benchmarks/bench/money/ledger.h"

namespace tessdb::bench {

// Checks the amounts of one snapshot of the database.
class MoneyAudit {
 public:
  struct Totals {
    void add_owner(std::int64_t balance) {
      ++owner_count;
      amount += balance;
    }

    std::uint64_t owner_count = 0;
    __int128_t amount = 0;  // Balance, reserved and spent.
  };

  void add_amount(std::int64_t owner, Account account, std::int64_t amount);
  [[nodiscard]] CheckResults check_invariants(const MoneyTables& tables,
                                              const Totals& expected) const;

 private:
  Totals totals_;
  std::optional<std::int64_t> overdrawn_owner_;
  // `reserved` minus the open grants, for the owners where that is not 0.
  std::map<std::int64_t, __int128_t> excess_reserved_by_owner_;
};

}  // namespace tessdb::bench
