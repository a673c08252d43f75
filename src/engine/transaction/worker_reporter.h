#pragma once

#include "engine/transaction/worker_memory_manager.h"

namespace tessdb {

// Updates the gauges of one worker's replicas, and reports their load to the control thread.
class WorkerReporter {
 public:
  WorkerReporter(WorkerEnvironment& environment, const ReplicaRegistry& registry,
                 const WorkerMemoryManager& memory)
      : environment_(environment), registry_(registry), memory_(memory) {}

  // Returns the time of the next call.
  TimePoint poll();

 private:
  void update_gauges();
  void report_load();

  WorkerEnvironment& environment_;
  const ReplicaRegistry& registry_;
  const WorkerMemoryManager& memory_;
  TimePoint next_report_time_ = TimePoint::min();
  TimePoint load_start_time_ = kNever;
};

}  // namespace tessdb
