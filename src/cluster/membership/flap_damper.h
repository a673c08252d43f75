#pragma once

#include <map>

#include "common/ids.h"
#include "common/settings/membership.h"

namespace tessdb {

// Delays the readmission of nodes that repeatedly leave the ack set. The delay doubles with each
// removal that follows the previous admission within flap_window plus the previous delay.
class FlapDamper {
 public:
  // `settings` must outlive this object.
  explicit FlapDamper(const MembershipSettings& settings) : settings_(settings) {}

  void record_admission(NodeId node, TimePoint now);
  // Records that `node` left the ack set, or stalled commits as a learner. Returns its delay.
  Duration record_removal(NodeId node, TimePoint now);
  // Returns the time before which `node` must not be admitted.
  [[nodiscard]] TimePoint get_readmission_time(NodeId node) const;

 private:
  struct History {
    Duration delay{};
    TimePoint readmission_time;
    TimePoint stable_since;
  };

  const MembershipSettings& settings_;
  std::map<NodeId, History> histories_;
};

}  // namespace tessdb
