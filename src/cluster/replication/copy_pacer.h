#pragma once

#include <array>
#include <deque>
#include <optional>

#include "common/queue_detector.h"
#include "common/settings/replication.h"

namespace tessdb {

enum class CopyKind : std::uint8_t { kRejoin, kMove };

// The byte rate that all copies to and from one worker share. It falls while the commit latency of
// any of the worker's partitions exceeds its level without copies by copy_latency_budget, and rises
// otherwise. It falls below min_copy_bytes_per_second only at its start and while requests queue.
// Not thread-safe.
class CopyPacer {
 public:
  static constexpr double kMoveShare = 1.0 / 3;  // Of the minimum rate and the latency budget.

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

  // Call it before the Registration of a sender. Unless copies run, the rate then starts far below
  // the minimum, which may exceed what the link has left.
  void begin_slow_start();
  // Sets a latency that counts as no queue, in addition to the usual one. See PauseMeter.
  void set_extra_tolerance(Duration tolerance) { extra_tolerance_ = tolerance; }
  void record_commit_latency(Duration latency, TimePoint now);
  [[nodiscard]] bool is_congested() const { return queue_detector_.is_last_answer_late(); }

 private:
  struct Commit {
    Duration latency{};
    TimePoint end_time;
  };

  std::uint32_t& get_copy_count(CopyKind kind) {
    return copy_counts_[static_cast<std::size_t>(kind)];
  }
  // Returns the share of the minimum rate and of the latency budget that the copies get.
  double get_priority_factor();
  double get_min_bytes_per_second();
  bool has_copies() {
    return get_copy_count(CopyKind::kRejoin) + get_copy_count(CopyKind::kMove) > 0;
  }
  // `fastest` is absent for a window without a commit.
  void update_congestion(std::optional<Commit> fastest, TimePoint now);
  void record_baseline_latency(Duration latency);
  // Uses the latency of the window that has ended before `now`, if one has.
  void advance_window(TimePoint now);
  // Returns the upper quartile of `baseline_latencies_`, which ignores a failover before the copy.
  [[nodiscard]] Duration find_baseline_latency() const;

  std::uint32_t worker_count_;
  Duration latency_budget_;
  double max_bytes_per_second_;
  double min_rejoin_bytes_per_second_;
  double bytes_per_second_ = 0;
  // The minimum rate of a rejoin that applies now. It grows quickly up to the second value.
  double congestion_bytes_per_second_ = min_rejoin_bytes_per_second_;
  double slow_start_end_bytes_per_second_ = min_rejoin_bytes_per_second_;
  QueueDetector queue_detector_;               // Gets the fastest commit of each window.
  std::optional<TimePoint> lowest_rate_time_;  // Since then, the rate is near its lowest value.
  Duration tolerated_latency_{};               // Requests have queued that long at the lowest rate.
  Duration extra_tolerance_{};
  std::array<std::uint32_t, 2> copy_counts_{};  // Indexed by CopyKind.

  TimePoint window_end_time_;
  Duration window_latency_{};  // The highest in the current window.
  std::optional<Commit> fastest_commit_;
  std::deque<Duration> baseline_latencies_;  // Of the last windows with a commit and no copy.
};

}  // namespace tessdb
