#pragma once

#include <set>

#include "cluster/membership/node_report.h"
#include "common/time.h"

namespace tessdb {

// Tracks when a data node last reached all members of its ack set. Both sides of a split have a
// quorum if they reach the arbitrator and no view can remove the other side. Neither can commit
// then, and both must refuse requests.
//
// A view can list the successor of a process that this node does not reach, or list this process as
// a successor. No suspicion exists at that moment, so only the start of the term shows contact.
class AckSetContact {
 public:
  // `report` is the current one of the process `self`.
  void update_contact(const View& view, Member self, const NodeReport& report, TimePoint now);

  [[nodiscard]] TimePoint get_contact_time() const { return contact_time_; }

 private:
  TimePoint contact_time_;
  std::set<NodeId> unconfirmed_nodes_;
};

}  // namespace tessdb
