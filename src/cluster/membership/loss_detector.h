#pragma once

#include <array>
#include <map>
#include <vector>

#include "common/ids.h"
#include "common/settings/membership.h"

namespace tessdb {

// Decides whether this process's own network link loses packets.
//
// Both ends of a lossy path see the same losses, so two replicas cannot tell which of them is at
// fault. But only the one with the bad link has losses on the paths to several processes. TCP
// counts them; a delay alone is no evidence, because a busy host causes delays too. The periodic
// probes are too few to show light loss, so a first loss starts frequent probes of a few *sampled*
// peers.
class LossDetector {
 public:
  static constexpr std::size_t kRequiredPeerCount = 3;
  static constexpr Duration kSamplingInterval = 10ms;

  struct Reply {
    TimePoint probe_time;
    std::uint32_t lost_packet_count = 0;  // So far, in both directions.
    bool was_peer_stalled = false;
    bool is_peer_lossy = false;
  };

  // `settings` must outlive this object.
  LossDetector(const MembershipSettings& settings, std::size_t peer_count)
      : settings_(settings), peer_count_(peer_count) {}

  void set_peer_count(std::size_t peer_count) { peer_count_ = peer_count; }
  // Takes up to kRequiredPeerCount peers while needs_sampling holds, and otherwise none.
  void set_sampled_peers(std::vector<NodeId> peers) { sampled_peers_ = std::move(peers); }
  // Returns the sampled peers that must be probed now.
  std::vector<NodeId> take_due_peers(TimePoint now);

  // Call it whenever the thread runs, and again by the returned time.
  TimePoint record_run(TimePoint now);
  void record_reply(NodeId peer, const Reply& reply, TimePoint now);
  // Records the first reply of a peer that was unreachable. Earlier losses may
  // be due to such outages too, so only the most recent ones remain evidence.
  void record_heal(TimePoint now) { heal_time_ = now; }
  // Records a reply while this process has no evidence of a quorum. No earlier loss remains
  // evidence, so repeated splits do not look like a series of losses.
  void record_outage(TimePoint now) { heal_time_ = series_start_time_ = now; }

  // Returns true if the thread has just resumed after a delay that a peer could mistake for a loss.
  [[nodiscard]] bool was_stalled(TimePoint now) const;
  [[nodiscard]] bool needs_sampling(TimePoint now) const;
  // Stays true until sampled paths have had no loss for max_readmission_delay.
  [[nodiscard]] bool is_lossy() const { return is_lossy_; }

 private:
  struct Path {
    Duration shortest_round_trip = Duration::max();
    TimePoint answered_probe_time = TimePoint::min();
    TimePoint lossless_probe_time = TimePoint::min();  // Its reply was timely, and showed no loss.
    TimePoint reply_time = TimePoint::min();
    TimePoint timely_reply_time = TimePoint::min();
    TimePoint delay_time = TimePoint::min();       // Of any late reply.
    TimePoint late_reply_time = TimePoint::min();  // Of one that counts as a separate event.
    TimePoint loss_time = TimePoint::min();
    // Either of these is evidence: one loss that has delayed a reply, or several separate losses.
    TimePoint delaying_loss_time = TimePoint::min();
    std::array<TimePoint, 3> separate_loss_times{TimePoint::min(), TimePoint::min(),
                                                 TimePoint::min()};
    // So is a series of losses under heavy loss, which leaves too few timely replies for those.
    int series_loss_count = 0;
    TimePoint series_loss_time = TimePoint::min();
    std::uint32_t lost_packet_count = 0;
    std::int64_t lossless_reply_count = 0;  // Since the last loss or the diagnosis.
    bool is_peer_lossy = false;
  };

  void record_late_reply(Path& path, TimePoint probe_time, Duration delay, TimePoint now);
  void record_loss(Path& path, TimePoint probe_time, TimePoint now);
  void update_diagnosis(TimePoint now);
  [[nodiscard]] bool are_sampled_paths_lossless(TimePoint now) const;

  const MembershipSettings& settings_;
  std::size_t peer_count_;
  std::map<NodeId, Path> paths_;
  std::vector<NodeId> sampled_peers_;
  TimePoint next_sampling_time_ = TimePoint::min();
  TimePoint run_time_ = TimePoint::min();
  TimePoint stall_end_time_ = TimePoint::min();
  TimePoint heal_time_ = TimePoint::min();
  TimePoint late_reply_time_ = TimePoint::min();
  TimePoint series_start_time_ = TimePoint::min();  // Of late replies in quick succession.
  TimePoint loss_time_ = TimePoint::min();
  TimePoint separate_loss_time_ = TimePoint::min();
  bool is_lossy_ = false;
};

}  // namespace tessdb
