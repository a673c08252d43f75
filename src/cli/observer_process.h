#pragma once

#include <string>

#include "common/config.h"

namespace tessdb {

struct ObserverOptions {
  double delay_seconds = 3;
  std::string metrics_host = "127.0.0.1";
  std::uint16_t metrics_port = 0;
};

// Runs the observer of the two sites, to one of which `config` belongs. Returns only after an
// error.
Status run_observer(const ClusterConfig& config, const ObserverOptions& options);

}  // namespace tessdb
