#pragma once

#include "benchmarks/bench/dataset.h"

namespace tessdb::bench::charging {

std::unique_ptr<Dataset> create_dataset(std::uint32_t device_count);

}  // namespace tessdb::bench::charging
