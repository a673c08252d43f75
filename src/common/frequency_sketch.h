#pragma once

#include <array>
#include <cstdint>

namespace tessdb {

// Estimates how often keys have occurred recently. All counters are halved after each
// `kDecayInterval` occurrences.
template <std::size_t kCounterCount, std::size_t kDecayInterval>
class FrequencySketch {
 public:
  // Counts one occurrence and returns the key's estimate.
  std::uint16_t record_key(std::uint64_t key_hash) {
    if (++occurrence_count_ % kDecayInterval == 0) {
      for (std::uint16_t& counter : counters_) {
        counter /= 2;
      }
    }
    return ++counters_[key_hash % kCounterCount];
  }
  [[nodiscard]] std::uint16_t get_estimate(std::uint64_t key_hash) const {
    return counters_[key_hash % kCounterCount];
  }

 private:
  static_assert(2 * kDecayInterval <= UINT16_MAX);

  std::array<std::uint16_t, kCounterCount> counters_{};
  std::size_t occurrence_count_ = 0;
};

}  // namespace tessdb
