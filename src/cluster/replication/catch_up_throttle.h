#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "common/time.h"

namespace tessdb {

// Slows the commits of one worker while they saturate its link and a learner therefore cannot catch
// up: TCP gives the learner at most the share of each member of the ack set, so its backlog would
// never shrink. Commits keep a third of their rate, and all of it if that does not help the
// learner. Not thread-safe.
class CatchUpThrottle {
 public:
  // Call it for each acknowledgement of the ack set.
  void record_ack_delay(Duration delay) {
    shortest_ack_delay_ = std::min(shortest_ack_delay_, delay);
  }
  // `is_behind` means that the learner's backlog is too large to require its acknowledgements.
  void record_learner_ack(std::uint64_t byte_count, bool is_behind, TimePoint now);
  // Records a commit of `byte_count` bytes that learners need too. `ack_delay` is that of the ack
  // set. Returns the time before which the partition must not commit again, if there is one.
  std::optional<TimePoint> record_commit(std::uint64_t byte_count, Duration ack_delay,
                                         TimePoint now);

 private:
  struct Window {
    TimePoint start_time;
    std::uint64_t learner_bytes = 0;
    std::uint64_t committed_bytes = 0;
    Duration min_ack_delay = Duration::max();
    bool was_behind = false;
  };

  void advance_window(TimePoint now);

  Window window_;
  bool was_behind_ = false;  // In the previous window.
  Duration shortest_ack_delay_ = Duration::max();
  double max_bytes_per_second_ = 0;  // 0 means no limit.
  TimePoint next_commit_time_;
  TimePoint progress_time_;  // When the limit began, or the learner last gained under it.
  TimePoint retry_time_;
};

}  // namespace tessdb
