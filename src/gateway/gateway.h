#pragma once

#include <string>

#include "common/time.h"
#include "tessdb/status.h"

namespace tessdb::gateway {

struct GatewayOptions {
  std::string config_path;
  std::string host = "127.0.0.1";
  std::uint16_t port = 5432;
  std::uint16_t metrics_port = 0;  // 0 disables the HTTP endpoints.
  unsigned thread_count = 1;
  // The private key and certificate chain. Empty selects the file of `host` in the cluster's
  // credentials directory.
  std::string certificate_file;
  Duration request_timeout = 10s;
  Duration drain_timeout = 20s;  // Kubernetes kills a process 30 s after SIGTERM.
};

// Serves PostgreSQL clients until SIGTERM or SIGINT, and then ends the process. After SIGTERM, open
// transactions first finish. It waits for the cluster, and returns only if it cannot start.
// Precondition: the process has one thread.
Status run_gateway(const GatewayOptions& options);

}  // namespace tessdb::gateway
