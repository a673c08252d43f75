#pragma once

#include <deque>
#include <map>

#include "engine/transaction/primary_partition.h"

namespace tessdb {

// Asks the homes about the prepares of one primary that are overdue or block others. It keeps no
// state for the other prepares, whose ages follow from their log positions.
class PrepareMonitor {
 public:
  explicit PrepareMonitor(PrimaryPartition& primary) : primary_(primary) {}

  // Makes the next poll ask about every prepare, because a home may have a new primary.
  void handle_view_change() { is_view_changed_ = true; }
  // Returns the time of the next call.
  TimePoint poll();

  // The result is too low by at most `resolve_interval`, and restarts after a failover.
  [[nodiscard]] Duration get_oldest_prepare_age() const {
    return primary_.environment.now - std::min(oldest_prepare_time_, primary_.environment.now);
  }

 private:
  struct Check {
    TimePoint time;
    Lsn last_lsn = 0;
  };

  struct WatchedAttempt {
    TimePoint first_seen;
    TimePoint next_request;
  };

  void check_prepares(bool asks_about_all);
  // Returns the time of the first retained check that has seen the record at `lsn`.
  [[nodiscard]] TimePoint find_first_seen(Lsn lsn) const;
  void request_resolution(const AttemptId& attempt, LockContention contention) const;

  PrimaryPartition& primary_;
  std::deque<Check> checks_;  // Since the last one that is at least `attempt_timeout` old.
  std::map<AttemptId, WatchedAttempt> watched_attempts_;  // As of the last check.
  TimePoint oldest_prepare_time_ = kNever;
  TimePoint next_check_time_;
  bool is_view_changed_ = true;
};

}  // namespace tessdb
