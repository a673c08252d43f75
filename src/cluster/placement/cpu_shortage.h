#pragma once

// A node whose machine withholds CPU time gives primaries to its peers. It stays their backup,
// because a suspension would add the witnesses' streams to their load. See journal/cpu_shortage.md.

#include <deque>

#include "protocol/frame.h"

namespace tessdb {

// The value is the number of halves of its primaries that a node gives up.
enum class CpuShortage : std::uint8_t { kNone, kModerate, kSevere };

// Shares of one load_interval, for the worker with the highest `descheduled_share`.
struct CpuUsage {
  double busy_share = 0;
  double descheduled_share = 0;  // It had work and no core.
};

// Data node to its group peers and the leader, once in each load_interval.
struct CpuReport {
  static constexpr MessageType kType = make_message_type(MessageFamily::kMembership, 66);
  double descheduled_share = 0;
  CpuShortage shortage = CpuShortage::kNone;
};

// Diagnoses the shortage of its own node. Load alone causes none, and neither does a loss of CPU
// time that the peers have too. Not thread-safe.
class CpuShortageDetector {
 public:
  // `peer_descheduled_share` is the lowest one of the node's peers.
  void record_interval(CpuUsage usage, double peer_descheduled_share);
  [[nodiscard]] CpuShortage get_shortage() const { return shortage_; }

 private:
  CpuShortage shortage_ = CpuShortage::kNone;
  std::deque<CpuShortage> recent_shortages_;  // Of single intervals.
  int slowed_interval_count_ = 0;
  int recovered_interval_count_ = 0;
};

}  // namespace tessdb
