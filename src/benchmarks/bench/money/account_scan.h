#pragma once

#include "benchmarks/bench/money/ledger.h"
#include "benchmarks/bench/table_checks.h"

namespace tessdb::bench {

// Returns an Accumulator on which add_amount(owner, account, amount) was called for each amount of
// one snapshot of the database.
template <typename Accumulator>
Result<Accumulator> scan_accounts(Client& client, const MoneyTables& tables) {
  Accumulator accumulator;
  const auto add_owner = [&](std::span<const ValueView> row) {
    accumulator.add_amount(row[0].get_int64(), Account::kBalance, row[1].get_int64());
    accumulator.add_amount(row[0].get_int64(), Account::kReserved, row[2].get_int64());
    accumulator.add_amount(row[0].get_int64(), Account::kSpent, row[3].get_int64());
  };
  const auto add_session = [&](std::span<const ValueView> row) {
    accumulator.add_amount(row[0].get_int64(), Account::kGranted, row[1].get_int64());
  };
  TESSDB_RETURN_IF_ERROR(transfer::retry_interrupted_scan([&] {
    accumulator = {};
    return scan_rows(
        client,
        {{tables.owner_table, {tables.owner_column, "balance", "reserved", "spent"}, add_owner},
         {tables.session_table, {tables.owner_column, "granted"}, add_session}});
  }));
  return accumulator;
}

}  // namespace tessdb::bench
