#pragma once

#include "engine/transaction/worker_memory_manager.h"

namespace tessdb {

// Builds and frees the indexes of one worker's replicas in short steps. The replicas take turns, so
// that no backup is far behind when the primaries finish.
class IndexBuildScheduler {
 public:
  IndexBuildScheduler(const ReplicaRegistry& registry, const WorkerMemoryManager& memory)
      : registry_(registry), memory_(memory) {}

  // Takes at most one step. Returns the time of the next one.
  TimePoint poll(TimePoint now);

 private:
  const ReplicaRegistry& registry_;
  const WorkerMemoryManager& memory_;
  TimePoint next_step_time_ = TimePoint::min();
  std::size_t replica_index_ = 0;  // Of the last step.
};

}  // namespace tessdb
