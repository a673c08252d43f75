#pragma once

#include "cluster/membership/peer_report_set.h"

namespace tessdb {

// Judges whether the disks of possible witnesses have room for the log of one group, beside the
// logs that `next` already gives them. The thresholds differ, so that no log moves back and forth.
class WitnessRoom {
 public:
  // `peer_reports` and `next` must outlive this object.
  WitnessRoom(const PeerReportSet& peer_reports, const View& next, GroupId group)
      : peer_reports_(peer_reports), next_(next), group_(group) {}

  [[nodiscard]] bool has_room(const std::vector<Member>& witnesses) const;
  // Returns true if the log may move there although its witnesses have room too.
  [[nodiscard]] bool has_ample_room(const std::vector<Member>& witnesses) const;
  // Returns true if `source` lacks room, and `target` has clearly more.
  [[nodiscard]] bool is_relief(const std::vector<Member>& source,
                               const std::vector<Member>& target) const;

 private:
  // Returns the highest share of a member's capacity that its logs would take. It is 0 for a member
  // that has room for all of them at their size limit.
  [[nodiscard]] double estimate_usage(const std::vector<Member>& witnesses) const;

  const PeerReportSet& peer_reports_;
  const View& next_;
  GroupId group_;
};

}  // namespace tessdb
