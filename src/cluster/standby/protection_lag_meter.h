#pragma once

#include <deque>

#include "common/ids.h"
#include "common/time.h"

namespace tessdb {

// Measures, at a node of the primary, the age of the oldest epoch that is not protected.
class ProtectionLagMeter {
 public:
  ProtectionLagMeter(Duration epoch_interval, TimePoint now)
      : epoch_interval_(epoch_interval), protection_time_(now) {}

  void record_announced_epoch(Epoch epoch, TimePoint now);
  void record_protected_epoch(Epoch epoch, TimePoint now);

  [[nodiscard]] Epoch get_protected_epoch() const { return protected_epoch_; }
  // Returns a lower bound, unless is_exact returns true.
  [[nodiscard]] Duration get_lag(TimePoint now) const;
  [[nodiscard]] bool is_exact() const {
    return announced_epoch_ > protected_epoch_ &&
           announced_epoch_.generation == protected_epoch_.generation;
  }

 private:
  Duration epoch_interval_;
  Epoch announced_epoch_;
  Epoch protected_epoch_;
  TimePoint protection_time_;  // When `protected_epoch_` last changed.
  // The first unprotected epochs with their start times, because epochs can exceed the interval.
  std::deque<std::pair<Epoch, TimePoint>> start_times_;
};

}  // namespace tessdb
