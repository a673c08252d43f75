#pragma once

#include <map>

#include "protocol/actor.h"

namespace tessdb {

// Lets the control thread confirm a silence of its own workers, which a peer with a congested link
// cannot tell from a delay. It watches only the workers whose progress a peer has queried.
class WorkerStallDetector {
 public:
  explicit WorkerStallDetector(const ActorContext& context) : context_(context) {}

  // `progress` is the result of ProcessControl::get_thread_progress for `actor_index`.
  void record_progress(ActorIndex actor_index, const std::optional<ThreadProgress>& progress,
                       TimePoint now);
  // Returns true if a worker is stopped, or has finished no iteration for half of the time after
  // which its peers suspect it.
  bool detect_stall(TimePoint now);

 private:
  struct Worker {
    std::optional<ThreadProgress> progress;
    TimePoint last_iteration_time;
    TimePoint last_computation_time;
    bool is_stalled = false;
  };

  ActorContext context_;
  std::map<ActorIndex, Worker> workers_;
};

}  // namespace tessdb
