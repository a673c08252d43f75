#include "engine/partition/switch_gate.h"

#include <algorithm>

namespace tessdb {

bool SwitchGate::update_readiness(bool is_switch_planned, TimePoint now, bool keeps_replicas) {
  is_switch_planned_ = is_switch_planned;
  keeps_replicas_ = keeps_replicas;
  // A timeout that a long scan explains does not delay the switch beyond the end of that scan.
  if (has_timed_out(now) &&
      (get_blocking_scan_time() <= now - 2 * kSwitchTimeout ||
       first_refusal_time_ + kRetryInterval / 2 < now - now.time_since_epoch() % kRetryInterval)) {
    first_refusal_time_ = kNever;
  }
  const bool is_ready = is_switch_planned && get_blocking_scan_time() == kNever &&
                        !has_timed_out(now) &&
                        (now < withdrawal_start_time_ || now >= withdrawal_end_time_);
  if (is_ready) {
    report_end_time_ = now + kReportLifetime;
  }
  return is_ready;
}

bool SwitchGate::delay_short_scan(Duration timeout, TimePoint now) {
  if (now >= withdrawal_end_time_) {
    withdrawal_start_time_ = now + timeout / 16;
    withdrawal_end_time_ = now + timeout;
  }
  const TimePoint last_ready_time = report_end_time_ - kReportLifetime;
  return now < last_ready_time + timeout / 3;
}

bool SwitchGate::admit_scan(Duration timeout, TimePoint now) {
  // Leaves time for the client's longest backoff and for opening the scan again.
  constexpr Duration kMinRefusedTimeout = 400ms;
  // A long scan, such as a backup, postpones the switch anyway.
  const bool may_switch_soon =
      is_switch_planned_ && !has_timed_out(now) && get_blocking_scan_time() > now - kSwitchTimeout;
  if (timeout >= kMinRefusedTimeout && (may_switch_soon || now < report_end_time_)) {
    first_refusal_time_ = std::min(first_refusal_time_, now);
    return false;
  }
  if (now < report_end_time_ && delay_short_scan(timeout, now)) {
    return false;
  }
  set_oldest_scan_times(std::min(oldest_scan_time_, now),
                        std::min(oldest_unreplicated_scan_time_, now));
  return true;
}

}  // namespace tessdb
