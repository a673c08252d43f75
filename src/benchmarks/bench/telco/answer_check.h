#pragma once

#include <span>

#include "benchmarks/bench/telco/request_generator.h"
#include "tessdb/value.h"

namespace tessdb::bench::telco {

// Returns true if `values` are a possible answer to `request`: keys match, the profile is intact
// and amounts are possible. `values` are the returned values of all its operations, in order.
bool is_answer_right(const Request& request, std::span<const ValueView> values);

}  // namespace tessdb::bench::telco
