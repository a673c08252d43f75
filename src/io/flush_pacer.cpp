#include "io/flush_pacer.h"

#include <algorithm>

namespace tessdb {
namespace {

constexpr Duration kControlPeriod = 40ms;
constexpr double kMinUtilization = 0.8;
// A thread with shorter iterations keeps up: it only fills its spare time with smaller batches.
constexpr Duration kMinIterationTime = 1ms;
// Admission also shortens the iterations, but leaves requests unread in at least this share of
// them.
constexpr double kMinBacklogShare = 0.25;
constexpr Duration kStep = 100us;

}  // namespace

void FlushPacer::record_paced_flush(Duration peer_interval) {
  ++flush_count_;
  longest_peer_interval_ = std::max(longest_peer_interval_, peer_interval);
}

void FlushPacer::record_iteration(TimePoint start_time, TimePoint end_time) {
  ++iteration_count_;
  busy_time_ += end_time - start_time;
  if (const Duration period = end_time - period_start_; period >= kControlPeriod) {
    adjust_interval(period);
    if (congestion_ != nullptr) {
      congestion_->add_paced_flushes(flush_count_);
      if (busy_time_ > 0ns) {  // Only a worker reports the duration of its iterations.
        congestion_->add_worker_time(busy_time_, period);
      }
    }
    period_start_ = end_time;
    longest_peer_interval_ = 0ns;
    busy_time_ = 0ns;
    flush_count_ = 0;
    iteration_count_ = 0;
    backlog_count_ = 0;
  }
}

void FlushPacer::adjust_interval(Duration period) {
  const bool is_behind = busy_time_ >= kMinIterationTime * iteration_count_ ||
                         backlog_count_ >= kMinBacklogShare * iteration_count_;
  const bool is_saturated = is_behind && busy_time_ > kMinUtilization * period;
  const bool has_costly_flushes = flush_count_ / (period / 1.0s) > min_flush_rate_;
  const Duration change =
      is_saturated && has_costly_flushes ? interval_ / 2 + kStep : -(interval_ / 4 + kStep);
  interval_ = std::clamp(interval_ + change, 0ns, max_interval_);
  longest_interval_ = std::max(interval_, longest_peer_interval_);
}

}  // namespace tessdb
