#pragma once

#include "benchmarks/bench/dataset.h"

namespace tessdb::bench::policy {

// Programs with shapes that telco and charging lack: a guard, a loop over a subscriber's bundles,
// insertion and deletion with a unique key, and the replacement of a 1 KB state. A run has one
// driver and needs freshly loaded tables.
std::unique_ptr<Dataset> create_dataset(std::uint32_t subscriber_count);

}  // namespace tessdb::bench::policy
