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
// rises. The interval then keeps the paced writes within a budget, but stays within a multiple of
// that queue's delay. The budget is `congested_flush_rate` while the workers need the CPUs, and a
// multiple of it while they are mostly idle. A rise that does not depend on the pacing is a longer
// path, and causes none after two minutes. See journal/congestion_pacing.md and
// journal/round_trips.md.
class CongestionPacer {
 public:
  explicit CongestionPacer(const NetworkSettings& settings)
      : max_interval_(settings.max_flush_interval),
        min_target_rate_(settings.congested_flush_rate) {}

  // These four are thread-safe.
  void add_worker_time(Duration busy_time, Duration period) {
    busy_nanoseconds_.fetch_add(busy_time.count(), std::memory_order_relaxed);
    worker_nanoseconds_.fetch_add(period.count(), std::memory_order_relaxed);
  }
  void add_paced_flushes(std::int64_t count) {
    flush_count_.fetch_add(count, std::memory_order_relaxed);
  }
  [[nodiscard]] Duration get_interval() const { return interval_.load(std::memory_order_relaxed); }
  // Returns the time between two writes to a client that sends nothing meanwhile.
  [[nodiscard]] Duration get_reply_interval() const {
    return reply_interval_.load(std::memory_order_relaxed);
  }

  // One thread calls it about every 100 ms, with the round trip to the nearest other process.
  void adjust_interval(Duration link_delay, TimePoint now);

 private:
  struct Window {
    Duration duration{};
    Duration lowest_link_delay = Duration::max();
    bool has_load = false;  // The writes of this process may have caused a queue.
  };

  void update_utilization();
  // Interpolates by the workers' utilization.
  [[nodiscard]] double select_by_utilization(double idle_value, double busy_value) const;
  // `load` is the ratio of the write rate in the last `period` to the budget.
  void update_windows(Duration link_delay, double load, Duration period);
  [[nodiscard]] Duration estimate_queue_delay(Duration link_delay) const;

  const Duration max_interval_;
  const std::uint32_t min_target_rate_;
  std::atomic<std::int64_t> busy_nanoseconds_ = 0;
  std::atomic<std::int64_t> worker_nanoseconds_ = 0;
  double utilization_ = 0;  // Of the workers, exponentially weighted.
  std::atomic<std::int64_t> flush_count_ = 0;
  std::atomic<Duration> interval_{};
  std::atomic<Duration> reply_interval_{};
  Duration lowest_link_delay_ = Duration::max();  // Since the last window without load began.
  Window window_;
  Window previous_window_;
  Duration queue_delay_{};  // Its recent peak.
  std::optional<TimePoint> adjustment_time_;
};

}  // namespace tessdb
