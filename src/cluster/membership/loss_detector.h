#pragma once

#include <map>

#include "common/ids.h"
#include "common/settings/membership.h"

namespace tessdb {

// Decides whether this process's own network link loses packets.
//
// Both ends of a lossy path see the same delays, so two replicas cannot tell which of them is at
// fault. But only the one with the bad link gets late replies from several processes. A lost probe
// or reply is late by about one probe interval or more, until TCP retransmits it.
class LossDetector {
 public:
  // `settings` must outlive this object.
  LossDetector(const MembershipSettings& settings, std::size_t peer_count);

  // Call it whenever the thread runs, and again by the returned time.
  TimePoint record_run(TimePoint now);
  // Precondition: `peer` neither was stalled when it replied nor reports a lossy link itself.
  void record_reply(NodeId peer, TimePoint probe_time, TimePoint now);
  // Records the first reply of a peer that was unreachable. Earlier late replies may
  // be due to such outages too, so only the most recent ones remain evidence.
  void record_heal(TimePoint now) { heal_time_ = now; }
  // Records a reply while this process has no evidence of a quorum. No earlier late reply remains
  // evidence, so repeated splits do not look like a series of losses.
  void record_outage(TimePoint now) { heal_time_ = series_start_time_ = now; }

  // Returns true if the thread has just resumed after a delay that a peer could mistake for a loss.
  [[nodiscard]] bool was_stalled(TimePoint now) const;
  // Returns true if a recent reply was late, so that more probes would speed up the decision.
  [[nodiscard]] bool has_late_reply(TimePoint now) const;
  // Stays true until no reply has been late for max_readmission_delay.
  [[nodiscard]] bool is_lossy(TimePoint now) const { return is_lossy_ && has_late_reply(now); }

 private:
  struct Path {
    Duration shortest_round_trip = Duration::max();
    TimePoint answered_probe_time = TimePoint::min();
    TimePoint timely_reply_time = TimePoint::min();
    TimePoint late_reply_time = TimePoint::min();
  };

  const MembershipSettings& settings_;
  std::ptrdiff_t required_peer_count_;
  std::map<NodeId, Path> paths_;
  TimePoint run_time_ = TimePoint::min();
  TimePoint stall_end_time_ = TimePoint::min();
  TimePoint heal_time_ = TimePoint::min();
  TimePoint late_reply_time_ = TimePoint::min();
  TimePoint series_start_time_ = TimePoint::min();  // Of late replies in quick succession.
  bool is_lossy_ = false;
};

}  // namespace tessdb
