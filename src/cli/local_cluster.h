#pragma once

// A cluster whose processes run on this machine and whose files are in one directory.

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/reconfigure.h"
#include "common/time.h"
#include "tessdb/status.h"

namespace tessdb {

struct LocalClusterOptions {
  static constexpr int kDefaultNodeCount = 24;
  static constexpr int kDefaultBasePort = 7400;

  std::string directory;
  // For an existing cluster, each of these four must be absent or equal the configured value.
  std::optional<int> node_count;
  std::optional<int> replica_count;
  std::optional<int> worker_count;
  std::optional<int> base_port;
  std::vector<std::string> settings;  // Each is "table.key=value", and is saved in the file.
};

std::filesystem::path get_local_config_path(const std::filesystem::path& directory);

// Creates and initializes the cluster unless it exists, starts every process that is not running,
// and waits until all are live. If the initialization fails, it kills the processes that it
// started.
Status start_local_cluster(const LocalClusterOptions& options, Duration timeout);

// Starts new groups or retires the last ones, so that the cluster has `options.node_count` data
// nodes, and updates its file. Running it again resumes or reverses an interrupted call.
Status resize_local_cluster(const LocalClusterOptions& options,
                            const ReconfigureOptions& reconfigure);

}  // namespace tessdb
