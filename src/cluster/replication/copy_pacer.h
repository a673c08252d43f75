#pragma once

#include <algorithm>

#include "common/time.h"

namespace tessdb {

// Spaces the pieces of a copy so that the commit latency stays within a budget above its level
// before the copy. The interval is bounded, so a copy always completes.
class CopyPacer {
 public:
  static constexpr Duration kMaxInterval = 1ms;

  explicit CopyPacer(Duration latency_budget) : latency_budget_(latency_budget) {}

  void record_commit_latency(Duration latency, bool is_copying) {
    recent_latency_ += (latency - recent_latency_) / 8;
    has_new_sample_ = true;
    if (!is_copying) {
      baseline_latency_ = recent_latency_;
    }
  }

  void record_piece(TimePoint now) {
    constexpr Duration kMinInterval = 20us;
    const bool is_over_budget =
        has_new_sample_ && recent_latency_ > baseline_latency_ + latency_budget_;
    interval_ =
        is_over_budget ? std::clamp(2 * interval_, kMinInterval, kMaxInterval) : interval_ * 3 / 4;
    has_new_sample_ = false;
    next_piece_time_ = now + interval_;
  }

  [[nodiscard]] TimePoint get_next_piece_time() const { return next_piece_time_; }

 private:
  Duration latency_budget_;
  Duration recent_latency_{};
  Duration baseline_latency_{};
  Duration interval_{};
  bool has_new_sample_ = false;
  TimePoint next_piece_time_;
};

}  // namespace tessdb
