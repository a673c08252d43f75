#pragma once

#include "bench/table_checks.h"
#include "bench/telco/ledger.h"

namespace tessdb::bench::telco {

// Returns an Accumulator on which add_amount(imsi, account, amount) was called for each amount of
// one snapshot of the database.
template <typename Accumulator>
Result<Accumulator> scan_accounts(Client& client) {
  Accumulator accumulator;
  const auto add_subscriber = [&](std::span<const ValueView> row) {
    accumulator.add_amount(row[0].get_int64(), Account::kBalance, row[1].get_int64());
    accumulator.add_amount(row[0].get_int64(), Account::kReserved, row[2].get_int64());
    accumulator.add_amount(row[0].get_int64(), Account::kSpent, row[3].get_int64());
  };
  const auto add_session = [&](std::span<const ValueView> row) {
    accumulator.add_amount(row[0].get_int64(), Account::kGranted, row[1].get_int64());
  };
  TESSDB_RETURN_IF_ERROR(transfer::retry_interrupted_scan([&] {
    accumulator = {};
    return scan_rows(client,
                     {{"subscriber", {"imsi", "balance", "reserved", "spent"}, add_subscriber},
                      {"call_session", {"imsi", "granted"}, add_session}});
  }));
  return accumulator;
}

}  // namespace tessdb::bench::telco
