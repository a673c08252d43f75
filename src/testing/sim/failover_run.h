#pragma once

#include "testing/sim/random_run.h"

namespace tessdb::sim {

// Runs two sites and an observer with automatic failover through faults that `seed` selects. After
// a single fault, clients must commit without an operator. After any faults, SitePair::finish
// checks the history. Of `options`, only the trace level applies.
RunResult run_failover_seed(std::uint64_t seed, const RunOptions& options);

}  // namespace tessdb::sim
