#pragma once

#include <array>
#include <bit>

#include "common/metrics.h"
#include "common/time.h"

namespace tessdb::gateway {

// The histogram of the time from the arrival of a client's request until its ReadyForQuery.
class LatencyMetric {
 public:
  explicit LatencyMetric(MetricRegistry& metrics)
      : sum_(metrics.get_counter("gateway_latency_microseconds_sum", kHelp)) {
    for (std::size_t index = 0; index < buckets_.size(); ++index) {
      const std::string bound =
          index + 1 == buckets_.size() ? "+Inf" : std::to_string(kFirstBound << index);
      buckets_[index] =
          &metrics.get_counter("gateway_latency_microseconds_bucket{le=\"" + bound + "\"}", kHelp);
    }
  }

  void record_latency(Duration latency) {
    const std::uint64_t microseconds = std::max<std::int64_t>(latency / 1us, 1);
    const std::size_t index = std::bit_width((microseconds - 1) / kFirstBound);
    buckets_[std::min(index, buckets_.size() - 1)]->add();
    sum_.add(latency / 1us);
  }

 private:
  static constexpr const char* kHelp = "Time from a request of a SQL client to its ReadyForQuery";
  static constexpr std::uint64_t kFirstBound = 125;

  Metric& sum_;
  std::array<Metric*, 18> buckets_{};
};

}  // namespace tessdb::gateway
