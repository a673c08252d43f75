#include "cluster/standby/protection_lag_meter.h"

#include <algorithm>

namespace tessdb {

void ProtectionLagMeter::record_announced_epoch(Epoch epoch, TimePoint now) {
  constexpr std::size_t kMaxStartTimeCount = 256;
  if (epoch > std::max(announced_epoch_, protected_epoch_) &&
      start_times_.size() < kMaxStartTimeCount) {
    start_times_.emplace_back(epoch, now);
  }
  announced_epoch_ = std::max(announced_epoch_, epoch);
}

void ProtectionLagMeter::record_protected_epoch(Epoch epoch, TimePoint now) {
  if (epoch <= protected_epoch_) {
    return;
  }
  protected_epoch_ = epoch;
  protection_time_ = now;
  while (!start_times_.empty() && start_times_.front().first <= epoch) {
    start_times_.pop_front();
  }
}

Duration ProtectionLagMeter::get_lag(TimePoint now) const {
  const auto epoch_count =
      static_cast<std::int64_t>(is_exact() ? announced_epoch_.number - protected_epoch_.number : 0);
  return std::max({now - protection_time_, epoch_count * epoch_interval_,
                   start_times_.empty() ? Duration{} : now - start_times_.front().second});
}

}  // namespace tessdb
