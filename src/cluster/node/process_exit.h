#pragma once

#include "protocol/actor.h"

namespace tessdb {

// Ends the process once its witness logs and voter state are on disk, or after disk_timeout.
class ProcessExit {
 public:
  explicit ProcessExit(const ActorContext& context) : context_(context) {}

  // Further calls have no effect.
  void start_exit(bool is_cluster_stop);
  [[nodiscard]] bool is_started() const { return is_started_; }
  // Returns true if `message` is a worker's confirmation.
  bool handle_message(const Message& message);
  TimePoint poll(bool is_saving_voter_state, TimePoint now);

 private:
  ActorContext context_;
  bool is_started_ = false;
  bool is_requested_ = false;
  std::uint32_t closed_worker_count_ = 0;
  TimePoint deadline_ = kNever;
};

}  // namespace tessdb
