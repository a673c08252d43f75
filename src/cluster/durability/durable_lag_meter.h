#pragma once

#include <array>
#include <deque>

#include "common/ids.h"
#include "common/metrics.h"
#include "common/time.h"

namespace tessdb {

// Exports the time from the opening of an epoch until it is reported durable, which is an upper
// bound of that delay for each commit of the epoch.
class DurableLagMeter {
 public:
  explicit DurableLagMeter(MetricRegistry& metrics);

  void record_epochs(Epoch announced, Epoch durable, TimePoint now);

 private:
  static constexpr std::array kBucketBoundsMs{100, 130, 170, 200, 300, 500, 1000, 5000};

  struct OpenedEpoch {
    Epoch epoch;
    TimePoint time;
  };

  std::deque<OpenedEpoch> pending_epochs_;
  Metric& lag_;
  Metric& delay_sum_;
  std::array<Metric*, kBucketBoundsMs.size() + 1> delay_buckets_{};
};

}  // namespace tessdb
