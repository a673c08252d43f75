#pragma once

#include <array>
#include <bit>

#include "common/metrics.h"
#include "common/time.h"
#include "protocol/client_messages.h"

namespace tessdb {

// The metrics that are updated for many requests. Rare events look up their counter by name.
class TransactionMetrics {
 public:
  explicit TransactionMetrics(MetricRegistry& registry);

  void count_refusal(RefusalReason reason) { refusals_[static_cast<std::size_t>(reason)]->add(); }

  void record_latency(Duration latency) {
    const auto microseconds = std::max<std::uint64_t>(latency / 1us, 1);
    const std::size_t bucket = std::bit_width((microseconds - 1) / kFirstBucketMicroseconds);
    latency_buckets_[std::min(bucket, latency_buckets_.size() - 1)]->add();
    latency_sum_.add(microseconds);
  }

  Metric& reads;
  Metric& commits;
  Metric& aborts;
  Metric& multi_partition_commits;
  Metric& one_round_reads;
  Metric& unconfirmed_reads;
  Metric& handoffs;
  Metric& resent_writes;
  Metric& lock_waits;
  Metric& admission_waits;
  Metric& status_requests;
  Metric& retries;
  Metric& forwarded_requests;

 private:
  static constexpr std::uint64_t kFirstBucketMicroseconds = 64;  // Each further bound doubles.

  std::array<Metric*, static_cast<std::size_t>(RefusalReason::kGroupOffline) + 1> refusals_{};
  std::array<Metric*, 16> latency_buckets_{};
  Metric& latency_sum_;
};

}  // namespace tessdb
