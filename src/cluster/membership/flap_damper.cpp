#include "cluster/membership/flap_damper.h"

#include <algorithm>

namespace tessdb {

void FlapDamper::record_admission(NodeId node, TimePoint now) {
  if (const auto iterator = histories_.find(node); iterator != histories_.end()) {
    iterator->second.stable_since = now;
  }
}

Duration FlapDamper::record_removal(NodeId node, TimePoint now) {
  const auto [iterator, is_first] = histories_.try_emplace(node);
  History& history = iterator->second;
  if (is_first || now - history.stable_since >= settings_.flap_window + history.delay) {
    history.delay = {};
  } else {
    history.delay = std::min(std::max(2 * history.delay, kControlHeartbeatInterval),
                             settings_.max_readmission_delay);
  }
  history.readmission_time = history.stable_since = now + history.delay;
  return history.delay;
}

TimePoint FlapDamper::get_readmission_time(NodeId node) const {
  const auto iterator = histories_.find(node);
  return iterator == histories_.end() ? TimePoint::min() : iterator->second.readmission_time;
}

}  // namespace tessdb
