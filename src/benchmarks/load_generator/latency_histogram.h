#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "common/time.h"

namespace tessdb::bench {

// A log-linear histogram. Quantiles are rounded up, by at most 1 us or 0.8%.
class LatencyHistogram {
 public:
  void record_latency(Duration latency) {
    const auto microseconds =
        static_cast<std::uint32_t>(std::clamp<std::int64_t>(latency / 1us, 0, UINT32_MAX));
    const int shift = std::bit_width(microseconds / (2 * kBucketsPerOctave));
    ++buckets_[shift * kBucketsPerOctave + (microseconds >> shift)];
    ++sample_count_;
    maximum_ = std::max(maximum_, latency);
  }

  void merge_samples(const LatencyHistogram& other);

  // Returns the latency that `fraction` of the samples do not exceed; 0 without samples.
  [[nodiscard]] Duration get_quantile(double fraction) const;
  [[nodiscard]] Duration get_maximum() const { return maximum_; }
  [[nodiscard]] std::uint64_t get_sample_count() const { return sample_count_; }

 private:
  static constexpr std::uint32_t kBucketsPerOctave = 128;

  std::array<std::uint64_t, 26 * kBucketsPerOctave> buckets_{};  // Covers 2^32 microseconds.
  std::uint64_t sample_count_ = 0;
  Duration maximum_{};
};

}  // namespace tessdb::bench
