#pragma once

#include "common/metrics.h"
#include "protocol/view.h"

namespace tessdb {

// Counts the suspensions, promotions, admissions, failures and other changes between two
// consecutive views. Only the proposer calls it, so the sums over a cluster count each change once.
void count_view_changes(MetricRegistry& metrics, const View& previous, const View& next);

// Sets the gauges that describe `process` and its group in `view`.
void set_view_gauges(MetricRegistry& metrics, const View& view, Member process);

}  // namespace tessdb
