#pragma once

#include <algorithm>

#include "io/congestion_pacer.h"

namespace tessdb {

// Chooses the shortest time between two writes of paced frames to one connection.
//
// A worker's links grow with the cluster, so its batches shrink until packets cost more than the
// transactions in them. The interval therefore rises while the thread falls behind its input, and
// falls to zero while it keeps up. See journal/scaling.md. Not thread-safe.
class FlushPacer {
 public:
  // The interval is at least that of `congestion`, which may be null and must outlive this object.
  explicit FlushPacer(const NetworkSettings& settings, CongestionPacer* congestion = nullptr)
      : max_interval_(settings.max_flush_interval),
        min_flush_rate_(settings.min_flush_rate),
        congestion_(congestion) {}

  // Counts a write that a longer interval could have postponed, to a peer that asks for
  // `peer_interval`.
  void record_paced_flush(Duration peer_interval);
  // Counts an iteration that has left requests unread.
  void record_input_backlog() { ++backlog_count_; }
  void record_iteration(TimePoint start_time, TimePoint end_time);

  [[nodiscard]] Duration get_interval() const {
    return std::max(interval_, get_congestion_interval());
  }
  [[nodiscard]] Duration get_congestion_interval() const {
    return congestion_ != nullptr ? congestion_->get_interval() : 0ns;
  }
  // Returns CongestionPacer::get_reply_interval, or zero unless the congestion sets the interval.
  [[nodiscard]] Duration get_reply_interval() const {
    return get_congestion_interval() > interval_ ? congestion_->get_reply_interval() : 0ns;
  }
  // Includes the intervals of the peers that were recently written to.
  [[nodiscard]] Duration get_longest_interval() const {
    return std::max(longest_interval_, get_congestion_interval());
  }

 private:
  void adjust_interval(Duration period);

  Duration max_interval_;
  std::uint32_t min_flush_rate_;
  CongestionPacer* congestion_;
  Duration interval_{};
  Duration longest_interval_{};

  // These describe the current control period.
  TimePoint period_start_;
  Duration longest_peer_interval_{};
  Duration busy_time_{};
  std::int64_t flush_count_ = 0;
  std::int64_t iteration_count_ = 0;
  std::int64_t backlog_count_ = 0;
};

}  // namespace tessdb
