#pragma once

#include <ctime>
#include <map>
#include <optional>
#include <string>

#include "common/metrics.h"

namespace tessdb {

// Returns the metrics in the Prometheus text format, with the prefix "tessdb_" and the key of their
// registry as the label `thread`.
//
// A registry name may end in labels: NAME{KEY="VALUE",...}. The counters NAME_bucket{le="BOUND"},
// of which each observation increments exactly one, and NAME_sum form the histogram NAME.
std::string format_prometheus_metrics(
    const std::map<std::string, const MetricRegistry*>& registry_by_thread);

// Adds the expiry time of a process's certificates to `metrics`, unless it uses none.
void report_certificate_expiry(std::optional<std::time_t> time, MetricRegistry& metrics);

}  // namespace tessdb
