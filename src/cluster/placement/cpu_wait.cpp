#include "cluster/placement/cpu_wait.h"

#include <algorithm>

namespace tessdb {
namespace {

// A starved worker waits this much of the time beyond kStarvedWaitRatio times the expected wait.
constexpr double kMinStarvedShare = 0.1;
constexpr double kStarvedWaitRatio = 2;
constexpr double kMinWaitPerRunTime = 0.5;
constexpr std::size_t kStarvedIntervalCount = 4;
constexpr double kMaxRecoveredShare = 0.05;
constexpr double kRecoveredWaitRatio = 1.25;
constexpr int kRecoveredIntervalCount = 10;

// On a host whose cores are all contended, the busier worker also waits longer.
double compute_expected_wait_share(CpuWaitReport own, std::span<const CpuWaitReport> references) {
  constexpr double kMinRunShare = 0.01;  // One clock tick in a second.
  double share = own.wait_share;
  for (const CpuWaitReport& reference : references) {
    const double load_ratio = own.run_share / std::max(reference.run_share, kMinRunShare);
    share = std::min(share, reference.wait_share * std::max(1.0, load_ratio));
  }
  return share;
}

}  // namespace

void CpuWaitDetector::record_interval(CpuWaitReport own,
                                      std::span<const CpuWaitReport> references) {
  const double expected_share = compute_expected_wait_share(own, references);
  const bool is_starved = own.wait_share >= kMinStarvedShare + kStarvedWaitRatio * expected_share &&
                          own.wait_share >= kMinWaitPerRunTime * own.run_share;
  starved_intervals_ <<= 1;
  starved_intervals_[0] = is_starved;
  if (is_starved && starved_intervals_.count() >= kStarvedIntervalCount) {
    shortage_ = CpuShortage::kSevere;
    recovered_interval_count_ = 0;
    recovery_margin_ = 0;
  } else {
    record_recovery_margin(kMaxRecoveredShare + kRecoveredWaitRatio * expected_share -
                           own.wait_share);
  }
}

// Single intervals vary on a shared host, so the limit applies to their mean.
void CpuWaitDetector::record_recovery_margin(double margin) {
  recovery_margin_ += margin;
  const bool has_recovered = recovery_margin_ > 0;
  if (has_recovered && ++recovered_interval_count_ < kRecoveredIntervalCount) {
    return;
  }
  recovered_interval_count_ = 0;
  recovery_margin_ = 0;
  if (has_recovered) {
    shortage_ = shortage_ == CpuShortage::kSevere ? CpuShortage::kModerate : CpuShortage::kNone;
  }
}

}  // namespace tessdb
