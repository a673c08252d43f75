#pragma once

#include <algorithm>

#include "common/settings/durability.h"

namespace tessdb {

// Counts the log that checkpoints must keep up with. The bound on disk use applies up to a log rate
// of a quarter of checkpoint_max_bytes_per_second. Beyond that rate, a node with several workers
// keeps a longer log instead of writing checkpoints faster: up to as much for each worker as a node
// with one worker keeps.
class LogClock {
 public:
  LogClock(const DurabilitySettings& settings, std::uint32_t worker_count)
      : bytes_per_second_(static_cast<double>(settings.checkpoint_max_bytes_per_second) / 4),
        worker_count_(worker_count) {}

  // `appended_bytes` is the size of the whole log so far. That of the first call counts in full.
  void advance(std::uint64_t appended_bytes, TimePoint now) {
    const std::uint64_t new_bytes = appended_bytes - std::exchange(appended_bytes_, appended_bytes);
    if (time_ == kNever) {
      counted_bytes_ = new_bytes;
      time_ = now;
      return;
    }
    // The log arrives in batches, so the rate is averaged over a second.
    const double seconds = (now - std::exchange(time_, now)) / 1.0s;
    credit_bytes_ = std::min(credit_bytes_ + seconds * bytes_per_second_, bytes_per_second_);
    const std::uint64_t covered_bytes =
        std::min(new_bytes, static_cast<std::uint64_t>(credit_bytes_));
    const std::uint64_t bytes = std::max(covered_bytes, new_bytes / worker_count_);
    credit_bytes_ -= static_cast<double>(covered_bytes);
    counted_bytes_ += bytes;
  }

  [[nodiscard]] std::uint64_t get_counted_bytes() const { return counted_bytes_; }
  [[nodiscard]] std::uint64_t get_appended_bytes() const { return appended_bytes_; }

 private:
  double bytes_per_second_;
  std::uint32_t worker_count_;
  double credit_bytes_ = bytes_per_second_;
  TimePoint time_ = kNever;
  std::uint64_t appended_bytes_ = 0;
  std::uint64_t counted_bytes_ = 0;
};

}  // namespace tessdb
