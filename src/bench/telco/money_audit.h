#pragma once

#include <map>

#include "bench/dataset.h"
#include "bench/telco/ledger.h"

namespace tessdb::bench::telco {

// Checks the amounts of one snapshot of the database.
class MoneyAudit {
 public:
  void add_amount(std::int64_t imsi, Account account, std::int64_t amount);
  [[nodiscard]] CheckResults check_invariants(const Population& population) const;

 private:
  std::uint64_t subscriber_count_ = 0;
  __int128_t total_amount_ = 0;
  std::optional<std::int64_t> overdrawn_imsi_;
  // `reserved` minus the open grants, for the subscribers where that is not 0.
  std::map<std::int64_t, __int128_t> excess_reserved_by_imsi_;
};

}  // namespace tessdb::bench::telco
