#pragma once

#include <map>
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

}  // namespace tessdb
