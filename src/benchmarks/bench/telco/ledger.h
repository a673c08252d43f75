#pragma once

#include "benchmarks/bench/money/ledger.h"
#include "benchmarks/bench/telco/request_generator.h"

namespace tessdb::bench::telco {

// Adds the changes of a committed transaction. For reserve_credit, `amount` is the grant;
// otherwise it is request.amount.
void add_transaction(Ledger& ledger, const Request& request, std::int64_t amount);

}  // namespace tessdb::bench::telco
