#pragma once

#include "common/topology.h"
#include "tessdb/status.h"

namespace tessdb::bench {

struct MeasurementOptions {
  UniformShape shape{.group_count = 2, .partitions_per_worker = 2};
  std::string type_name;  // Empty selects the mix and each of its types.
  std::uint32_t subscriber_count = 400'000;
  std::uint32_t transaction_count = 200'000;
  std::uint32_t batch_size = 10;
};

// Loads `workload` into an InProcessCluster, runs it and prints the cost of each type. Fails if a
// transaction fails, if an answer is wrong, or if the tables break an invariant afterwards.
Status measure_workload(const std::string& workload, const MeasurementOptions& options);

}  // namespace tessdb::bench
