#pragma once

#include <array>
#include <deque>

#include "common/settings/replication.h"

namespace tessdb {

enum class CopyKind : std::uint8_t { kRejoin, kMove };

// The byte rate that all copies to and from one worker share. It falls while the commit latency of
// any of the worker's partitions exceeds its level without copies by copy_latency_budget, and rises
// otherwise. It falls below min_copy_bytes_per_second only while requests queue. Not thread-safe.
class CopyPacer {
 public:
  // Counts one running copy for as long as it exists.
  class Registration {
   public:
    Registration(CopyPacer& pacer, CopyKind kind);
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration() { --pacer_.get_copy_count(kind_); }

    // Returns this copy's share of the rate. That of a move is 0 during a rejoin.
    std::uint64_t get_bytes_per_second(TimePoint now);

   private:
    CopyPacer& pacer_;
    CopyKind kind_;
  };

  // The worker gets an equal share of the node's limits in `settings`.
  CopyPacer(const ReplicationSettings& settings, std::uint32_t worker_count);

  void record_commit_latency(Duration latency, TimePoint now);

 private:
  std::uint32_t& get_copy_count(CopyKind kind) {
    return copy_counts_[static_cast<std::size_t>(kind)];
  }
  // Returns the share of the minimum rate and of the latency budget that the copies get.
  double get_priority_factor();
  double get_min_bytes_per_second();
  void update_congestion(Duration latency);
  void record_baseline_latency(Duration latency);
  // Uses the latency of the window that has ended before `now`, if one has.
  void advance_window(TimePoint now);
  // Returns the upper quartile of `baseline_latencies_`, which ignores a failover before the copy.
  [[nodiscard]] Duration find_baseline_latency() const;

  Duration latency_budget_;
  double max_bytes_per_second_;
  double min_rejoin_bytes_per_second_;
  double bytes_per_second_ = 0;
  double congestion_factor_ = 1;                // The part of the minimum rate that applies.
  std::int64_t slowest_window_count_ = 0;       // For how long that has been near its lowest value.
  std::array<std::uint32_t, 2> copy_counts_{};  // Indexed by CopyKind.

  TimePoint window_end_time_;
  Duration window_latency_{};                // The highest in the current window.
  std::deque<Duration> baseline_latencies_;  // Of the last windows with a commit and no copy.
};

}  // namespace tessdb
