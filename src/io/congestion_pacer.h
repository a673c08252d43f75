#pragma once

#include <atomic>
#include <cstdint>
#include <optional>

#include "common/settings/network.h"

namespace tessdb {

// Chooses one flush interval for all links of a process whose host limits the packet rate.
//
// Virtual networks spend the time of a packet outside the sending thread, so the FlushPacer does
// not see it. Their sign is a queue before every path: even the round trip to the nearest process
// rises. The interval then keeps the paced writes at `congested_flush_rate`, but stays within a
// multiple of that queue's delay. A rise that does not depend on the pacing is a longer path, and
// causes none after two minutes. See journal/congestion_pacing.md.
class CongestionPacer {
 public:
  explicit CongestionPacer(const NetworkSettings& settings)
      : max_interval_(settings.max_flush_interval), target_rate_(settings.congested_flush_rate) {}

  // These two are thread-safe.
  void add_paced_flushes(std::int64_t count) {
    flush_count_.fetch_add(count, std::memory_order_relaxed);
  }
  [[nodiscard]] Duration get_interval() const { return interval_.load(std::memory_order_relaxed); }

  // One thread calls it about every 100 ms, with the round trip to the nearest other process.
  void adjust_interval(Duration link_delay, TimePoint now);

 private:
  struct Window {
    Duration duration{};
    Duration lowest_link_delay = Duration::max();
    bool has_load = false;  // The writes of this process may have caused a queue.
  };

  // `load` is the ratio of the write rate in the last `period` to `congested_flush_rate`.
  void update_windows(Duration link_delay, double load, Duration period);
  [[nodiscard]] Duration estimate_queue_delay(Duration link_delay) const;

  const Duration max_interval_;
  const std::uint32_t target_rate_;
  std::atomic<std::int64_t> flush_count_ = 0;
  std::atomic<Duration> interval_{};
  Duration lowest_link_delay_ = Duration::max();  // Since the last window without load began.
  Window window_;
  Window previous_window_;
  Duration queue_delay_{};  // Its recent peak.
  std::optional<TimePoint> adjustment_time_;
};

}  // namespace tessdb
