#include "cluster/placement/cpu_shortage.h"

#include <algorithm>

namespace tessdb {
namespace {

constexpr double kSaturatedShare = 0.9;
// A node gives up half of its primaries for each such share that it loses beyond its peers.
constexpr double kShortageShare = 0.15;
constexpr std::size_t kShortageIntervalCount = 3;  // One pause can span two.
constexpr int kRecoveryIntervalCount = 10;
// A worker with spare time still delays each request, if it loses this part of its busy time.
constexpr double kSlowdownRatio = 0.4;
constexpr double kMinSlowdownShare = 0.1;
constexpr int kSlowdownIntervalCount = 5;

}  // namespace

void CpuShortageDetector::record_interval(CpuUsage usage, double peer_descheduled_share) {
  const double excess_share = usage.descheduled_share - peer_descheduled_share;
  CpuShortage shortage = CpuShortage::kNone;
  if (usage.busy_share >= kSaturatedShare && excess_share >= kShortageShare) {
    shortage = excess_share >= 2 * kShortageShare ? CpuShortage::kSevere : CpuShortage::kModerate;
  }
  recent_shortages_.push_front(shortage);
  recent_shortages_.resize(kShortageIntervalCount, CpuShortage::kNone);
  shortage_ = std::max(shortage_, std::ranges::min(recent_shortages_));

  const bool is_slowed = usage.descheduled_share >= kSlowdownRatio * usage.busy_share;
  slowed_interval_count_ =
      is_slowed && excess_share >= std::max(kMinSlowdownShare, peer_descheduled_share)
          ? slowed_interval_count_ + 1
          : 0;
  if (slowed_interval_count_ >= kSlowdownIntervalCount) {
    shortage_ = CpuShortage::kSevere;
  }

  // With fewer primaries the worker is busy for less time, and so loses less.
  const bool has_recovered =
      excess_share < (is_slowed ? kMinSlowdownShare / 10 : kShortageShare / 2);
  recovered_interval_count_ = has_recovered ? recovered_interval_count_ + 1 : 0;
  if (recovered_interval_count_ == kRecoveryIntervalCount) {
    recovered_interval_count_ = 0;
    shortage_ = shortage_ == CpuShortage::kSevere ? CpuShortage::kModerate : CpuShortage::kNone;
  }
}

}  // namespace tessdb
