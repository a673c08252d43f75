#pragma once

#include <cstdint>

#include "common/buffer.h"

namespace tessdb {

// A larger step, vote or reply is bulk traffic.
inline constexpr std::size_t kMaxNormalTrafficSize = 8 * kKiB;

// Each class has its own limits, so that an excess of bulk traffic delays no normal transaction.
enum class TrafficClass : std::uint8_t {
  kNormal,
  kBulk,
  kQueued,  // The slots of a LargeRequestQueue bound it.
};

// A moving mean of the bytes that one step, handoff or single-partition request transfers.
class TransferSizeMeter {
 public:
  explicit TransferSizeMeter(std::size_t initial_size = 0) : scaled_size_(initial_size * kScale) {}

  void record_size(std::size_t size) { scaled_size_ += size - get_mean_size(); }

  [[nodiscard]] std::size_t get_mean_size() const { return scaled_size_ / kScale; }
  [[nodiscard]] TrafficClass get_traffic_class() const {
    return get_mean_size() > kMaxNormalTrafficSize ? TrafficClass::kBulk : TrafficClass::kNormal;
  }

 private:
  static constexpr std::size_t kScale = 8;  // The inverse of a sample's weight.

  std::size_t scaled_size_;
};

}  // namespace tessdb
