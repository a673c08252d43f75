#pragma once

#include "benchmarks/bench/charging/request.h"
#include "benchmarks/bench/dataset.h"
#include "benchmarks/bench/money/ledger.h"

namespace tessdb::bench::charging {

inline const MoneyTables kMoneyTables{"account", "data_session", "account_id", "charging_ledger"};

std::vector<TableSchema> make_schemas();

// Inserts the device at `index` and its share of the accounts, tariffs and open sessions. `loaders`
// corresponds to make_schemas().
void insert_device(const Population& population, std::uint32_t index, Random& random,
                   TableLoaders& loaders);

// Returns the open sessions of one snapshot.
Result<std::vector<Session>> scan_sessions(Client& client);

}  // namespace tessdb::bench::charging
