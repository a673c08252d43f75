#pragma once

#include "benchmarks/bench/dataset.h"

namespace tessdb::bench::tatp {

std::unique_ptr<Dataset> create_dataset(std::uint32_t subscriber_count);

}  // namespace tessdb::bench::tatp
