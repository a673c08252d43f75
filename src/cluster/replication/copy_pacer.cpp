#include "cluster/replication/copy_pacer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tessdb {
namespace {

constexpr Duration kLatencyWindow = 10ms;
// The rate settles where one window in nine exceeds the budget.
constexpr double kRateIncreaseFactor = 1.05;
constexpr double kRateDecreaseFactor = 0.67;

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
  return static_cast<std::uint64_t>(
      std::ceil(pacer_.bytes_per_second_ / pacer_.get_copy_count(kind_)));
}

CopyPacer::CopyPacer(const ReplicationSettings& settings, std::uint32_t worker_count)
    : latency_budget_(settings.copy_latency_budget),
      max_bytes_per_second_(static_cast<double>(settings.max_copy_bytes_per_second) / worker_count),
      min_bytes_per_second_(
          std::min(static_cast<double>(settings.min_copy_bytes_per_second) / worker_count,
                   max_bytes_per_second_)),
      bytes_per_second_(min_bytes_per_second_) {}

void CopyPacer::record_commit_latency(Duration latency, TimePoint now) {
  advance_window(now);
  window_latency_ = std::max(window_latency_, latency);
}

void CopyPacer::advance_window(TimePoint now) {
  if (now < window_end_time_) {
    return;
  }
  window_end_time_ = now + kLatencyWindow;
  const Duration latency = std::exchange(window_latency_, {});
  if (get_copy_count(CopyKind::kRejoin) + get_copy_count(CopyKind::kMove) == 0) {
    bytes_per_second_ = min_bytes_per_second_;
    update_baseline(latency);
    return;
  }
  const bool is_over_budget = latency > baseline_latency_.value_or(0ns) + latency_budget_;
  bytes_per_second_ =
      std::clamp(bytes_per_second_ * (is_over_budget ? kRateDecreaseFactor : kRateIncreaseFactor),
                 min_bytes_per_second_, max_bytes_per_second_);
}

// Steps in the ratio 9 to 1 converge on the 90th percentile, and a long stall is only one step.
void CopyPacer::update_baseline(Duration latency) {
  constexpr int kStepDivisor = 100;
  constexpr int kUpwardStepCount = 9;
  if (latency > 0ns) {
    const Duration baseline = baseline_latency_.value_or(latency);
    const Duration step = baseline / kStepDivisor + 1ns;
    baseline_latency_ = latency > baseline ? baseline + kUpwardStepCount * step : baseline - step;
  }
}

}  // namespace tessdb
