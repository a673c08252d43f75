#include "cluster/replication/copy_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

namespace tessdb {
namespace {

constexpr Duration kLatencyWindow = 10ms;
constexpr std::size_t kBaselineWindowCount = 64;
// The rate settles where at most one window in 36 exceeds the budget.
constexpr double kRateIncreaseFactor = 1.02;
constexpr double kMaxRateDecreaseFactor = 0.5;
// Requests queue if every commit of several round trips exceeds the baseline by this many latency
// budgets. A large statement or a pause delays only the commits around it.
constexpr int kCongestionBudgetCount = 10;
constexpr Duration kMaxQueueDrainTime = 3s;
constexpr double kSlowStartFactor = 1.2;
// Both are for the whole node.
constexpr double kLowestBytesPerSecond = 128 * kKiB;
constexpr double kInitialBytesPerSecond = 512 * kKiB;

}  // namespace

CopyPacer::Registration::Registration(CopyPacer& pacer, CopyKind kind)
    : pacer_(pacer), kind_(kind) {
  ++pacer_.get_copy_count(kind_);
}

std::uint64_t CopyPacer::Registration::get_bytes_per_second(TimePoint now) {
  pacer_.advance_window(now);
  if (kind_ == CopyKind::kMove && pacer_.get_copy_count(CopyKind::kRejoin) > 0) {
    return 0;
  }
  const double bytes_per_second =
      std::max(pacer_.bytes_per_second_, pacer_.get_min_bytes_per_second());
  return static_cast<std::uint64_t>(std::ceil(bytes_per_second / pacer_.get_copy_count(kind_)));
}

CopyPacer::CopyPacer(const ReplicationSettings& settings, std::uint32_t worker_count)
    : worker_count_(worker_count),
      latency_budget_(settings.copy_latency_budget),
      max_bytes_per_second_(static_cast<double>(settings.max_copy_bytes_per_second) / worker_count),
      min_rejoin_bytes_per_second_(static_cast<double>(settings.min_copy_bytes_per_second) /
                                   worker_count) {}

// A group lacks a replica until its rejoin ends, whereas a move can wait.
double CopyPacer::get_priority_factor() {
  return get_copy_count(CopyKind::kRejoin) > 0 ? 1 : kMoveShare;
}

double CopyPacer::get_min_bytes_per_second() {
  return std::min(get_priority_factor() * congestion_bytes_per_second_, max_bytes_per_second_);
}

void CopyPacer::begin_slow_start() {
  if (!has_copies()) {
    congestion_bytes_per_second_ =
        std::min(kInitialBytesPerSecond / worker_count_, min_rejoin_bytes_per_second_);
    bytes_per_second_ = 0;
  }
}

void CopyPacer::record_commit_latency(Duration latency, TimePoint now) {
  advance_window(now);
  window_latency_ = std::max(window_latency_, latency);
  if (!fastest_commit_ || latency < fastest_commit_->latency) {
    fastest_commit_ = {latency, now};
  }
}

void CopyPacer::advance_window(TimePoint now) {
  if (now < window_end_time_) {
    return;
  }
  window_end_time_ = now + kLatencyWindow;
  const Duration latency = std::exchange(window_latency_, {});
  const std::optional<Commit> fastest = std::exchange(fastest_commit_, {});
  if (!has_copies()) {
    congestion_bytes_per_second_ = slow_start_end_bytes_per_second_ = min_rejoin_bytes_per_second_;
    queue_detector_ = {};
    lowest_rate_time_.reset();
    tolerated_latency_ = {};
    bytes_per_second_ = get_min_bytes_per_second();
    record_baseline_latency(latency);
    return;
  }
  update_congestion(fastest, now);
  const auto limit = find_baseline_latency() + get_priority_factor() * latency_budget_;
  const double factor =
      latency > limit ? std::min(limit / latency, kMaxRateDecreaseFactor) : kRateIncreaseFactor;
  bytes_per_second_ =
      std::clamp(bytes_per_second_ * factor, get_min_bytes_per_second(), max_bytes_per_second_);
}

void CopyPacer::update_congestion(std::optional<Commit> fastest, TimePoint now) {
  double& rate = congestion_bytes_per_second_;
  lowest_rate_time_ = rate < kInitialBytesPerSecond / worker_count_
                          ? std::optional(lowest_rate_time_.value_or(now))
                          : std::nullopt;
  const bool had_queue = queue_detector_.has_queue();
  if (fastest) {
    const Duration limit = std::max(
        find_baseline_latency() + kCongestionBudgetCount * latency_budget_, tolerated_latency_);
    queue_detector_.record_answer(fastest->latency > limit + extra_tolerance_,
                                  fastest->end_time - fastest->latency, fastest->end_time);
  }
  if (!fastest || !queue_detector_.has_queue()) {
    rate *= rate < slow_start_end_bytes_per_second_ && !is_congested() ? kSlowStartFactor
                                                                       : kRateIncreaseFactor;
  } else if (now - lowest_rate_time_.value_or(now) > kMaxQueueDrainTime) {
    // The copy is not the cause, and must still end.
    tolerated_latency_ = 2 * fastest->latency;
    slow_start_end_bytes_per_second_ = min_rejoin_bytes_per_second_;
  } else {
    rate *= kMaxRateDecreaseFactor;
    if (!had_queue) {
      slow_start_end_bytes_per_second_ = rate;
    }
  }
  rate =
      std::min(std::max(rate, kLowestBytesPerSecond / worker_count_), min_rejoin_bytes_per_second_);
}

void CopyPacer::record_baseline_latency(Duration latency) {
  if (latency > 0ns) {
    baseline_latencies_.push_back(latency);
  }
  if (baseline_latencies_.size() > kBaselineWindowCount) {
    baseline_latencies_.pop_front();
  }
}

Duration CopyPacer::find_baseline_latency() const {
  std::vector<Duration> latencies(baseline_latencies_.begin(), baseline_latencies_.end());
  const auto quartile = latencies.begin() + std::ssize(latencies) * 3 / 4;
  std::ranges::nth_element(latencies, quartile);
  return latencies.empty() ? 0ns : *quartile;
}

}  // namespace tessdb
