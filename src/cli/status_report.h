#pragma once

#include <nlohmann/json.hpp>

#include "cli/cluster_session.h"
#include "common/config.h"

namespace tessdb {

// Returns the object that docs/reference/commands.md describes for `status --json --metrics`.
nlohmann::ordered_json make_status_report(const ClusterSession& session,
                                          const std::string& config_path,
                                          const ClusterStatus& status);

// Adds to `report` the request rate and latency of each node between two samples of its metrics.
void add_request_statistics(const ClusterStatus& previous, const ClusterStatus& current,
                            Duration elapsed, nlohmann::ordered_json& report);

// Returns `report` as a summary and a table with one row for each node.
std::string format_status_report(const nlohmann::ordered_json& report);

}  // namespace tessdb
