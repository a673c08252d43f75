#pragma once

#include "common/time.h"

namespace tessdb {

// Keeps a planned change of a partition's primary, a *switch*, from ending a scan. A view makes
// the switch only while the primary reports that it is ready, and a ready primary opens no scan.
// Not thread-safe.
class SwitchGate {
 public:
  // The longest time for which new scans are refused so that the open ones end, or the view comes.
  static constexpr Duration kSwitchTimeout = 1s;
  // A view may still use a report of readiness for this long after its end.
  static constexpr Duration kReportLifetime = 500ms;
  // After a timeout, scans open freely until the clock reaches a multiple of this interval. So all
  // partitions of a node retry together, as its drain requires.
  static constexpr Duration kRetryInterval = 4s;

  // Returns true if the primary is ready. Call it in each poll. With `keeps_replicas`, all replicas
  // of the partition stay after the switch, so it need not wait for a scan that they all have.
  bool update_readiness(bool is_switch_planned, TimePoint now, bool keeps_replicas = false);
  // A report holds only in its term.
  void start_term() { report_end_time_ = TimePoint::min(); }

  // Returns false if a request to open a scan, whose timeout is `timeout`, must be sent again.
  bool admit_scan(Duration timeout, TimePoint now);
  // Takes the times at which the oldest scan was opened, and the oldest that not all replicas can
  // continue. kNever stands for no scan.
  void set_oldest_scan_times(TimePoint open_time, TimePoint unreplicated_open_time) {
    oldest_scan_time_ = open_time;
    oldest_unreplicated_scan_time_ = unreplicated_open_time;
  }

 private:
  [[nodiscard]] TimePoint get_blocking_scan_time() const {
    return keeps_replicas_ ? oldest_unreplicated_scan_time_ : oldest_scan_time_;
  }
  [[nodiscard]] bool has_timed_out(TimePoint now) const {
    return first_refusal_time_ <= now - kSwitchTimeout;
  }
  // Withdraws the readiness for a scan that cannot wait for kReportLifetime. Returns true while a
  // view is still likely to use the last report.
  bool delay_short_scan(Duration timeout, TimePoint now);

  bool is_switch_planned_ = false;
  bool keeps_replicas_ = false;
  TimePoint oldest_scan_time_ = kNever;
  TimePoint oldest_unreplicated_scan_time_ = kNever;
  TimePoint first_refusal_time_ = kNever;
  TimePoint report_end_time_ = TimePoint::min();
  // The primary is not ready between these times.
  TimePoint withdrawal_start_time_ = TimePoint::min();
  TimePoint withdrawal_end_time_ = TimePoint::min();
};

}  // namespace tessdb
