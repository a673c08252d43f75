#include "benchmarks/load_generator/latency_histogram.h"

namespace tessdb::bench {

void LatencyHistogram::merge_samples(const LatencyHistogram& other) {
  for (std::size_t index = 0; index < buckets_.size(); ++index) {
    buckets_[index] += other.buckets_[index];
  }
  sample_count_ += other.sample_count_;
  maximum_ = std::max(maximum_, other.maximum_);
}

Duration LatencyHistogram::get_quantile(double fraction) const {
  std::uint64_t cumulative_count = 0;
  for (std::size_t index = 0; index < buckets_.size(); ++index) {
    cumulative_count += buckets_[index];
    if (cumulative_count >= fraction * sample_count_) {
      const std::size_t shift = std::max<std::size_t>(index / kBucketsPerOctave, 1) - 1;
      const std::chrono::microseconds bucket_end((index - shift * kBucketsPerOctave + 1) << shift);
      return std::min<Duration>(bucket_end, maximum_);
    }
  }
  return maximum_;
}

}  // namespace tessdb::bench
