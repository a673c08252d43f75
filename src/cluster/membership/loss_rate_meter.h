#pragma once

#include <map>

#include "common/ids.h"
#include "common/settings/membership.h"

namespace tessdb {

// Measures the share of a process's heartbeats that the network loses. LossDetector reacts to a few
// losses, which a busy network has on every link, so a node leaves its group only if this share is
// high too. Performs no I/O. Not thread-safe.
class LossRateMeter {
 public:
  // `settings` must outlive this object.
  explicit LossRateMeter(const MembershipSettings& settings) : settings_(settings) {}

  // `lost_packet_count` is the total of the path, and `peer_loss_rate` the peer's get_loss_rate.
  void record_reply(NodeId peer, std::uint32_t lost_packet_count, double peer_loss_rate);
  // Call it once in each kControlHeartbeatInterval. `has_loss_evidence` is the LossDetector's.
  void finish_interval(bool has_loss_evidence);

  // Returns the recent share without the worst path, whose other end may be at fault.
  [[nodiscard]] double get_loss_rate() const { return loss_rate_; }
  // Returns true if the rate was significant at any time since the evidence began.
  [[nodiscard]] bool is_confirmed() const { return is_confirmed_; }

 private:
  struct Path {
    std::uint32_t last_count = 0;
    // A spurious retransmission counts as a loss until the receiver reports the duplicate. So this
    // is the lower of the last two counts.
    std::uint32_t settled_count = 0;
    // Both decay.
    double lost_packet_count = 0;
    double packet_count = 0;
    double peer_loss_rate = 0;
  };

  [[nodiscard]] double find_median_peer_rate() const;

  const MembershipSettings& settings_;
  std::map<NodeId, Path> paths_;
  double loss_rate_ = 0;
  bool is_confirmed_ = false;
};

}  // namespace tessdb
