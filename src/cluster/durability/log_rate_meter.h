#pragma once

#include <algorithm>

#include "common/config.h"

namespace tessdb {

// Estimates the rate at which a disk syncs log records, while that disk is slow.
class LogRateMeter {
 public:
  LogRateMeter(const DurabilitySettings& settings, std::uint32_t worker_count)
      : settings_(settings), worker_count_(worker_count) {}

  void record_batch(std::uint64_t byte_count, TimePoint start_time, TimePoint now) {
    const Duration duration = std::max<Duration>(now - start_time, 1us);
    const auto rate =
        static_cast<std::uint64_t>(static_cast<double>(byte_count) / (duration / 1.0s));
    // A short batch mostly measures the latency of the sync, so its rate is only a lower bound.
    if (duration < settings_.epoch_interval) {
      bytes_per_second_ = std::max(bytes_per_second_, rate);
    } else {
      has_slow_large_batch_ = (has_slow_large_batch_ && now < expiry_time_) ||
                              2 * byte_count >= get_lowest_limit(settings_);
      bytes_per_second_ = std::max(rate, now < expiry_time_ ? bytes_per_second_ / 2 : 0);
      expiry_time_ = now + settings_.max_durable_lag;
    }
  }

  // `byte_count` includes padding, so the batches of an idle node also show what the disk can do.
  void record_write(std::uint64_t byte_count, TimePoint start_time, TimePoint now) {
    const Duration duration = std::max<Duration>(now - start_time, 1us);
    const auto limit = static_cast<std::uint64_t>(static_cast<double>(byte_count) *
                                                  (settings_.max_durable_lag / 5.0 / duration));
    if (duration < settings_.epoch_interval && limit >= get_peak_limit(now)) {
      peak_limit_ = limit;
      peak_expiry_time_ = now + settings_.max_durable_lag;
    }
  }

  // Returns the backlog limit for the highest rate of the recent short writes, or 0 without one.
  [[nodiscard]] std::uint64_t get_peak_limit(TimePoint now) const {
    return now < peak_expiry_time_ ? peak_limit_ : 0;
  }

  // Returns the backlog limit of a disk that was not slow, and has now been busy with one operation
  // for `duration`. A fast disk keeps a high limit through a short stall.
  static std::uint64_t estimate_stall_limit(const DurabilitySettings& settings,
                                            std::uint32_t worker_count, std::uint64_t peak_limit,
                                            Duration duration) {
    const double epoch_count = std::max(1.0, 1.0 * duration / settings.epoch_interval);
    return std::max(
        get_initial_limit(settings, worker_count, peak_limit),
        static_cast<std::uint64_t>(static_cast<double>(peak_limit) / epoch_count / epoch_count));
  }

  // Returns how many bytes of records may wait for the disk, or 0 for no limit. A commit waits for
  // about three syncs until it is durable, so each may take a fifth of `max_durable_lag`.
  [[nodiscard]] std::uint64_t get_backlog_limit(TimePoint now) const {
    const auto limit = static_cast<std::uint64_t>(static_cast<double>(bytes_per_second_) *
                                                  (settings_.max_durable_lag / 5.0s));
    const std::uint64_t min_limit =
        has_slow_large_batch_ ? get_lowest_limit(settings_)
                              : get_initial_limit(settings_, worker_count_, get_peak_limit(now));
    return now < expiry_time_ ? std::max(limit, min_limit) : 0;
  }

  // The backlog shrinks only when a batch ends, so a batch is no larger than its limit.
  [[nodiscard]] std::uint64_t get_batch_limit(TimePoint now) const {
    const std::uint64_t limit = get_backlog_limit(now);
    const std::uint64_t max_limit = worker_count_ * settings_.log_batch_bytes;
    return limit > 0 && limit < max_limit ? limit : max_limit;
  }

 private:
  static std::uint64_t get_lowest_limit(const DurabilitySettings& settings) {
    return std::min<std::uint64_t>(settings.log_batch_bytes, 256 * kKiB);
  }
  // Applies until a large batch has shown the rate. Each worker gets a share of it, and one busy
  // worker logs a tenth of log_batch_bytes in an epoch.
  static std::uint64_t get_initial_limit(const DurabilitySettings& settings,
                                         std::uint32_t worker_count, std::uint64_t peak_limit) {
    return peak_limit == 0 ? settings.log_batch_bytes
                           : std::clamp<std::uint64_t>(peak_limit, get_lowest_limit(settings),
                                                       worker_count * settings.log_batch_bytes);
  }

  const DurabilitySettings& settings_;
  std::uint32_t worker_count_;
  std::uint64_t bytes_per_second_ = 0;
  bool has_slow_large_batch_ = false;  // One slow sync of a few records does not show a low rate.
  TimePoint expiry_time_ = TimePoint::min();
  std::uint64_t peak_limit_ = 0;
  TimePoint peak_expiry_time_ = TimePoint::min();
};

}  // namespace tessdb
