#pragma once

// A worker with spare time loses little time within its iterations, which CpuShortageDetector
// measures. It wakes up late instead. See journal/slow_machine_blame.md.

#include <bitset>
#include <span>

#include "cluster/placement/cpu_shortage.h"

namespace tessdb {

// Data node to its group peers and to nearby last replicas, once in each load_interval, from
// kVersion6 on. Both are shares of that interval, for the worker with the highest `wait_share`.
struct CpuWaitReport {
  static constexpr MessageType kType = make_message_type(MessageFamily::kMembership, 67);
  double wait_share = 0;  // It was runnable, and had no core.
  double run_share = 0;
};

// Diagnoses a shortage if its own node waits for a core much longer than another node would with
// the same load. Not thread-safe.
class CpuWaitDetector {
 public:
  // `references` are the reports of the nodes to compare with. Without any, there is no shortage.
  void record_interval(CpuWaitReport own, std::span<const CpuWaitReport> references);
  [[nodiscard]] CpuShortage get_shortage() const { return shortage_; }

 private:
  void record_recovery_margin(double margin);

  CpuShortage shortage_ = CpuShortage::kNone;
  std::bitset<5> starved_intervals_;  // The latest ones. Steal time varies from second to second.
  int recovered_interval_count_ = 0;
  double recovery_margin_ = 0;  // By which those intervals together stayed below their limits.
};

}  // namespace tessdb
