#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "common/ids.h"
#include "common/time.h"

namespace tessdb {

// Finds, at a node of the primary, a time before which no unprotected commit was made.
//
// The arrival of an announcement is no such time: a process that has restarted or was paused sees
// an old epoch for the first time. But if the process learns of epoch E at time T, and the durable
// epoch depends on it, then an announcement that calls E durable is made after T and starts a new
// epoch.
class EpochStartTracker {
 public:
  // `is_awaited`: no epoch becomes durable without this process, because its disk counts or it
  // leads.
  void record_epochs(Epoch announced, Epoch durable, bool is_awaited, TimePoint now);
  void record_protected_epoch(Epoch epoch);

  // Returns a time before the start of every epoch that is not protected, if one is known.
  [[nodiscard]] std::optional<TimePoint> find_min_start_time() const;

 private:
  using EpochTimes = std::deque<std::pair<Epoch, TimePoint>>;

  [[nodiscard]] Epoch get_first_unprotected_epoch() const {
    return {protected_epoch_.generation, protected_epoch_.number + 1};
  }

  std::optional<Epoch> announced_epoch_;
  Epoch protected_epoch_;
  EpochTimes arrival_times_;    // Of the announcements whose epochs are not durable.
  EpochTimes min_start_times_;  // Each also holds for all later epochs.
};

}  // namespace tessdb
