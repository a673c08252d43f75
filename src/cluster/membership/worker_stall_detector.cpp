#include "cluster/membership/worker_stall_detector.h"

namespace tessdb {

void WorkerStallDetector::record_progress(ActorIndex actor_index,
                                          const std::optional<ThreadProgress>& progress,
                                          TimePoint now) {
  if (actor_index < kFirstWorkerActor ||
      actor_index >= kFirstWorkerActor + context_.get_worker_count()) {
    return;
  }
  Worker& worker = workers_[actor_index];
  const std::optional<ThreadProgress> previous = std::exchange(worker.progress, progress);
  if (!progress || !previous || progress->iteration_count != previous->iteration_count) {
    worker.last_iteration_time = worker.last_computation_time = now;
  } else if (progress->cpu_time > previous->cpu_time) {
    worker.last_computation_time = now;
  }
  const MembershipSettings& settings = context_.config.membership;
  worker.is_stalled = !progress ||
                      now - worker.last_iteration_time >= settings.busy_worker_timeout / 2 ||
                      now - worker.last_computation_time >= settings.descheduled_worker_timeout / 2;
}

bool WorkerStallDetector::detect_stall(TimePoint now) {
  bool has_stall = false;
  for (const auto& [actor_index, worker] : workers_) {
    if (worker.is_stalled) {  // No query follows its recovery.
      record_progress(actor_index, context_.process.get_thread_progress(actor_index), now);
      has_stall |= worker.is_stalled;
    }
  }
  return has_stall;
}

}  // namespace tessdb
